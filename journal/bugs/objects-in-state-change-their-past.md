# Objects in stored lists and maps changed their past, or lost a change

- **Found by** a tester, a model, with `wrapped-value-changes-its-past.sh`, `first-value-changes-its-past-in-a-map.sh` and `change-to-the-newest-element-is-lost.sh`. No release had the first two.
- **How it showed.** A history of records around a cart had the later carts. A map's first entry had a later change. A loop's change to an element was lost if the call had added it and set it as the key's value.
- **Cause.** `TrackedValues` tracked what was put, with exceptions that went by the outer object's identity.
- **Fix.** [One rule](../one-rule-for-stored-objects.md), with no exceptions. Nothing that is put is tracked.
- **Test.** `EntriesModelTest` runs random programs with aliases, wrappers, loops and restarts against the rule. All 24 seeds failed before. It replaces the comparison with the JDK's collections, which held a put object to the old rule.
- **Cost.** A change to an object after its `put` is not stored, as in 0.7.0.
