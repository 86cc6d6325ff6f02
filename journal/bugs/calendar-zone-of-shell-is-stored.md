# A calendar window was planned in the shell's zone and cut in the nodes'

**Found by** the tester of the operator's tools in the third landing, a model.

**How it showed.** The window was `calendar(DAYS, ZoneId.systemDefault())`, with the shell in Tokyo and the nodes in UTC. The plan said Tokyo, and the nodes cut UTC days. No capture of the window could be verified, and an upgrade that named Tokyo misread the open window.

**Cause.** The command makes the plan, and each node defines the code again. Nothing compared the two.

**Fix.** If new code has calendar windows, the command has a node define it too (`ZoneSurvey`), and refuses zones with other rules than the plan's. Nobody can tell which of the two was meant. For a window whose state is kept, the
old and the new code must have the same zone on the node. So a pipeline that 0.3.0 accepted with two zones can still take other fixes.

**Test.** `UntriedUpgradeTest.aCalendarsZoneMustBeTheSameOnTheNodes` failed first, with `Expecting code to raise a throwable`.

**What failed on the way.** Cutting by the plan's zone was dropped on paper, since running pipelines would change their days, and a replay could not tell that from a fix that names another zone. Refusing the default zone altogether would have stopped programs that are right. The first
version refused every upgrade of a pipeline that already had two zones.

**What remains.** One node is asked, once. Nodes that differ from each other, or are later started in another zone, are not noticed. A pipeline that already has two zones keeps captures that can't be verified.

**Cost.** A new kind of query, and one or two more definitions on a node when such a pipeline is submitted or upgraded.
