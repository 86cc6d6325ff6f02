# An audit keeps an earlier attempt's constant

**Fixed after 0.4.0.** Each attempt has [fresh classes](../fresh-classes.md). `OwnClassesTest` has the case. What follows was written while it was open.

- **Found by** a tester of fixes, a model, in landing 3, as it tried 5d9a7b46.
- **How it shows.** A lookup's client sets the default zone, and a helper keeps the default zone in a constant. The constant is made before the client in one attempt, and after it in the next. `audit` then says that a right capture diverged. It is a false alarm: the capture's own bundle replays.
- **Cause.** `Jars` loads a jar once for all the captures of an audit, so the first replay makes the constant for all of them.
- **What was mended.** `try` had it too, and has had fresh classes for each attempt since 539164fb.
- **What was weighed.** No code was tried for `audit`. A copy for each attempt would pass the case, but two nodes of one attempt can differ in the same way, and the copies would have to be closed as the audit moves on. Only a copy for each task removes the kind.
