# An old Parquet bundle was taken for Base64

**Found by** the tester of the last fixes to SQL and connectors, a model. Commit 31b88c231 caused it.

**How it showed.** `replay --code` could verify no fix on a bundle of 0.5.0 whose `STRING` column had only values such as `PAID`.

**Cause.** A script of 0.5.0 does not say which columns it reads as text, so all of them were taken for new.

**Fix.** The check is undone for those scripts. `NewTextColumnsTest` covers that.

**What is open.** If such a file really had unmarked bytes, the newer script is replayed on their Base64, as before that commit. The capture has no file types to tell the two apart, and marked text is far more common. No other fix was tried. The case `old-parquet-bundle-gives-base64.sh` shows it.
