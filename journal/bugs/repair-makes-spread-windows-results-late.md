# `try` and `repair` passed an idle channel whose records were on their way

Scripts: `repair-makes-spread-windows-results-late` and `repair-adding-spreading-makes-records-late`.

**Found by** the third landing's tester of the operator's tools, a model, with a fuzzer that holds trials to real runs. The same fuzzer showed the other causes below while these were mended.

**How it showed.** A fix shortened a lag, or added `spreading` to a window on an idle input. The corrections made records late that both production and a real run had on time. It depended on the order of the log.

**Cause.** A task in a trial took from production's log whether a channel was idle, but took its watermarks from what the fix sends. The two could be out of step.

- In the first script, the log called a window idle while the fix's window had just sent results, and had yet to say what it owed. Its reader took that for owing nothing.
- In the second, the new adder's watermark reached the window a millisecond before the log had the input's own channel wake.
- An idle channel got no grace when the channel that woke was a new one.
- A move that production lacked could be handed out with an earlier batch of the log.
- Production's paced task had been moved on, so each piece of a batch was logged with the watermark of the whole. The fix's task, which had not been moved so far, went there after the first piece.

**Fix.** Whatever else decides the watermark, it does not pass an idle channel that has been sent records by the task's clock, or whose sender has yet to say what it owes (`Inlet.ceiling`). If production had those records,
it may go as far as production did, so a race that production lost stays lost. A new channel's waking starts a grace, a move waits for its clock, and such pieces go by their own times.

**Test.** `RecordedMergeTest` stages the clocks, since in a real log they are a race. It has a case for each cause. Those of the first three were seen to fail before the fix. The other two were written or reworked after it.

**What failed.** The ceiling first lowered the watermark that the task wants. That hid from `Asking` that production's move was no longer needed, and `MovedOnTest` failed about one time in two. It now applies last.

**Cost.** The first records after each change of a sender's watermark have a second, short entry in the channel's queue. That was not measured.
