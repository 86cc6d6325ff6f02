# A chain mixed up channels after a fix added a union

**Found by** the tester of the core in landing 5, a model.

**How it showed.** A fix gave the reader of a broadcast table another input. The chain's replay stopped with a decoder's message.

**Cause.** `Splice` numbered channels by the fix's plan, while the receiver has production's. So records and a table's changes were taken for each other.

**Fix.** A route takes the channel that production had for it. One that only the fix has comes after all of production's.

**Test.** `RewiredChainTest.recordsFromANewInputAreNotTakenForATablesChanges` failed without the fix.

**Cost.** A look-up for each record that passes between parts.
