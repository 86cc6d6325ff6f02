# Some changes to Java code were only sampled

**Found** by reading the code that [follows keys](../following-keys.md), and by its testers, which were models.

**How it showed.** A change that no captured record showed was accepted, and later records met state that was not theirs.

| Change | Cause | Fix |
|---|---|---|
| A condition that chooses between two keys | Filters were left out of the digest, lest each change of one ask. | Each origin knows its inputs. If one input can get two keys at an operator, all the code on its ways there counts. Filters on ways from different inputs still change freely. |
| A formatter's pattern or zone, or what `Comparator.nullsFirst` holds | Such an object counted by its text, or by the parameters. | It counts by the code that defined the pipeline, without the lambdas that go straight to Reprise. |
| A converter's code | It was known by its name. | It counts by a digest of its code. |
| A key in `try` and `repair` | Samples could stand for the code, and stopped after 15 s. | That exception is deleted. They ask wherever `upgrade` does, but for totals, which a fix may change. |
| A key in `TestPipeline.upgrade` | A test's lambdas don't tell their methods. | It loads both definitions again for inspection. |

No sample settles a key now, so the count of tried records and its warning are deleted too.

**What a function adds to a `StateField.total` is not compared, and should not be.** The known issues listed it here. But no sample ever compared it: `TotalUpgradeTest.theSameAggregateMayBeGivenOtherItems` has always held it to pass. It is the same change as adding another amount to the key's value, or a new `map` before a window, which is what a fix is. The aggregate, which gives the stored total its meaning, is compared by its code. So the question that each fix of such a function got, if no sample reached its total, is deleted.

**Options that lost.** Java's serialization looks into a `SimpleDateFormat`, but finds the time of its making there, and can't write a `DateTimeFormatter`. Opening more of the JDK's packages would change what pipelines can copy, and a test's JVM would lack them. For `try`, running every record of the range through both versions would be sound only behind a source, since a sample starts from empty state.

**Tests.** `OriginChangesTest`, `RareKeysUpgradeTest`, and `UntriedUpgradeTest.aRepairIsAskedAboutAKeyThatNoCapturedRecordShows`.

**Cost.** `try` and `repair` ask for `--keep-state` after a fix of a parser whose result gives the key. If a key can't be followed and a function before it holds a formatter, any edit of `define` itself asks.

**Left.** A test's definition that is a lambda can't be loaded again, and is still only tried on records. Refusing it would stop every test that builds its pipelines so, and `keepState` would then turn off the checks that it does get. No such definition can be deployed.
