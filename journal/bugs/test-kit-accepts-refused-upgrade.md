# The test kit accepted an upgrade that a cluster refuses

- **Found by** the independent check of everyday pipelines, a model, with `test-kit-accepts-refused-upgrade.sh`.
- **How it showed.** New code put an operator in front of one with state. `TestPipeline.upgrade` accepted it, and the cluster asked for `--keep-state`.
- **Cause.** The kit did not count state that could not be tried as a reason.
- **Fix.** It asks what a cluster asks.
- **Test.** `UpgradeTest.stateWhoseKeysComeFromANewOperatorIsRefusedAsInACluster`.
- **Cost.** Such a test now needs `keepState`.
