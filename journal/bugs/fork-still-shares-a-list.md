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
