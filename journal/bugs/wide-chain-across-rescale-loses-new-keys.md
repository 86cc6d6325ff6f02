# Across a rescale, a wide chain lost the keys that a fix let through

**Found by** the tester of the core in landing 5, a model.

**How it showed.** The replay of a right fix said that it did not change the fetched line, where `try` changed it.

**Cause.** Across a rescale, an upgrade or a gap, a wide chain has only the keys that had events in production. A record for another key had no taker.

**Fix.** The bundle lacks that key's state, so the replay now cannot verify, and `keep` refuses. `Strays` knows such an operator by the chain's limits. A fix that sends only the chain's keys is judged as before.

**What failed on the way.** The first change only added a sentence to the limits, and left the verdict untrue. Taking the key to have no state would be wrong for one whose events all lie before the chain.

**Test.** `RewiredChainTest.aKeyThatAWideChainLacksCannotBeJudged` failed without the fix.

**Cost.** Such a fix needs `try`, or a chain of fewer epochs.

**A regression.** A tester, a model, found that the copies of a new row of a table were taken for missing keys. `Strays` now ignores what a table sends.

Its test is `RewiredChainTest.theCopiesOfANewRowAreNotTakenForMissingKeys`, which another model wrote, and saw fail without the cure.
