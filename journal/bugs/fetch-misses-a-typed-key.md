# fetch missed a script's key as it is typed

- **Found by** a model that read the code, and listed it in the known issues.
- **How it showed.** `fetch --key` said that a `DECIMAL` or `BYTES` key had no events.
- **Cause.** Only `trace` and `state` tried the forms in which a script stores keys.
- **Fix.** If the key has no events, `BundleFetcher` looks for its other forms in the logs.
- **Test.** `SqlIT.aKeyIsFetchedAsItIsTyped`. It was written with the fix.
- **Cost.** None for a key that is found as it is typed.
