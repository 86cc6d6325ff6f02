# An idle window holds a reader that has an input of its own

**Mended** after 0.4.0 by [idle targets](../idle-targets.md). `IdlenessTest` has it. The rest is as it stood in 0.4.0.

**Found by** the fixer of [the bug before it](idle-window-with-two-readers-in-line.md), a model, in landing 3.

**How it shows.** An idle input's window has two readers. The second takes the first one's results, and a live input that the first lacks. Nothing is published until the idle input wakes.

**Cause.** The second reader can ask for no more than the first has, and the idle window holds the first.

**Why it is open.** Leaving that reader out of the decision would move the window beyond the reader's own input, and make records late that need not be. The first reader would have to pass on how far it wants to go, which changes what tasks say to each other. That was not tried.
