# A renamed pipeline folder swept its namesake's captures

Script: `protocol/renamed-folder-sweeps-namesake.sh`. The independent check of the protocol, a model, found it.

**Cause.** A leader took its name from the folder, and its collector from the manifest's content.

**Fix.** A manifest whose submission has another name than its folder is refused as damaged, so nothing acts on it.

**Test.** `ManifestTest.aFolderThatWasRenamedIsNoPipeline`.

**Cost.** The captures in a renamed folder can be read only once it has its name back.
