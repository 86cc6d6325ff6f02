# Nodes that were lost together cost a silence each

**Found by** `FleetScaleTest`, once its wide pipelines ran. The simulation had allowed a parallelism of only 8, and the test had not noticed that they were refused.

**How it showed.** A tenth of the nodes fell silent. Eight of 47 pipelines ran again after 9.2 s, and the others after 4.6 s.

**Cause.** The attempt failed for the first node to reach its limit. The next was placed a moment before the controller gave up the others, and waited for one of those from the start.

**Fix.** An attempt that is deploying fails as soon as a node that is not yet ready has left the roster.

**Test.** The slowest now takes 4.8 s, and the test allows 7 in place of 12. It times the start of the attempt, since a later move of a wide pipeline is no restart.

**Cost.** None that we know of.
