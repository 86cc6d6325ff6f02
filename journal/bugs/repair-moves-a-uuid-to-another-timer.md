# `try` and `repair` gave what no real run of the fix would

Models found these as the second landing's testers of the operator's tools and of the core. Release 0.3.0 has all but the first.

| Script | How it showed | Cause | Fix | Test, and how it failed first |
|---|---|---|---|---|
| `repair-moves-a-uuid-to-another-timer`, `repair-shifts-uuids-in-time-order` | Right lines were withdrawn, and their UUIDs went to other lines. | A key's timers took production's numbers in order, whatever their times. | `EventNumbers` pairs by key and time. Failing that, a timer takes only an earlier one's that did not fire. | `AddedWorkTest`: "Expected size: 5 but was: 9" |
| `repair-gives-added-timers-one-uuid` | 20 added invoices had 2 ids. | An added timer was numbered by key and time alone. | Its number also counts earlier firings for that time in the epoch. | `AddedWorkTest`: "Found duplicate(s)" |
| `try-slows-a-clock-timer-series` | 13 of 100 lines were added. | An added clock timer fires up to a second late, and read that late clock, so each link of a series lost as much. | It reads the clock of its own time, unless it was set late or was overdue as the run began. | `AddedWorkTest`: 3 beats, 690 ms apart |
| `try-longer-lag-makes-records-late` | After a quiet spell, a longer lag made 18 records late. | Channels below production's watermark were left out, even while they held it. | An awake channel counts until production passes it by. Idle ones count while production waits below every awake one. | `QuietSpellTest`: the corrections were not empty. |
| `try-added-operator-makes-records-late` | A step that passes all on made 36 records late. | New channels had no grace and no groups. | They have both, by their senders' clocks. | The same |
| `try-passes-a-new-operator` | "identical" for code that adds or lacks a window that had not closed. | A new operator was only a note, and a lost one nothing. | Both are "cannot verify". | `AddedWorkTest`: "identical" |
| `repair-fails-if-the-input-ends-meanwhile` | `repair --stop` threw its work away. | The refusal to stop an ended pipeline went through. | It goes on if the pipeline no longer runs. | `RepairTest`: "bank has ended" |

**Wrong turns.** The first mend of the series changed nothing, since a replay's clock only moves forward; it is now set for that one visit. The first grace left out any channel that was quiet in
the epoch, for tasks that pace their input, and so still lost records when the second partition woke an epoch later. Now only a channel with no partition is left out.

**What is left.** A timer that a fix moves earlier now has random values of its own, and borrows its answers. A cut bundle that starts between two firings of one added timer numbers the second as the first.

**Cost.** Not measured. A `try` over production's own upgrade that added or dropped an operator now says "cannot verify".
