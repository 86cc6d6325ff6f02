# Large writes tried only the store's first address

Script: `services/only-first-address-is-tried.sh`. The independent check of the outside services, a model, found it.

**Cause.** Reprise's own connections took the first address of the server's name, where the SDK tries each.

**Fix.** They try each, and put those that have failed last.

**Test.** `SplicingSocketTest`.

**Cost.** None.
