# The fleet at its limits

## The questions

1. Do 400 pipelines on 60 nodes, with 40 GB of state, go through power losses, cuts and pauses at 2M and 6M events a second with no restart that lacks a fault, and with the widest never over 30 s behind but in the minute after a fault?
2. When one store server of a cluster with 4,000 pipelines on 240 nodes has a third of its speed for three minutes, do under 1% restart, and does `status` answer within 15 s?

One machine has shown that 100 pipelines on 12 nodes stay calm. It can't say more: verdicts of sickness go by chance among many nodes, whose hosts differ, and its 32 cores can carry neither load.
