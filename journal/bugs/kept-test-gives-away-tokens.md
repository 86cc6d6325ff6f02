# A kept test gave away other users' random tokens

- **Found by** the project's own documents, which admitted the seed. The script is `known/kept-test-gives-away-tokens.sh`.
- **How it showed.** One user's kept test gave the `UUID.randomUUID()` tokens of all 999 other users of its epoch.
- **Cause.** Every bundle had its task's seed, from which each event's values follow.
- **Fix.** `Seeds` gives a kept bundle a new seed, and stores the values that its own events drew. That protects old captures too. A UUID that gets a pseudonym is not stored.
  Random numbers could be run backwards to those of other events, so under `Rule.RANDOM_BY_EVENT` each event's start from an AES block of their own.
- **What is left.** In a capture of 0.3.0, one event's random numbers still give the others', though not their UUIDs. Tests that are already kept still have their seeds.
- **What failed on the way.** A tester, a model, found two faults in the first form. It stored each number, so an event that drew 100,000 could not be kept (`keep-refuses-many-random-values.sh`); it now stores the block that they follow from.
  And a trial of other code over epochs of 0.3.0 followed the new rule, and so changed every random number (`repair-redraws-old-random-numbers.sh`); it now draws by the log's own. `EarlierReleasesTest` has that.
- **Test.** `LeaksTest.theSeedIsGoneAndTheTestsOwnEventKeepsItsValues`.
- **Cost.** One AES block for each event that draws a number, which was not measured. A bundle's `Origin` has one more field.
