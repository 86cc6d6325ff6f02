# `status` needs the server that holds the secret

**Found by** `faults/run pressure crowd --seed 4`, in [a crowd with one bad server](../a-crowd-with-one-bad-server.md).

**How it shows.** While that server is away, `status` names it and lists no pipelines. The pipelines run on.

**Cause.** A command needs the cluster's secret and the controller's address, and each is on one server.

**Still open.** We weighed two designs, and built neither.

- **A copy of both on a second server** would remove the cause. But backups, restores and users' access policies treat the secret by its name, and release 0.7.0 would not know the copy for a secret. A changed secret also needs the list of keys, which takes every server.
- **Listing what the other servers' manifests say** needs no secret. But it can't say whether a pipeline runs, and lacks those of the bad server. To meet the scenario's 15 s it would also have to give up on a slow server, which today yields a whole answer.

**An independent check** by a model found this only partly sound. The manual's policies cover all of `private/`, so they would cover a copy there. Level 8 can gate that copy, and it need be read only when the first server is away. The wait of 80 s could be shortened by itself. So a fix is left to try.
