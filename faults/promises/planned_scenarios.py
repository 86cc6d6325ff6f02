"""Scenarios in which nothing may be lost at all: planned restarts, a store that is away, handovers that meet commands, bursts and overload."""
import os
import signal
import time

import broker
import feature_scenarios
import lake
from clients import Writer
from cluster_scenarios import deeds
from database import ADDRESS
from faults import NODES
from receiver import Receiver
from record import answers
from sandbox import until
from scenarios import ACTIVE, ALWAYS, QUICK, excused, last_run, resume, try_unchanged
from table_scenarios import Books, all_published, in_transaction


def address(node):
    return f"{node.address}:7400"


def is_back(run, node):
    return until(60, lambda: any(it["address"] == address(node) and not it["draining"] for it in answers(run.do("nodes", "--json"))), step=0.3)


def working_on(run, node):
    return [it["name"] for it in answers(run.insist("status", "--json")) if it["state"] in ACTIVE and address(node) in [it["leader"], *it["nodes"]]]


def rolling(run):
    """Nodes are drained and killed at once, alone or in pairs, or get SIGTERM. That may cost no gap and no restart."""
    run.start(ALWAYS + ["DRAINS"])
    writer = run.writer(rate=800)
    labels = {"main": dict(parallelism=6, blob=300), "one": dict(parallelism=1), "auto": dict(parallelism=2, epoch="auto")}
    for label, settings in labels.items():
        run.submit(label, writer, run.declare(label, writer, take=True, live=1 + 29 * (label == "auto"), in_time=True), **settings)
    for _, deed in deeds(run, ["drain", "drain", "SIGTERM", "SIGTERM", "two drains", "two SIGTERMs"]):
        node = run.victim(run.random.choice(list(labels)))
        nodes = [node, *[run.random.choice([it for it in run.box.nodes if it is not node])] * deed.startswith("two")]
        with run.faults.noted(f"planned {deed} of {[it.name for it in nodes]}", planned=True):
            def restart(node):
                if "drain" in deed:
                    run.do("drain", address(node), check="DRAINS", codes=[0])
                node.kill(signal.SIGKILL if "drain" in deed else signal.SIGTERM), node.start()
                is_back(run, node)
            run.faults.together(*(lambda it=it: restart(it) for it in nodes))
        run.faults.pause_for(0, 2)
    run.drain(list(labels), writer)
    run.inspect(list(labels), lines=1, scan=False)


def drain_lasts(run):
    """A drained node takes no work, whatever happens to the controller and the leaders, while another node can."""
    run.start(ALWAYS + ["DRAINS"])
    writer = run.writer(rate=500)
    for label in ["main", "side"]:
        run.submit(label, writer, run.declare(label, writer, take=True, live=1, in_time=True), parallelism=4)
    for _, deed in deeds(run, ["kill", "long_pause", "cut_off", "terminate", "store_away", "own pause", "own cut", "pause_all", "store_lost"]):
        node = run.victim("main")
        if run.do("drain", address(node))["code"] == 0:
            others = [it for it in run.box.nodes if it is not node]
            other = it if (it := run.victim("main")) is not node else run.random.choice(others)
            run.faults.brief(node, deed[4:]) if deed.startswith("own") else getattr(run.faults, deed)(other)
            run.recover("main", writer), run.recover("side", writer)
            run.fact("DRAINS", f"the pipelines on drained {node.name} after {deed}", working_on(run, node), [])
            run.fact("DRAINS", f"whether {node.name} is still drained after {deed}",
                     until(20, lambda: [it["draining"] for it in answers(run.insist("nodes", "--json")) if it["address"] == address(node)]), [True])
        run.insist("drain", address(node), "--undo")
    run.drain(["main", "side"], writer)
    run.inspect(["main", "side"], lines=1, scan=False)


def store_only(run):
    """Only the store fails, for all nodes or for one, while they live. That may cost no capture."""
    run.start(ALWAYS + ["RECOVERS"], nodes=3)
    writer = run.writer(rate=1000)
    run.submit("main", writer, run.declare("main", writer, take=True, s3=False, live=1, in_time=True))
    for _, deed in deeds(run, ["store_away", "store_lost", "long", "long for one", *["store_slow", "store_killed"] * run.box.on_s3]):
        node = run.victim("main")
        run.faults.after_commit("main")
        if deed == "long":
            run.faults.store_away(seconds=35)
        elif deed == "long for one" and run.box.on_s3:
            run.faults.firewall("store lost to one node", [node], [node], 35, outgoing="ip daddr 10.9.1.0/24 drop")
        elif deed == "long for one":
            run.faults.read_only(35, node)
        else:
            getattr(run.faults, deed)(node)
        run.recover("main", writer)
    run.drain(["main"], writer)
    run.inspect(["main"], lines=1)


def handovers(run):
    """A leader is drained, and a command or a fault meets the entry that moves its tasks, that leaves its baton, or that takes it."""
    run.start(ALWAYS + ["VERSIONS", "COMMANDS"])
    writer = run.writer(rate=800)
    run.submit("main", writer, run.declare("main", writer, take=True, live=1, in_time=True), parallelism=5, blob=200)
    for _, deed in deeds(run, ["stop", "upgrade", "rescale", "step back", "kill old", "kill other", "pause old", "pause other", "cut old", "store_away"]):
        status = until(30, lambda: (it := run.status("main")).get("state") == "RUNNING" and it, step=0.5) or {}
        node = next((it for it in run.box.nodes if address(it) == status.get("leader")), run.box.nodes[0])
        other = run.random.choice([it for it in run.box.nodes if it is not node])
        first = deed == "step back" and until(40, lambda: last_run(run, "main"), step=1)[-3:][0]
        word = run.random.choice(["TasksMoved", "HandedOver", "HandedOver", "TakenOver"])
        landed, draining = run.box.entry_watch("main", word), run.begin("drain", address(node))
        if deed in ("stop", "upgrade", "rescale", "step back"):
            run.faults.pause_for(0, 0.8)  # A command takes about as long to start as the drain.
        else:
            run.say("  at", word, bool(until(10, lambda: landed() or draining.ended, step=0.001)))
        note = dict(label="main", does=deed, changes=True, check="COMMANDS", codes=[0])
        if deed == "stop":
            with excused(run, "main"):
                run.do("stop", "main", "--json", sets={"state": ["STOPPED"]}, **note)
                draining.waiter.join(70), run.status("main"), resume(run, "main")
        elif deed == "upgrade":
            run.do("upgrade", "main", "--set", f"v={run.next_version()}", "--json", version=run.version, **note)
        elif deed == "rescale":
            width = run.random.choice([2, 3, 4, 6, 7])
            run.do("rescale", "main", "--parallelism", width, "--json", sets={"parallelism": [width]}, **note)
        elif deed == "step back":
            run.do("upgrade", "main", "--from-epoch", first, "--republish", "--set", f"v={run.next_version()}", "--json", version=run.version, first=first, **note)
        elif deed == "store_away":
            run.faults.store_away()
        else:
            blow, whom = deed.split()
            run.faults.brief(node if whom == "old" else other, blow)
        run.say(deed, "and drain:", (it := draining.finish())["code"], it["err"].strip()[-200:])
        run.insist("drain", address(node), "--undo")
        run.recover("main", writer), run.status("main")
    run.drain(["main"], writer)
    run.inspect(["main"], lines=2, scan=False)
    try_unchanged(run, "main")


class Burster(Writer):
    """All files get six seconds of event time at once, and then all fall idle. So the first to be read could make the others late."""

    base = 1_700_000_000_000

    def step(self):
        self.seconds = self.random.uniform(1, 4)
        batches = [(name, [self.event(self.base + 30 * it) for it in range(200)]) for name in self.files]
        for name, lines in self.random.sample(batches, len(batches)):
            self.write(name, lines)
        self.base += 6000


def bursts(run):
    """Partitions that all fall idle and all wake together, while tasks move and nodes are killed. No record may be late."""
    run.start(ALWAYS + ["NOT_LATE"], nodes=3)
    writer = run.writer(kind=Burster, rate=0)
    for label, settings in {"main": dict(parallelism=5), "auto": dict(parallelism=2, epoch="auto", spread="true")}.items():
        run.submit(label, writer, run.declare(label, writer, take=True, in_time=True), reading="follow=true&idle=1s", **settings)
    for _ in run.rounds():
        time.sleep(15)
        run.faults.kill(run.victim("main"))
    run.drain(["main", "auto"], writer, linger=8)
    run.inspect(["main", "auto"], lines=2, scan=False)
    try_unchanged(run, "main")


def overload(run):
    """More input than the nodes can take, through faults, and then none."""
    run.start(ALWAYS + ["TRIES"], nodes=3)
    writer = run.writer(rate=200)
    run.submit("main", writer, run.declare("main", writer, take=True, in_time=True), reading="follow=true&idle=never", spin=500_000,
               epoch=run.random.choice(["1s", "auto"]), parallelism=3)
    writer.rate = 2000
    for _ in run.rounds():
        run.faults.pause_for(4, 8)
        epoch = run.status("main").get("epoch", 0)
        run.faults.any("main", QUICK + ["long_pause", "cut_off"])
        began = time.time()
        run.fact("RECOVERS", "whether an epoch commits within 60 s", bool(until(60, lambda: run.status("main").get("epoch", 0) > epoch + 1, step=1)), True)
        run.say(f"  commits after {time.time() - began:.0f} s")
    run.drain(["main"], writer)
    run.inspect(["main"], lines=1)
    try_unchanged(run, "main")


def narrow_link(run):
    """The link to the store narrows, at several lengths of epoch. No record may wait two epochs longer for that."""
    run.settings = *run.settings[:2], "s3"
    run.start(ALWAYS + ["NOT_DELAYED"], nodes=3, options=["--memory", "64m", "--log-disk", run.random.choice(["32m", "512m"])])
    writer, epoch = run.writer(rate=1500, pad=3000), [2, 3, 5][run.seed % 3]
    run.submit("main", writer, run.declare("main", writer, s3=False, live=epoch, in_time=True), epoch=f"{epoch}s", parallelism=3)
    time.sleep(6)
    calm = time.time()
    time.sleep(10 + 2 * epoch)
    with run.faults.noted("store full" if "32m" in run.box.nodes[0].options else "store too slow for the logs"):
        began = time.time()
        run.box.servers[0].limit(10)
        time.sleep(run.seconds)
        run.record.add("pressure", label="main", calm=calm, t=began, end=time.time() - 3 * epoch)
        run.box.servers[0].limit(None)
    run.recover("main", writer)
    run.drain(["main"], writer)
    run.inspect(["main"], lines=1)


def lossy(run):
    """Nodes lose 4% of the packets that they send each other, so one connection overtakes another. Run it with CHURN=1, or restless."""
    run.start(ALWAYS + ["RECOVERS", "NOT_LATE"])
    writer = run.writer(rate=300)
    run.submit("main", writer, run.declare("main", writer, take=True, live=1, in_time=True), parallelism=4, spread="true")
    for node in run.box.nodes:
        node.block(incoming=f"ip saddr {NODES} numgen random mod 100 < 4 drop")
    for _ in run.rounds():
        time.sleep(5)
        if not run.recover("main", writer, 40):
            run.fact("RECOVERS", "what holds it up for 40 s", run.status("main").get("problem") or "?", None)
            run.faults.kill_all()
    for node in run.box.nodes:
        node.block()
    run.drain(["main"], writer), run.status("main")
    run.inspect(["main"], lines=1)
    try_unchanged(run, "main")


def lasting(run):
    """Every kind of output at once. A node is paused or cut off within a transaction, and each output must go on while that lasts."""
    run.start(ALWAYS + ["TABLES_WHOLE", "SENDS", "ICEBERG", "GETS_ROUND"], nodes=3)
    kafka, books, writer, receiver = broker.Broker(run.box), Books(run), run.writer("events", rate=150, keys=500), Receiver(run.record, "main", run.seed)
    kafka.start()
    bridge, aside = broker.Bridge(run, kafka, ["events"], {"entries": ("main", "entries")}), run.box.folder("refused")
    writer.folder = broker.Topic(bridge, "events")
    outs = run.declare("main", writer, take=True, in_time=True, sends=True, appended=["postings", "every"], keyed=["balances"])[2:]
    outs += ["--out", "entries=" + broker.Topic(bridge, "entries").url, "--out", "sent=" + receiver.url(aside.url), "--out",
             f"every=iceberg://ledger.every?uri=jdbc:postgresql://{ADDRESS}:5432/postgres&jdbc.user=postgres&roll=2s&warehouse={run.box.folder('warehouse').url}",
             *books.table("main", "postings"), *books.table("main", "balances")]
    run.submit("main", writer, outs, reading="idle=never", parallelism=3, appended="postings,every", keyed="balances", sent="true")
    for _, deed in deeds(run, ["pause leader", "cut leader", "pause other", "cut other"]):
        status = until(60, lambda: len((it := run.status("main")).get("nodes", [])) == 3 and it, step=2) or run.status("main")
        node = run.random.choice([it for it in run.box.nodes if (address(it) == status["leader"]) == deed.endswith("leader")])
        in_transaction(run)
        with run.faults.noted(f"lasting {deed}", [node]):
            node.send(signal.SIGSTOP) if "pause" in deed else node.block("drop", "drop")
            began = time.time()
            time.sleep(6)
            epoch = until(30, lambda: run.status("main").get("epoch"))
            went_on = until(100, lambda: (run.status("main").get("published") or 0) > epoch, step=2)
            run.say(f"  all outputs went on after {time.time() - began:.0f} s")
            run.fact("GETS_ROUND", f"what holds an output up after 100 s of {deed}", None if went_on else run.status("main").get("problem") or "?", None)
            node.send(signal.SIGCONT) if "pause" in deed else node.block()
    all_published(run, "main")
    run.drain(["main"], writer)
    time.sleep(3), bridge.record(), books.viewer.forget("main")
    run.record.add("set aside", label="main", text="".join(open(f"{folder}/{name}").read() for folder, _, names in os.walk(aside.path)
                                                           for name in names if name[0] not in "._"))
    lake.record_table(run, books.database, "main", "every", 3)
    run.inspect(["main"], lines=1)


SCENARIOS = {**feature_scenarios.SCENARIOS, **{it.__name__.replace("_", "-"): it for it in [
    rolling, drain_lasts, store_only, handovers, bursts, overload, narrow_link, lossy, *[lasting] * ("KAFKA_JARS" in os.environ),
    feature_scenarios.flink_keeping_state]}}
