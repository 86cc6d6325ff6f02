# A survey of zones hangs an upgrade, or fails with one node

- **Found by** a tester of fixes, a model, in landing 3, as `blocked-definition-bars-its-own-upgrade` and `calendar-submit-fails-on-a-dead-node`. Both were regressions from fe1118e8, which asks a node for the zones of calendar windows.
- **How they showed.** If the old code's definition waited for something that had gone, `upgrade` to its fix never returned. And a sound `submit` failed if the one node that it asked died meanwhile.
- **Causes.** The node ran the definition with no limit. The client asked one node at random, and no other. The survey of inputs and outputs had that second mistake too.
- **Fix.** A node gives the definition 15 s, and then answers that it cuts no windows, as it does for one that throws. `Surveys` asks up to three nodes, for both kinds of survey.
- **Tests.** `UntriedUpgradeTest.aDefinitionThatHangsOnTheNodesDoesNotBarItsFix` hung first. `SurveysTest` failed with one node asked.
- **Cost.** The zones of a definition that takes over 15 s are not compared. A survey that fails on every node is tried three times.
