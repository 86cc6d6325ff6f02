# A file that was deleted while 0.3.0 ran is read twice if it is slowly copied back

**Open.** The case shows it. Release 0.3.0 has it too.

- **Found by** the fixer of [the wider bug](file-of-0.3.0-copied-back-is-read-twice.md), a model, in landing 5.
- **How it shows.** A followed file is read and deleted under 0.3.0. After the upgrade it is copied back, and is seen half copied. Its records are published again. The same holds for a file that is deleted after the upgrade but before its checksums have been made, and for one that 0.1.0 began.
- **Cause.** Release 0.3.0 stored checksums only of the whole file and of its last 256 bytes, and the file is no longer there to make others from.
- **Why it stays.** Nothing that is stored tells half of that file from a new, shorter one. To hold both back would stop about every second daily feed at its first file after the upgrade. To hold back only a file that ends in half a record would delay a new log whose writer has a buffer, until it outgrew the old one.
