#!/usr/bin/env python3
"""What a small pipeline with short epochs writes to the store in a minute, by kind of object. Three cores are enough."""
from lab import *

o = options(freshness='500ms', epoch='', rate=500.0, keys=50_000, nodes=3, warm=40, seconds=40)
lab = Lab('instant', '', CORES)
for _ in range(o.nodes): lab.node(CORES, '1g')
lab.await_nodes()
p = Pipeline(lab, 'small', o.nodes, busy=o.keys, sample=1, more=('--epoch', o.epoch) if o.epoch else ('--freshness', o.freshness))
start = p.rate(o.rate) + o.warm
end = start + o.seconds
time.sleep(end + 1 - now())
count, size, epochs = collections.Counter(), collections.Counter(), len(p.published(start, end))
for _, _, op, moved, name in lab.requests(start, end):
    if op == 'PUT' and 'pipelines/small/' in name:
        kind = next((it for it in ('STATE', 'LOG', 'OUTPUT', 'changes', 'summary') if it in name), 'other')
        count[kind] += 1; size[kind] += moved
p.rate(0); p.settle(60)
say(p.check())
for kind in size: say('%-8s %5.2f objects an epoch, %5.2f MB a minute' % (kind, count[kind] / epochs, size[kind] / o.seconds * 60e-6))
say('epochs_a_minute=%.0f objects_an_epoch=%.1f mb_a_minute=%.1f' % (epochs / o.seconds * 60, count.total() / epochs, size.total() / o.seconds * 60e-6))
