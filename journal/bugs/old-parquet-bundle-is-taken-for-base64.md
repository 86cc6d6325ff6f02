# An old Parquet bundle was taken for Base64

**Found by** the tester of the last fixes to SQL and connectors, a model. Commit 31b88c231 caused it.

**How it showed.** `replay --code` could verify no fix on a bundle of 0.5.0 whose `STRING` column had only values such as `PAID`.

**Cause.** A script of 0.5.0 does not say which columns it reads as text, so all of them were taken for new.

**First fix, undone.** The check was left out for those scripts. If such a file really had unmarked bytes, a newer script was then replayed on their Base64, as `old-parquet-bundle-gives-base64.sh` showed.

**Decision.** The capture has no file types to tell the two apart, so the replay says that it can't verify. That is a lost verdict for a column whose every value is the Base64 of some text, and no longer a wrong one. `NewTextColumnsTest` covers it.
