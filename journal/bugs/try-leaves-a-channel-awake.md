# `try` and `repair` could leave an idle channel awake for good

**Found by** CI, which refused the second landing for one case of `MovedOnTest`.

**How it showed.** The corrections withdrew a window that production and a real run of the fix had both published, and would have withdrawn every later one. Alone, the case failed once in about 300 runs.

**Cause.** A channel that wakes behind its barrier is taken for awake on the word of the log. The next epoch undid that only if the fix's sender had nothing at the head of its channel, or word that it was idle. Here the fix's sender had been moved on an epoch before production's. So the head was the empty place of a record that only production sent, and no signal ever followed.

**Fix.** The channel stays awake only if the sender really begins with records, or next says that it has woken.

**Test.** `ChannelCursorTest` failed with one such record and with three.

**What failed on the way.** The first guesses were that the test gave too few barriers, and that clocks tied on a fast machine. Three barriers passed, and so did a coarse clock. Stalls of the system's threads showed nothing either, since tasks are virtual threads. A patched build that slept at random after each barrier showed it within a minute.

**Cost.** None.
