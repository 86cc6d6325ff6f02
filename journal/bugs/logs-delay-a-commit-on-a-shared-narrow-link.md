# Logs delayed a commit on a shared narrow link

**Found by** the release's check of promises, in `narrow-link`. Its tester was a model. **It is open.**

**How it showed.** Three nodes shared a link of 1.25 MB/s to the store, with epochs of 3 s. One commit took 10.6 s, and landed only once the link had been widened. Records waited 13.7 s, where 9.2 s is allowed. Nothing was lost, and the cores were not short.

With the same seed, one run of 0.7.0 held at 7.2 s, and one of the third landing's code at 7.8 s. That is too few runs to say whether the bug is new.

**Cause.** It is not known. A node may take a commit that other nodes' logs have slowed for a usual one, and then send more logs. Or a connection may have backed off after the full queue dropped its packets.
