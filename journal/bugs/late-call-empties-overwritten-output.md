# A replaced leader's late call destroyed what a sink had

Script: `services/late-call-empties-overwritten-output.sh`. The independent check of the outside services, a model, found it.

**How it showed.** A paused call went on after another node had published its epoch. It opened its files to overwrite them, and then failed to read parts that had been collected.

**Cause.** Parts were read from the store as the sink asked for them, and are garbage once they are published.

**Fix.** A node fetches a call's parts to a nameless file on its disk before the call begins. If its disk fails, the sink reads from the store as before. Kafka's sink only appends, and is spared the copy.
No engine can finish a call whose node is killed, so `Sink.publish` now asks that an overwrite is atomic, and the manual's example renames.

**A design set aside.** Keeping published parts for some time only moves the limit.

**Tests.** `ConnectorSinkTest.aCallThatHasBegunCanReadPartsThatAreCollectedMeanwhile` and `aNodeThatHasLostItsDiskReadsFromTheStore`.

**Cost.** A user's sink has its epoch written once more, to the node's disk, beyond `--disk`. Not measured.
