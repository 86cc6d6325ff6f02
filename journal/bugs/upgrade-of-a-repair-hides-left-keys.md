# `upgrade --repair --apply` exited with 0 though it left keys

**Found by** a tester of repairs, a model, as a lead.

**How it showed.** It said which outputs had keys left, but a script saw success.

**Cause.** The command dropped the answer that `repair --apply` turns into its exit code.

**Fix.** It exits with 3.

**Test.** `RepairsIT.keysThatTheirColumnRoundsOrParsesToOneAreLeft` expects that code. It failed without this fix and that of rounded keys, and was not run without this one alone.

**What failed on the way.** Nothing.

**Cost.** A script that stops on any other code than 0 no longer goes on to `resume`.
