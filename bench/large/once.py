#!/usr/bin/env python3
"""Runs one pipeline on one engine until its state is some times its memory, and checks the output. compare.py lists the options."""
import sys; sys.dont_write_bytecode = True
import datetime
from rig import *

o = options(pipeline='dedupe', engine='reprise', seed=1, **RUN)
built = build()
if o.engine == 'flink':
    lib = flink_libraries()
    subprocess.run([tool('javac'), '-proc:none', '-nowarn', '-cp', '%s:%s/*' % (built, lib), '-d', built, HERE + '/Twins.java'], check=True, stderr=subprocess.DEVNULL)


def watch(process, total, progress):
    """(time, events, CPU seconds, reads, peak MiB) whenever more events have been read."""
    samples, end = [], now() + o.limit
    while not samples or samples[-1][1] < total:
        if process.poll() is not None: sys.exit('the engine ended')
        if now() > end: break
        read = progress()
        if read == 0 and len(samples) < 2: samples = []
        if not samples or read > samples[-1][1]: samples.append((now(), read) + usage(process.pid))
        time.sleep(.25)
    return samples


def reprise(pipeline, seed, day, each):
    c = Cluster(built)
    node = c.nodes[c.node(o.memory, o.disk, '-Xmx%s %s' % (o.heap, o.java))]
    c.await_nodes(); c.delay(o.store); c.pace(0, 0, 0)
    c.submit(pipeline, seed, day, '--parallelism', o.tasks, '--epoch', '%dms' % (o.epoch * 1000), '--retention', o.retention)
    c.pace(0, each, 0)
    samples = watch(node, each * PARTITIONS, lambda: max((m := c.metrics())['read'], m['source_records_total']))
    end = now() + (60 if samples[-1][1] >= each * PARTITIONS else 0)
    while ((m := c.metrics())['source_records_total'] < each * PARTITIONS or m['unpublished_epochs']) and now() < end: time.sleep(.3)
    count, size = collections.Counter(), collections.Counter()
    for op, moved, name in c.requests():
        count[op] += 1; size[op, 'STATE' if 'STATE' in name else 'LOG' if 'LOG' in name else 'manifest' if 'manifest' in name else ''] += moved
    epochs, instant = c.json('captures', 'big'), lambda text: datetime.datetime.fromisoformat(text.replace('Z', '+00:00')).timestamp() * 1e3
    commits = [instant(a['end']) - instant(b['start']) for a, b in zip(epochs, epochs[1:])]
    largest = max(moved for op, moved, name in c.requests() if op == 'PUT' and 'manifest/changes' in name)
    barriers = [tuple(map(int, it)) for it in re.findall(r'paused state for (\d+) us.* (\d+) layers', c.logs())]
    for line in re.findall(r'.*(?:WARN|ERROR).*', c.logs())[:3]: say('#', line[:220])
    if m['attempts_total'] > 1: say('#', *(line for line in c.cli('status', 'big').stdout.splitlines() if 'restart' in line))
    return samples, c.dir + '/out', dict(pauses=[it[0] / 1e3 for it in barriers], commits=commits, written=size['PUT', 'STATE'], snapshot=m['state_bytes'], kept=c.held('STATE'),
        more='store_gb=%.1f logs_gb=%.1f puts=%d gets=%d got_gb=%.1f most_layers=%d largest_commit_kb=%d gaps=%d attempts=%d' % (c.delay() / 1e9, size['PUT', 'LOG'] / 1e9, count['PUT'], count['GET'],
            size['GET', 'STATE'] / 1e9, max([it[1] for it in barriers] + [0]), largest / 1e3, m['gap_epochs'], m['attempts_total']))


def flink(pipeline, seed, day, each):
    work = folder(os.environ.get('CACHES'))
    process = spawn([tool('java'), '-Xmx' + o.heap, '-XX:+UseParallelGC', '--enable-native-access=ALL-UNNAMED', '--sun-misc-unsafe-memory-access=allow', '-Djava.io.tmpdir=' + work,
        '--add-opens=java.base/java.util=ALL-UNNAMED', '--add-opens=java.base/java.lang=ALL-UNNAMED', '-Dorg.slf4j.simpleLogger.defaultLogLevel=warn', '-cp', '%s:%s/*' % (built, lib),
        'large.Twins', pipeline, seed, day, each, work, o.tasks, '%dm' % o.memory, PORT, int(o.epoch * 1000)], work + '/flink.log')
    log = lambda: open(work + '/flink.log').read()
    samples = watch(process, each * PARTITIONS, lambda: int((re.findall(r'read (\d+)\n', log()[-2000:]) or [0])[-1]))
    while samples[-1][1] >= each * PARTITIONS and '\ndone' not in log() and process.poll() is None: time.sleep(.3)
    rows = [tuple(map(int, it.split())) for it in re.findall(r'^checkpoint (.*)', log(), re.M)] or [(0, 0, 0, 0)]
    return samples, work + '/out', dict(pauses=[r[3] for r in rows], commits=[r[2] for r in rows], written=sum(r[1] for r in rows), snapshot=rows[0][0], kept=0, more='')


def band(samples, total, low, high):
    """Thousand events a second, and CPU microseconds and reads for each, while state was between these multiples of memory."""
    def at(times):
        events = total * times / o.times
        a, b = next(pair for pair in zip(samples, samples[1:]) if pair[1][1] >= events)
        return [x + (y - x) * (events - a[1]) / (b[1] - a[1]) for x, y in zip(a, b)]
    seconds, events, cpu, reads, _ = (y - x for x, y in zip(at(low), at(high * .9999)))
    return '%gx=%.0fk/%.1fus/%.2fr' % (high, events / seconds / 1e3, cpu / events * 1e6, reads / events)


each = int(SIZES[o.pipeline][0] * o.memory * o.times / PARTITIONS)
day, total = int(each * (o.day or SIZES[o.pipeline][1])), each * PARTITIONS
samples, out, r = {'reprise': reprise, 'flink': flink}[o.engine](o.pipeline, o.seed, day, each)
seconds, events, cpu = (y - x for x, y in zip(samples[0][:3], samples[-1][:3]))
verdict = check(built, o.pipeline, o.seed, day, each, out) if samples[-1][1] >= total else None
if o.timeline: say('# thousand events by each tenth second:', *(max(s[1] for s in samples if s[0] <= samples[0][0] + t) // 1000 for t in range(10, int(seconds) + 1, 10)))
bands = [(0, 1), (3, 5)] + [(n - 3, n) for n in range(10, 200, 5 if o.timeline else 10)]
say('events=%d seconds=%.0f cpu_us=%.2f thousand_a_s=%.0f' % (samples[-1][1], seconds, cpu / events * 1e6, events / seconds / 1e3),
    *(band(samples, total, *b) for b in bands if b[1] * .9999 <= o.times * samples[-1][1] / total),
    'pause_ms=%.1f/%.0f commit_ms=%.0f/%.0f' % (quantile(r['pauses'], .5), quantile(r['pauses'], 1), quantile(r['commits'], .5), quantile(r['commits'], .99)),
    'rss_mib=%d snapshot_gb=%.2f written_gb=%.2f kept_gb=%.2f' % (samples[-1][4], r['snapshot'] / 1e9, r['written'] / 1e9, r['kept'] / 1e9), r['more'],
    'amplification=%.1f right_lines=%d' % (r['written'] / verdict['changed_bytes'], verdict['right']) if verdict else 'STOPPED AT THE LIMIT, NOT CHECKED')
