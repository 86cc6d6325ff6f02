# An upgrade erased, rounded or misread state with no word

**Found by** the independent checks in the folders `wild`, `values` and `hosted` after release 0.7.0, each a model. The list of known bugs already admitted the total that no capture reaches.

**How it showed.** With no option and no message, an upgrade
- from `long total` to `String totalText` erased every total;
- from `Timestamp` to `Date` made one stored time of three;
- that reversed a Java top-N kept the old ranks;
- that gave a class of broadcast keys a new field found no earlier entry;
- that added an hourly window published 10 for an hour of 60 records.

**Cause.** The check compared schemas, and a schema does not say what its bytes mean. Whatever an operator left out of it passed.

**Fix.** Each operator [describes its state](../describing-state.md), and the state passes only if both descriptions agree or differ by a listed change. A class in hosted text must keep exactly its fields.
A total or an order that no captured record reached now asks. The command prints how many records it tried, and names each new operator as partial.

**Test.** `RandomUpgradesTest` failed 25 of its 44 cases before the fix. See also `UpgradeTest.oneRefusalHasEveryReason` and `NamedClassesTest`.

**Cost.** More upgrades need `--keep-state`, among them the first one of any operator from a library of 0.7.0. Hosted state is read whenever any class of the jar has other fields, and to its end, so that the refusal can name every class.

**Limits.** A key function is still only sampled. A converter is known by its name, so other code in the same converter passes.
