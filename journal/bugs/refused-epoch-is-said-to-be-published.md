# A sink was told that a refused epoch was published

- **Found by** a tester of fixes, a model, in landing 5.
- **How it showed.** A node died between an epoch's shares and `published`, and the store was put back to before that epoch. The sink's skip was refused once, and then the output went on, with 250 of 300 records.
- **Cause.** `ConnectorSink` called `published` before the leader judged the skip. The sink noted the epoch with its new time, and vouched for it in the next try.
- **Fix.** The receipt carries the leader's judgement, and `ConnectorSink` asks for it before `published`.
- **Test.** `RepeatedShareTest.aSinkIsNotToldThatARefusedEpochIsPublished`, which fails without that call.
- **Cost.** An excused skip is judged twice, so its notes are looked up twice. [A narrower form](half-written-epoch-hides-a-restore.md) is open.
