# Secrets were stored, and sound logins were refused

Models found these: the first two in the independent check under stress, and the others as the first landing's tester of clients.

| Script | How it showed | Cause | Fix | Test, and how it failed first |
|---|---|---|---|---|
| `secret-in-a-url` | A key that a lookup had put in a URL reached `status`, the manifest and a bundle. | Only the exact spelling was blanked. | `SecretSpellings` also finds it percent-encoded, escaped or in Base64, and finds any run of 12 of its characters. | `SecretsTest`: the encoded key stayed in the text. |
| `repair-stores-a-password` | `repair --set db.password=…` reached the manifest. | Only `upgrade`'s own parameters were checked. | `repair` and `keep` refuse it, and `upgrade` checks all that changes, for folders that 0.3.0 made. | `RepairIT`: `repair` did not name the credential. The check in `upgrade` has no test. |
| `login-error-shows-part-of-a-secret` | Kafka's error quoted what followed a quote in a password. | The secret went into the JAAS line unescaped. | A secret that follows a quote there is escaped. | `ConnectorSecretsTest`: the line had the bare quote. |
| `kafka-login-settings-are-refused` | OAuth's client id and Kerberos's keytab were called credentials. | The pattern matched "key" or "credential" anywhere in a name. | Kafka's settings of that look which hold no secret are let through. | `JobTest`: three URLs were refused. |

**Wrong turns.** Blanking every word of a secret was considered and dropped. The set of secrets is the node's, so one that holds a whole JAAS line would have blanked "required" in every neighbour's errors.
Runs of 12 did the same to a host in a neighbour's secret URL, and so changed a pipeline's output. One long key also made its failing lookups 5 to 8 times slower. A model that tested the fix found both
(`neighbours-secret-changes-a-lookups-failure`, `long-secret-slows-neighbours-failed-lookups`). A lookup now seeks pieces only of the secrets that its own client resolved. `LookupsTest` holds the first, and failed before that change.

**What is left.** Code that hashes or otherwise transforms a secret, and then throws it, is beyond this. Pieces are sought for the newest eight values of each secret, and older values only whole.

**Cost.** Not measured. The search runs only when a lookup or a connector fails. A secret that a user had escaped by hand for a JAAS line must now be stored plainly.
