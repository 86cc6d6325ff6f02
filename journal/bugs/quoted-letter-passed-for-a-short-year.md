# A letter in quotes passed for a short year

- **Found by** an independent check of the fix that makes a stored `SimpleDateFormat` replay, a model. No release had it.
- **How it showed.** A record with the pattern `'day' D 'of' yyyy` was refused.
- **Cause.** The search for a short year included quoted text.
- **Fix.** It leaves that out.
- **Test.** `RecordsAsOnFlinkTest.aLetterInQuotesIsNoShortYear`.
- **Cost.** None.
