# `repair` did not say that a record stayed aside

- **Found by** the second landing's tester of the operator's tools, a model, which called it arguable.
- **How it showed.** `reprise dead-letter` had set a record aside, and the fix could read it. `repair` added no line for it, and said nothing.
- **Cause.** The choice is a parameter of the pipeline, which other code inherits, as it does at an upgrade. That is right, since a person may have set the record aside for being false. The silence was not.
- **Fix.** The verdict says how many records of which input stay aside.
- **Test.** `AddedWorkTest.itSaysThatARecordWhichWasSetAsideByHandStaysAside`, which first failed for want of those words.
- **Cost.** None.
