#!/usr/bin/env python3
"""Takes each wrong line that old-causes.py recorded to a kept test, with default options, and checks every step.

Usage: steps.py REPRISE LAB_FOLDER [ages=...] [kinds=quiet,busy] [uses=value,map,window] [repair=1], with that lab's environment.
No node is up until the repair, so each command reads the store itself. Each one's output is left in LAB_FOLDER/said.
"""
import os, re, shutil, subprocess, sys, time

reprise, lab = sys.argv[1:3]
o = dict(ages='1000,20000', kinds='quiet,busy', uses='value,map,window', repair='1') | dict(it.split('=') for it in sys.argv[3:])
os.makedirs(lab + '/said', exist_ok=True)
first_epochs = {}


def step(case, times, exit, *words):
    began = time.time()
    done = subprocess.run([reprise, *words], capture_output=True, text=True)
    times[words[0]] = time.time() - began
    with open('%s/said/%s-%s' % (lab, case, words[0]), 'w') as f: f.write(done.stdout + done.stderr)
    if done.returncode != exit: sys.exit('%s: %s exited with %d\n%s%s' % (case, words[0], done.returncode, done.stdout[-2000:], done.stderr[-2000:]))
    return done.stdout


def expect(case, pattern, text):
    return re.search(pattern, text) or sys.exit('%s: nothing like %s in\n%s' % (case, pattern, text[-3000:]))


for age in o['ages'].split(','):
    for kind in o['kinds'].split(','):
        for use in o['uses'].split(','):
            case, times = '%s-%s-%s' % (kind, use, age), {}
            bundle, fix, project = lab + '/it.bundle', '%s/%s.jar' % (lab, use), lab + '/project'
            shutil.rmtree(project, ignore_errors=True)
            os.mkdir(project)
            line = step(case, times, 0, 'find', 'p', '--field', 'id=%s-asks' % case).split()[0]
            trace = step(case, times, 0, 'trace', 'p', line)
            # Only the fix can tell which of a busy window's records is wrong.
            expect(case, 'events changed this state' if (kind, use) == ('busy', 'window') else 'line: .*"%s-cause"' % case, trace)
            took = expect(case, r'It took (.*)\.', step(case, times, 0, 'fetch', 'p', '--chain', line, '-o', bundle))[1]
            changes = step(case, times, 1, 'replay', bundle, '--code', fix)
            # The window's fix is in its source, and a busy key's chain may lack the events since its cause.
            expect(case, ('It changes %s,' if kind == 'quiet' and use != 'window' else '%s, which the bundle was fetched for') % line, changes)
            first_epochs[use, age] = expect(case, r'\.e(\d+)\.n\d+ .*"%s-cause"' % case, changes)[1]
            expect(case, 'passes on the fix, and fails on production', step(case, times, 0, 'keep', bundle, '--code', fix, '--project', project))
            print('%-20s %s  total %5.1f s  (%s)' % (case, '  '.join('%s %4.1f' % it for it in times.items()), sum(times.values()), took), flush=True)

if o['repair'] == '1':
    (use, age), epoch = min(first_epochs.items(), key=lambda it: int(it[0][1]))
    node = subprocess.Popen([reprise, 'node', '--dir', lab + '/repairing', '--listen', '127.0.0.1:%d' % (int(os.environ.get('PORT', 22000)) + 9), '--audit-every', '0s'],
                            stdout=open(lab + '/repairing.log', 'w'), stderr=subprocess.STDOUT)
    try:
        while subprocess.run([reprise, 'status', 'p'], capture_output=True).returncode and node.poll() is None: time.sleep(1)
        times = {}
        step('%s-%s' % (use, age), times, 0, 'repair', 'p', '--code', '%s/%s.jar' % (lab, use), '--from-epoch', epoch, '--apply', '-o', lab + '/mended')
        print('repair --apply of the %s from %s epochs back: %.1f s' % (use, age, times['repair']))
    finally:
        node.terminate()
        node.wait()
