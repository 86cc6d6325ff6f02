# Rows between operators

## The problem

A scan crossed parcel-eta's three edges as 139 bytes, and each edge is also its consumer's log. Every record repeated its key and its
time inside its value, and every number paid for bits that all its neighbours shared. On S3 those bytes cost about 0.3 ns each, over TLS
0.7, and on a real disk they were why a backlog had gaps. Repacking at the log would have been charged to recording alone, at about 30 ns a
scan in an earlier prototype. So the compact form had to replace the varint codec on the edge, at no more cost than that codec.

## The plan that we did not follow

The plan was a *frame* for each edge: a base and a width for each field, learned from the data, spanning batches, widened when a record
did not fit and narrowed again later. We counted what it needed beyond the prototype: a tail for long values, a dictionary, narrowing, a
repeat at each mark of the log, and a way to set a misfit aside. All of that is state that two ends must agree on, across channels, marks
and failures.

A frame that is worked out afresh for each batch needs none of it. It costs one more pass over the batch, and a header of about 100 bytes.
A full batch has 350 to 900 rows, and a batch of three rows is too small for its bytes to matter. We did not build frames that span
batches.

## Method

All sixteen tasks on one thread, with tracing on, over 14M scans at 2,500 an event second. Each figure is the lower quartile of windows of
750,000 scans in the second half, in ns a scan; timers are the mean. Builds ran side by side on a Zen 5 machine whose speed drifted by a
third within the hour, so figures compare only within a table.

## Options

| Design | Edge bytes | Source | `track` | `estimate` | `lanes` | All, with timers |
|---|---|---|---|---|---|---|
| Varint records (0.2.0) | 139.4 | 154, 164 | 226, 231 | 136, 137 | 113, 111 | 740, 759 |
| A: a word for each number, all strings in a heap beside the rows (2640fa0) | 43.0 | 219, 221 | 264, 265 | 135, 128 | 112, 108 | 846, 829 |
| **B: A, with short strings inside the row and keys built in registers** (c628734) | 43.0 | 158, 158 | 216, 223 | 122, 121 | 105, 107 | **727, 720** |

Design A lost 90 ns. A string cost a column of lengths, a gather and a pack for each word, and the same again to unpack. Sampling single
instructions showed something else too: a third of `EdgeWriter`'s time was one load, the first of the key's hash. The key had just been
written with stores of other sizes, so the load waited for every earlier store to reach the cache, fresh allocations included.

B builds a key of up to 15 bytes in two words, hashes it from there, and stores those words in the row. Packing such a column is one pass
to find the bits that vary and one `pext` for each word. Strings' arrays are now read with the same accesses that wrote them, for the same reason.

Packing numbers by the nibble, two to a store, and both words of a short string into one, then took the edges from 43.0 bytes to 37.5.
The time did not move within the noise of that hour (815 and 1,150 against 1,078 and 1,169). Whole bits would save about 4 more, for
a dependent shift in every step.

| Bytes an event | 0.2.0 | Packed |
|---|---|---|
| parcel-eta: `track`, `estimate`, `lanes` | 57.9, 57.5, 24.0 | 12.2, 18.3, 7.0 |
| order-ledger: `orders`, `ledger`, `sales` | 120.4, 113.0, 18.8 | 87.6, 74.7, 7.7 |

Of order-ledger's 170 bytes, 64 are random UUIDs. A merchant's name takes 13 where it took 20, by a dictionary of the batch. A sealed field is
one opaque piece of 33 bytes; columns for each of its cases would be the next gain.

## What else follows from it

- **A packed batch describes itself.** Each column says how it turns into canonical bytes, so `LogReader` unpacks without a schema, and
  nothing in replay knows that edges are packed. The two bytes that start a packed batch can't start a canonical one, so channels and log
  entries needed no new kind.
- **A replay runs the same loop on canonical records,** as rows whose value is one piece, and writes rows as production does. An audit
  therefore checks the packing against the plain codec on every recorded edge.
- **Credit counts rows as well as bytes.** Otherwise a megabyte of credit would let four times the records queue ahead of a barrier.

## Wrong guesses

- **That tight loops over columns would be nearly free.** We counted 18 ns a scan for packing and unpacking, and measured about 55 in
  design A. Each loop had a safepoint poll and no unrolling, and strings took five passes.
- **That the format would make tasks faster.** It pays for itself, and no more.
