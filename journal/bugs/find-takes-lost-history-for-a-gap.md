# `find` takes a lost history's file for a gap's (open)

- **Found by** a tester of fixes, a model, in landing 5.
- **How it shows.** After a restore, a redirect, and an upgrade that renames the output, `find` gives the lost history's line under the real line's id, and exits with 1 for the real one.
- **Cause.** `Upgrader.redirected` drops the entry of an output that the new version lacks, so the epoch's folder is its first one again.
- **Not mended.** No code was tried, as there was no time left for a fix and its tester. [A change nearby](redirect-hides-earlier-gaps-from-find.md) had just been undone.
- **Test.** The case (since [settled](../restores.md)), which is expected to fail.
