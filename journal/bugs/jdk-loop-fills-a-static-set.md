# One call into the JDK filled a static set and ended the node

**Found by** the model that mended [a heap that fills slowly](growing-map-freezes-nodes.md), as the limit of that fix.

**How it showed.** A stream that ran none of the pipeline's code was collected into a static set. The node stood still, and then its process exited.

**Cause.** Polls were only in the pipeline's own methods and at some sources of streams. With none in the loop, it used up the room that the guard had freed to act in.

**Fix.** Polls now also stand where a stream's values are kept, whatever its source: in the accumulator of `Stream.collect`, and in a bound reference such as `seen::add` or `table::put`.

**Test.** Three more ways in `LoanedCodeTest`, which failed first with `Expecting empty but was: ["collector", "accumulator", "adder"]`.

**What failed on the way.** Nothing that was built. Polling in `Collections.nCopies` would have mended the example alone, and not the lines of a large file. Giving every method reference a method of its own
would change the message of a `NullPointerException`, which recorded crashes hold. A bound reference has no null receiver.

**What remains.** A single call that copies, such as `addAll`, has no poll, nor has a collector that a library builds from the JDK's methods alone.

**Cost.** Each `collect` makes two more objects, and each value costs one more call. Not measured.
