#!/usr/bin/env python3
"""Moves tasks at random under a steady load, and measures how long that holds up the tasks that stay.

A partition's pause is the longest time in which none of its events reached the last operator, from a second before a move's barrier to three after.
Most sources stay in most moves, so the median partition's pause is the hold-up. The worst delay is that of the events that had to wait for a task that moved.
every is the milliseconds between moves, and 0 is the control.
"""
from lab import *

o = options(rate=100_000, seconds=60, every=6000, nodes=3, parallelism=12, state_gb=0.3, busy=300_000, memory='256m', store='s3', java='')
lab = Lab('instant', '-Dreprise.restlessMillis=%d %s' % (o.every, o.java), store_cores=CORES[:2])
for n in range(o.nodes): lab.node(CORES, o.memory)
lab.await_nodes()
p = Pipeline(lab, 'big', o.parallelism, o.parallelism, int(o.state_gb * 1e6), o.busy, sample=o.rate // 1000 | 1, more=('--retention', '2s', '--epoch', '2s'))
p.burst(o.state_gb * 2e6 + 4 * o.busy, 300)
lab.delay(o.store)
began = p.rate(o.rate) + 15
time.sleep(16 + o.seconds)
ended = p.rate(0) - 1
cpu = sum(lab.cpu(began, ended).values()) / (ended - began)
checked = p.check(120)
moves = [(t, text) for t, text in lab.log(began, 'of big moves tasks') if t < ended - 3]
done = collections.defaultdict(list)
for partition, (_, at, _) in zip(p.partition_of, p.lines): done[partition].append(at)
holdups, delays = [], []
for at, text in moves or [(t, 'no move') for t in range(int(began), int(ended) - 3, 6)]:
    near = [sorted([at - 1, at + 3] + [t for t in times if at - 1 < t < at + 3]) for times in done.values()]
    pauses = [max(b - a for a, b in zip(times, times[1:])) for times in near]
    holdups.append(quantile(pauses, .5))
    delays.append(max(end - due for due, end, _ in p.lines if at - 1 < due < at + 3))
    say('%4.0f s: hold-up %.2f s, worst delay %.2f s. %s' % (at - began, holdups[-1], delays[-1], text.split(': ')[-1]))
say(checked)
say('moves=%d restarts=%d busy_cores=%.2f holdup_p50_s=%.2f delay_p50_s=%.2f wait_p99_s=%.1f' % (
    len(moves), len(lab.log(began, 'Attempt .* starts')), cpu, quantile(holdups, .5), quantile(delays, .5), quantile(p.waits(began, ended), .99)))
