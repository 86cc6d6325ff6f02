# Listed functions refused Flink's arguments

Script: `functions/listed-functions-refuse-flinks-arguments.sh`.

**Found by** the independent check of functions, a model.

**How it showed.** Eight calls and casts were refused or stopped.

**Cause.** Overloads were missing, and Calcite has its own rules for casts and character sets.

**Fix.** They are taken. A constant seed for `RAND` is not used, since a position in its sequence would be state that no snapshot has.

**Test.** The block `edges` of the comparison with Flink.

**What failed on the way.** Nothing.

**Cost.** None.
