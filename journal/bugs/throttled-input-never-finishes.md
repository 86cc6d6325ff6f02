# A throttled input never finished

**Found by** the independent check of `public/`, by a model.

**How it showed.** S3 answered 503 for 5 s in every 10. A job of 13 s had published nothing after 90 s and 16 attempts.

**Cause.** An input's reads had only the SDK's three tries.

**Fix.** `S3Errors` calls throttling, server errors and lost connections `Unavailable`. A task waits those out with the loop that reads of state use, and `status` says so.

**Test.** `BucketInputTest.aTaskWaitsOutThrottlingAndSaysSo`, and `S3FaultsTest` for which errors may pass.
