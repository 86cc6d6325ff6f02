# Chains: replaying a fix through several operators

## The problem

A bundle had one operator and, for an output, one epoch. If an account is wrongly charged in epoch 1 and a branch's total is wrong in
epoch 11, the fix replays that total's bundle as **identical**: the bad value is in its input. `TraceTest` holds that case.

## A chain is a bundle of bundles

The first idea was one stream of steps with several tasks' openings in each epoch. The verifier has one state, so one task's timer
slices would have fired another's timers. A bundle for each key has no such trouble, but a depot's history takes in thousands of
parcels, and each would repeat the plan for every epoch. Neither was built.

A chain is one ordinary bundle for each task, with that task's wanted keys, in a container. Each part goes through the verifier as it
was, so joins, lookups and broadcast tables, all written at the same time as this, verified in chains with little work of their own.
The price was that a chain stopped at a rescale, where keys change tasks, [until 0.3.0](#rescales-upgrades-and-gaps).

## Links are bytes, not ids

Each downstream record could have been stored with the id of the event that sent it. Instead a record is matched to its sender by
channel and bytes, in order. Shrinking and pseudonyms then have no links to mend. Two equal records on one channel in one epoch, of
which only one comes from inside the chain, may swap places; that is the whole cost.

## Where an added record goes

Changed and removed records have production's place. An added one has none, and three rules were considered:

| Rule | Why not |
|---|---|
| As early as its channel allows | With one channel there is only one true order, and this puts the record before watermarks and timers that preceded it. |
| As late as its channel and the watermark allow | For a rare key that is often the epoch's end, behind records that came long after. A parcel's scans would arrive 1, 3, 2. |
| Where the channel stood in production | Exact, but it needs the consumer's position for every upstream event, read at fetch time for a fix that does not exist yet. |

Chosen: after its channel's earlier records, and before the first later record or watermark by event time. It needs nothing but the
bundle. A record that would really have been late can enter on time.

The first version placed each channel's added records alone, and sorted those that met at one step. `SpliceTest` failed now
and then: a record forced in by its own channel had overtaken an earlier one of another. They are now merged in one pass.

## How much to fetch

The plan was to follow a key back until its state was empty. That is wrong when the bug is a removal, so a chain goes back a fixed 120
epochs, within a budget of bytes.

Following only the direct line misses the commonest case in parcel-eta: another parcel skewed the depot's pace. So where logs are
small, every record of the key is followed. On 300,000 scans, a quiet depot's chain over 13 epochs had 721 events in 118 KB, and a
busy one's over 6 had 15,349 in 1 MB.

No record leads back to an input that a filter dropped. Taking everything upstream covers that, but fills the diff with other keys'
changes and the bundle with their data, so it is `--wide`. By default a chain adds only the dropped lines that name one of its keys.

## Costs that showed up

- A source without a sink had no marks, so reaching one line meant reading its epoch through. Sources now have marks, without
  filters. Logs of 0.1.0 are still read through.
- Tracing the hottest depot of 6.6M scans took 14.8 s, playing a million events one at a time to see their states. A trace now ends
  its parts at the event, and looks at states only for the last 50,000.

## Rescales, upgrades and gaps

A chain stopped at each of these, so the right fix "changed nothing". The plan was to fetch chains through the [run over history](history.md), but that reads every log, and a chain must replay with no store. So the two share their rules for
changed and removed records, and no code.

- **Rescales.** A bundle could already change tasks between epochs, as one key's does. So a part is now the keys that share a task at every parallelism in the window. Handing state from part to part would have made fewer parts, but each is verified and shrunk alone.
- **Upgrades.** The bundle holds each jar, and a log's header says which it ran. When production's code changes in mid-part, each key's state is rewritten as the upgrade did. A fix runs in all epochs, so a test could come to tell only the old code from the fix, and pass on
  the code that has the bug. `keep` checks for that.
- **Gaps.** The snapshots on either side show whether a key changed. If it did not, its state is carried across. If it did, its earlier events are a part of their own, so the cause can still be tested, without the line. Going on from the fix's state as if the gap had been empty would approve a line that
  no run could give.

## Events that a narrow chain lacks

A fix made another branch's payment count for the head office too. The head office's chain lacked that payment, so the replay said "identical". No replay of that bundle can tell such a fix from a rebuilt jar.

| Option | Outcome |
|---|---|
| Say "cannot verify" of all other code | Not built. It refuses the usual fix. |
| Take every key of an operator upstream, up to 10,000 events | Not built. The bug would stay in larger ones, and small bundles would hold other keys' data. |
| Prove from the bytecode that only the last operator changed | Dropped on paper. Lambdas share a class and helpers, and codecs call types' methods by reflection, so most real fixes would come out as unknown. |
| Always replay a wide chain in its place | Not built. Other keys' changes would fill every diff. |
| Run the other events from the store, and show the wide chain only if one of them affects the narrow one | Chosen. |

`fetch` counts the events that it leaves out, from the snapshots, so it reads nothing more. The bundle does not name its store, since a URL in a file from someone else should not choose where a command connects.
The fetched event's log has a random seed, which tells the same run from a later pipeline of that name. Each part upstream is first run alone, which holds one step in memory. Only if a change heads towards the chain are the parts run together.

A divergence is true whatever the other events do, so a replay does not wait long for them after one. It then says that it cannot verify the lines downstream. The two limits in `OmittedEvents` choose only between that sentence and the check.

Left to try: a bound on `Splice`'s memory, which would lift the limit after a change upstream; and using the wide chain for the changed keys that `Strays` still refuses, after which the rules for silent keys and dropped lines would serve only `keep`.
