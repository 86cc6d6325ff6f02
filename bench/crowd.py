#!/usr/bin/env python3
"""Kills a node under many small pipelines, and times how long the last of them has no output.

Each of three nodes has two cores. The node that leads most is killed, and is started again with its disk after 3 s.
With kafka=1 each pipeline reads and writes a topic. That needs the libraries that any call of faults/kafka/run builds.
"""
from lab import *

o = options(pipelines=40, rate=100, kills=3, parallelism=3, store='s3', kafka=1, java='')
lab = Lab(o.store, o.java)
for i in range(3): lab.node(CORES[2 * i:2 * i + 2], '1g', '1g', '1g')
lab.await_nodes()
names, SAMPLE = ['small-%d' % i for i in range(o.pipelines)], 7


def start_broker():
    built = HERE + '/../../faults/kafka/target/'
    path = ':'.join((lab.classes, built + 'reprise-faults-kafka.jar', open(built + 'classpath').read().strip()))
    for name in names: open('%s/pace-%s' % (lab.dir, name), 'w').close()
    feeds = ['%s=paced://%d/0/50000/1/%d%s/pace-%s' % (name, o.parallelism, SAMPLE, lab.dir, name) for name in names]
    relay = lab.spawn([lab.tool('java'), '-Xmx512m', '-cp', path, HERE + '/../crowd/KafkaRelay.java', lab.dir, str(o.parallelism)] + feeds, lab.store_cores, 'relay.log')
    atexit.register(lambda: (relay.terminate(), relay.wait()))
    while not os.path.exists(lab.dir + '/broker'):
        if relay.poll() is not None: sys.exit(open(lab.dir + '/relay.log').read())
        time.sleep(.5)
    return 'kafka://%s/' % open(lab.dir + '/broker').read()


broker = o.kafka and start_broker()
crowd = [Pipeline(lab, name, o.parallelism, busy=50_000, sample=SAMPLE, urls=broker and (broker + name, broker + 'out-' + name)) for name in names]
for p in crowd: p.rate(o.rate)
time.sleep(45)
worst = []
for _ in range(o.kills):
    victim = max(lab.json('nodes'), key=lambda n: len(n['leads']))['address']
    killed = now()
    cores = lab.remove(victim, keep_disk=True)
    time.sleep(3)
    lab.node(cores, '1g', '1g', '1g', again=victim)
    time.sleep(27)
    starts = lab.log(killed, 'Attempt .* starts')
    struck = [p for p in crowd if any(re.search(r'\b%s starts' % p.name, text) and t < killed + 10 for t, text in starts)]
    for p in struck: p.poll()
    first = [min((visible for _, done, visible in p.lines if done > killed), default=float('inf')) - killed for p in struck]
    worst.append(max(first, default=0))
    say('kill: %d pipelines restarted, the median after %.1f s. They had output after %.1f s at the median, and %.1f at worst'
        % (len(struck), quantile([t - killed for t, _ in starts][:len(struck)], .5), quantile(first, .5), worst[-1]))
    say('  CPU seconds in the first 6 s: %s' % lab.cpu(killed, killed + 6, 'thread'))
for p in crowd: p.rate(0)
say('%d lines right' % sum(int(p.check().split()[0]) for p in crowd))
say('worst_s=%.1f' % max(worst))
