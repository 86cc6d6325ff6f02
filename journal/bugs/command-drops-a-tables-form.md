# `--in` and `--out` dropped a table's format, partitions and idle timeout

**Found by** a model that tested the third landing's SQL, as a lead of `in-option-drops-what-the-table-needs.sh`.

**How it showed.** The first fix kept only the four options that the compiled code needs. `--out t=/copy` still wrote a Parquet table as lines of JSON, and a partitioned one with no folders. `--in` still gave a table an idle timeout of a minute, and lost `scan.after`. A folder in place of a topic of keyed changes was read out of order.

**Cause.** The command's URL replaced the whole of the script's.

**Fix.** `TableShapes` completes the URLs of every command. The place, the login, the group, the start and whether to follow stay the command's own. A place that 0.5.0 began without an option goes on without it until the script changes that option, so that no folder gets two formats.

**Test.** `ScriptUrlsTest`, which can't run on the old code.

**What failed on the way.** Keeping all of the script's options would have made a copy share its consumer group, and a bounded rerun follow its folder for ever.

**Cost.** A command can't take one of these options away, but can give it another value.
