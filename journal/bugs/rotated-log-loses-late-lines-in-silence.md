# A rotated log lost its last lines in silence, and doubled if it was renamed back

**Found by** the independent check of Kafka and folders, a model.

**How it showed.** A log was renamed to a name that is not input, and a new file took its name. Lines that its writer then added to the old one were never read, and `status` said nothing. Renamed back, it was published again from its start.

**Cause.** Both the notice and the reading on went by the last file that had the name.

**Fix.** Both go by the file's id, which the ledger already kept. `GrownElsewhere` names a file that has grown under any name that is not input, and `Arrivals.readBeforeAnother` reads it on when it comes back.

**What it does not do.** The late lines are read only once the file is renamed back. Reading them in place was designed, as a partition named after the file's id, but not built: rollbacks, steps back and the checks for renaming all know a file by its name, and its owner may have renamed it so that it is not read.

**Test.** `RotatedLogTest`.

**Cost.** A listing also holds the files that are not input, and each that changes costs a look in the ledger.
