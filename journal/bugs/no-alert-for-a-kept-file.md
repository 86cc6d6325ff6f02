# No alert showed a kept file

**Found by** the author of kept files, a model.

**Cause.** `status` named the file, and `reprise_pipeline_problem` was 1, but no rule read that. So it was for any question while a pipeline commits.

**Fix.** `RepriseProblem` raises a ticket after 15 minutes.

**Test.** The last one in `deploy/alerts-test.yaml`. **Cost.** A problem that pages also raises a ticket.
