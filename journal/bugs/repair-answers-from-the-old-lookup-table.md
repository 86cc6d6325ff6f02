# A trial answered from the old lookup table

- **Found by** the independent check in `incidents/`, a model, with `repair-answers-from-the-old-lookup-table.sh`.
- **How it showed.** The fix changed a lookup's `table-name`. `try` said identical, and the repair corrected nothing.
- **Cause.** A recorded question has only the lookup's name.
- **Fix.** A `Dataflow` knows its lookups' tables. `LookupTables` compares them with those of each of production's versions. Answers from another table are neither given nor borrowed, so the run takes `--answers`, or those of a later version that asked the right table, or stops.
- **Test.** `OtherUrlsTest.aLookupIsAnsweredOnlyFromItsOwnTable`.
- **Cost.** Code that has such lookups is defined once more for each version. A server under a new name counts as another table. A lookup with a client of its own can't be compared, and `replay` of a bundle still gives production's answers.
