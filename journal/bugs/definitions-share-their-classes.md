# Definitions with different parameters shared their classes

This covers `try-set-shares-productions-definition`, `repair-keeps-an-earlier-versions-zone` and `audit-shares-a-zone-between-versions`.

**Found by** the tester of the operator's tools in the third landing, a model. The first and the last were regressions of this round.

**How it showed.** A definition set the default zone, or a static field, from a parameter. `try --set` said "identical" of a change to every line. `repair` corrected right lines of a later version, and `audit` said that they diverged.

**Cause.** A node loads the jar anew for each attempt, but the tools loaded it once. So each definition found what the others had set, and a trial also ran production's definition on the candidate's classes.

**Fix.** `PipelineCode.definedWith` has one loaded copy for each set of parameters, and every replay from a jar defines its pipeline through it. A trial also loads its code anew for each attempt and each pass, and closes the copy before.
It reads the user's jar once, since that may be built again while it runs.

**Test.** `OwnClassesTest`. Two cases failed first. The other two passed without the fix, since each attempt of the test had stored its jar under another name. With one stored jar, all four fail when the fix is taken out.

**What failed on the way.** Only that.

**What remains.** An audit replays epochs at once, so those with the same parameters share a copy, whatever their attempts. Kept tests of one class [share one too](kept-tests-share-a-zone.md).

**Cost.** A trial loads and compiles the code again at each restart, and an audit holds a copy for each set of parameters. Not measured.
