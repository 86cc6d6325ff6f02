# State that 0.6.0 had not renewed expired just after an upgrade

**Found by** the author of SQL's expiry, a model, and traced by the check of that family, another model.

**How it showed.** Of 30 random scripts that 0.6.0 compiled and that were upgraded in mid-run, 5 lost or doubled rows.

**Cause.** Release 0.6.0 dropped renewals at a join, and at some other steps, such as a second `DISTINCT`. Later copies therefore had early deadlines, and fell due before the new code's first renewal, which may take a lifetime to come.

**Fix.** State that was stored without dates [gets one more lifetime](../sql-expiry.md#the-rule), if its renewals pass another operator. A first fix gave that only after joins, and 2 of 70 scripts still differed.

**Test.** `JoinRenewalsTest.whatRelease060LeftUnrenewedLastsUntilItsFirstRenewal`.
