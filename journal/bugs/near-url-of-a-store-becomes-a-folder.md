# A store's mistyped URL became a local folder

**Found by** the independent check of upkeep, a model.

**How it showed.** A node started on `s3:/data/store`, in a folder called `s3:`.

**Cause.** Four classes each had a pattern for URLs, and only the one for inputs and outputs refused near misses.

**Fix.** All four use `Url`, which `UrlTest` covers. It also refuses `s3//bucket`. A relative path that starts so needs `./`.
