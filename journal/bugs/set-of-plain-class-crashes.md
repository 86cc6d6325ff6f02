# Supported types failed for ever

Scripts: `kernels/set-of-plain-class-crashes.sh` and `sealed-class-refuses-its-subclass.sh`.

**Found by** the independent check of kernels and a tester of clients, both models.

**How it showed.** A `Set` of a plain class threw `AbstractMethodError`. A sealed class that was not abstract was accepted, and failed at its first subclass.

**Cause.** The generated records had no `equals` or `hashCode`. Only an abstract class was given cases.

**Fix.** The records now have both, by their fields. A set whose elements differ only in identity fails its event, since it would shrink. New code is refused if
it stores, sends or publishes a sealed class that is not abstract.

**Test.** `PlainTypesTest`. Before the fix `setsAndMapsHoldClassesAndGenerics` failed with `in[0] threw java.lang.AbstractMethodError`, and
`aSealedClassThatIsNotAbstractIsRefusedWhereItsSubclassCouldBe` with `Expecting code to raise a throwable`.

**What failed on the way.** Giving such a class cases was set aside: it would change the schema, and the lines, of a running pipeline that has only the class's
own instances.

**Cost.** Such a pipeline needs a change at its next upgrade.
