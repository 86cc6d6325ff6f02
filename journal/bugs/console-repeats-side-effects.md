# The console repeated a pipeline's side effects

**Found by** the independent check in `stress/`, a model.

**How it showed.** Each view of a key's history wrote a payment's notice again, with the node's rights.

**Cause.** The page ran production's jar, unconfined, in the node's own JVM. So did a line's bundle, and what `trace` and `fetch` asked of a node.

**Fix.** Every query that runs code gets a process of its own (`QueryProcess`), in which all code is confined. That process ends at the first call that it refuses, since code may catch the refusal and go on to a wrong state.
A page then names the call, and a command does the work on the user's machine, as it does when no node is up.

**Test.** `IsolationIT.aKeysHistoryInTheConsoleRepeatsNoSideEffect`. With the page served in the node again, it failed with `Expecting path .../notices to have a size of`.

**What failed on the way.** Nothing. These processes keep the node's priority, since at the lowest a busy node would starve them during an incident.

**Cost.** Each such query starts a JVM. Not measured. The console shows no history of a key whose code does I/O.

The fix caused [one more bug](console-refuses-code-that-parses-xml.md).
