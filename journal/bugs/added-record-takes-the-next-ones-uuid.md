# In a chain's replay, an added record took the next event's random values

- **Found by** the tester of the core, a model, in landing 5. Release 0.3.0 has it too.
- **How it showed.** A fix let one order through a filter. `replay --code` gave it the UUID that production had given the next order, and reported that untouched line as changed. `try` was right.
- **Cause.** An added record is played under the number of production's next event, and random values go by that number.
- **Fix.** For its random values, it gets a negative number from its key and time, as an added timer does. That number is the same in a chain and in a test that is cut from it.
- **Test.** `SpliceTest.anAddedRecordTakesNoOtherEventsRandomValues`, which failed first. The tester's script exits with 0.
- **What remains.** Captures of earlier releases keep the old numbering, since the tests that were kept from them hold the values that it gave.
- **What failed on the way.** Nothing.
- **Cost.** None.
