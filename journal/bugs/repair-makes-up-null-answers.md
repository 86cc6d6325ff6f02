# A trial made up null for a field that no recorded answer had

- **Found by** the independent check of the on-call tools, a model, with `repair-makes-up-null-answers.sh`.
- **How it showed.** The fix added an optional field to a lookup's answer, and used it. `try` said "identical", and `repair` wrote no corrections, though a real run changed every line.
- **Cause.** The recorded JSON was read with the new type, and a missing field became null. `--answers` could not help, since the recorded answer came first.
- **Fix.** `AnswerFields` holds the JSON to the type's shape, without running its constructors. An answer that lacks a field is no answer, whether it is the event's own or borrowed, and `--answers` may supply one.
  A JUnit test still takes the old answer, since kept tests outlive new fields.
- **Test.** `OutsideTest.aFieldThatNoRecordedAnswerHasIsUnknownUntilItIsGiven`.
- **Cost.** A replay or a trial parses each answer once more. That was not measured.
