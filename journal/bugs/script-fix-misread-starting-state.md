# A script's fix went on from state that meant something else

- **Found by** the project's own checks, models, and listed among the known bugs of release 0.7.0.
- **How it showed.** After a fix to a join's column, `keep` approved a line that missed its match. For `SUM(v * 3)` in place of `SUM(v * 2)`, over 10 and then 1, it approved 23 where the fix gives 33.
- **Cause.** A replay compared only schemas, which don't say what a key or a total means.
- **Fix.** If a key starts with state, `Comparability` asks the `StateDifferences` that an upgrade asks, and refuses with the `--epochs` that reach back before the state. A join is refused after the first epoch even if its key holds nothing, since the match may be under an old key. The first version of this fix missed that, and its test showed it. A bundle of one operator is refused even with no state, as its input is what the old script gave. For Java, the same holds for windows, sessions and joins, and a record that gets another key is a doubt.
- **Tests.** Two cases of `UnsoundReplaysIT`.
- **Cost.** Such a fix needs a chain that reaches the first event of its keys, which a default chain usually does.
