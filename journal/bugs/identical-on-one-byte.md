# A key's replay was identical by luck

- **Found by** the project's own documents, which admitted it. The script is `known/identical-on-one-byte.sh`.
- **How it showed.** A key's state differed in every run, and was cleared before the snapshot. About one replay in 256 said "identical".
- **Cause.** Only a whole task's bundle has the digest of all state changes. For a key or a chain, production's own jar was run once, and held to the one byte that the log has of each state.
- **Fix.** That jar now always runs beside the code under test, so two runs must agree on all 64 bits. If the first of them fails, the verdict is never "identical".
- **What is left.** The log has no more than that byte. A state that is the same in every run on this machine, differs from production's, shows in no output and is gone before the snapshot still passes once in 256.
  So the verdict now says that the states are those of production's jar when it is run again. A whole task's bundle has no such limit.
- **Test.** `FleetingStateTest`. Its first form replayed 1,000 times and took 38 s, so it now stages the lucky run.
- **Cost.** A replay of a key or a chain runs the code twice. The time was not measured.
