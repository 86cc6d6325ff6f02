# A Kotlin object came back as a second instance

**Found by** a tester of clients, which is a model, with `kotlin-object-loses-its-identity.sh`. Release 0.3.0 has it too.

**How it showed.** With `sealed class Status(val code: Int) { object Open : Status(1) }`, a status from state, input or another operator was not `== Status.Open`.

**Cause.** `ClassStructure` gave the class's `INSTANCE` only if it had no fields, inherited ones included. It knew no companion objects, and `DeepCopy` copied both kinds.

**Fix.** `KotlinObjects` knows both by their shape, since a class's companion may have a constant called `INSTANCE` too. They are decoded and copied as their only instance, and their stored properties are not read.
An old capture still gets a second instance. An object that inherits a `var` can't be the only instance and have each record's value, so new code is refused, and a running pipeline goes on as it was.

**Test.** `KotlinObjectsTest`, which failed first. By hand, classes from Kotlin 2.2.21 ran on 0.3.0 and then on this release, and `audit` found all epochs identical.

**Set aside.** Setting the instance's fields from the stored value would have let one key change another's.

**Cost.** A thread-local is read for each such value. It was not measured.
