# Behind a pooler, a commit could run as a rollback

**Found by** the check against what other systems' users have reported, by a model.

**How it showed.** Behind PgBouncer in transaction mode, an epoch counted as published though the table lacked it. A script with two tables was refused with `prepared statement "S_1" already exists`.

**Cause.** The driver kept `COMMIT` on the server under the name `S_1`, which in another session was another client's `ROLLBACK`. Lookups and change capture also changed their sessions' settings, which the pooler then lent to others. Those included `synchronous_commit = local`.

**Fix.** No connection keeps a statement. A lookup sends its settings with each query, for that transaction alone. Change capture needs a session of its own, so it refuses a pooler that shares sessions before it sets anything. It knows one by the process ids of two connections. A busy pooler could hide that by chance, so each new connection asks again.

**Test.** `PoolerTest`.

**What failed on the way.** The first fix refused every pooler, by a setting that it started the connection with. The check of PostgreSQL, a model, found that session mode had worked in 0.6.0. The process id in the handshake can't decide alone, since proxies that don't pool change that too.

**A busy pooler.** The chance was real. With three sessions and two busy clients, PgBouncer passed 2 of 200 connections, whose settings then reached the others. The check now takes 16 rounds, and only behind a proxy. `PoolerTest.aBusyPoolerIsRefusedEachTime` is that trial. It is still a matter of chance, but one of about a hundredth for each round.
