# A first Kafka pipeline from the manual alone

## The check

A model that had read no source built the release archive and followed the Kafka tutorial word for word, on one broker of Kafka 4.4.0. Every command did what the page says.
It then wrote a pipeline of its own, in which fridges' readings are keyed by their messages' keys, a window counts them, and a timer raises an alarm. The bug was a timer that was never cancelled.

## What tripped it

| What happened | What changed |
|---|---|
| No page named `state.remove()` or `cancelWake()`, or the class that has `tumbling`. It guessed `clear()`, which did not compile, and then `set(null)`, which crashed on the cluster. | The guide has a window, a timer and the calls on `state`. |
| After the class was renamed, `submit` gave the JDK's `ServiceConfigurationError` and named no file. | The error and the tutorial name the file. |
| Eight messages left one of three partitions empty, so nothing fired, and `status` said only "watermark none yet". | The tutorial gives `idle=5s`. `status` still does not name the partition. |
| `keep` refused the false alarm's chain, since it had no true alarm, and advised a `fetch`. For that bundle it advised the same `fetch` again. | The refusal and the guide give the next two steps. |

We left the refusal itself alone, because a test that passes on silence [proves little](sound-kept-tests.md). A true alarm in another task would do as well, but no bundle holds two tasks of one operator except as a chain.
