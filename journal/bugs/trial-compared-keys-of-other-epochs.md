# A trial compared the keys of epochs that it did not run

The second independent check of chains found this, a model.

**How it showed.** `try` of one early epoch ran a new key on the old key's state, and showed a total of 5 for 105.

**Cause.** Keys are compared for 15 s, from the newest capture back, so later traffic used that time up.

**Fix.** The comparison starts at the trial's last epoch, and takes later epochs last.

**Test.** `UnsoundTrialsIT.keysAreComparedInTheTriedEpochsFirst` fails without the fix.

**Cost.** None. The start of a range that takes over 15 s is still not compared.
