# A key's bundle could be had only by repeating its side effects

**Found by** the check of the core and the tools, a model, before 0.7.0 was released.

**How it showed.** `fetch --key` and `fetch --crash` of code that does I/O were refused, where 0.6.0 only read the store. If the code lacked a file on the fetching machine, the bundle was written without its later random values, and so diverged on a machine that had the file.

**Cause.** To withhold the seed, `fetch` runs the code. It assumed that every replay would get as far as that run did.

**Fix.** Unless that run is identical, the bundle's origins are marked `incomplete`, and a refusal only ends the run. A replay that then draws a value which the bundle lacks can't be verified. Code that draws nothing replays as before. A node leaves such a fetch to the command, which may allow more, but the console gives the marked bundle.

**Test.** `ConfinedHabitsIT` and `SideEffectsIT`.
