# Three harmless upgrades of a process with a total are refused

**Fixed after 0.4.0.** Both aggregates get the same items and seed, and the old total is converted. `TotalUpgradeTest` has the case. What follows was written while it was open.

**Promise.** types.md: widening `float` to `double` "works". upgrades.md: a total is compared "wherever both versions add the same items"; its functions may change freely. `--keep-state` is offered as the way out.
- **float.** The total's field widens. 0.3f and the double of exactly that value are said to differ. `TrialTotal.differ` compares printed decimals (0.3 and 0.30000001192092896). Windows share that code, so probably had this before (not run). Direction: resolve the old bytes to the new schema, or compare floats as floats.
- **item.** The items go from `Item(gross)` to `Item(net)` with other values; the aggregate is still their sum. `differsFrom` ignores fields that only one side has, so items with no field in common are "the same items". Direction: items are the same only if no field was lost.
- **uuid.** The aggregate draws a UUID and is unchanged; the function draws one more before it. `FieldTotals.ended` runs the aggregate on what the event left of its random stream. Direction: reset the stream before each total.

**A regression of** [the comparison of total fields](changed-total-field-passes-upgrade.md).

**Control.** `CONTROL=1` (only a string changes) is accepted by the new build.

**Found by** a tester of fixes in landing 5, a model. It is open, and no fix was tried (case).
