# A key's replay was identical by luck

- **Found by** the project's own documents, which admitted it. The script is `known/identical-on-one-byte.sh`.
- **How it showed.** A key's state differed in every run, and was cleared before the snapshot. About one replay in 256 said "identical".
- **Cause.** Only a whole task's bundle has the digest of all state changes. For a key or a chain, production's own jar was run once, and held to the one byte that the log has of each state.
- **Fix.** That jar now always runs beside the code under test, so two runs must agree on all 64 bits. If the first of them fails, the verdict is never "identical".
- **What is left.** The log has no more than that byte. A state that is the same in every run on this machine, differs from production's, shows in no output and is gone before the snapshot still passes once in 256.
  So the verdict now says that the states are those of production's jar when it is run again. A whole task's bundle has no such limit.
- **Test.** `FleetingStateTest`. Its first form replayed 1,000 times and took 38 s, so it now stages the lucky run.
- **Cost.** A replay of a key or a chain runs the code twice. The time was not measured.

## What was left

- **How it showed.** `FleetingStateTest.aStateThatDiffersOnlyFromProductionsIsFoundThoughItsHashStartsAlike` finds two values whose hashes start alike, records one, and replays with the other.
  It failed with `Expecting actual: "identical: key "ann" of ledger in bank, epoch 2` to start with "diverged".
- **Fix.** Production logs all 64 bits of each keyed event's hash. Logs and bundles already had that form, for replays' own traces. Nothing can mend the captures of earlier releases, whose verdict says what it rests on.
- **Set aside.** A key's replay has no other key's events, so no digest over several keys can check it. A digest for each key would need memory for every key of the epoch, and would not serve a bundle of some of its events.
- **Changed tests.** Two tests of `EachCheckTest` are about logs with one byte. They now strip the hashes from their bundle, and assert what they did before.
- **Cost.** A log takes 8 more bytes for each keyed event, which can't be compressed. By arithmetic, that is at least 24 on the benchmark's 68 a scan. Neither that nor the time was measured.
