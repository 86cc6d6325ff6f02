# COUNT counted a NULL

**Found by** the independent check of functions, as a lead, a model.

**How it showed.** `COUNT` of a decimal that overflowed, from a `NOT NULL` column, counted the row.

**Cause.** Calcite drops the argument of a `COUNT` whose type is `NOT NULL`.

**Fix.** It keeps it. `PlainCounts` drops it only if no function or decimal arithmetic made the value.

**Test.** A case in `queries.sql`.

**What failed on the way.** Nothing.

**Cost.** An aggregate that counts such a computed value keeps another number, so its upgrade from 0.5.0 is refused.
