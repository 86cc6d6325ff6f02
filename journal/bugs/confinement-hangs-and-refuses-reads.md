# Confinement hung at a shutdown hook, and refused reads

**Found by** the check of the core and the tools, a model, before 0.7.0 was released.

**How it showed.** With a hook that wrote a file, `audit` gave its verdict and never ended. Jackson's `@ConstructorProperties`, Guava's `MoreFiles` and a `RandomAccessFile` in mode "r" were refused. A subclass of `File` made its folder again.

**Cause.** A refusal calls `System.exit`, which blocks for good inside a hook. Calls that open a file were judged by their names, though their operands say whether they write. Calls are known by the class that they name, which may be a subclass.

**Fix.** A confined command drops the code's hooks. Opening to read, copying from a file and some classes that only compute are let through. A subclass of `File` can't be made.

**Test.** `ConfinedHabitsIT`.

**What was left out.** A method reference such as `Files::delete` is still refused where it is made, even if it is never called. Judging it later needs a bridge method for each.
