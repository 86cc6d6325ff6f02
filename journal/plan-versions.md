# Plan versions

**Problem.** A script is compiled anew at each upgrade, by that day's compiler. Two fixes after 0.5.0 had to be undone because they changed what running scripts had stored, and 51 of 81 scripts with subqueries could not be upgraded.

**Decision.** A script has a plan version, and a `PlanRule` names each fix that needs one. Whatever takes over state compiles with that state's version, unless the script sets its own. So the way to get a fix is one `SET`, which stays in the user's repository, and the usual check of meanings decides whether the state fits.

**Where it is kept.** `CodeFile` has it for commands and `status`, which see only a submission. `Plan` has it for bundles, since a kept test's bundle has no jar. Version 1 is left out of both, so nothing new is stored below feature level 7.

**Rejected.** An option of `upgrade` would leave `apply`, `try` and tests each needing their own. Writing the version into each kept test's source would not reach the tests that 0.6.0 has kept, so a test's script is compiled again when it meets older state.
