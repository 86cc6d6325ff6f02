# One pipeline changed the JVM for its neighbours

This also covers `neighbour-sets-a-proxy`, `provider-is-shared` and `mbean-crash-loop`.

**Found by** the independent check in `stress/`, a model. The project's own documents admitted the provider and the MBean (`known/`).

**How it showed.** After a pipeline had set the default zone and locale, a neighbour published another day and another decimal mark. A later pipeline read an earlier one's proxy and
key store password, and got its security provider. A pipeline that registered an MBean never ran again on that node.

**Cause.** Only the JDK's getters were redirected, and the JDK's own properties were written through to the JVM on purpose.

**Fix.** The setters are redirected too, and keep their values in the `Compartment`, where the getters look first. `Isolations` has the list, which goes on to the standard streams, the default
handler of uncaught exceptions, TLS, logins and JDBC. A pipeline's proxy and certificates are given to each connection that it opens, so they still work for it. The few setters that only the JDK reads throw.

A pipeline's own zone is like a static field, and is not in the log. Recording it would make a fix that removes the setter replay with the bug. Older logs did record it, or a neighbour's, so they
replay by their headers (`Rule.OWN_DEFAULTS`).

**Test.** `OwnSettingsTest`. Before the fix, it failed with `expected: "[Etc/UTC, Etc/UTC, en, 1.5]" but was: "[America/Lima, America/Lima, de-DE, 1,5]"`, and with the neighbour getting `"one"` from the other's provider,
`"inside"` with the other's login, and no second MBean. Its case of the trust store was written after the fix.

**What failed on the way.** We weighed a default `TimeZone` that answers by the calling thread, which would reach `Date.toString` as well. The JDK converts wall times in another way for any class but its own
`ZoneInfo`, so that would have changed the neighbours' results in the hour that clocks skip. It was not built. Refusing `addProvider`, as first planned, would have stopped every user of BouncyCastle.

**What remains.** The JDK's own code finds the node's settings, as the manual lists. A setter that is called by reflection still changes the node.

**Cost.** `getInstance` of the JDK's algorithms goes through a method handle. Not measured.
