# Java chose another overload than the planner had

**Found by** the tester of SQL, a model, with `overload-takes-a-not-null-bigint-as-a-double.sh`.

**How it showed.** A NOT NULL BIGINT went to `eval(double)` and not to `eval(Long)`.

**Cause.** The generated call passed a primitive, and Java widens before it boxes.

**Fix.** Each argument is cast to its parameter's type, for aggregates too.

**Test.** `ExpressionsTest.aValueThatIsNeverNullGoesToItsOwnTypesOverload`.

**What failed on the way.** Nothing.

**Cost.** None is known.
