# After a rollback, 0.3.0 started on an empty store

- **Found by** the tester of the operator's tools in the third landing, a model. An earlier fix caused it.
- **How it showed.** With its store put back from a backup, `cluster up` of 0.3.0 made a new store in the working folder.
- **Cause.** `cluster.json` named a store in the cluster's folder as `store`, so that it moves with the folder. Earlier releases take that as a path.
- **Fix.** The file has the whole path again, and a mark that earlier releases ignore.
- **Test.** `LocalClusterTest.earlierReleasesFindTheStoresWholePath` failed first, with `but was: "store"`.
- **On the way.** Nothing failed.
- **Cost.** None.
