# An epoch of many keys filled the leader's heap

**Found by** the check of keys that several tasks write, a model, before any release had it.

**How it showed.** Four tasks wrote 5 million keys to a `varchar(20)` column in one epoch. With a heap of 256 MB, the leader collected garbage and had published nothing after two minutes. Release 0.6.0 took 44 s.

**Cause.** The contest of keys was bounded, but the search for spellings before it kept three arrays of all the keys.

**Fix.** `SpeltKeys` goes through the keys once for each range of hashes, as the contest does. That run now takes 78 s. The keys that do share a row are still held together.

**Test.** `SpeltKeysTest` tests the ranges. The heap itself was tried by hand.
