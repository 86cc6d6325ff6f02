# `try` from epoch 1 refused a window that gained `spreading` and a sender

**Found by** the third landing's tester of the operator's tools, a model.

**How it showed.** The trial was refused as such an upgrade would be, though the manual allows any change from epoch 1.

**Cause.** The trial made an upgrade's checks even where it starts from no snapshots. The rule on spreading goes by the graphs alone, since it guards a window's watermark.

**Fix.** With no snapshots there is nothing to check. It costs nothing.

**Test.** `MovedOnTest.aWindowMayGainSpreadingAndASenderFromTheFirstEpoch`, which failed before the fix.
