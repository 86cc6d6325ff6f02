# A driver put a secret in the node's log

**Found by** the independent check of `roles/`, by a model.

**How it showed.** PostgreSQL's driver warned of a bad URL, and quoted it with its resolved password.

**Cause.** Only exceptions from connectors were redacted. The driver logs through `java.util.logging`.

**Fix.** Standard error and output pass `RedactedLines`, whoever writes to them.

**Test.** `TerminalTest.noWayOfLoggingShowsASecret`, which failed first.

**What failed on the way.** Nothing. Redacting each write was ruled out, since writers cut text at any byte.

**Cost.** Each printed line is searched for the secrets that the node has resolved. That was not measured.
