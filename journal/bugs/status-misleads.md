# The age of output was false, and a crash in SQL named Java

**Found by** the independent check of `pages/`, by a model.

**How it showed.** The age was 0 in a source's crash loop, and could be greater than the pipeline's own. A script's crash named `Script.java:37`. The page did not say which output was down, and a search repeated a note for every gap.

**Cause.** The age added the present backlog to the open epoch's whole length, though the backlog had grown in that time. A source that crashes never reports input. Generated code kept no places.

**Fix.** An epoch notes the backlog at its first input, and a crash that is not over counts from its time. Generated lines end in a comment with the script's lines, which `ScriptLine` reads at a crash. The page lists outputs that wait, and `Finder` joins neighbouring gaps.

**Test.** Two in `FreshnessTest`, which failed first. Those in `SqlIT`, `PagesTest` and `BundleFetcherTest` were not run without their fixes.

**What failed on the way.** `reprise sql` printed only an exception's first line, so it lacked the place at first. Like calls in one step share their code, so a crash there names each of their lines. That check's other finds have [a file of their own](console-misleads.md).

**Cost.** None.
