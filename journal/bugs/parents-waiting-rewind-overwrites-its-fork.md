# A parent's waiting rewind could overwrite its fork's rows

**Found by** the check of going back, a model. No release had it.

**How it showed.** A pipeline was cancelled while its table refused a rewind. A fork of it from an earlier epoch, with `--republish`, was let into that table, where the parent's leader was still trying to write the older values.

**Cause.** The check for waiting rewinds asked a fork's relatives, and those leave out its parent.

**Fix.** It asks the parent too.

**Test.** `GoingBackModelTest.aForkThatIsCancelledBeforeItsRewindIsOutKeepsOthersFromItsTable`.
