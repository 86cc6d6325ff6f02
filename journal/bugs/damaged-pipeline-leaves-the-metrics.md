# The metrics lost a pipeline, or all of them, just when it mattered

- **Found by** two independent checks, both models: that under stress with `damaged-pipeline-leaves-the-metrics.sh`, and that of upkeep with `metrics-go-with-the-store.sh`.
- **How it showed.** A pipeline with a damaged manifest had no row and no series. With the store's server down, `/metrics` gave no figure at all.
- **Cause.** The list of all pipelines only logged a leader's refusal. Every request first read the store to find the controller.
- **Fix.** Such a pipeline is listed as `BROKEN`, with its problem, and has an example alert. A request that only reads goes to the last known controller if the store fails, or takes over a second.
  The store is still asked first, since a controller that has been replaced may not know it.
- **Tests.** `StatusTest.aPipelineThatCannotRunIsListedWithItsProblem` failed with "Expected size: 1 but was: 0", and `aClientThatLosesTheStoreStillGetsStatus` with "IO the store is down".
- **Limit.** A new client needs the store for the cluster's secret. So `reprise status`, and a node that was never scraped before, report only the store's error.
- **Cost.** Not measured. Each read of a client after its first starts a thread.
