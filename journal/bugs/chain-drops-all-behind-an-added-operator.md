# A chain said that a new operator removes every line behind it

**Found by** the tester of the core in landing 5, a model.

**How it showed.** A fix put a new operator between two of a chain's. The replay listed every later line as removed, and `keep` refused for an untrue reason.

**Cause.** A replay runs only the bundle's parts. Records for the new operator had no taker, and nothing noticed.

**Fix.** `Strays` notices a record for a new operator that feeds the chain. `replay` then cannot verify, `keep` refuses, and both name the operator and point to `try`. A new operator that leads away from the chain is no obstacle. Tests that are already kept run as before.

**What was set aside.** Running the operator would need the records of keys outside the chain, and an order and watermarks that no part has.

**Test.** `RewiredChainTest.aNewOperatorOnTheWayCannotBeJudged` failed without the fix.

**Cost.** A chain that diverges is played once more.

**A regression.** A tester, a model, found that an operator which an upgrade had added was called new. One that the chain has a part of no longer is.

Its test is `RewiredChainTest.anOperatorThatAnUpgradeAddedIsNotNew`, which another model wrote, and saw fail without the cure.
