# One key's bundle revealed other keys' UUIDs

**Found by** the reading of root causes, which a model did on 0.6.0.

**How it showed.** A bundle of one key had its task's seed for the epoch, from which every other event's UUIDs follow.

**Cause.** Only `keep` replaced the seed.

**Fix.** `fetch` gives every bundle that is not a whole task's another seed, and the values that its own events drew. One class does that for `fetch` and `keep`. The new seed is a hash of the old, so two fetches give the same bytes.

**Test.** `LeaksTest.aBundleOfSomeEventsHasTheirValuesAndNotTheSeed`, which was written with the fix.

**What was not built.** A key for each event would let `fetch` list an event's values without running code. It would cost AES's key schedule for each event that draws, and so for each record that waits in `inTimeOrder`, and would leave old captures as they are.

**Cost.** `fetch --key` and `fetch --crash` now run production's code, and a chain is run once more. A node does that in a process of its own.
