# A clashing row overtook a later row of its key, and a sound epoch was refused

**Found by** a model, as a lead. The second fault was found by the tester of SQL and connectors, a model.

**How it showed.** In a `citext` key, `ANN` clashed, waited, and then replaced the later `ann`. And a tree whose child took its deleted parent's unique name stopped its output for good.

**Cause.** `RowSieve` compared keys as text. It also ran either all the deletions that a later row outlives, first, or none.

**Fix.** `KeySpellings` asks the database which keys are equal. Before it sifts, the sieve tries the epoch in its own order, with each such deletion that the table allows.

**Test.** `PostgresSinkTest`: `aRowThatClashedDoesNotOvertakeAnotherSpellingOfItsKey` and `anEpochThatIsSoundInItsOwnOrderIsLoaded`. Both fail without the fix.

**Cost.** An epoch that the table does not take whole is read twice more. The try in order is all or nothing, so it does not help an epoch that also has a bad row.
