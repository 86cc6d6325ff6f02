# A repair corrected other keys' timers

- **Found by** the independent check in `admitted/`, a model, with `repair-corrects-other-keys-timers.sh`.
- **How it showed.** A fix changed one key's state and no line. The repair withdrew 2,976 right tickets of other keys, and gave them new UUIDs.
- **Cause.** Once any key of a task had changed, the trial fired all of that task's overdue timers at once, and not in their recorded places.
- **Fix.** A changed task asks `RecordedTimers` whether production still had its first overdue timer: later in the epoch's log, or in the closing snapshot. If so, the timer waits for its place.
- **Test.** `OvertakenTimersTest` with one changed key. It had 7,184 changed lines before the fix, and has none.
- **On the way.** A set of changed keys was the first idea. It would rest on each event's fingerprint, which in older logs is too short to show every change, so a timer that only the fix sets could have waited for ever.
- **Cost.** In an epoch in which a changed task has an overdue timer, its log is read once more, and its closing snapshot is opened. That was not timed.
