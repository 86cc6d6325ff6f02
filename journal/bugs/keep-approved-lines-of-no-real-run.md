# `keep` approved lines that no real run gives

- **Found by** an independent check, a model, of chains and their verdicts (`verdicts`), in release 0.7.0.
- **How it showed.** For a key that was busy for 420 epochs, `keep` approved 501 where a real run gave 1210, and 123700 where it gave 258121. It said nothing of either.
- **Cause.** In the first case the chain had only the two events that production's line needed, and so a state that never existed, of which the fix read another field. In the second it began from production's state, which the fix would have written otherwise.
- **Fix.** State never crosses an event that a chain lacks. Snapshots and experiments choose only where it starts, and every gap starts it again. Each result names the epoch from which it holds, and gives the `--epochs` to fetch if a key starts with state. `ChangeReach` leaves out the results of an operator behind a change unless the chain has all that leads there. An ignored update since the first change of state is now in a default chain, and `keep` takes its hints from the chain that it was given. See [the design](../chains-that-judge-a-fix.md).
- **Tests.** `ChainVerdictsTest.soItIsForAKeyThatWasBusyFor400Epochs`, and three cases of `ChainLimitsTest`.
- **Cost.** An old cause takes a look at each epoch's index. Lines behind a fix upstream need the store or `--wide`, and no line beyond a gap is corrected.
