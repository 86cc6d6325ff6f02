# A command's answer was false

This also covers `failed-submit-runs` and `new-start-is-ignored`.

**Found by** the independent checks of the promises and of Kafka's brokers, both models. The project's documents admitted the second.

| Script | How it showed, and its cause | Fix |
|---|---|---|
| `stop-returns-unpublished` | `stop` exited with 0 while its last epochs were unpublished. The leader answered at the first failed try, and the command took any answer for success. | The leader answers once the output has failed for the request's 1.5 s, or has been on one epoch for two minutes. `stop` then fails with the problem. `cancel` has done what it says, so it still exits with 0, and adds a note. |
| `failed-submit-runs` | `submit` said only that no cluster was up, and the pipeline later ran. | A command whose request may have reached a node reads the manifest, and says that it was taken, or may have been. |
| `new-start-is-ignored` | An upgrade or a fork took another `start=` for a Kafka input, which keeps its position. | It is refused, with the way to start afresh. |

**Tests.** In `WaitingOutputTest`, `aStopFailsIfItsOutputCannotBePublished` first failed with "Expecting code to raise a throwable", and `aCommandWhoseClusterGoesSaysThatItsRequestWasTaken` with "could not find: [had been taken]".
`KafkaInputChangeTest` tests a new class, so it was not seen to fail; the script had shown the bug. No test waits out the two minutes.

**Cost.** `stop` and `cancel` take 1.5 s longer when the output fails.
