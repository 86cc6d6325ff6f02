# A roll from 0.6.0 barred the way back, and a restore

**Found by** a tester of the operator's tools, a model.

**A `Date` in state.** Release 0.6.0 can't run that type, and it had no gate. New code that has one is now refused below level 7. `DatesTest` covers the search for it, and the tester's script showed the refusal on a rolled cluster.

**The new `restore` on old nodes** failed with "not a valid TableCall", since it sent terms that 0.6.0 can't read with a call that needs none. It now sends none, and says how to go on.
It still refuses, which is open. Only a newer node can prove that a table has no rows which were sent at least once, and going on without that proof is the wrong answer that 0.6.0 gave.

**Cost.** Code with a `Date` waits for the level.
