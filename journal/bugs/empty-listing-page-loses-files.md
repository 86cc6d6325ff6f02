# An empty page ended a listing

Script: `services/empty-listing-page-loses-files.sh`. The independent check of the outside services, a model, found it.

**How it showed.** One page of a listing came as 200 with no body, and a job finished with 1,000 of its 1,200 files.

**Cause.** The SDK turns an empty body into a last page with no keys.

**Fix.** `S3Store` fails a listing unless each page says whether it is the last, and names the next if it is not.

**Test.** `S3FaultsTest.aListingEndsOnlyWhereTheServerSaysSo`.

**Cost.** None.
