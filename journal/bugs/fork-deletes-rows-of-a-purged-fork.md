# A fork deleted the rows of a purged fork

**Found by** the independent check in `tables/`, a model.

**How it showed.** A fork read a followed file, which was then deleted. Once that fork had been purged, a second one took its rows back, and could not make them again.

**Cause.** `RereadCheck` asked the manifests of relatives what they had read, and took no answer for nothing.

**Fix.** A relative whose state has gone is a lost history, so taking its rows back needs `--inputs-whole`, as a restore does.

**Test.** `GoingBackModelTest.replacePurgedFork`. It also found that a fork's claim on its places outlived the fork's purge, and barred the next fork for ten minutes. A claim now ends with its command.
