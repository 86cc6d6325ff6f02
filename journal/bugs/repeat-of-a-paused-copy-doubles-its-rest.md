# A paused copy that was called a repeat had its rest read again

- **Found by** an independent check of followed files, a model. Release 0.7.0 read all of such a copy again.
- **How it showed.** A copy paused after four of nine lines, asked, and was answered `--repeat`. When it went on, five lines were read twice.
- **Cause.** The answer opened the file at its length, and from then on it was taken for a growing log.
- **Fix.** While a repeat is shorter than its original it is not opened, and the ledger notes its length. If it grows, it is judged again, and asks again.
- **Test.** The three cases of `CopiedFileTest.aPausedCopyThatWasCalledARepeatAsksAgainIfItGoesOn` failed before.
- **Cost.** Such a file may ask more than once. If its original has gone by then, the question says that a repeat covers only the bytes of the first answer.
