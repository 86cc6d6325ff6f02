# A repair deployed a jar that it had not run

- **Found by** the independent check in `incidents/`, a model, with `repair-deploys-a-jar-that-it-did-not-run.sh`.
- **How it showed.** The jar was rebuilt during `repair --apply`. The state came from the first build, and the second was deployed.
- **Cause.** The checks, the run, the digest and `Repair.save` each read the user's file.
- **Fix.** The command copies the jar once, and `Repair.save` stores the very bytes that were run.
- **Test.** `RepairTest.theFolderHasTheJarThatWasRunThoughAnotherIsBuiltMeanwhile`. Only the script was run without the fix.
- **Cost.** One temporary copy of the jar.
