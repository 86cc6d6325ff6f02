# An epoch of many keys filled the leader's heap

**Found by** the check of keys that several tasks write, a model, before any release had it.

**How it showed.** Four tasks wrote 5 million keys to a `varchar(20)` column in one epoch. With a heap of 256 MB, the leader collected garbage and had published nothing after two minutes. Release 0.6.0 took 44 s.

**Cause.** The contest of keys was bounded, but the search for spellings before it kept three arrays of all the keys.

**Fix.** `SpeltKeys` goes through the keys once for each range of hashes, as the contest does. That run now takes 78 s.

**Test.** `SpeltKeysTest` tests the ranges. The heap itself was tried by hand.

## Keys that share a row

Those were still held together, in maps and lists. A model found that by reading.

**Fix.** `SpeltRows` keeps them in two arrays, and `SpellingRounds` orders as many rows at a time as fit in an eighth of the heap. It takes them in the order of reading, and not by hashes, so the rounds are as before and leaders with other heaps agree.

**Test.** `SpellingRoundsTest.aMillionLinesAreOrderedInASmallHeap`, which runs out of its 80 MB if all rows are taken at once.

**Cost.** One more pass over the epoch's positions for each such batch.

**Still open.** The result itself has a rank for each of those lines, so the leader needs about 40 bytes for each, counted from the code. One row's lines are all held together.
