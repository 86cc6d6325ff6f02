# Leads about the incident tools and roles

Models left these leads in the independent checks. "Read" means that the verdict rests on reading the code.

| Lead | Verdict |
|---|---|
| `keep` approves NULL for an Iceberg column that was not recorded. | Mended in `UnrecordedNeeds`. `OtherUrlsTest` has a stand-in for the script, and was written with the fix. No real catalog was tried. |
| A Java lookup's `float` is rounded. | Mended with SQL's, and tested in `OtherUrlsTest`. |
| A token's output may lie among the store's own objects. | Mended: the check takes the store's URL from the term. `TokenGuardsTest` was written with the fix. |
| A refused password is printed with its line. | Mended, and tested in `SqlIT`. |
| `restore` with a token exits with 0, and `repair --apply` stops a pipeline before it finds that it lacks `deploy`. | Both mended. They were tried by hand, and have no test. |
| A key that a column pads is taken for two. | Read: `OutputKey.folded` covers it. |
| A key that a column rounds is taken for two. | Open, with a case. Only the table can compare such keys, and `repair` does not reach it. |
| `repair` guesses an uncommitted upgrade's parameter. | Read, and false. Epochs run with the parameters that they had, as the manual says, and the upgrade's value stays. |
| A repair after `upgrade --drop` lacks the earlier epochs' totals. | Read, and false. A real upgrade at that epoch lacks them too, and the verdict says that the operator started empty. |
| `repair` doubles Debezium's rows, or loses a script's options. A JAAS line, `pwd` or a header of authorization is stored. `trace --key 10.5` finds nothing. | Read: earlier fixes cover them. |
| Parameters named `token` or `db.password.prod` are stored. | Left. Such names also stand for what is no credential, and the manual promises only those that are recognised. |
| `keep` refuses a change from a window to a process, and chains in which the fix leaves an operator silent. | Not tried. Both are refusals that say why. |
| `TestPipeline` keeps static fields through its restarts. | Open, with a test that is expected to fail. Fresh classes at each restart would break tests that share a static field with their pipeline. No fix was tried. |
