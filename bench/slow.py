#!/usr/bin/env python3
"""Works through an endless backlog while one node is very slow, and compares the speed with that after the node is killed.

Each node has one core, and the store has store_cores more. Every request to the store takes about store_ms, so commits are slow.
The node is stopped for the share `slow` of each `turn` seconds. It is spared while it uses under the share `idle` of a core,
as a host favours an idle guest. victim is worker, leader or controller. The speed counts from `grace` seconds after the slowdown.
With weather=W and slow=0, every node is stopped as lab/weather/hosts.csv says, times W, and none is killed.
"""
from lab import *

o = options(nodes=24, store_cores=4, parallelism=48, slow=0.95, turn=0.2, idle=0.15, weather=0.0, victim='worker', warm=60, seconds=80, grace=20,
            without=25, store_ms=700, epoch='10s', java='')
if len(CORES) < o.nodes + o.store_cores: sys.exit('it needs %d cores' % (o.nodes + o.store_cores))
record = [[int(n) / 100 for n in line.split(',')] for line in open(HERE + '/weather/hosts.csv')]
lab = Lab('instant', o.java, store_cores=CORES[:-o.nodes], disk_gb=2 * o.nodes + 6)
addresses = [lab.node([core], '256m', disk='2g') for core in CORES[-o.nodes:]]
lab.await_nodes()
if o.victim == 'leader':  # The controller would otherwise lead too.
    first = next(it['address'] for it in lab.json('nodes') if it['controller'])
    lab.cli('drain', first)
p = Pipeline(lab, 'wide', o.parallelism, o.parallelism, busy=50_000 * o.nodes, sample=4999, more=('--retention', '2s', '--epoch', o.epoch))
if o.victim == 'leader': lab.cli('drain', first, '--undo')
p.rate(2e6 * o.nodes)
time.sleep(o.warm - 15)
lab.http('delay?set=%d,%d,400' % (.9 * o.store_ms, 1.1 * o.store_ms))
time.sleep(15)
leader = lab.json('status', 'wide')[0]['leader']
controller = next(it['address'] for it in lab.json('nodes') if it['controller'])
victim = dict(leader=leader, controller=controller).get(o.victim) or next(a for a in reversed(addresses) if a not in (leader, controller))
used = lambda node: sum(map(int, open('/proc/%d/stat' % node.pid).read().rsplit(')', 1)[1].split()[11:13])) / 100
began = now()


def steal(n):
    node = lab.nodes[addresses[n]]
    tokens, before = .3, used(node)
    while now() < began + o.seconds:
        share = min(.9, o.weather * record[(300 + 97 * (n // 8) + int(now() - began) // 2) % len(record)][n % 8])
        if o.slow and addresses[n] == victim:
            tokens, before = min(.3, max(0, tokens + o.turn * o.idle - (used(node) - before))), used(node)
            share = 0 if o.idle and tokens > .05 else o.slow
        if share:
            node.send_signal(signal.SIGSTOP)
            time.sleep(o.turn * share)
            node.send_signal(signal.SIGCONT)
        time.sleep(o.turn * (1 - share))


thieves = [threading.Thread(target=steal, args=(n,), daemon=True) for n in range(o.nodes) if o.weather or addresses[n] == victim]
for thief in thieves: thief.start()
for thief in thieves: thief.join()
ended = now()
if o.slow:
    lab.remove(victim)
    time.sleep(o.grace + o.without)
last = now()
lab.delay('instant')
lab.cli('stop', 'wide')
p.rate(0)
checked = p.check(2).split(',')[0]  # The backlog has no end, so most of it is never read.
speed = lambda start, end: sum(start <= done < end for _, done, _ in p.lines) * p.sample / (end - start)
during = lambda pattern: [(t, text) for t, text in lab.log(began, pattern) if t < ended]
for t, text in during('sick,|well again|Attempt .* (failed|ended)|too slow')[:10]: say('%.1f %s' % (t - began, re.sub(r'127.0.0.1:|\[.*\]', '', text)[:130]))
say('thousands a second, by 5 s:', ' '.join('%.0f' % (speed(t, t + 5) / 1e3) for t in range(int(began) - 10, int(last) - 4, 5)))
say('moves at', ' '.join('%.0f' % (t - began) for t, _ in during('of wide moves tasks')))
say(checked)
slowed = speed(began + o.grace * (o.slow > 0), ended)
usual = speed(last - o.without, last) if o.slow else speed(began - 10, began)
say('moves=%d restarts=%d events_per_s=%.0f %s_per_s=%.0f kept_share=%.2f' % (
    len(during('of wide moves tasks')), len(during('Attempt .* starts')), slowed, 'without' if o.slow else 'calm', usual, slowed / max(1, usual)))
