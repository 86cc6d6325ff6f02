# An upgrade missed swapped branches, reordered CSV columns and other JSON types

**Found by** three independent checks after release 0.7.0, all models.

**How it showed.** A fix swapped the signs of a union's two branches, and a later deletion left a balance of 200 in place of 0. Reordered CSV columns gave every row another key. A join's filter took `RETURNING DOUBLE` for `RETURNING INT`. Each upgrade was accepted.

**Cause.** `Meanings` knew a union's column by the sorted set of its branches' columns, a table's column by its name, and a call without its type.

**Fix.** The stored form of a meaning is fixed, since running scripts have it. So a jar now also has an exact form of each, and an upgrade compares those if both jars have them. That is why the fix only adds code.

**Test.** Five cases of `ScriptUpgradeTest` were accepted before the fix.

**Cost.** It now takes `--keep-state` to reorder two branches that read one table and give other values, or to declare a CSV column before one that state depends on. A jar of 0.7.0 has no exact form, so its first upgrade is compared as before. Compiling its script again would close that gap, and was not tried.
