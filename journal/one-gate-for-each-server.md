# One gate for each server

## The problem

With 12 small pipelines on four servers, one that answered 503 got 15 times its usual requests, and the others 2 to 7 times theirs. Four kinds of loop repeated requests, and none knew of the others.

## Options

| Option | Verdict |
|---|---|
| Longer pauses in each loop | The rate would still grow with the pipelines, and every recovery would be slower. |
| A limit on requests under way, which narrows at a failure | A request that hangs keeps its place for 20 s after the server is back, and at a limit of one it stops the node. |
| Failing at once while a server is in trouble | A job would then repeat its calls to the healthy servers all the faster. |
| Credits that answers earn, with callers waiting for their turn | Chosen. |

Only the last was built.

## The choice

`ServerGate` has no limit until a request fails, so a healthy server costs two reads of a volatile field for each request. After that each try costs a credit, and each answer earns two. With no credit, one try goes after each pause, which grows from 20 ms to 2 s.
Logs, merges, sweeps and summaries go last, and leave eight credits alone. Otherwise logs that are refused would starve commits that are not.

The callers' loops remain, since they also serve directory stores, full stores and sinks. They no longer set the pace, as each try waits at the gate.
The controller's pulse, its watchers and checkups never wait, since they time the store and nodes are judged by them. They can't repeat a try without a credit.

A server that is slow but fails nothing is not limited until a request times out.

## Figures

| In 30 s, from one run of `refusing-server-multiplies-the-requests.sh` | Usual | While one server refuses |
|---|---|---|
| Requests to that server | 128 | 66 |
| Requests to the other three | 346 | 231 |
