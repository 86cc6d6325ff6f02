# A kept test passed on the bug when the fix removed a field

- **Found by** the independent check of the on-call tools, a model, with `kept-test-passes-on-a-removed-field.sh`.
- **How it showed.** The fix took a card's number out of a receipt. `keep` said that its test failed on production's code, and under JUnit it passed.
- **Cause.** The test overlooks fields that a record has gained since its approval, and took the removed field for one. `keep` checked the test by plain equality.
- **Fix.** `keep` and the test both call `Transcript.differenceFrom`. A field is not overlooked if production had it in that output or state. The bundle shows that, so tests that are already kept are mended too.
- **What failed on the way.** The first form went by an object's set of fields alone. A tester, a model, passed it with a sibling that had the fixed shape (`kept-test-passes-on-a-removed-nested-field.sh`). The field that holds an object now counts too.
- **Test.** `SoundnessTest.aFieldThatTheFixRemovedIsNotTakenForOneThatWasGained`.
- **Cost.** Not measured. A test reads its bundle once more.
