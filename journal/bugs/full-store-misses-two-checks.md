# A full store misses two checks

**Open.** `faults/run pressure full_directory full_s3` is its test. It is not in CI, and both scenarios have passed in other runs.

**Found by** the release's run of `faults/run pressure`, on 83491b3a, with six cores of a busy machine.

**How it shows.** In `full_directory`, recording was whole again 8 epochs after space was freed, against a limit of 2. [A run before 0.5.0](../checks-of-the-contracts.md) took 9.
In `full_s3`, the output of `status` lacked the words "is full" after 20 s with no byte left, though the nodes were logging just that. Output was right in both.

**Cause.** It is not known. The harness did not keep what `status` printed. No fix was tried, as the run ended after the last mends.
