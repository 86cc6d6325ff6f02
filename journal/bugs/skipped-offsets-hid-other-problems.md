# A notice of skipped offsets hid other problems

**Found by** a tester of [that notice](reset-for-a-new-group-excused-every-loss.md), a model, before any release had it.

**How it showed.** Once a Kafka input had skipped a loss, `status` never named another input's folder that had gone. And a script that had left out `start=group` to skip the loss could not be upgraded back to its own text.

**Cause.** The notice lasts, but went the way of a hold-up, and the first of those won among tasks, among inputs, and over the leader's later problems. A `start` that the last version lacked was always refused.

**Fix.** A notice now comes after every other problem. It is known by its first words, so the gauges that nodes exchange are unchanged. `status` also names the hold-ups of all inputs, since a folder's can last too. `start=group` may return to an input that skips losses, where it does have an effect.

**Test.** `HoldupsTest.noInputHidesWhatHoldsAnother` and `KafkaInputRulesTest.anInputThatLeftOutItsGroupToSkipLossesMayTakeItBack`. Both failed without the fix.

**Cost.** The notice is not shown while there is another problem.
