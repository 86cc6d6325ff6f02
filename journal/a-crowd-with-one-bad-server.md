# A crowd with one bad server

**The question.** The fleet of 0.7.0 turned one slow server into thousands of restarts. The gate for each server and the new verdicts were only tried on five nodes. Do they hold for a crowd?

`faults/run pressure crowd` runs 100 small pipelines on twelve nodes, with their outputs on the store's four servers. For two minutes one server takes requests in turn at a third of its usual rate, and keeps one in ten waiting for 12 s. It then refuses all for a minute. The seed chooses the server. Each column is one run, on six cores that had other work.

| | Server 3, before | Server 3, after | Server 2, after |
|---|---|---|---|
| Its requests in 30 s: usual, slow, refusing | 1,961, 860, 1,170 | 2,102, 896, 1,241 | 1,852, 888, 471 |
| Verdicts of sickness, handovers, gaps, wrong outputs | 0 | 0 | 0 |
| Restarts | 0 | 0 | **7** |
| The last pipeline's first commit after the end | 8.6 s | 10.3 s | 11.6 s |
| Calls of `status` with no list | **6 of 33** | 0 of 35 | **8 of 26** |
| The longest call | **20 s** | 12 s | **74 s** |

In the 30 s after the trouble the server gets about 2.5 times its usual requests, as the pipelines catch up.

**What was mended.** Every command listed `private/keys/`, which asks every server, so one bad server of any number stopped `status`. It and `nodes` now wait a second for that list, and then try the first secret, which the node refuses if it has been changed. `status` also asks each server for its label, and names one that fails or is 2 s behind the first. Before, it said only that a pipeline "has been trying to publish".

Not reading the keys at all was our first idea. It would have made a node read the store for each such command after `rotate-secret`.

**What is still open.**

- Server 2 holds the cluster's secret and the controller's address. While it is away, `status` names it but can't reach the cluster. A copy of both on another server would mend that, but a backup or a new secret would have to keep the copy right, and we did not build it. Keeping the secret on the operator's machine would be a leak.

**The seven restarts** were of pipelines whose only output was on that server. They have been [mended](bugs/light-pipeline-restarts-for-an-absent-output.md). One more run on server 2 then had no restart, verdict, gap or wrong output, and the last commit came 8.7 s after the end. It still failed, as `status` [gave no list](bugs/status-needs-the-server-of-the-secret.md) in 6 of 27 calls, and took up to 80 s.
