# A script's URLs were merged wrongly in three more ways

**Found by** the independent check in `forks/` and two testers, all models.

**How it showed.** A fork ignored its script's new consumer group. `--in` dropped `serial=true` and `partitions=headers`, so deleted rows stayed and columns were NULL. For a pipeline of 0.5.0, an edited script dropped a command's options by a guess.

**Cause.** The group was taken out of a fork's script before it was compared with the last. `--in` replaced a URL whole. Release 0.5.0 kept neither a script's text nor its URLs.

**Fix.** A changed group counts as an edit, and is refused if another running pipeline has it. `--in` keeps the options that the code needs. Where an option's origin is unknown, the command asks.

**Test.** `PipelineFileTest` and `ScriptUrlsTest`, written with the fixes. The scripts showed the first two failures.

**What failed on the way.** We looked for the old URLs in 0.5.0's jars, which lack them.

**Cost.** One question for a pipeline of 0.5.0 whose first upgrade also edits an option. `--in` can't add what a folder needs if the script names another kind of input.
