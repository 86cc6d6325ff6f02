# How the console reaches a browser

## The problem

The console shows production records, so it must be behind the cluster's authentication, and encrypted beyond loopback with no
certificate work. Nodes sign their own certificates and prove themselves through the cluster's secret. A browser can do neither.

## Options

| Option | For | Against |
|---|---|---|
| An HTTPS port on each node | A link that a team can share | A certificate warning at 3 a.m.; clicking through it gives the token to anyone in the middle. A second port to open. |
| The command renders pages itself | No node involved | Searches and slices would read gigabytes over the laptop's link |
| The command listens on loopback, and passes each request to a node as a query | The existing handshake and TLS; the work stays near the store | A process must keep running, and links are not shared |

The first was written first, with one token for pages and one for metrics. It lasted until node TLS arrived and turned out to use a new
key at every start, which no browser could be told to trust. The third took 50 lines, since `find` and `fetch` already sent queries to nodes.
What is left of the first is the metrics port, which holds no records.

## No scripts

Pages are Mustache templates, filled on the node, and the graph is SVG laid out in Java. Records are full of other people's text, and with no
scripts the content security policy can forbid them all: an escaping mistake would then spoil a page but run nothing. The price is that a live
page reloads whole every 5 s.

## Metrics from one node

Each node could export the pipelines that it leads. Then a series would change its `instance` at every failover, and a pipeline with no leader
would vanish without an alert. One node answering for all costs a status request for each pipeline at each scrape.

## Measuring back-pressure

A task already parked in exactly two places, for input and for credit, so the meter reads the clock only there and once a batch. It can't tell
work from waiting for a core or for the store; both count as busy.

## What the tests found

The bucket test was the first to publish output to MinIO after output folders gained their hidden notes. Every submit failed: the notes were
listed by a prefix ending in `/.`, which MinIO refuses as a path component.
