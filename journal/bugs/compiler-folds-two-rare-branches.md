# The JVM's compiler takes one rare branch for another

**Found by** the model that wrote the code, as `reprise audit` said "diverged" of one task in 62. No release has the code that showed it, but every release ran on a JVM with the bug.

**How it showed.** Now and then, a map lost its entries as its root first outgrew the key's value. Model tests, and digests of millions of events, had all passed.

**Cause.** This is [JDK-8376400](https://github.com/openjdk/jdk/pull/30677), which Temurin 25.0.3 has. The code was:

```java
if (TreeNode.isEmpty(root)) { ... } else if (root.length() > ROOT_BYTES) { ... }
```

Neither branch had been taken when C2 compiled it, so each became a trap. C2 first split the test of `isEmpty`'s result into its two sources, which left the constant `true` in the first trap.
It then folded both comparisons of the length into one, with that trap. So a full root went back to the interpreter as an empty one, once, and its height was set to 0.
Any code of this shape can go the same way, also a pipeline's own.

**What failed.** We first suspected a shared buffer, and then the hash of a value near the end of its array. All three divergences were at a root with one new link, which pointed to the rare branch.
Two small programs did not show it. It also needs `isEmpty` to be true elsewhere, but seldom. `CompiledTreeTest` has a sequence that failed in both of its runs with `-Xbatch`.

**Fix.** The launcher passes `-XX:-SplitIfBlocks`, with which the old code was right too. `PartTree` also no longer has that shape, since users' tests run it in JVMs of their own.
