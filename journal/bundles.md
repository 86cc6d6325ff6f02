# Bundles and verdicts

## The problem

Replay has to name the first event that differs and show production's bytes for it. A log doesn't hold those bytes: each
edge is stored once, in the consumers' logs or the staged output, and the task's own log has only a trace of routes. A
bundle must also stand alone, be larger than memory, and live for years in git.

## One stream of steps

Fetching joins each log entry to the bytes that production sent for it, and calls that a step. A bundle is a stream of steps
with the cells that they start from. A key's slice is the same stream with other keys' events removed, a shrunk slice is a
range of that, and a crash is one step. So one verifier serves all four, and `keep` shrinks a bundle with the code that
`fetch` uses.

The first plan was to put state in the bundle as a run, and serve it by ranged reads. Plain cells were chosen instead,
without building the run version: kept tests then don't depend on the run format, the file is only ever read forwards, and
a changed state type is converted once, on loading. The cost is that a whole task's state is loaded before the first event.
It spills like any other state. An 82 MB bundle of `track`, 2.1M events, replayed in a 32 MB heap in 15.6 s.

A ZIP file was rejected because its headers have bytes that no checksum covers. One CRC32C over the whole file, checked
first, means that damage can't look like a divergence, and that `--code` doesn't pass a bundle whose unread jar is damaged.

## A key that no event shows

A task's bundle holds only the cells of keys that have an event in it, on the reasoning that no other is read. A fault check found a false
"diverged" in 3 of 3 epochs that ended in a storm of timers, while `audit`, which has all the state, said identical. The timers that had not
yet fired were read after all: the first of them holds the emitted watermark back. Our tests had always let tasks go quiet before a barrier.

Excusing a watermark that is too high would have let a real change pass. Instead, when the last emitted watermark is behind the input's, the
bundle gets one more cell, whose timer is at that watermark. One is enough, since watermarks never fall. It is found by reading the snapshot
until one turns up. The runs' timer sections would be quicker for large state, but are full of superseded timers, each costing a look-up.

## Timers that production never had

Production logs a slice of timers only when it has one due. If the bug is a missing timer, the log has no slice for the
fix's timer to fire in. But each rise of the emitted watermark proves that production had nothing left at or before it. So
after each rise, replay fires whatever the code still has there. Unchanged code never has anything, so the rule can't cause a
false divergence, and it lets a slice drop every other key's timer slices and keep only watermarks.

Firing at every step, and not only at a rise, looks the same and is wrong: a timer set in the past is at or before the
emitted watermark while it waits for production's next slice.

## Audit

Comparing bytes task by task reads each consumer's log once for every producer: 64 times over at a fan-out of 64. Audit
instead hashes what each replayed task sends on a route and what each log has on a channel, and compares the two ends of
every edge. Only a task that fails is fetched and replayed exactly. If that second replay matches, the verdict is "cannot
verify", since code that gives two answers has not passed.

On MinIO the first audit of 30M scans took 98 s, against about 10 s on a directory. The guess was small reads of logs, and
adjacent blocks are now read together. But a profile then showed 28% of all CPU in state look-ups: with no disk cache, each
cold key was a request to S3. A task's starting runs are now downloaded first, unless they are over 16 times its log. On
6M scans and four busy cores that took the audit from 23.9 s and 52.5 CPU-s to 11.5 s and 32.8 CPU-s.

## Renamed classes

State was at first comparable only if its schema was equal to production's, and a key had to be equal too. A test with the
same records under other names showed that moving a class would have broken every kept test. Schemas are now compared by
the bytes that they give.
