#!/usr/bin/env python3
"""Holds a steady load on nodes whose speeds change as a record of stolen time says. It needs nodes * cores + store_cores cores.

record is one of lab/weather, or a path. It has the percentage of each machine's time that its host took, for every 2 s.
A node is stopped for that share of each 40 ms. start is the second of the record to begin at, and first is the column of the first node.
weather=0 is the control. With slow=S the last node loses that share of its time throughout.
With kill=N a node is lost after N seconds, and with back=N it returns with its disk N seconds later.
load is a share of what the nodes could do together, on average, in this weather. With load=0 it measures the peak in this weather.
With peak=0 it first measures the peak in calm. parallelism is four for each node unless it is given.
"""
from lab import *

o = options(load=0.8, seconds=240, record='hosts', start=0, first=0, weather=1, slow=0.0, kill=0, back=0, nodes=8, cores=2, store_cores=4,
            state_gb=6.0, parallelism=0, peak=0.0, settle=30, java='')
if len(CORES) < o.nodes * o.cores + o.store_cores: sys.exit('it needs %d cores' % (o.nodes * o.cores + o.store_cores))
TURN_S = 0.04
record = [[int(n) / 100 for n in line.split(',')] for line in open(o.record if '/' in o.record else '%s/weather/%s.csv' % (HERE, o.record))]
stolen = [[o.weather * row[(o.first + n) % len(row)] for n in range(o.nodes)] for row in record[o.start // 2:(o.start + o.seconds) // 2]]
for row in stolen: row[-1] = o.slow or row[-1]
if len(stolen) < o.seconds // 2: sys.exit('the record has only %d s' % (2 * len(record)))
size = o.nodes * o.cores / 16
lab = Lab('instant', o.java, store_cores=CORES[:-o.nodes * o.cores], keep_logs=False, disk_gb=6 * o.nodes + 5 * o.state_gb)
start_node = lambda n, again=None: lab.node(CORES[o.cores * (n - o.nodes):][:o.cores], '512m', disk='6g', again=again)
addresses = [start_node(n) for n in range(o.nodes)]
lab.await_nodes()
p = Pipeline(lab, 'big', o.parallelism or 4 * o.nodes, 12 * o.nodes, int(o.state_gb * 1e6), int(2_000_000 * size), sample=2999, more=('--retention', '2s'))
p.burst(12e6 * size, 300)
lab.delay('s3')
p.burst(60e6 * size)
peak = o.peak or p.burst(150e6 * size)
capacity = peak * (1 - sum(map(sum, stolen)) / o.nodes / len(stolen))
say('peak %.0f events/s; %.0f in this weather' % (peak, capacity))
p.rate(o.load * capacity or 1.5 * peak)
time.sleep(o.settle)
began = now()


def steal(n):
    while (row := int(now() - began) // 2) < len(stolen):
        share, node = stolen[row][n], lab.nodes.get(addresses[n])
        if share and node:
            node.send_signal(signal.SIGSTOP)
            time.sleep(TURN_S * share)
            node.send_signal(signal.SIGCONT)
        time.sleep(TURN_S * (1 - share))


thieves = [threading.Thread(target=steal, args=(n,), daemon=True) for n in range(o.nodes)]
for thief in thieves: thief.start()
if o.kill:
    time.sleep(o.kill)
    leader = lab.json('status', 'big')[0]['leader']
    victim = next(a for a in addresses if a != leader)
    lab.remove(victim, keep_disk=o.back > 0)
    if o.back:
        time.sleep(o.back)
        start_node(addresses.index(victim), again=victim)
for thief in thieves: thief.join()
ended = p.rate(0) - 1
cpu = lab.cpu(began, ended)
checked = p.check(300)
waits = p.waits(began, ended)
during = lambda pattern: [t for t, _ in lab.log(began, pattern) if t < ended]
moves = during('of big moves tasks')
tens = range(int(began), int(ended) - 9, 10)
say('worst wait in each 10 s:', ' '.join('%.0f' % max(p.waits(t, t + 10), default=0) for t in tens))
say('worst wait until handled:', ' '.join('%.0f' % max((done - due for due, done, _ in p.lines if t <= due < t + 10), default=0) for t in tens))
say('moves in each 10 s:', ' '.join('%d' % sum(t <= at < t + 10 for at in moves) for t in tens))
say('busy cores:', ' '.join('%.1f' % (cpu.get(a, 0) / (ended - began)) for a in addresses))
for t, text in lab.log(began, 'sick|failed|too slow')[:10]: say('%.0f %s' % (t - began, text[:90]))
say(checked)
handled = sum(began <= done < ended for _, done, _ in p.lines) * p.sample / (ended - began)
fetched = sum(r[3] for r in lab.requests(began, ended) if r[2] == 'GET' and 'STATE' in r[4])
say('events_per_s=%.0f handled_share=%.2f fetched_gb=%.1f moves=%d restarts=%d wait_p99_s=%.1f' % (
    handled, handled / capacity, fetched / 1e9, len(moves), len(during('Attempt .* starts')), quantile(waits, .99)))
