#!/usr/bin/env python3
"""table.py DIR LOG [FROM TO]: prints where one run's time went. journal/where-the-time-goes.md says how to make the run.

DIR has a folder for each machine, with its meter.jsonl and, for a worker, the node's log of the name LOG. Either may be gzipped.
FROM and TO, in seconds since 1970, choose a part of a run, and add how far its sources were behind the clock. The machines' clocks must agree.
"""
import collections, glob, sys
from statistics import median
from records import TICK_MS, Machine, operator, quantile
from waits import Waits

if len(sys.argv) not in (3, 5): sys.exit(__doc__)
machines = [Machine(folder, sys.argv[2]) for folder in sorted(glob.glob(sys.argv[1] + '/*'))]
workers = [m for m in machines if m.named('deployed')]
servers = [m for m in machines if m.samples and 'minio' in m.samples[-1]['programs']]
everywhere = lambda name: sorted(step for m in workers for step in m.named(name))
spread = lambda values: [quantile(values, q) for q in (.5, .9, 1)]
BUSY = ('user', 'nice', 'system', 'irq', 'softirq')
# In the order of the dataflow.
operators = list(dict.fromkeys(operator(step.detail[0]) for step in everywhere('passed')))


def row(label, figures, form='%8.2f'): print('  %-44s' % label + ''.join(form % figure for figure in figures))


def shares(title, counts, whole, most=10):
    print(title + ': ' + ', '.join('%s %.1f%%' % (getattr(name, 'name', name), 100 * n / whole) for name, n in counts.most_common(most) if n >= whole / 2000))


def finished(name, wanted=lambda step: True):
    """When each worker that has such steps took its last."""
    times = {m: [step.time for step in m.named(name) if wanted(step)] for m in workers}
    return {m: max(own) for m, own in times.items() if own}


def print_job():
    """Returns the span from the first task's opening until 90% of the workers had drained."""
    zero, last = everywhere('Submitted')[0].time, everywhere('EpochCommitted')[-1].epoch
    print('%-46s    half     90%%    last' % 'The job, in seconds since it was submitted')
    for label, times in (
            ('tasks open', finished('opened', lambda step: step.epoch == 1)),
            ('input read', finished('drained', lambda step: operator(step.detail[0]) == operators[0] and step.time == first_drained[step.detail[0]])),
            ('all tasks drained', finished('drained')),
            ('last state and output uploaded', finished('uploaded', lambda step: step.epoch == last)),
            ('last logs landed', finished('landed'))):
        row(label, spread([time - zero for time in times.values()]), '%8.1f')
    for name in ('EpochCommitted', 'Published', 'Finished'): row(name, [step.time - zero for step in everywhere(name)[-1:]], '%24.1f')
    return everywhere('opened')[0].time, quantile(finished('drained').values(), .9)


def work_by_epoch():
    """For each epoch and worker: the time that its tasks ran, and what their events would take on the median worker."""
    spent = []
    for m in workers:
        before = {}
        for step in m.steps:
            if step.name == 'opened': before[step.detail[0]] = 0
            elif step.name == 'passed':
                task, events, nanos = step.detail[0], int(step.detail[1]), int(step.detail[2])
                if step.epoch in barriers: spent.append((step.epoch, m, operator(task), events, nanos - before[task]))
                before[task] = nanos
    totals = collections.defaultdict(lambda: [0, 0])
    for _, m, name, events, nanos in spent:
        totals[m, name][0] += events
        totals[m, name][1] += nanos
    cost = {name: median(nanos / events for (_, of), (events, nanos) in totals.items() if of == name and events) for name in operators}
    print('Nanoseconds with a core for an event, on the median worker: ' + ', '.join('%s %.0f' % it for it in cost.items()))
    ran, usual = collections.defaultdict(collections.Counter), collections.defaultdict(collections.Counter)
    for epoch, m, name, events, nanos in spent:
        ran[epoch][m] += nanos
        usual[epoch][m] += events * cost[name]
    return ran, usual


def print_epochs():
    ran, usual = work_by_epoch()
    print('%-46s    half     90%%    last   worst | the last: slower    work  stolen  same one' % ('The median of %d epochs, since the barrier' % len(barriers)))
    phases = [('barrier reached the node', 'reached', None)] + [(name + ' passed it', 'passed', name) for name in operators]
    for label, name, of in phases + [('state and output uploaded', 'uploaded', None), ('logs landed', 'landed', None)]:
        spreads, lasts = [], []
        for epoch, sent in barriers.items():
            times = finished(name, lambda step: step.epoch == epoch and (not of or operator(step.detail[0]) == of))
            if not times: continue
            spreads.append(spread([time - sent for time in times.values()]))
            m = max(times, key=times.get)
            if usual[epoch][m] and median(usual[epoch].values()):
                slowness = {each: ran[epoch][each] / work for each, work in usual[epoch].items() if work}
                lasts.append((slowness[m] / median(slowness.values()), usual[epoch][m] / median(usual[epoch].values()), m.share(sent, times[m], 'steal'), m))
        if lasts:
            *traits, names = zip(*lasts)
            (name, count), = collections.Counter(names).most_common(1)
            print('  %-44s%8.2f%8.2f%8.2f%8.2f |         %8.2f%8.2f%7.0f%%  %s, %d times' % (
                label, *map(median, zip(*spreads)), max(it[2] for it in spreads), median(traits[0]), median(traits[1]), 100 * median(traits[2]), name.name, count))
    for name in ('EpochCommitted', 'CaptureListed', 'Published'):
        waits = [step.time - barriers[step.epoch] for step in everywhere(name) if step.epoch in barriers]
        if waits: print('  %-60s%8.2f%8.2f' % (name, median(waits), max(waits)))
    return sum(ran.values(), collections.Counter()), sum(usual.values(), collections.Counter())


def print_use(title, group):
    total = lambda kind: sum((m.rates(kind, start, end) for m in group), collections.Counter())
    cpu = total('cpu')
    cores = sum(cpu.values())
    print('%d %s, with %.0f cores' % (len(group), title, cores))
    shares('  Cores', cpu, cores)
    shares('  Programs', total('programs'), cores)
    shares('  Threads', total('threads'), cores, 20)
    shares('  Time in which some thread waited for', total('pressure'), len(group))
    print('  %-44s    half     90%%    most' % 'Each machine')
    for label, states in (('busy', BUSY), ('stolen', ['steal']), ('idle', ['idle', 'iowait'])):
        row(label + ', %', spread([100 * m.share(start, end, *states) for m in group]), '%8.0f')
    for kind in ('sent', 'received'):
        for link in (link for link, rate in total(kind).items() if rate > 1e6 * len(group)):
            row('%s on %s, MB/s' % (kind, link), spread([m.rates(kind, start, end)[link] / 1e6 for m in group]), '%8.0f')
    for link in (link for link, rate in total('packets').items() if rate > 10 * len(group)):
        row('packets a second, ' + link, spread([m.rates('packets', start, end)[link] for m in group]), '%8.0f')
    for label, name, unit in (('written, MB/s', 'written', 1e6), ('read, MB/s', 'read', 1e6), ('disk busy, %', 'busy', .01)):
        row(label, spread([m.rates('disk', start, end)[name] / unit for m in group]), '%8.0f')


def print_waits(ran, usual):
    waits = Waits(workers, start, end)
    print('Cores had no task to run for %.1f%% of the time, and nodes missed %.1f%% of the ticks' % (100 * sum(waits.first.values()) / waits.all, 100 * waits.missed / waits.all))
    shares('  Their sources waited for', waits.first, waits.all)
    shares('  That ended at', waits.cause, waits.all)
    shares('  The tasks waited for', waits.task, waits.all, 6)
    for name in operators:
        own = collections.Counter({what: n for (of, what), n in waits.tasks.items() if of == name})
        shares('  Tasks of ' + name, own, own.total())
    print('  %-44s  waited  slower    work  stolen    idle' % 'The workers waited for')
    for m, n in waits.machine.most_common(8):
        row(m.name, [100 * n / waits.all, ran[m] / max(1, usual[m]), usual[m] / median(usual.values()),
                     100 * m.share(start, end, 'steal'), 100 * m.share(start, end, 'idle', 'iowait')])


def print_lags():
    """How far behind live input its sources were, about once a second."""
    spreads, hindmost = [], []
    for tick in range(int(start * 1e3) // TICK_MS, int(end * 1e3) // TICK_MS, 20):
        sources = [it for m in workers for it in m.doing(tick) or () if (it.watermark or 0) > 0]
        if sources:
            spreads.append(spread([(tick * TICK_MS - it.watermark) / 1e3 for it in sources]))
            hindmost.append(min(sources, key=lambda it: it.watermark))
    row('Seconds behind: half, 90% and last source', map(median, zip(*spreads)))
    shares('  The last was on', collections.Counter(it.machine for it in hindmost), len(hindmost), 6)
    shares('  It was doing', collections.Counter(it.what.split('[')[0] for it in hindmost), len(hindmost))


first_drained = {step.detail[0]: step.time for step in reversed(everywhere('drained'))}
start, end = map(float, sys.argv[3:]) if sys.argv[3:] else print_job()
barriers = {step.epoch: step.time for step in everywhere('sent') if start <= step.time <= end}
shown = [step.name for m in workers for step in m.steps if start <= step.time <= end]
print('In %.0f s: %d moves, %d restarts and %d gaps' % (end - start, *map(shown.count, ('TasksMoved', 'AttemptStarted', 'Gap'))))
work = print_epochs()
print_use('workers', workers)
if servers: print_use('servers', servers)
print_waits(*work)
if sys.argv[3:]: print_lags()
