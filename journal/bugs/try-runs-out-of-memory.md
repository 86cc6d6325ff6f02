# A trial ran out of memory, or all but hung

- **Found by** the independent check of the on-call tools, a model, with `try-runs-out-of-memory.sh` and `try-rereads-logs-for-each-lookup.sh`.
- **How it showed.** With 512 MB, a filter that dropped every other of 8 million records ended in `OutOfMemoryError`. With 320 MB, borrowing 1,000 answers took many minutes.
- **Cause.** Each event whose count of records differed left objects on the heap, and only its records' bytes could spill. Each borrowed answer went through every later epoch's answers, which were held softly and so read again.
- **Fix.** `Passages` packs a channel's passages into the slabs and the file that held only records. Each epoch keeps the hashes of its questions, and is read again only if it may have the one that is asked.
- **Tests.** `PassagesTest` has the packing. `TrialHeapTest`, added later, filters 1.5 million records with a heap of 64 MB. With passages held as objects again it ended in `OutOfMemoryError`.
  Only its script shows the slow borrowing of answers.
- **Cost.** Records between operators are copied once more, and a question takes four bytes for as long as the run lasts. Neither was measured.
- **What is left.** `try-rereads-logs-for-each-lookup.sh` was run twice on the fix. Alone, the small heap took 16 s. With a build and two other scripts on its three cores, it missed its 120 s, at 3.7 of 4 million events.
  An epoch's answers are still loaded whole, and again if they were dropped and a question is among them.

## The small heap was still slow before 0.5.0

- **How it showed.** On busy cores, `try-rereads-logs-for-each-lookup.sh` took 25 s with 2 GB, and had no verdict after 156 s with 320 MB. The load was not the cause: with 320 MB, the collector's log had 60 full collections in 70 s, and the last ones each left 183 MB.
- **Cause.** The first borrowed answer searches every later epoch, and each epoch's answers were then held softly. The JVM clears those only after many full collections.
- **Fix.** An epoch's answers are kept only if they have the question, or are being read a second time. Otherwise only their hashes stay.
- **Result.** The script was run once more, on three shared cores. The large heap took 11 s, and the small one 13 s. No unit test holds this.
- **What is left.** A fix that borrows from every epoch still fills the heap with soft references. A packed table for each epoch, spilled to a file, would bound that.
