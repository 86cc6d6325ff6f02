# A repaired row could not be traced

- **Found by** the independent check in `admitted/`, a model.
- **How it showed.** `trace` of its id said that the epoch has no capture.
- **Cause.** No event writes such a row.
- **Fix.** The upgrade stores the id of the line that each last value corrects, and `trace` and `fetch` follow it.
- **Test.** `RepairsIT.aRepairedRowIsTracedToTheLineThatItCorrects`. It was written with the fix. The script is what failed without it.
- **Cost.** About 40 bytes for each key, kept as long as the pipeline. For a line that only the fix wrote, `trace` names the correction and its epoch, and exits with 3.
