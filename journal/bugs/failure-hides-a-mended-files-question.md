# An old failure hid the question about a mended file

- **Found by** an independent check of followed files, a model. No release had it.
- **How it showed.** A bad line was mended with `sed -i`, which writes another file. That waited for `reprise answer`, while `status` showed only the old failure.
- **Cause.** A failure is shown until a commit passes its record, and comes before any delay.
- **Fix.** If the last commit has a question, `status` gives what the attempt waits for, and then the failure.
- **Test.** `MendedFileTest`. It was written with the fix, and only the case on real processes was seen to fail.
- **Cost.** None.
