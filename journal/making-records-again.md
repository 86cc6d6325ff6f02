# Making a record again in place of copying it

## The problem

A function may change the record that it is given, and neither another branch nor state may see that. Release 0.4.0 kept this promise by copying records through reflection.
A copier must know which parts of a record are its own, and which are a catalogue or a service that it only points to. It guessed, from sizes, locks, static fields and what
lambdas had captured. Eleven known cases showed wrong guesses, and each earlier fix had made room for the next.

Two of them show that no guess can work. In `large-part-is-shared` a record leads to a large list that must be copied, and in `late-table-is-copied-for-each-record` to one
that must not be. The objects look alike. Only the code that made the record knows.

## Options

| Option | Result |
|---|---|
| Share, and tell users not to change records | It breaks the programs that follow 0.4.0's manual. |
| Always copy by the stored type | It cuts views from their collections, copies tables, and has to refuse a class that can't be stored. It is at best a little cheaper, as measured below. |
| Copy a flat class by its fields | A helper that remembers its last answer is flat too, and its copy can be torn. So a declared type does not show that a copy is exact. |
| Prove the record unchanged, and failing that run its maker again | Chosen. It is exact for any object, and a budget only chooses between two ways to one answer. |

## How it works

- `Sharing` finds from declared types where a step could change a record that a later branch or a `process` still needs. Other places have no check.
- There a `Witness` notes all that could change in the record, with a reader that is generated for each class, and a closed list of the JDK's. It only reads.
- If it can't prove the record unchanged afterwards, `Remaking` abandons the event and starts it again from its bytes. Finished deliveries are skipped, and `CallTape` repeats the clock,
  random values and answers. The second making must equal the first, or the event fails.
- Windows, sessions and joins decode a record again for each function that needs its own.

`map`, `flatMap` and `mapValues` still get a generated copy of a plain class that the pipeline stores, as they did before 0.4.0. Without it, a step that fills in a captured template would
begin to change that template in silence. It also spares the commonest changes a second run.

## What went wrong on the way

- **One more run for each of a call's results is quadratic.** An extra run now collects spares, twice as many each time. The test has 20,000 results that two branches empty, and allows
  30 makings of each.
- **A hidden counter beyond the witness's budget escaped the comparison.** The plan was to ask `check` whether the maker has unrecorded input, but its findings name lines and not operators, and it
  reports every cache. A record with no complete witness is instead made twice before any step has it. Objects that both makings hold are passed over, so no table is read.
- **That comparison refused sound code,** in 9 of the first 24 random pipelines. A `catch` block had changed the first making as its run unwound. A mismatch is now judged after the second
  run has unwound too.
- **Two new views of one table made it read the table for each record.** Views of over 1,000 elements are compared by size alone.
- **A `process` with branches had each result read four times.** Each branch now has one guard, which serves the function too.
- **Remembering which objects the code keeps,** so as to skip them in later events, was rejected. A buffer that is filled anew for each record would then be shared or not, depending on
  what came before, and a replay starts without that.

`HostileStepsTest` runs random trees of steps that change all that they get, against a model on plain numbers. It passed 2,000 seeds, and 500 after the last change to the guards.

## Cost

These are the node's CPU seconds in three runs of each, with warm-up, on a busy machine. order-ledger had 1.5M events and two cores, and passed its checker each time. The others had 600,000
orders of one to five items on one core, and all builds that finished gave the same sorted output. "No guards" is this build with `Sharing.mayRemake` returning false.

| Pipeline | 0.3.0 | 0.4.0 | Now | No guards |
|---|---|---|---|---|
| order-ledger | 32.3, 32.9, 31.7 | 71.7, 67.9, 65.6 | 28.6, 32.1, 30.9 | |
| Nested records with a list that the code makes, and three branches | 9.1, 9.0, 8.8 | Unfinished after 100 s | 10.3, 10.4, 10.5 | 9.0, 9.8, 9.7 |
| The same, where one branch changes every record | | | 13.9, 15.2, 14.8 | |
| Nested plain classes from a `process`, with a filter and an output | | | 10.9, 10.9, 11.4 | 9.4, 10.3, 9.3 |

So guards cost about 7% on the nested records and 16% on the nested plain classes, by the medians. That is enough to try the rival. With no guards, and one copy by the stored type before the filter,
the last pipeline took 11.3, 10.8 and 10.3 s. An earlier series was less kind to guards: 12.1, 12.1 and 12.6 s with them, 11.3, 11.1 and 10.4 s without, and 10.5, 10.4 and 10.4 s with the copy.
There the pipeline that changes every record took 16.9 to 17.4 s. So a copy costs between the same and 14% less, and it is not exact.

## What it gives up

- Whatever the code keeps between calls is shared. Release 0.4.0 shielded a small captured object from a step's changes in some places. A changed constant looks like a filled cache, so nothing refuses it.
- A side effect that is not recorded happens again when its function does.
- A call with thousands of doubtful results is still quadratic if spares can't serve: the results can't be witnessed, or share a changing part, or the call makes a lookup between them. `status` counts the extra runs.
- A capture of 0.4.0 replays by the new rule. If its own jar then differs in an operator that has guards, the verdict is "cannot verify". Keeping the copier for replays alone would have kept 2,000 lines of guesses.
  A node does not replay a sample of such a pipeline before it carries on, since a sample shows little and 0.4.0's answer is usually the wrong one.

## An independent check

A model that did not write this tried about 30 small pipelines on a real node, with Jackson, Protobuf, Avro, Guava and Logback. It found these faults.

| Fault | Remedy |
|---|---|
| A cache spared the second run a reading, and the tape gave it to the next reader. A step got a UUID that the cache held, and so could state. A logger's read of the clock would shift a record's time in the same way. | Each stretch of the tape belongs to the code between two deliveries, and each reading to its place in the code. The rewriter numbers the places. |
| An output filled the cache in Avro's `Utf8`, the second run skipped that output, and sound code failed as not repeatable. | Such caches are not read, Protobuf's messages count as fixed, and an output with a converter is guarded if a later branch is. |
| A counter failed its event though no step changed anything, since the record held a `Timestamp`, a `ByteBuffer`, a sublist, a `Charset` or a Protobuf map. | Those can now be witnessed. |
| One call's 20,000 results did not end in 9 s on busy cores, if each had a UUID or the time, or was Avro with bytes, or Protobuf. | Each such pipeline now takes 4.6 to 6.1 s from `submit`, where a trivial one takes about 4. |
| Chains, `try`, samples and kept tests gave no reason where 0.4.0's copy had been inexact. | They name it. |

A run that collects spares now gets a `Forecast`: a copy of the random generator, and the last time that was read. The spares are dropped if a step draws otherwise than it last did, or the clock moves.
Production holds its clock for 100 ms after a collection, since a spare would otherwise be stale before its turn. Steps that change records at two levels get spares at both, and the upper ones are used up in making the lower.

These options were rejected without being built:

- **Taking real readings ahead.** The values would then depend on how many runs there were, and a replay with a cold cache could differ.
- **Letting a collecting run go on after a step has changed its record.** The function could put what it then saw in a cache.
- **Naming a reading by its whole stack.** It would tell apart two callers of one helper, but every reading would pay for a walk of the stack. An event instead fails if one place draws only some of its random values again, though such a program ran on 0.4.0.

A pipeline with CSV input, a lookup, timers, `inTimeOrder`, a sliding window and a join changed every result at two levels. Release 0.4.0 began it, and this one carried on through the kill of that node, another kill and a pause of 6 s.
All 209,246 lines matched a model, and each pair of branches had one UUID and time. `audit` found 320 of 320 tasks identical, `try` found no change, the corrections of a `repair` matched the model, and `keep` made a test.

Results that point to a large mutable table are still quadratic, and have a case in `faults/known`. Passing over an object that both makings hold would mend that, but a large buffer that the function refills would then be shared in silence.
