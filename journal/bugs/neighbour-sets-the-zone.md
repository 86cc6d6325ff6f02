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

## What a tester of the fix found

The tester is a model. All but the first were caused by the fix. `OwnSettingsTest` has a case for each that is mended, and each was run with the mend taken out.

| Script | Cause | Fix | The test's failure |
|---|---|---|---|
| `setter-in-a-subclass-reaches-neighbours` | A plain `setDefault` inside a subclass names that subclass, so no redirect matched. | `InheritedCalls` names the JDK's class first. | `expected: false but was: true` |
| `own-zone-and-locale-hold-only-in-part` | More of the JDK's classes read the defaults by themselves. | `ofLocalizedDate`, `Scanner`, `Formatter`, `Calendar.Builder` and some others are redirected. | `but was: ["3/1/27", "Etc/UTC", 0, "October", 1.5, "1.5"]` |
| `own-settings-miss-the-jdks-lookups` | SASL, JAAS and `requestPasswordAuthentication` looked in the JVM. | `OwnLogins` gives them the pipeline's own. | `Expecting actual: "null"` |
| `old-capture-with-a-refused-setter-cannot-replay` | The refusal also threw in replays of 0.3.0. | Away from a node, the call is left out with a warning. | `expected: "done"` |

`zone-set-by-a-helper-class-diverges` has [its own entry](zone-set-by-a-helper-class-diverges.md).

`own-kafka-client-cannot-log-in` has the same cause and fix as `own-settings-miss-the-jdks-lookups`.

## A trust store that is missing

This was a lead from the second landing. A pipeline's own `javax.net.ssl.trustStore` that named no file made every client throw, where the JDK falls back on its own certificates. It now does the same.
`OwnSettingsTest.aTrustStoreThatIsMissingGivesWayToTheJdksOwn` failed first, with `can't use the pipeline's javax.net.ssl settings`.
