# The leader knew a place only by its spelling

This also covers `other-broker-list-overtakes`.

**Found by** the second landing's tester of clients, a model.

**How it showed.** A fork carried on in its parent's folder through a link, and after a restore the parent published all that again. At-least-once output through a longer list of brokers overtook the epochs that waited.

**Cause.** The leader compared URLs as text, unlike the client.

**Fix.** A fork offers its note to each of its folders, and a folder takes it if it is the parent's, by its owner's object. That needs no names, so it also holds for two names of one S3 server. Leader and client now share one rule for lists of brokers (`Servers`).

**Tests.** `RestoredStoreTest.whateverWasPublishedSinceTheBackupIsNoticed` with "fork by a link" first failed with "the condition never came to hold". `EpochDeliveryTest.anyListThatSharesABrokerLeadsToTheSameTopic` failed first too.

**What remains.** Two lists of brokers with none in common pass for two clusters.

**Cost.** A fork's first epoch waits for each of its folders.
