# What is nearly a store's URL becomes a folder (open)

- **Found by** a tester of fixes, a model, in landing 5.
- **How it shows.** A node with the store `s3:/data/store` runs on its own disk.
- **Cause.** [The check of inputs and outputs](odd-scheme-becomes-a-folder.md) does not cover the store.
- **Not mended.** No code was tried, as there was no time left for a fix and its tester.
- **Test.** [The case](../../faults/known/admin/near-url-of-a-store-becomes-a-folder.sh), which is expected to fail.
