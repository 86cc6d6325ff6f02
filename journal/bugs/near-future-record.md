# A new file's first record could be years ahead, and such a crash did not replay

Scripts: `known/near-future-record`, and `future-record-crash-does-not-replay`.

**Found by** the project's own manual, which admitted the first. Testers of the core and of the clients, both models, found the second before this round's first landing.

**How it showed.** The first record of a new file in a followed folder was two years ahead. It was accepted, and every later record was late. And the crash bundle of a record that was refused replayed as "did not throw".

**Cause.** A partition's first record was compared with nothing but the clock, with five years to spare for made-up data. A replay took the clock to be the year 10000, and the bundle did not say which times had gone before the record in the same read.

**Fix.** The first record of a partition that is new since the submission follows the highest watermark that its task knows of. A task with no partition hears that from its consumers, which now answer an idle barrier with a grant. A crash notes what its line followed in the partition's position, and a crash bundle is checked against its recorded clock.

**Test.** `FutureRecordTest`.

**What was set aside.** Checking every replay against the recorded clock would refuse a slice of data that crept into the future by small steps, since the slice lacks the steps.

**What remains.** The first record of a partition that was there at the submission still has five years to spare: nothing tells it from made-up data. So has one that goes to a task that has read nothing and heard no watermark yet.

**Cost.** One grant on each idle channel in each epoch. Not measured.
