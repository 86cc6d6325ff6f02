# A job succeeded though Kafka refused its last offsets

**Found by** the independent list of promises, by a model, among the manual's caveats.

**How it showed.** The next job with `start=group` would read the same records again.

**Cause.** `GroupWriter.settle` took any refusal for final, and logged it.

**Fix.** If the URL names the group or starts from it, a refusal is a failure like any other. The pipeline stays `ending`, `status` says why, and its leader tries again. A deleted topic, a cluster that can have no groups and a default group that nothing reads still pass.

**Test.** `KafkaIT.settlingMovesAGroupOnlyOnAndFailsIfKafkaRefusesOrIsAway`, which fails without the fix. It uses a group with members, and no test has ACLs.

**Cost.** A job that names a group which it may not write no longer finishes.
