"""meter.py FILE: appends a line of JSON each second, with what this machine has used since it began. Times are in seconds."""
import collections, glob, json, os, re, sys, time

TICKS = os.sysconf('SC_CLK_TCK')
STATES = 'user nice system idle iowait irq softirq steal'.split()
seen, used = {}, {'programs': collections.Counter(), 'threads': collections.Counter()}


def rows(path):
    try:
        with open(path) as f: return [line.replace(':', ' ').split() for line in f]
    except OSError: return []  # Not every kernel has the files of pressure.


def charge(kind, path):
    """Adds what a process or a thread has used since the last look to others of its name, and returns that name."""
    try:
        with open(path + '/stat') as f: name, rest = f.read().split('(', 1)[1].rsplit(')', 1)
    except (OSError, IndexError): return None  # It has ended.
    seconds = sum(map(int, rest.split()[11:13])) / TICKS
    used[kind][re.sub(r'[-# /]+\d.*', '', name)] += max(0, seconds - seen.get(path, 0))
    seen[path] = seconds
    return name


with open(sys.argv[1], 'a', buffering=1) as out:
    while True:
        for process in glob.glob('/proc/[0-9]*'):
            if charge('programs', process) == 'java':
                for thread in glob.glob(process + '/task/*'): charge('threads', thread)
        links = [r for r in rows('/proc/net/dev')[2:] if r[0] != 'lo']
        disks = [r for r in rows('/proc/diskstats') if os.path.exists('/sys/block/%s/device' % r[2])]
        print(json.dumps({
            'time': time.time(),
            'cpu': {state: int(n) / TICKS for state, n in zip(STATES, rows('/proc/stat')[0][1:])},
            'received': {r[0]: int(r[1]) for r in links},
            'sent': {r[0]: int(r[9]) for r in links},
            'packets': {r[0] + ' ' + way: int(r[at]) for r in links for way, at in (('in', 2), ('out', 10))},
            'disk': {name: sum(int(r[at]) for r in disks) * unit for name, at, unit in (('read', 5, 512), ('written', 9, 512), ('busy', 12, 1e-3))},
            'pressure': {kind: int(r[-1].split('=')[1]) / 1e6 for kind in ('cpu', 'io', 'memory') for r in rows('/proc/pressure/' + kind)[:1]},
            **{kind: {name: round(s, 2) for name, s in names.items() if s >= .1} for kind, names in used.items()}}), file=out)
        time.sleep(1)
