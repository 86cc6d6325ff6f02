# A fork shared a builder in a `CharSequence`

- **Found by** a tester of the core, a model, in landing 4.
- **How it showed.** A record's `CharSequence` held a `StringBuilder`. One branch of a fork appended to it, and the other wrote the longer text.
- **Cause.** A `CharSequence` is stored as a `String`, so the record was taken for one that can't change. That holds only for a decoded one.
- **Fix.** A `CharSequence` that code made may change, so the copy looks at what it holds. To mark the conversion itself as mutable was set aside, since old captures replay by that mark. The other built-in conversions that count as fixed are of immutable classes, except Avro's `fixed`, which was not looked into.
- **Test.** `ResultsApartTest.aBuilderInACharSequenceIsCopiedAtAFork`, which failed first.
- **Cost.** Such records are now walked at a fork, and their fields count towards the 1,000 values that make an inner object reference data. It was not measured.
