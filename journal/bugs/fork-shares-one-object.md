# Functions shared an object that they may change

Scripts: `kernels/fork-shares-one-object.sh`, `kernels/join-shares-one-object.sh`, `kernels/session-result-changes-total.sh`,
`operators/join-shares-plain-object.sh`, `operators/map-changes-a-shared-object.sh`.

**Found by** the independent checks of kernels and of operators, models that did not write the code.

**How it showed.** One branch of a flow wrote what another's `map` had changed. Each pair of a join saw the changes of the pairs before it. What a
session's result did to its total was stored. A replay did the same, so no audit saw it.

**Cause.** Copies were made for a few chosen functions, only of classes that the pipeline also stored, and never of a `byte[]`.

**Fix.** Under `Rule.COPIES`, a fork of a type that can change keeps a copy of each record. A later branch gets that copy if an earlier one changed
anything, and otherwise the record itself. `GuardedLogic` gives copies to joins, aggregates, a session's gap and the results of windows and sessions, as
each task is built, and copies what a `process` emits if it holds an object that its state could. Bytes now count as changeable, also in state and in
broadcast tables. `DeepCopy` goes by the class of the value, so it takes a case of a sealed type, an `Either`, and a class that could not be stored.

**Test.** `SharedObjectsTest`. Nine of its first eleven tests failed before; the other two guard what already held. `SamplesTest` replays a capture of 0.3.0
that has the sharing.

**What failed on the way.** The first design copied through the stand-ins, as `map` already did. That would have emptied `transient` fields and turned
a `PriorityQueue` into a list, in classes that only pass between steps and that work today. The first test of sessions passed without the fix: only a
key's newest session is kept decoded, so another key has to move the watermark.

The second design, which landed, copied before every step. A tester of the fixes, a model, broke it within minutes, with programs that 0.3.0 ran rightly
(`copy-changes-what-a-record-holds.sh`, `copy-takes-all-that-a-record-refers-to.sh`): a buffer lost its position, a view lost its comparator, and a record
that pointed into a catalogue lost the identity of its product, or overflowed the stack. Now a program that changes nothing gets no copies between steps.
The wrapper also hid that an operator had no timer function, so an idle one held windows back (`idle-class-state-holds-windows.sh`).

The third design compared each result with a copy of the whole state. The next tester showed that to be quadratic (`emit-copies-the-whole-state.sh`), to run the state's constructors (`emit-runs-the-states-constructor.sh`), and to be
blind to what the function stores after it emits (`later-step-changes-state.sh`). It now goes by the state's classes. The first tester's
`copy-runs-the-types-code-again.sh` and `bytes-in-a-record-slow-every-step.sh` went with the copies between steps.

**Limits,** of which [a later fix](fork-still-shares-a-list.md) removed some. A record's `List`, `Set` or `Map` counts as unchangeable, as it is once decoded. An object of the JDK's that is no array, collection,
buffer, builder or counter, and has no public `clone`, is shared, and so is a view of a set or a map that holds nothing changeable.

**Cost.** A fork of a plain class makes a reflective copy of each record, and of all that it refers to. Records with no arrays pay nothing. It was not measured.
