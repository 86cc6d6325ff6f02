# A kept test passed on its own bug

- **Found by** the independent check in `incidents/`, a model, with `kept-test-passes-on-the-bug-with-a-parameter.sh`.
- **How it showed.** The fix changed `>` to `>=` and also lowered the limit. `keep --code --set` said that its test fails on production's code, and the test passed on it.
- **Cause.** `keep` ran production's code with production's parameters, while the test gives the new ones to any code.
- **Fix.** With both options, `keep` runs the finished test on production's code with the new parameters. It refuses if that passes, and otherwise reports that run's failure. With `--set` alone, it now says that the parameters make the difference.
- **Test.** `FixWithParametersTest`, which failed before the fix.
- **On the way.** A step with production's parameters was considered. The fix may not run with those, and the bundle was cut for the new ones.
- **Cost.** One more replay of the small bundle. Such a fix takes two runs of `keep`, one for the code and one for the parameters.
