#!/usr/bin/env python3
"""The CPU time of an event under a steady load, over its time in a backlog.

Each load is a share of the peak. The store has the cores that the nodes leave, so it needs at least one more than they have.
"""
from lab import *

o = options(loads='0.6,0.3,0.1', nodes=4, cores=2, parallelism=0, seconds=30, settle=10, burst=0.0, java='')
size = o.nodes * o.cores
if len(CORES) <= size: sys.exit('it needs %d cores' % (size + 1))
lab = Lab('s3', o.java, store_cores=CORES[size:][-2:])
for n in range(o.nodes): lab.node(CORES[o.cores * n:][:o.cores], '1g')
lab.await_nodes()
p = Pipeline(lab, 'live', o.parallelism or 3 * size // 2, 6 * size, busy=125_000 * size, sample=1999, more=('--retention', '10s'))
events = o.burst or 15e6 * size
p.burst(events / 2)
start = now()
peak = p.burst(events)
backlog = sum(lab.cpu(start, now()).values()) / events
say('peak %.0f events/s, at %.0f ns each; CPU seconds %s' % (peak, backlog * 1e9, lab.cpu(start, now(), 'thread')))
results = []
for share in map(float, o.loads.split(',')):
    start = p.rate(share * peak) + o.settle
    time.sleep(o.seconds + o.settle + 1)
    end = now()
    each = sum(lab.cpu(start, end).values()) / (end - start) / (share * peak)
    say('at %.0f%%: %.0f ns each; CPU seconds %s' % (100 * share, each * 1e9, lab.cpu(start, end, 'thread')))
    results.append('cost_at_%.0f=%.2f' % (100 * share, each / backlog))
say(p.check())
say(' '.join(results))
