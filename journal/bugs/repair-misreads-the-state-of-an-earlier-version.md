# A repair misread the state of an earlier version

- **Found by** a tester of earlier fixes, a model.
- **How it showed.** `repair --apply` of a running pipeline, from before an upgrade that swapped two sums, overwrote a right row.
- **Cause.** For a running pipeline, the fix was compared only with the newest version.
- **Fix.** Every repair also compares it with the version at its start, as `try` does.
- **Test.** `RepairIT.aRepairDoesNotStartFromStateThatMeantSomethingElseToAnEarlierVersion`. It was written with the fix, and not run without it.
- **Cost.** One more comparison before the pipeline stops, which can take seconds for each operator of Java code.
