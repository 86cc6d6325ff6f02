# A source's hold-up showed a secret

- **Found by** the tester of clients and connectors, a model, in landing 5. It was new in this round, as `Source.holdUp` is.
- **How it showed.** A source gave its client's last error from `holdUp()`, and `status` printed the password in it. An `Error` from a connector's `source` put one in the node's log.
- **Cause.** `ConnectorGuard` redacted only exceptions.
- **Fix.** It also redacts the hold-up, and every error but a lack of memory.
- **Test.** `ConnectorSecretsTest.neitherAHoldUpNorAnErrorQuotesASecret`, which failed first. The tester's script exits with 0.
- **What failed on the way.** The first fix named three kinds of error. A tester of fixes, a model, put a password in the manifest with an `IOError`.
- **Cost.** None.
