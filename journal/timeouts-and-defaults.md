# Why timeouts and the default zone have no safer default

Two warnings in the manual admit results that depend on something other than the input. Neither was mended. These are arguments, and nothing here was measured. [An independent check](independent-checks-of-0.8.0.md) found fixes left to try for both, so they are known issues.

## Timeouts depend on how fast merged input is read

Where partitions merge, a key's next record may come before the watermark has reached its timer, and cancel it. A backlog then gives fewer timeouts than live input does.

| Default | Why it is not safe |
|---|---|
| A record first fires its key's timers that lie before its own time less the lag | That holds only if all of the key's records are in that partition, which Reprise can't know. In a backlog another partition may be hours behind, with the very record that cancels the timer. A missed alarm becomes a false one, and timers are promised never to be early. |
| `inTimeOrder` for each function that sets a timer | Every record then waits for the slowest partition, and a late one no longer reaches the function. A function whose timer only cleans up would lose records and freshness. |
| Hold back only the records that are later than a pending timer of their key | Those still wait for the slowest partition, and the key's later records behind them. It changes the order in which today's functions get their records, with no way to tell which rely on it. |
| Refuse a timer function behind a merge without `inTimeOrder` | Whether a timer is a timeout is in what the function means. Flink runs all such jobs as Reprise does, so every ported one would be refused. |

## Results depend on the node's zone and locale, and on a function's fields

| Default | Why it is not safe |
|---|---|
| Fix the zone and locale for each pipeline at `submit` | The JDK's own code and static initializers still find the node's. On a node that differs, one event would have two zones, and its capture, which records one, would no longer replay. |
| Start every node in UTC | It silently moves the days of every running pipeline whose nodes agree on another zone. |
| Refuse a node that differs from the others | A replacement from a newer image would stay out, though most pipelines read neither setting, and no cluster could change its zone by a roll. |
| Refuse a function whose field records change | `check` can't tell a cache or a reused buffer from a count, and most ported functions have one. `TestPipeline` loses such fields, static ones too, so a test shows which matter. |

A pipeline that sets its zone and locale in `define` has them on every node.

One design may be safe, and was not built: store the zone and locale at a pipeline's first start, and fail an event that reads a default on a node that has another. It needs a new entry in the manifest, and a way to say that the change is meant.
