# A chain called a fix identical that a real run showed to differ

- **Found by** an independent check, a model, of chains and their verdicts (`verdicts`), in release 0.7.0.
- **How it showed.** `replay --code` exited with 0 for three fixes: a union with another input, a corrected time on a heartbeat that a filter drops, and a script that read another table with the same columns.
- **Cause.** A chain is chosen by production's plan and what production's code needed. Nothing compared the two plans, a line that sent no record had no time to compare, and a new source was taken for the old one under another name.
- **Fix.** Other code is never identical on a chain. `Comparability` compares edges, sources and lags before anything runs, and a bundle of a script holds its inputs' URLs for `InputPlaces`. `Retiming` runs production's source beside the fix's and compares each partition's watermark, whether or not a line sent anything.
- **Tests.** `ChainVerdictsTest` failed on 0.7.0 at a new edge. `UnsoundReplaysIT` has the other table and the other folder.
- **Cost.** A check that code changes nothing needs `try`. So does a new edge, which a wide chain had sometimes judged rightly. A source can no longer be renamed in a replay, though a kept test still outlives that.
