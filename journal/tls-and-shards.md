# TLS without certificates, and storage that scales out

## TLS

Every node and client already has the cluster's secret, and proves it on each connection.

| Option | Verdict |
|---|---|
| An authority in the store, which signs nodes' certificates | A second secret with the same reach as the first, names to get right, expiry, and a 10 MB library. |
| TLS with a pre-shared key | Neither the JDK nor Netty offers it. |
| **A throwaway certificate, whose key the existing proofs cover** | Nothing is stored. `TlsTest` puts a decrypting proxy in between, and it is refused. |

Both ends must agree whether to use it before a byte is sent. Going by the socket's address breaks behind a forwarded port, so it goes by
the host that the node advertises. BoringSSL is bundled because a new controller makes a thousand handshakes at once, in code that the
JVM has not yet compiled; we did not measure the JDK's provider against it.

## Storage

One MinIO server on these machines takes about 130 MB/s for a core, and has 24 GB of disk.

**MinIO across four machines.** `bench/fleet race` sends 16 rival creates of one name through all four, and then reads and lists through
each. All of 40 names had one winner, whose content every server gave. But a contested name took 1.1 s, and a run of 200 did not end in
100 s; on four independent servers, 200 were sound within 40 s. Forty races with no faults are thin ground for a manifest, and erasure
coding would have halved the space and doubled the traffic.

**Independent servers, by name.** Create-if-absent is then one server's, which the fault tests already cover. A manifest stays whole on one
server, because each commit lists it. Data is spread by object, not by pipeline, since one pipeline can be a third of the fleet. So a sweep
must list every server, which is one reason why sweeps are rarer in a crowd. The cost is that nothing is replicated, and the list of
servers is fixed. A label on each server turns a changed list into an error instead of a lost manifest.
