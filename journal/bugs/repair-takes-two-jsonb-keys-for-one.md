# A repair took two `jsonb` keys for one

**Found by** the tester of the last landing's fixes, a model. [The fix for rounded keys](repair-deletes-a-row-whose-key-was-rounded.md) caused it, and no release had it.

**How it showed.** `repair --apply` said that the keys `1` and `-1` share a row, left both, and exited with 3.

**Cause.** The hash of `jsonb` leaves out signs, and does not tell a value from an array of it.

**Fix.** The key's text is hashed too, without its zeros and points, in which alone equal values can differ.

**Test.** `PostgresSinkTest.jsonKeysHashAlikeOnlyIfTheyAreOneRow`.

**What failed on the way.** Nothing.

**Cost.** Each such key is printed once more in the database, which was not timed.
