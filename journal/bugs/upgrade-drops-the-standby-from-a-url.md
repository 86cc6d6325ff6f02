# An upgrade drops the standby from a URL

**Found by** the last landing's tester of SQL and connectors, a model. It is open.

**How it shows.** `submit --out` adds a standby and an option to the script's server. An upgrade with the same script drops both in silence.

**Cause.** `ScriptUrls.output` compares places as text, but the refusal goes by `Location`, for which a shared server is the same place.

**Why it is open.** It was found minutes before the last landing closed, and no fix was tried.

**Test.** The case `upgrade-drops-the-standby-from-a-url.sh`, which is expected to fail.
