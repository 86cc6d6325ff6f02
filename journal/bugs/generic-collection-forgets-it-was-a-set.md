# State that was declared as a bare Collection forgot that it was a set

**Found by** the independent check in the folder `values` after release 0.7.0, a model.

**How it showed.** State of `GenericType<Collection<String>>` took a `HashSet` and gave back a list, so `add` was true for every repeat.

**Cause.** A class file shows what a field is given, and the codec looks at each collection inside another. A collection on its own has neither check.

**Fix.** New code that declares such state is refused, and told to say `List` or `Set`. Failing the event was the other way, but it would have stopped running pipelines, and changed how their captures replay.

**Test.** `GenericTypesTest.stateOnItsOwnSaysWhetherItIsASet`.

**Cost.** A program that only ever put lists there must say `List`, which is stored alike.
