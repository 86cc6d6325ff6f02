# A purge left damaged packs, packs that were written back, and old crashes

- **Found by** a model that read the code, and listed it in the known issues.
- **How it showed.** It was not seen in a run.
- **Cause.** A pack whose piece failed its checksum was skipped. A replaced leader's rewrite could land after a later purge. Release 0.5.0 wrote crashes in changes that stay with their epochs.
- **Fix.** A damaged pack is erased if two reads agree. A rewrite has a note in the store, its writer looks at the history again afterwards, and sweeps watch the packs whose notes are left. `Manifest.dropCrashes` rewrites the changes behind the boundary that lie between two attempts.
- **Test.** `PackEraserTest` and `ManifestTest.aCrashThatSharesAChangeWithAnEpochCanBeTakenOut`. They were written with the fix.
- **Cost.** About eight more requests for each pack that changes. A note whose writer died stays as long as the pipeline, and costs each sweep a read of that pack. What users' code prints is theirs, and the manual says so.
