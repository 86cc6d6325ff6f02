# A trial refused, or diverged on, production's own code

- **Found by** three independent checks, all models: those of the on-call tools and of the promises with `try-refuses-spreading.sh`, and that of releases with `try-refuses-old-upgrade.sh`,
  `try-diverges-on-old-expiry.sh` and `try-diverges-across-first-upgrade.sh`.
- **How it showed.** `try` with no new code refused a window with `spreading`, refused an upgrade that 0.2.0 had made, and said that state with `expireAfter` differed.
- **Cause.** A trial planned production's jar afresh, and then judged that plan as an upgrade, against a graph of only the operators that had state.
- **Fix.** Production's own code runs by the plan that it ran by, and nothing is checked. Other code is checked against the whole graph.
- **What is left.** With other code, a plan of 0.2.0 still reads as if its state never expired, so `try` may name a difference of state that changes no line.
- **Tests.** `TrialTest.aWindowThatSpreadsItsKeysIsTriedFromAnyEpoch` and `EarlierReleasesTest`.
- **Cost.** None known.
