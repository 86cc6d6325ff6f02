# The servers of a spread store were labelled wrongly

Scripts: `admin/output-beside-spread-store-blocks-it.sh`, `admin/longer-list-of-servers-starts-empty.sh` and `restores/refused-node-locks-out-old-release.sh`. The independent checks of administration and of restores, both models, found them.

| Cause | Fix |
|---|---|
| A server with any folder under the prefix was taken for another store. | Only a store's own folders, or `.reprise/`, count. |
| An empty server got whatever label the URL implied, so a longer list started a new store. | It is labelled only once every other server has answered, and none disagrees. |
| Any write deleted the label that release 0.2.0 needs. | A store keeps it. Only an output's is moved, since readers see that. |

**What is left.** A server that comes back empty is labelled afresh.

**Tests.** In `ShardedStoreTest`: `anOutputUnderTheStoresPrefixDoesNotMakeAServerAnotherStore`, `aLongerListIsRefusedBeforeAnEmptyServerIsLabelled` and `aStoreKeepsTheLabelsThatRelease020Needs`.

**Cost.** A server's first write waits until all the servers are up.
