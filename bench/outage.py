#!/usr/bin/env python3
"""Times faults that are made from outside, on separate machines. bench/machines starts it; see docs/internals/benchmarks.md.

It submits disturb.py's pipeline, takes and checks its output, and serves the pace of its input. Workers ask for that
ten times a second, so the last time that one did is when it failed.
"""
import http.server
from lab import *

o = options(store='', host='', workers=8, state_gb=80.0, busy=4_000_000, load=0.7, parallelism=56, burst=300e6,
            faults=2, freshness='10s', patience=120, seconds=3600)
lab = Lab('instant', store_cores=CORES, limit_s=o.seconds, host=o.host)
lab.env = dict(os.environ, REPRISE_STORE=o.store)
PACE = '%s/reprise-pace-%d' % (tempfile.gettempdir(), lab.port + 1)  # The workers must have the same TMPDIR.
asked, began = {}, now()


class Pace(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        asked[self.path[1:]] = now()
        self.send_response(200); self.end_headers()
        file = lab.dir + '/pace-big'
        if os.path.exists(file):
            with open(file, 'rb') as f: self.wfile.write(f.read())

    def log_message(self, *_): pass


threading.Thread(target=http.server.ThreadingHTTPServer((o.host, lab.port + 1), Pace).serve_forever, daemon=True).start()
tell = lambda text: say('%4d s: %s' % (now() - began, text))


def await_calm():
    """Waits until the pipeline runs on every worker, with no move ahead, and its heirs lack under a twentieth of their runs."""
    while True:
        for status in lab.json('status', 'big'):
            capacity = status.get('capacity')
            if capacity and len(status['nodes']) == o.workers and not capacity.get('moving'):
                heirs = capacity['heirs']
                if 20 * heirs['missingBytes'] < heirs['keptBytes'] + heirs['skippedBytes']: return status
        time.sleep(2)


while len(lab.json('nodes')) < o.workers: time.sleep(1)
p = Pipeline(lab, 'big', o.parallelism, 2 * o.parallelism, int(o.state_gb * 1e6), o.busy, sample=4999,
             more=('--retention', '2s', '--epoch', '10s'), pace=PACE)
p.burst(o.burst / 10, o.seconds)
tell('the state is written')
await_calm()
lab.cli('upgrade', 'big', '--epoch', 'auto', '--freshness', o.freshness)
p.burst(o.burst / 5)
peak = p.burst(o.burst, 300)
tell('peak %.0f events/s' % peak)
p.rate(o.load * peak)
results = []
for _ in range(o.faults):
    while True:  # The load must be steady for 20 s, with one attempt and no backlog.
        attempt, start = await_calm()['attempt'], now()
        time.sleep(20)
        status, ages = await_calm(), [e['age'] for e in p.published(start)]
        usual = quantile(ages, .5)
        if status['attempt'] == attempt and ages and ages[-1] < 8 and abs(ages[-1] - ages[0]) < 1.5: break
        tell('not yet steady: ages ' + ' '.join('%.1f' % age for age in ages))
    tell('READY for a fault: %.0f events/s, output %.1f s old, leader %s, heirs %s' % (o.load * peak, usual, status['leader'], status['capacity']['heirs']))
    while now() - min(asked.values()) < 3: time.sleep(.1); p.poll()
    victim = min(asked, key=asked.get)
    zero, fresh = asked[victim], None
    while now() < zero + o.patience and not fresh:
        time.sleep(.5)
        new = [e for e in p.published(zero) if e['attempt'] > attempt]
        fresh = first_fresh(new, usual)
    results.append('%s%s: fresh_s=%s' % (victim, ' (the leader)' * (victim == status['leader']), '%.1f' % (fresh['visible'] - zero) if fresh else '>%d' % o.patience))
    tell(results[-1])
    say('  first record %s; epochs (visible at/age): %s' % ('%.1f' % (new[0]['first_done'] - zero) if new else '-',
        ' '.join('%.1f/%.1f' % (e['visible'] - zero, e['age']) for e in new[:40])))
    handled = collections.Counter(int(done - zero) for _, done, _ in p.lines if done > zero)
    say('  thousand events in each second:', ' '.join('%d' % (handled[s] * p.sample / 1e3) for s in range(min(60, int(now() - zero)))))
say(p.check(60))
say('; '.join(results))
