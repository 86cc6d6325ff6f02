# A layout, a CI and a manual that can take growth

## Modules

Limits of 16,000 lines for a module and 35 files for a package had made three modules whose packages kept their parents' names, and no module owned inputs and outputs.
A script moved the packages, and `imports.properties` replaced the limits. It all compiled, and then three things failed that no compiler sees:

- The stand-in for `ThreadLocalRandom` is patched into class files, so its name must be as long. It became `EventDerivedRandom`.
- A pipeline's loader shares all that is under `effects`, which now took in `effects.code`, so no test's class was rewritten.
- Crash evidence names the engine's exceptions by their old packages. That one was foreseen.

Tests of `replay.verify` and `effects.code` stay one module up, since they need a fetcher or a task.

## CI

Maven tested each module before its dependants started, along a chain of 14, and passing runs took 18 to 32 minutes.

| Option | Result |
|---|---|
| Install in the user's Maven repository, and then test each module alone | Not tried. Two checkouts would overwrite each other's jars. |
| Install in a repository of the checkout's own, which links to the user's libraries | Kept. The build takes 35 to 45 s on a busy machine. |
| Error Prone as one job beside the tests | It was the longest job, at 767 s under a load of about 80. |
| Error Prone inside Maven's JVM, to warm up once | Failed. That compiler warns about `Unsafe` in spite of `-XDignore.symbol.file`, and with its legacy interface the plugin threw. |
| Error Prone for each module, against the installed jars | Kept. The jobs take about 30 s at most, and one failure no longer hides the modules behind it. |

Failsafe ignores `-DskipTests`, so the first build ran every integration test in a chain after all. It needs `-DskipITs`.

The fixture `Recording` took 150 ms of silence for completion, which a starved task shows too. Each task now counts the times that it finds nothing to do, and the fixture waits for a pass over all tasks that changes nothing.
The whole suite then passed at a load of 120 on 32 cores. An earlier run at that load failed one test, and that was a real race in the new driver of keyed tasks.

The first run on a quiet machine failed in `BackupIT`. It read the manifest as soon as the last files had appeared, but `Published` is written after them. It now waits for that entry.

`ForkTest`'s failure had [a known cause](bugs/node-stops-before-its-uploads.md), and did not come back. The cases of open bugs left the gate. `UploadQueueTest` still sleeps, since that queue reads the real clock.

## The manual

A script built the new pages from ranges of the old ones and new text, rewrote every link, and listed each old line that had no place, so that no fact was lost unseen.
The concepts, the Kafka tutorial and the page on Flink are new. The reference and the internals are mostly the old text in new places, so the manual is no shorter as a whole.

A release has no sources. Shipping them, or forbidding links to them, would both have ended its dead links. Instead, such a link becomes plain text as the pages are copied.
