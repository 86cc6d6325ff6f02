# A full store deleted captures though no commit was waiting

**Found.** A model found it in a fleet's run, in which a full store cost over half of 5,972 listed captures. The brief says that pressure only skips capture.

**Cause.** Any refused write began eviction, even that of a log. `EvictionBrake` only slowed it.

**Fix.** A refused write stops recording. A listed capture goes only while a commit is held up: state, output or a due change of the manifest has been refused for a second, or a commit is half an epoch late on a full store. The brake is deleted.
Commits now run a full store down further, and may spend the reserve that eviction needs. So eviction has [room of its own](full-store-refuses-a-cancel-once-its-reserve-is-spent.md).

**Test.** In `StorageTest`, `aRefusedWriteThatNoCommitWaitsForCostsNoCapture` and `capturesAreKeptWhileCommitsFitAndLogsDoNot` failed without the fix. The second replaces two tests of the brake, which demanded that captures were lost.

**Cost.** A commit waits a second or two for each round of eviction. A store that has room for commits but not for logs records nothing until captures age out or are purged.
