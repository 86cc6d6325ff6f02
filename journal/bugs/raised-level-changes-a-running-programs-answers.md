# Raising the level changed a running program's answers

- **Found by** an independent check of an earlier fix, a model. No release had it.
- **How it showed.** A program of 0.7.0 that summed into an element of a stored list gave other totals from its first restart at level 8.
- **Cause.** `Rule.CHANGED_ENTRIES` went by the cluster's level alone.
- **Fix.** It also goes by the rules of the operator's plan, as refusals of values do. A restart, a rescale and a replay keep the plan. `try` and `upgrade` make a new one, so a trial shows what the upgrade will give.
- **Test.** `EarlierPlanTest` failed before, for the plan of 0.7.0.
- **Cost.** A running program that loses such changes goes on losing them until it is upgraded, and the advisory says so. Any upgrade brings the rule, also one that changes only an option.
