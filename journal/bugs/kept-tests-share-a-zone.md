# Kept tests of one class share a default zone

**Fixed after 0.4.0.** Each test has [fresh classes](../fresh-classes.md). `IncidentTest` has the case. What follows was written while it was open.

**Found by** reading, as a lead of the third landing, and then shown by a case.

**How it shows.** One kept test sets a parameter from which `define` sets the default zone. A later test of the same class, whose definition sets none, has that zone and diverges. Tests that run in parallel can meet each other's zone in the same way.

**Cause.** `Reloaded` loads a definition's class once for a JVM, so all its tests share static fields and defaults.

**Why it is open.** No fix was run. Loading the classes anew for each test would repeat every library's initialisation, and a native library can be loaded by one loader only. Clearing the defaults between tests would lose
those that a static initializer has set. Either would break tests that pass today.
