# Functions still shared lists, statistics and parts of state

Scripts: `fork-still-shares-a-list.sh`, `emitted-array-changes-state.sh` and `end-function-emits-its-state.sh`.

**Found by** testers of the fixes and of the core, all models.

**How it showed.** One branch saw what another had added to a record's `ArrayList` or to a `LongSummaryStatistics`. A step behind a `process` changed an array
that lay two levels inside its state, or one that `onEnd` emitted.

**Cause.** A record's `List` counted as unchangeable, which it is only once decoded. The JDK's statistics have no `clone`. The earlier mend of [shared
objects](fork-shares-one-object.md) compared a result with only the state's own fields, and left `onEnd` out.

**Fix.** A fork asks whether a value that code made may change, and shares a list only if its class allows no change. `Accumulators` copies the JDK's counters
and statistics. A result is copied if it holds anything changeable of a class that the state's type has anywhere, so the state itself is never walked.

**Test.** `SharedObjectsTest`. Before the fix `noBranchChangesAnothersListInARecordOrItsObjectsOfTheJdk` failed with `Expecting actual: [1L] to contain exactly
[0L]`, and `noLaterStepReachesAnArrayDeepInStateEvenAtTheEnd` with `[1L, 1L, 0L, 0L]` for `[1L, 2L, 2L, 2L]`.

**What failed on the way.** Counting lists as changeable everywhere was set aside, since joins, aggregates and state get decoded values, and would copy them for
nothing.

**Limits.** Other objects of the JDK's, such as a `Random` or a `StringJoiner`, are still shared.

**Cost.** A fork of a record that has a collection walks each record. A result with a list is copied if the state is a plain class with a list. Neither was
measured.

## Three faults of the earlier copies

A tester of the core, a model, then found three programs that 0.3.0 ran rightly: `fork-copies-the-catalogue.sh`, `fork-cannot-copy-an-own-list.sh` and
`emitted-constant-loses-its-identity.sh`. A fork copied a whole catalogue for each record, a list of the pipeline's own class was replaced by an `ArrayList`
that its field could not hold, and a constant was copied because it had the state's class.

Now an object inside a record is shared if it refers to over 1,000 values, and so is a constant. A pipeline's own collection is copied by its fields. Of a
result, only the parts that state could hold are copied, and what leads to them. Each rule depends on the value alone, so a replay does the same.

Two designs were set aside untried. Undoing a branch's changes in place keeps every identity, but would write to objects that other threads share.
Remembering which objects earlier events had shown would spare any catalogue, but a replay starts without that memory.

`SharedObjectsTest` has a test for each. Before the fix they failed with `[0L]` for `[10L]`, with `argument type mismatch`, and with `[0L, 0L]` for
`[11L, 10L]`. `aRecordsOwnLongListIsStillKeptApart` guards what already held.

What remains: a large object that is inside a record and is the record's own is not kept apart. A catalogue of under 1,000 values, or one that a
record holds directly as a collection, is still copied at each fork. A constant that is a local of `define` is copied if it has one of the state's classes.
