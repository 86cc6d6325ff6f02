# A late `--apply` did nothing

- **Found by** the independent check in `records/`, a model, with `late-apply-of-a-repair-does-nothing.sh`.
- **How it showed.** `upgrade --repair` was run without `--apply`, and then with it. The second exited with 0 and wrote nothing.
- **Cause.** Any epoch restored from the repair counted as the whole of it.
- **Fix.** With `--apply`, the repair is done only if one of its epochs has output, or there is no key to write. Otherwise the upgrade restores the same state once more, with the last values. It refuses if the pipeline has run since.
- **Test.** `RepairsIT.aLateApplyWritesOnceAndARowThatDoesNotFitIsRefused`.
- **Cost.** The state is copied a second time.
