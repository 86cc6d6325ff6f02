# A purge left a killed node's draft

- **Found by** the independent check in the folder `keys` after release 0.7.0, a model, with `purge-leaves-a-killed-nodes-draft.sh`.
- **How it showed.** A node was killed as it wrote to a directory store. `purge` and `purge --all` succeeded, and records stayed in a hidden draft.
- **Cause.** Drafts went only by their age, and their names did not say whose they were.
- **Fix.** The draft of a pipeline's data has that pipeline in its name, and the leader deletes those in a purge. It can't tell a dead writer from a live one, so it renames each first. A live writer then fails and tries again, and a draft that has become an object's second link stays.
- **Tests.** `ErasureTest.aPurgeTakesTheDraftOfAWriterThatDied` failed before. `DirectoryStoreTest` has the second link.
- **Cost.** A purge can make a write of that pipeline start again. Drafts that 0.7.0 left still go only after 30 minutes.
