# Replays gave a fix answers and metadata that were not recorded for it

- **Found by** a tester of the operator's tools, a model.
- **How it showed.** `replay` called a fix that asks another table identical, and `keep` approved NULL for Kafka's `topic`. `try` called a change from FLOAT to DOUBLE identical.
- **Cause.** Only trials compared the lookups' tables and the inputs. Nothing compared the types of answers, which are recorded as production's type held them.
- **Fix.** `ChangedLookups` is the one rule for both. `UnrecordedNeeds` applies it to a bundle, and looks at the messages for the header that a script needs. A kept test's answers say which lookups are withheld.
- **Test.** Two tests in `OtherUrlsTest`, and `RepairsIT.nothingIsMadeOfStateOrMetadataThatTheScriptCouldNotHaveHad`. They were written with the fix. The tester's three scripts are what failed without it.
- **Cost.** A replay of other code defines both versions once more, and reads the bundle once more if it has lookups. A replay still does not compare a table's path or topic, since it speaks only of the bundle's events.
