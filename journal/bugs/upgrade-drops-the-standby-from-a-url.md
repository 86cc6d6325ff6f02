# An upgrade dropped the standby from a URL

**Found by** a tester of the fourth landing, a model.

**How it showed.** `submit --out` added a standby and an option to the script's server. An upgrade with the same script dropped both in silence.

**Cause.** `ScriptUrls.output` compared places as text, but the refusal goes by `Location`, for which a shared server is the same place.

**Fix.** It asks `Location` too.

**Test.** `ScriptUrlsTest.anOutputKeepsAServerThatACommandAddedToItsPlace`, written first and seen to fail.

**What failed on the way.** Nothing.

**Cost.** None.
