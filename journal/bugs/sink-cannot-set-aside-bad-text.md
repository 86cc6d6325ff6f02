# An output stopped at rows that it should have set aside, or at tables that submit had passed

Covers `sink-cannot-set-aside-bad-text.sh`, `sink-cannot-set-aside-in-latin-1.sh`, `submit-passes-a-deferrable-key.sh`, `submit-passes-decimals-for-an-integer.sh`.

**Found by** the independent check of PostgreSQL in 0.5.0, a model.

**How it showed.** Bad text for an `ltree`, or a character that the database lacked, stopped an output with `refused=set-aside`. A deferrable key, or a fraction for an integer, stopped one at its first such row.

**Cause.** Parsers use states that broken triggers use too. The refused row's JSON had the same character. The server refuses a deferrable index only as it runs, and an undeclared scale was taken for 0.

**Fix.** `RowErrors` counts such a state if the copy itself raised it, and counts a policy's refusal. The JSON is in ASCII unless the database is in UTF-8. The check at submit refuses both tables, and leaves running pipelines alone. A schema now says whether an undeclared decimal is whole, so a `BigInteger` still passes. The session also sets `array_nulls` and `statement_timeout`, and a number for `money` goes by way of `numeric`.

**Test.** The cases of `PostgresSinkTest` from `textThatATypeCannotParseIsSetAside` on. They were written with the fixes, and fail on the code before them. No locale but C was tried for `money`.

**What failed on the way.** Counting every error that an empty batch does not get would set aside all rows when a trigger is broken or a right is missing.

**Cost.** None was measured.
