# A repair deleted a row whose key its column had rounded

**Found by** the model that fixed [keys with two spellings](repair-deletes-a-row-whose-key-has-two-spellings.md), by reading.

**How it showed.** A column of `numeric(4, 1)` got 1.00 and then 1.01. The fix dropped the second, and `repair --apply` deleted the row and exited with 0.

**Cause.** The repair guessed which keys a table takes for one, and knew nothing of rounding or of parsers.

**Fix.** The repair's folder lists each key that it met in a table that it corrects. The upgrade has the database cast and hash those (`Sink.keyHashes`), and leaves and names the corrected keys that share a row.

**Test.** `RepairsIT.keysThatTheirColumnRoundsOrParsesToOneAreLeft`, which failed without the fix. The script passes by exit code 3.

**What failed on the way.** Nothing. Giving such a row its right value was not tried: the repair would need the database while it runs, and only nodes reach that. A trigger that rewrites keys is still not seen.

**Cost.** One more entry for each key during a repair, and `keys.jsonl` in its folder. Unless the key has only texts, integers, UUIDs and the like, all those keys go to the database while the pipeline is stopped. Neither was measured.
