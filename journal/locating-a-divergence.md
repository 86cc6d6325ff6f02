# Locating a divergence

## The problem

Replay must name the first event at which it differs from production. Production's output bytes are already stored once, in
the consumers' logs or in staged output, but as one stream a route. That alone fails in two cases:

- If an event drops an output, the first mismatch in the stream belongs to a later event.
- If an event changes only state, no stream differs until some later event reads it, or never.

The first design had a digest of the epoch's state changes in the trailer. That detects the second case but can't place it.

## Options

| Option | Places a change to state | Cost |
|---|---|---|
| One digest an epoch | no | a hash an event, and no bytes |
| Replay production's jar in step with the new code | only if that jar is at hand and deterministic | none in production |
| A 16-bit fingerprint for each event, and the digest | yes, but for 1 in 65,536, which the digest still detects | a hash and 2 bytes an event |

The second was not built: a kept test has no production jar, and nondeterministic code is the case in which the place
matters most. The third costs hardly more than the first, since the digest needs the same hash.

## What was built

A trace holds, for each event, the route of each output and then the fingerprint: 4 bytes for an event with one output.

- The fingerprint is of the state that the event *leaves*, not of the writes that it made. Code that sets a value to what it
  already was does not diverge from code that skips the write.
- It does not run on from event to event, so it still holds in a slice of one key.
- A record's bytes don't depend on its batch. That is why it carries its key and a whole 8-byte time, at about 160 bytes a
  scan on parcel-eta's three edges against 96 for bare values. In return, replay compares routes with plain array
  comparisons however production cut its batches, and a log is sliced by key with no codec.
- A slice of timers is logged as a cursor and as the list of timers that it fired. Replay goes by the cursor, so fixed code
  can fire other timers. The list is what says which key an output of a timer belongs to.
- An event's changes reach the state only when it ends. A crash therefore needs no log: the event and its key's cell suffice.

## Cost

The tasks of parcel-eta on one thread, with the variants taking turns every 23,000 scans, in ns a scan:

| | ns |
|---|---|
| No trace | 963 |
| Trace without fingerprints | 975 |
| Trace with fingerprints | 1,014 |

So the fingerprints are 4% of the tasks' time, and the largest cost of recording after the copy into the log. Hashing the
value with the library's wyhash instead of a multiplication for each word cost about 15 ns more. Taking fingerprints out
would bring the recorder nearer to its goal, but a change to state alone would then be found only at the end of an epoch.

Since 0.3.0 a log keeps one byte of the fingerprint: see [Packing the trace](packing-the-trace.md) and [What a verdict rests on](verdicts.md).
