# A short cut of the network lost a spread window's totals

**Found by** the third landing's tester of the core, a model. Release 0.3.0 has it too.

**How it showed.** A window with `spreading` wrote to an output, on two nodes whose inputs were idle. The network was away for 2 s. Twelve records of hot keys were then in no result and not in `lateTo`.

**Cause.** The window on one node passed the other node's `-hot` task, which had last said that it was idle. That task had not heard the later watermark, so it added its records up as on time, and the window dropped their total.
[An earlier fix](idle-operator-holds-later-windows.md) kept a window behind its `-hot` operator only if readers could move it on.

**Fix.** No window passes its `-hot` operator. It asks an idle one to go first.

**Test.** `SpreadWindowTest`, which failed with "expected: 100L but was: 900L".

**Cost.** A spread window waits for a round trip to its idle `-hot` tasks, and so for a node that is cut off. Not measured.
