# `try` and `repair` did not move idle operators on as a real run would

Scripts: `try-never-moves-an-idle-operator-on` and `repair-with-longer-lag-keeps-records-late`.

**Found by** a tester of the second landing's fixes, and the third landing's tester of the core, both models. The fix of [idle-operator-holds-later-windows](idle-operator-holds-later-windows.md) caused it.

**How it showed.** A fix gave an idle operator a window that production's never had. The trial left it open, and withdrew all later windows behind it. A fix with a longer lag kept records late that a real run had on time.

**Cause.** A trial runs each task before its consumers, so it could not hear them ask. It moved an operator on just where production had, whether or not the fix would.
It also took a consumer's recorded watermark for that of its channels, even while that had been waiting for an idle sender.

**Fix.**

- A log now has the limit that an idle channel named, and the clock of an empty batch. A paced task used to log an idle channel as awake, and no longer does.
- While production's watermark waited at such a limit, the trial works its own out from the channels.
- A task that waits notes how far it would go, and when (`Asking`). If production's moves don't meet those wishes, the run starts again, and the senders act on them (`Readers`).
- Production's moves are kept until a pass shows that a reader would not have asked for them. Passes go on until one asks nothing new. After 20, the trial refuses with exit code 3.

**Test.** `MovedOnTest` was one case, which it keeps. It now holds the corrections to a real run beside production, for changes of filter, lag and shape. Of its first 28 cases, at least 19 failed, such as "running after live 9000, with least=700 > least=0 at 1".

A new test in `QuietSpellTest` happened to name `watermark()`, which made its added step a paced one, and so showed another bug. Such a step gave no grace to a partition that stayed quiet for a whole epoch, and made its records late.
The case "timed step" now covers that.

The first mend forgot restarts. A channel of the next attempt began at production's moved watermark, and took the trial's task there. With rescales added, 10 of 34 cases failed. A channel now counts only for what its sender has said, and half of the cases are rescaled.

A tester of this fix, a model, found two more gaps. In `try-waits-for-an-operator-that-the-fix-lacks`, production had waited for an idle operator that the fix drops, and the trial took that wait for a grace. The limits of such channels now count, and the case "shape=renamed" failed before that.
In `try-takes-a-moved-operator-for-a-holder`, an idle operator that production had moved to its reader's watermark was taken to hold that reader. It now holds only during a grace, or while another of its tasks is awake. `MovedOnTest.anOperatorThatWasMovedOnDoesNotHoldItsReaderThere` came later, and lacks the window of 5000 without that fix.
A first draft, with a shorter lag, passed without it: the fix's watermark must rise while production's stays where the operator was moved.
`aTrialThatDoesNotSettleCannotVerify` reaches the refusal with 22 operators in a row, since a pass takes a wish one operator back.

**What was set aside.** Reading the wishes from the consumer's log is wrong as soon as the fix changes a lag or adds an operator. Acting on them an epoch late leaves the last epoch's windows withdrawn.

**Cost.** A trial in which a fix changes what an idle operator holds back runs its range two or more times, and `repair --stop` may do so while the pipeline is stopped. An empty batch takes about 6 more bytes of log. Neither was measured.

**What is left.** Logs of 0.3.0 have no clock for an empty batch, so a trial may take a sender for awake too early, and not move it on.
