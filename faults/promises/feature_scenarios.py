"""The scenarios of moves within an attempt, Flink's functions, `sendTo`, going back, and state beyond the disk."""
import os
import time

import model
import sql_scenarios
from cluster_scenarios import deeds, settle, span
from receiver import Receiver
from sandbox import until
from scenarios import ALWAYS, create, excused, last_run, rescale, resume, try_unchanged
from table_scenarios import Books, all_published, in_transaction

RESTLESS = "-Dreprise.restlessMillis=500"
STRUCK = ["KILLS", "PAUSES", "SPOILT_DISKS"]
BLOWS = ["kill", "pause", "damaged_disk"]


def strike(run, label, deed):
    """Deals one of BLOWS, another fault of that name, or "any"."""
    if deed == "any":
        return run.faults.any(label)
    node = run.victim(label)
    run.faults.after_commit(label)
    run.faults.brief(node, deed) if deed == "pause" else getattr(run.faults, deed)(node)


def drain_under(run, label, blow):
    """Drains a node while a fault strikes another."""
    node = run.victim(label)
    command = run.begin("drain", f"{node.address}:7400", label=label, does="drain")
    run.faults.pause_for(0.5, 2)
    blow(run.random.choice([it for it in run.box.nodes if it is not node]))
    command.finish()
    run.insist("drain", f"{node.address}:7400", "--undo")


def moves(run):
    """Tasks that move twice a second. A node joins and the leader is drained with no fault, and then both are struck."""
    run.start(ALWAYS + STRUCK + ["RECOVERS", "FEW_GAPS", "MOVES", "NO_RESTART", "DRAINS", "TRIES"], java_options=RESTLESS)
    writer, newcomer = run.writer(rate=1200, keys=10_000), run.box.nodes[-1]
    with run.faults.noted("a node leaves", [newcomer]):
        run.do("drain", f"{newcomer.address}:7400"), newcomer.kill()
    run.submit("main", writer, run.declare("main", writer, take=True, live=1, in_time=True), parallelism=8, blob=300, spread="true")
    time.sleep(5), settle(run, "main", writer)
    with span(run, "main", "MOVES", "in moves", 10), span(run, "main", "NO_RESTART", "in a join and a drain", 10):
        run.status("main")
        newcomer.start()
        run.fact("MOVES", "whether a new node gets tasks",
                 bool(until(40, lambda: f"{newcomer.address}:7400" in run.status("main").get("nodes", []), step=1)), True)
        leader = run.status("main")["leader"]
        run.do("drain", leader, check="DRAINS", codes=[0])
        status = run.status("main")
        run.fact("DRAINS", "whether a drained leader has work", leader in [status["leader"], *status["nodes"]], False)
        run.do("drain", leader, "--undo", check="DRAINS", codes=[0])
        time.sleep(3), run.status("main")
    settle(run, "main", writer)
    for _, deed in deeds(run, [*BLOWS, "old_disk", "drain", "join", "store_away", "any"]):
        if deed == "drain":
            drain_under(run, "main", run.faults.brief)
        elif deed == "join":
            run.faults.empty_disk(newcomer), run.faults.pause_for(2, 6)
            strike(run, "main", run.random.choice(BLOWS))
        else:
            strike(run, "main", deed)
        run.breathe("main", writer)
    run.drain(["main"], writer)
    run.inspect(["main"], lines=2, scan=False)
    try_unchanged(run, "main")


def flink(run, keep_state=False):
    """Flink's functions, with five kinds of state, timers and a window, through faults, moves, a rescale and an upgrade."""
    run.start([it for it in ALWAYS if it != "STATE"] + STRUCK + ["HOSTED", "NOT_LATE", "RECOVERS", "VERSIONS", "TRIES"], nodes=3, java_options=RESTLESS)
    run.box.jar, writer = run.box.compile_flink(), run.writer(rate=1000)
    run.submit("main", writer, run.declare("main", writer, more=["timed"], take=True, live=1, in_time=True, hosted=True))
    for _, deed in deeds(run, [*BLOWS, "old_disk", "rescale", "upgrade", "any"]):
        if deed == "rescale":
            rescale(run, "main")
        elif deed == "upgrade":
            version = run.next_version()
            upgrade = "upgrade", "main", "--set", f"v={version}", "--json"
            if keep_state:
                run.insist(*upgrade, check="COMMANDS", codes=[2], says="the code that its keys come from is different")
                upgrade += "--keep-state", "timing", "--keep-state", "totals"
            run.struck("main", "Upgraded", *upgrade, does=deed, changes=True, version=version, check="COMMANDS", codes=[0, 4, -9])
        else:
            strike(run, "main", deed)
        run.breathe("main", writer)
    run.drain(["main"], writer)
    run.inspect(["main"], scan=False, get=False)
    try_unchanged(run, "main")


def flink_keeping_state(run):
    """The same, with an answer to the question that `upgrade` asks, since a hosted function before the keys reads `v`."""
    flink(run, keep_state=True)


def sending(run):
    """`sendTo` a system that fails, hangs, refuses records and goes away, through faults, moves and a step back."""
    run.start(ALWAYS + STRUCK + ["SENDS", "SENDS_IN_ORDER", "SETS_ASIDE", "NEVER_OPENS", "RECOVERS", "TRIES"], nodes=3, java_options=RESTLESS)
    writer, receiver, aside = run.writer(rate=500, keys=1000), Receiver(run.record, "main", run.seed), run.box.folder("refused")
    outs = run.declare("main", writer, take=True, live=1, in_time=True, sends=True)
    run.submit("main", writer, [*outs, "--out", "sent=" + receiver.url(aside.url)], sent="true")
    for _, deed in deeds(run, [*BLOWS, "away", "rescale", "step back", "store_away_and_any", "any"]):
        if deed == "away":
            with run.faults.noted("the receiver is away"):
                receiver.away = True
                run.faults.pause_for(3, 6), strike(run, "main", run.random.choice(BLOWS))
                receiver.away = False
        elif deed == "rescale":
            rescale(run, "main")
        elif deed == "step back":
            all_published(run, "main")
            first, version = until(40, lambda: last_run(run, "main"), step=1)[-4:][0], run.next_version()
            run.struck("main", "restored", "upgrade", "main", "--from-epoch", first, "--republish", "--set", f"v={version}", "--json",
                       does=deed, changes=True, version=version, first=first)
            resume(run, "main")
        else:
            strike(run, "main", deed)
        run.breathe("main", writer)
    all_published(run, "main")
    run.drain(["main"], writer)
    run.record.add("set aside", label="main", text="".join(open(f"{folder}/{name}").read() for folder, _, names in os.walk(aside.path)
                                                           for name in names if name[0] not in "._"))
    run.down(), time.sleep(1)
    run.record.add("offline", label="main")
    run.inspect(["main"], lines=2)
    try_unchanged(run, "main")


def going_back(run):
    """Steps back and forks that put a table with a key back as it was, struck as they commit and as they publish."""
    run.start(ALWAYS + STRUCK + ["REWINDS", "TABLES_WHOLE", "RESTORES", "VERSIONS"], nodes=3)
    books, writer, label, asides = Books(run), run.writer(rate=400, keys=20_000), "main", []
    books.viewer.seconds = 0.15  # So it sees a table between its going back and its catching up.
    outs = run.declare(label, writer, in_time=True, keyed=["balances"])
    run.submit(label, writer, [*outs, *books.table(label, "balances")], parallelism=3, keyed="balances")
    for number, deed in deeds(run, ["step back", "fork beside", "fork after"], first=["step back at rest"]):
        # A fault leaves gaps, and the earlier rows must then come from a backup.
        settle(run, label, writer), all_published(run, label)
        run.insist("backup", backup := f"{run.work}/backup{number}", check="BACKUPS", codes=[0])
        copied = run.status(label)["epoch"]
        first = run.random.choice(until(60, lambda: (it := [epoch for epoch in last_run(run, label) if epoch > copied + 1])[2:] and it, step=1))
        in_transaction(run), strike(run, label, BLOWS[number % len(BLOWS)])
        settle(run, label, writer), all_published(run, label)
        version = run.next_version()
        words = ["--from-epoch", first, "--set", f"v={version}", "--json", *(["--tables-from", backup] if number else [])]
        note = dict(changes=True, version=version, first=first)
        if deed == "step back at rest":
            run.insist("stop", label, label=label, check="COMMANDS", codes=[0])
            args = ["upgrade", label, "--republish", *words]
            if "--tables-from" in run.do(*args, label=label, does="step back", check="REWINDS", codes=[0, 2], **note)["err"]:
                run.do(*args, "--tables-from", backup, label=label, does="step back", check="REWINDS", codes=[0], **note)
            resume(run, label)
        elif deed == "step back":
            run.struck(label, "restored", "upgrade", label, "--republish", *words, does=deed, check="REWINDS", codes=[0, 4, -9], **note)
            resume(run, label)
        else:
            fork = f"fork{number}"
            outs = run.declare(fork, writer, parent=label, in_time=True, keyed=["balances"])
            if deed == "fork beside":
                outs += [*books.table(fork, "balances", fork), "--tables", "rewind"]
                asides.append(fork)
            else:
                end(run, books, label)
                books.viewer.watch(fork, "balances", model.ENTRY, taken_over=True)
                outs += ["--republish"]
            create(run, fork, ["fork", label, fork, *outs, *words], "restored", does="fork", **note)
            run.watched.append(fork), run.recover(fork, writer), all_published(run, fork)
            if deed == "fork after":
                label = fork
            elif asides[1:]:
                end(run, books, asides.pop(0))
        run.recover(label, writer)
    run.drain([label, *asides], writer)
    for it in [label, *asides]:
        books.viewer.forget(it)
    run.inspect([label, *asides], lines=1)


def end(run, books, label):
    run.insist("cancel", label, check="COMMANDS", codes=[0])
    run.do("wait", label, check="COMMANDS", codes=[4], says="ancelled")
    run.captures(label), run.watched.remove(label)
    run.record.add("abandoned", label=label)
    books.viewer.forget(label)


def beyond_disk(run):
    """State of several times all the nodes' disks, whose old keys come back, through faults, a drain and a rescale."""
    disk_mib, blob, nodes = 12, 3000, 3
    run.start(ALWAYS + STRUCK + ["BEYOND_DISK", "RECOVERS"], nodes=nodes, options=["--memory", "32m", "--disk", f"{disk_mib}m"])
    writer = run.writer(rate=300, keys=100_000, skew=1.3)
    for name in writer.files:
        writer.write(name, [writer.event() for _ in range(25_000)])
    outs = run.declare("main", writer, take=True, live=30, in_time=True, expires="by age", blob=blob, disks=nodes * disk_mib << 20)
    run.submit("main", writer, outs, reading="follow=true&idle=never", parallelism=6, blob=blob, epoch="2s", options=["--retention", "60s"])
    for _, deed in deeds(run, [*BLOWS, "empty_disk", "drain", "rescale", "store_away"]):
        if deed == "drain":
            with excused(run, "main"):
                drain_under(run, "main", lambda _: None)
        elif deed == "rescale":
            rescale(run, "main")
        else:
            strike(run, "main", deed)
        run.breathe("main", writer), run.status("main")
    run.drain(["main"], writer)
    run.inspect(["main"], lines=2, scan=False)


SCENARIOS = {**sql_scenarios.SCENARIOS, **{it.__name__.replace("_", "-"): it for it in [moves, flink, sending, going_back, beyond_disk]}}
