# The fault harnesses on 0.5.0

These ran with their own limits and seeds, on a machine of 32 cores that other checks kept busy. [The independent check](promise-check-0.5.0.md) has its own entry.

| Command | Commit | Cores | Result |
|---|---|---|---|
| `faults/run` | `3f26ae86` | 8, shared | **Broke** `RECOVERS` three times and `CHECKED` five times. We stopped it after 12 minutes. |
| `faults/run` | `234ed27c` | 12 | **Broke** `RECOVERS` three times, all on S3: twice before any fault, and once as work stayed on a crawling node. We stopped it after 11 minutes. |
| `faults/run --side-by-side 2 --round 0,1,2,3,4,5,6,7` | `5ec0e0c1` | 12 | Every promise held through 176 faults. |
| `faults/run --side-by-side 1 --round 8,9,10,11` | `5ec0e0c1` | 12, with the run below | Every promise held through 88 faults. |
| `faults/run pressure` | `fa181dae` | 12, with the run above | Passed |
| `faults/run --side-by-side 2 --round 12,13`, and the traced round | `6fd4506d` | 13 | Every promise held through 46 faults. |
| `faults/kafka/run faults` | `99623191`, `d44e32c3` | 3 | Passed, with 22 and 25 faults |

**Rounds 14 to 23 were not run, and the bare command has not passed.** It runs four clusters at once. The manual said that 8 cores would do, and we believed it. On 12, no core was ever idle, and two pipelines never caught up with their input even to begin.
The rounds that broke are among those that held with two clusters at once, where the same cores were still over 90% busy. So we put the breaks down to CPU, and the manual now asks for 6 cores a cluster. We did not check whether 0.4.0 needed as many.
