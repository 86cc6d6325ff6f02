# Overlapping lookups

**Problem.** Keyed code must read state, ask another system and write state, in its key's order. At 10 ms a call, a task that simply
waits handles 100 records a second.

## Options

| Option | Verdict |
|---|---|
| An asynchronous operator, as in Flink | It can't touch keyed state between question and answer |
| Callbacks, with each completion a cause in the log | A waiting callback is state that no snapshot holds, so a bundle could not start between the two |
| Handle events in the order that their answers arrive | A producer's output is verified against its consumer's log, which must keep each channel's order |
| **Keep the order, and find the questions early** | Chosen |

Only the last was built; the others break something that replay rests on. A second copy of the task tries the waiting events on a
copy-on-write view of the state. A question without an answer starts its call and abandons the try, which is repeated when the answer
is in. The real task then runs the batch in order with the answers at hand. Replay knows nothing of this, and a wrong guess costs
only time. The order in which calls end is recorded for people; nothing depends on it.

The costs are that functions run [two or three times](#the-second-try) for each record, and that one slow call holds back later outputs, though not
later calls.

## CPU

`bench/operators`, with a client that answers at once; ns of the node's CPU for each event, even and skewed keys. The machine's load
differed, so each row has its own baseline.

| Commit | Change | Events | Lookup | No lookup |
|---|---|---|---|---|
| cf9bb0c | Two virtual threads and a timed wait for each call | 2M | 14,600, 19,000 | 1,165, 995 |
| 1516488 | Workers that go from call to call, and one watchdog | 1M, under a profiler | 19,500, 17,700 | |
| 8d81076 | An abandoned try is not described as a failure | 4M | 3,400, 5,400 | 553, 648 |

The threads were the wrong guess. The profile put a third of the time in printing the abandoned record for a crash report that nobody
would read, most of it compiling a regular expression. The workers stayed, as a backlog no longer holds a thread for each question.

## A busy key

`bench/lookups`, records a second of a possible 6,400:

| | One try a key at a time (8d81076) | Guessing (a15beb4) |
|---|---|---|
| 100,000 keys | 5,918 | 5,972 |
| Half on one key | 192 | 6,151 |
| A tenth on one key, with questions that depend on state | 880 | 874 |

Most questions come from the record, not the state, so the events behind a waiting one are tried on stale state too. Doing that always
would double the calls of code whose questions do depend on state. So a guess spends a token, a right one earns two, and a wait earns
a hundredth.

An early version of the benchmark timed from the first output, and showed more than was possible. It now times from the first call.

## Formats

Questions and answers are JSON, not Avro. They need no schema in the plan, an answer's type can gain fields, a person can write one for
a fix, and `trace` prints them as they are. Production decodes the recorded bytes too, so a client's own objects never reach the code.

## What the fault harness found

The first campaign with the screening example gave wrong verdicts after restarts. A node was sent only the runs of its own key groups,
which left its copy of a broadcast table incomplete. Both the example's check and `audit` caught it. It was fixed in 3a23de8, and the
same seeds then passed: 28 faults on both stores.

## The second try

A try was repeated once its answer came, for two reasons: to give the key's later events their state, and to find any further question. Most events have
neither. Since 1364aab a try with nothing behind it is left, unless the operator has ever asked a second question; the first 64 and then one in 16 are
repeated to find that out. So a function runs about twice for a record, and three times on a busy key or with several questions.

It saved no CPU that `bench/operators` can see, as its function is trivial: in ns an event on even keys, 5,220, 5,227 and 5,553 before, and 4,547, 6,820 and 6,773 after,
in turn on a busy machine. It stays because a real function's cost is the user's, and `LookupsTest` counts the runs.

Not trying events at all while the cache answers everything would save another run. It was not built: the first batch that missed would make its calls one at a time.
