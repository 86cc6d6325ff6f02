# An S3 input trusted its listing

**Found by** the independent check `buckets`, a model, in release 0.7.0. The known issues had the last row as a limit.

| How it showed | Cause | Fix |
|---|---|---|
| A bounded job ended with 10 of 50 records. | An object that is renamed to an earlier page during a listing has neither name in it. | The plan lists until no file has left between two listings. |
| A followed object that was renamed so was read twice. | The second listing, which confirms that one object has gone, was trusted for all. | An object has left only once two listings lack it. |
| A batch that replaced another after the listing came out twice, and the first never. | Reads were not tied to the listed version. | The version is checked after each fetch, before any byte counts. The input then stops, as the first batch has gone unread. |
| An equal object was read twice if its upload had begun first. | `Last-Modified` was taken for the time of arrival. | No date spares an object its question. |
| In a declared feed, a renamed object was read twice in silence. | It looks like an equal batch. | Under `rotated` it asks. Under `new`, `status` names an object that goes while an equal later one stays. Asking there would stop every feed of equal batches. |

**Test.** `CopiedFileTest` has each, and failed before the fix.

**Cost.** A bounded folder is listed twice at submission. Each fetch of a followed object takes a `HEAD` too.
