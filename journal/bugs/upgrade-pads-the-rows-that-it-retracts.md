# A recompiled script gave its keys another spelling

**Found.** A model that tested the fixes to SQL found it with `upgrade-pads-the-rows-that-it-retracts.sh` and `upgrade-splits-a-key-with-a-zones-name.sh`. After an upgrade from 0.5.0, a key had two rows. No release had this bug.

**Cause.** Two fixes changed values, and not the meanings that an upgrade compares.

**Fix.** An updating output's meaning has the types that its rows are fitted to, and a `FROM_UNIXTIME` that may name a zone has another meaning than in 0.5.0. An output that only gets inserts has no meaning to compare, so only the changelog warns of its padded keys.

**Test.** Two cases of `ScriptUpgradeTest`. They were written with the fix, and not run without it. The second holds the digest that 0.5.0 gave.

**Cost.** Such a script needs `--keep-state` even if all of its values fit.
