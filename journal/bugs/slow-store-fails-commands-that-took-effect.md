# On a slow store, commands failed or hung though they had taken effect

**Found.** A tester, a model, made every reply of the store 0.5 s late. `stop` failed after a minute, and `submit --wait` never returned.

**Cause.** A node answers within 1.5 s, so that a client can tell a wait from a death. But an answer needs a pulse or a read of the manifest that began after the request came, and each repeat of the request started that anew.

**Fix.** All the asks of one operation have one number. A node remembers when the first came, so whatever it has read since then serves for the repeats.

**Test.** `SlowHandoverTest.aNodeJoinsAndAStopIsAnsweredThoughEachCallTakesASecond` failed without the fix.

**Cost.** None is known. A command of 0.7.0 sends no number, and fares as before.
