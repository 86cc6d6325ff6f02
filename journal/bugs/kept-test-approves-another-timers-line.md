# A kept test approved another timer's line

- **Found by** a tester, a model, with `kept-test-approves-another-timers-line.sh`. Release 0.7.0 had it.
- **How it showed.** A fix made visits longer. The chain was of a visit of five clicks, and the test approved only an earlier visit of one, in silence.
- **Cause.** The output of any of the key's new timers passed for the target's.
- **Fix.** `MovedTimers` asks for the first new timer since the key's last record, and for the one whose outputs are most like production's, since a key may have several at once. If the bundle ends before the timer, the test lets time run on to it. If that leaves several to choose from, `keep` refuses, and asks for more epochs.
- **Test.** The three cases of `KeptLinesIT.aMovedTimersLineIsNotTakenForAnEarlierOne` failed before.
- **What failed.** The first try asked each event's state whether another timer was due, but `keep` compares without states.
- **Cost.** A test may have a second timer's events. Timers have no identity, so among several of one key whose outputs the fix also changes, likeness is a guess.
- **A second case.** Another tester put a record of the key between production's two timers, so that only one was counted. All of the key's are now counted, if the test leaves a timer of that key pending. `KeptLinesIT.norIsItIfTheChainEndsBeforeAnyOfTheFixsTimers` has it.
