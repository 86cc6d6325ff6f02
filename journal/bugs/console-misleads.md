# The console called bounded input behind, and gave no reason for a new leader

**Found by** the independent check of `pages/`, by a model.

**How it showed.** Pipelines with bounded input that crashed in a loop were "behind since" unrelated times. A handover said only "its leader changed". A slow pipeline stood above crashing ones, a line was cut off in the graph, and `status` repeated a long exception for each restart.

**Cause.** A source counted as live until its task had opened it, and a crash loop is often seen in that state. The reason for a restart ignored the manifest's note that it was planned.

**Fix.** A source is live only once it is known to be, and the leader takes no reading before then. A planned change of leader says so. Pipelines with a problem come first, boxes are wider, and a reason that repeats is shortened.

**Test.** One each in `BacklogGaugeTest`, `KeepingUpTest` and `PagesTest`, which failed first.

**What failed on the way.** Without the second half of the first fix, a live input that is slow to open would have ended its spell. The fault harness knew a handover by the old words, and now takes the new ones too.

**Cost.** None.
