# The console's search and pages said what was not so

- **Found by** the independent check of the console, a model, as the steps `false-no-event`, `history-skips-expired-epochs`, `restarts-are-missing`, `download-stops-refresh`, `slow-crash-loop-looks-healthy` and the smaller ones.
  [spread-key-has-no-history.md](spread-key-has-no-history.md) had already mended a key's history.

| How it showed | Cause | Fix | Test, and its failure before the fix |
|---|---|---|---|
| A search missed a text's escaped spelling, and a pasted id. | That spelling was tried only if the raw one had no hit, and `strip` keeps no-break spaces. | One search takes both spellings, and trims as a key's history does. | `ConsoleIT.aSearchFindsBothSpellingsAndAPastedIdAndSaysWhatTimeItCovers`, at its first assertion |
| A search with a time did not say what it covered. | Nothing said it. | `Span.reach`, on the page, and in `find` when nothing matched. | The same test. That assertion was not seen to fail. |
| "No epoch within 52,560,000 minutes". | A page that wants any distance passes a century. | With no epoch at all, no distance is named. | `UnsearchedTest.aTimeBeforeAnyEpochIsRefusedWithoutADistance`: "bank has no epoch within 60,000,000 minutes" |
| Restarts were missing, and gaps buried the rest. | A restart was inferred from two committed epochs. Each gap had a row. | Every restart in the manifest is listed. A run of like gaps is one row. | `PagesTest.everyRestartIsListedWhetherOrNotItsAttemptCommitted` and `aRunOfGapsWithOneReasonIsOneRow`: "to appear only once in" |
| A slow crash loop was green, with no way out. | Both went by the state alone. | A running pipeline with a problem is `crashing` or `troubled`, and the advice stays. | `PagesTest.anAttemptThatRunsTowardsTheSameCrashIsNotWell`: the page lacked "state crashing" |
| Late records were on no page. | | The pipeline's summary counts them. | `PagesTest.lateRecordsAreCounted`: the page lacked "7 late records" |
| A crash had no root cause or line. | Only the outer exception's text was reported. | `Thrown.explain`, which `status` shows too. | `ThrownTest`, with `describe` in its place: only the first line came |
| A download ended the page's refresh. | A navigation cancels it. | The link opens another tab. | `PagesTest.aCrashsBundleIsFetchedOutsideTheTabThatRefreshes`, not seen to fail. It checks only the link. |
| A dropped operator's lines failed. | The page asked the newest plan. | It asks every retained plan. | `PagesTest.anOperatorThatWasDroppedStillHasAHistory`, not seen to fail |
| A long id made pages very wide. | No wrapping. | A rule of the style sheet. | None. |

- **In a browser.** Headless Chromium, through chromedriver, ran these on the fixed build against a node of its own: a crash 6 s into each attempt with a 3,000-character id (never green, advice always there, 765 pixels wide,
  root cause, line and restarts shown); the download and a refresh after it; a key in quotes; both spellings; a pasted id in search and history; a search with a time; the history of a dropped operator's line;
  a history across purged epochs; and 200 records a second into a function of 10 ms. Late records, runs of gaps, a killed worker, a broken pipeline's row and the time before the first epoch were not run in a browser.
- **Cost.** Not measured. A search for a text with quotes or backslashes filters lines by its longest plain piece, and so may read more of them.
