# Tokens and roles

## The problem

Even `status` needed the one secret that can cancel any pipeline. A bucket policy could limit who read captures, but nothing recorded who had.

## Options

Commands use the store directly: they find the controller there, read manifests and captures, and write jars. That decided the design, and only the last option was built.

| Option | Verdict |
|---|---|
| Tokens for requests, and bucket policies for the rest | Two places decide, a directory store has no policies, and fetches are not logged. |
| A request of its own for each command | `try`, `upgrade` and `fork` run on the client and read thousands of objects, so each would be written twice. |
| A `Store` whose calls a node makes, `reprise://` | Every command works unchanged, and the object's name says which right it needs. The bytes pass through a node, whose speed for a large `try` has not been measured. |

A token is proved by HMAC in the same handshake as the secret, and never sent. Nodes sign their own certificates, so a bearer token would have gone to whoever answered. The price is that the store holds the tokens' keys, beside the secret.

Polling for revocations would cost each node a request every few seconds for ever. Instead a node reads the keys when a token is shown, and trusts that read for one second. `revoke` waits out that second, so it needs no clock and no list of nodes.

A new secret can't close connections between nodes, since that would roll every attempt back. Leaving them open would keep an intruder in. So each end proves the new secret on the open connection, which also spreads the news.

Sealed notes in output folders keep the first secret's key. A restored backup must open notes that were sealed after it was taken.

## Left to try

- Tokens that expire, and signing in through a company's identity provider.
- Nodes and store credentials for each team, without which `deploy` is full trust.
- Uploads in pieces, for jars over 128 MiB.
