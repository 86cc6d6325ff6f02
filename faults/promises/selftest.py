"""Shows that the judge can fail: spoils a saved record in one way at a time, and expects the right check to say so."""
import json
import re

import judge
import record
import shop
import strict
from run import iso


def middle(events, **fields):
    found = [it for it in events if all(it.get(key) == value for key, value in fields.items()) and it.get("lines", [0, 0])[1:]]
    return found[len(found) // 2]


def entries(events):
    return middle(events, kind="output", output="entries")


def totals(events):
    return middle(events, kind="output", output="totals")


def replace(holder, key, old, new):
    if old not in holder[key]:
        raise IndexError(old)
    holder[key] = holder[key].replace(old, new, 1)


def swap_listings(events):
    entries(events)["listing"] += 1000
    events.append(events.pop(events.index(entries(events))))


SPOILS = [
    ("drop an output line", "EXACTLY_ONCE", lambda it: entries(it)["lines"].pop()),
    ("double an output line", "EXACTLY_ONCE", lambda it: entries(it)["lines"].append(entries(it)["lines"][0])),
    ("alter an output line", "EXACTLY_ONCE", lambda it: replace(entries(it)["lines"], 0, '"sum":', '"sum":1')),
    ("drop an output file", "EXACTLY_ONCE", lambda it: it.remove(entries(it))),
    ("drop an input line", "EXACTLY_ONCE", lambda it: middle(it, kind="append")["lines"].pop()),
    ("drop a total", "WINDOWS", lambda it: totals(it)["lines"].pop()),
    ("double a total", "WINDOWS", lambda it: totals(it)["lines"].append(totals(it)["lines"][0])),
    ("alter a total", "WINDOWS", lambda it: replace(totals(it)["lines"], 0, '"count":', '"count":1')),
    ("bring a file back", "FILES", lambda it: it.append(dict(entries(it)))),
    ("show a file after later ones", "IN_ORDER", swap_listings),
    ("alter a replayed line", "REPLAYS", lambda it: middle(it, does="replay").update(out="")),
    ("alter a key's state", "STATE", lambda it: replace(middle(it, does="state", code=0), "out", '"chain":', '"chain":1')),
    ("fail one task's audit", "NEVER_TORN", lambda it: replace(middle(it, does="audit"), "out", '"identical"', '"cannot verify"')),
    ("leave an epoch pending", "SETTLED", lambda it: replace(middle(it, does="captures", final=True), "out", '"listed"', '"pending"')),
    ("drop a correction", "CORRECTIONS", lambda it: (lines := middle(it, kind="corrections")["lines"]).remove(
        [line for line in lines if "key" not in json.loads(line)][-1])),
    ("drop a dead letter", "DEAD_LETTERS", lambda it: middle(it, kind="output", output="dead")["lines"].pop()),
    ("refuse a step back that happened", "RESTORES", lambda it: middle(it, does="step back", code=0).update(code=2)),
    ("end the run early", "EXERCISED", lambda it: it.remove(middle(it, kind="end"))),
]


def edit(output, word, old=None, new=None):
    """Changes one line of an output that has a word, or drops it."""
    def spoil(events):
        found = [(it["lines"], n) for it in events if it["kind"] == "output" and it["output"] == output
                 for n, line in enumerate(it["lines"]) if word in line]
        lines, number = found[len(found) // 2]
        replace(lines, number, old, new) if old else lines.pop(number)
    return spoil


MARKET_SPOILS = [
    ("drop a pair", "JOINS", edit("pairs", '"o"')),
    ("drop a window join's lone record", "JOINS", edit("met", '"p":0,')),
    ("drop a late record", "SESSIONS", edit("late-visits", '"id"')),
    ("alter a session", "SESSIONS", edit("bursts", '"count"', '"sum":', '"sum":1')),
    ("drop a sliding window", "WINDOWS", edit("slides", '"count"')),
    ("move a timer", "TIMERS", edit("entries", '"id":0,', '"ts":', '"ts":1')),
    ("drop a clock timer", "CLOCK_TIMERS", edit("ordered", '"bell"')),
    ("alter a key's state", "FIELDS", edit("free", '"order"', '"seen":[', '"seen":[1')),
    ("alter a table's row", "TABLES", edit("ordered", '"rule":[1', '"rule":[1', '"rule":[2')),
    ("alter an answer", "LOOKUPS", edit("free", '"answer":[1', '"answer":[1', '"answer":[2')),
]


def view(events, check, having="added", **fields):
    return middle([it for it in events if it.get(having)], kind="view", check=check, **fields)


def defer_row(events, check):
    """Moves one row of a view to the table's next, as if an epoch had come in two transactions. The table still ends right."""
    early = view(events, check)
    later = [it for it in events if it["kind"] == "view" and it["table"] == early["table"] and it["epoch"] > early["epoch"]][0]
    later["added"].append(early["added"].pop())


def skip_mending(events):
    """Leaves a wrong row in the table that a repair should have replaced."""
    repair = middle(events, does="repair", code=0)
    wrong = {it["line"] for it in map(json.loads, middle(events, kind="corrections", version=repair["version"])["lines"]) if it["action"] == "withdraw"}
    found, row = [(it, row) for it in events if it.get("check") == "TABLES_WHOLE" and it["t"] > repair["t"] for row in it["removed"] if row in wrong][-1]
    found["removed"].remove(row)


def delay(check):
    def spoil(events):
        span = middle(events, kind="span", check=check)
        for it in events:
            if it["kind"] == "output" and it["label"] == span["label"] and span["t"] < it["t"] < span["end"] + span["limit"]:
                it["t"] += span["limit"] + judge.NOTICING_SECONDS
            if it.get("does") == "status":
                it["out"] = it["out"].replace('"missed":', '"unsaid":')
    return spoil


def gap_in_move(events):
    span, listing = middle(events, kind="span", check="MOVES"), middle(events, does="captures", final=True)
    listing["out"] = "\n".join(json.dumps({**it, "status": "gap", "gaps": {"post": "lost"}} if span["t"] < judge.seconds(it["end"]) < span["end"] else it)
                               for it in record.answers(listing))


def deny(check):
    return lambda events: middle(events, kind="fact", check=check).update(got="something else")


def spare(check, words):
    def spoil(events):
        if check not in middle(events, kind="scenario")["needs"]:
            raise IndexError(check)
        events[:] = [it for it in events if it["kind"] != "fault" or not re.search(words, it["what"])]
    return spoil


def skip_change(events):
    """Gives an account one more update, which the next undoes. So every result is still right."""
    changes = middle(events, kind="history")["changes"]
    number, _, row = [it for it in changes if it[2]][-1]
    changes += [[number, row, [*row[:3], 0]], [number, [*row[:3], 0], row]]


def early_events(events):
    middle(events, kind="pipeline", after=True)
    file = [it for it in events if it["kind"] == "output" and it["output"] == "entries"][0]
    file["name"] = re.sub(r"-e\d+-", "-e0000000001-", file["name"])


def shift(output):
    """Moves some of an output's lines to its last file, so that it is wrong until the end."""
    def spoil(events):
        files = sorted((it for it in events if it["kind"] == "output" and it["output"] == output), key=lambda it: it["name"])
        for file in files[len(files) // 4:len(files) // 2]:
            files[-1]["lines"], file["lines"] = file["lines"] + files[-1]["lines"], []
    return spoil


FAULT_SPOILS = [
    ("leave out the store's outages", "EXERCISED", spare("STORE_OUTAGES", "store")),
    ("leave out two faults at once", "EXERCISED", spare("TWO_AT_ONCE", "pause|cut|disk")),
]

SPOILS += FAULT_SPOILS + [
    ("drop a table's row", "TABLES_WHOLE", lambda it: view(it, "TABLES_WHOLE")["added"].pop()),
    ("double a table's row", "TABLES_WHOLE", lambda it: view(it, "TABLES_WHOLE")["added"].append(view(it, "TABLES_WHOLE")["added"][0])),
    ("keep a deleted row", "TABLES_WHOLE", lambda it: view(it, "TABLES_WHOLE", "removed")["removed"].pop()),
    ("show part of an epoch", "TABLES_WHOLE", lambda it: defer_row(it, "TABLES_WHOLE")),
    ("leave a row unmended", "TABLES_WHOLE", skip_mending),
    ("drop a key's last value", "MENDS", lambda it: middle(it, kind="pipeline", keyed=["balances"]) and middle(it, kind="corrections")["lines"].pop()),
    ("stay stopped after a repair", "MENDS", deny("MENDS")),
    ("keep a replaced row in Iceberg", "ICEBERG", lambda it: view(it, "ICEBERG", "removed")["removed"].pop()),
    ("commit part of an epoch to Iceberg", "ICEBERG", lambda it: defer_row(it, "ICEBERG")),
    ("drop a rolled row", "ROLLS", lambda it: middle(it, kind="rows", output="kept")["lines"].pop()),
    ("roll into another partition", "ROLLS", lambda it: replace(middle(it, kind="rows", output="kept"), "name", "group=g", "group=g1")),
    ("bring a rolled file back", "ROLLS", lambda it: it.append(middle(it, kind="rolled", output="kept"))),
    ("miss the freshness in silence", "FRESH", delay("FRESH")),
    ("wait for an output that is away", "GOES_ON", delay("GOES_ON")),
    ("pause for a move", "MOVES", delay("MOVES")),
    ("lose a capture in a move", "MOVES", gap_in_move),
    ("leave the heirs cold", "HEIRS", deny("HEIRS")),
    ("never scale", "SCALES", deny("SCALES")),
    ("run old code after `apply`", "APPLIES", lambda it: middle(it, kind="applied", label="main").update(version=1000)),
    ("differ from the file", "APPLIES", deny("APPLIES")),
    ("back up an old commit", "BACKUPS", lambda it: middle(it, kind="backup", label="main").update(epoch=1)),
    ("back up no captures", "BACKUPS", lambda it: [backup.update(listed=[]) for backup in it if backup["kind"] == "backup"][0]),
]


def restart_in_move(events):
    span = middle(events, kind="span", check="NO_RESTART")
    file = [it for it in events if it["kind"] == "output" and span["t"] < it["t"] < span["end"]][-1]
    file["name"] = re.sub(r"-a\d+-", "-a99-", file["name"])


def silence(word, **fields):
    """Takes a field out of every answer of `status`, in a record that has an event with those fields."""
    def spoil(events):
        middle(events, **fields)
        for it in events:
            if it.get("does") == "status":
                it["out"] = it["out"].replace(f'"{word}":', '"unsaid":')
    return spoil


def batch(events):
    return middle([it for it in events if it.get("items", [])[20:]], kind="sent", taken=True)


def edit_sent(change):
    """Changes one record in every call that has it. `change` gives the items that take its place."""
    def spoil(events):
        chosen = batch(events)["items"][0]
        for call in [it for it in events if it["kind"] == "sent"]:
            call["items"] = [new for item in call["items"] for new in (change(*item) if item == chosen else [item])]
    return spoil


def send_out_of_order(events):
    middle(events, kind="sent")
    [it for it in events if it["kind"] == "sent" and it["taken"]][-1]["t"] = batch(events)["t"]


def rewind(events):
    """The last view of a table in the epoch that put it back."""
    back = {(it["label"], row["epoch"]) for it in events if it.get("does") == "captures" for row in record.answers(it)
            if any("from the start of epoch" in why for why in row["gaps"].values())}
    return [it for it in events if it["kind"] == "view" and (it["label"], it["epoch"]) in back and it["added"]][-1]


SPOILS += [
    *((f"leave out the {check.lower().replace('_', ' ')}", "EXERCISED", spare(check, words))
      for check, words in [("KILLS", "kill"), ("PAUSES", "pause"), ("SPOILT_DISKS", "disk")]),
    ("restart for a move", "NO_RESTART", restart_in_move),
    ("never move", "NO_RESTART", silence("moves", kind="span", check="NO_RESTART")),
    ("lose one of Flink's timers", "HOSTED", edit("timed", '"count"')),
    ("alter a value of Flink's map", "HOSTED", edit("timed", '"count"', '"sum":', '"sum":1')),
    ("read stale state", "EXACTLY_ONCE", edit("entries", '"n":2,', '"chain":', '"chain":-')),
    ("never send a record", "SENDS", edit_sent(lambda id, line: [])),
    ("send a record under two ids", "SENDS", edit_sent(lambda id, line: [[id, line], [id + "0", line]])),
    ("send a record that did not commit", "SENDS", edit_sent(lambda id, line: [[id, line.replace('"sum":', '"sum":1')]])),
    ("send before the commit", "SENDS", lambda it: batch(it).update(t=0)),
    ("send a key's records out of order", "SENDS_IN_ORDER", send_out_of_order),
    ("drop refused records", "SETS_ASIDE", lambda it: middle(it, kind="set aside").update(text="")),
    ("open a client in a replay", "NEVER_OPENS", lambda it: middle(it, kind="opened").update(t=middle(it, does="audit")["t"])),
    ("put a table back without a row", "REWINDS", lambda it: rewind(it)["added"].pop()),
    ("leave a later row in a table that went back", "REWINDS", lambda it: rewind(it)["added"].append('{"key":"later"}')),
    ("have disks that hold the state", "EXERCISED", lambda it: middle(it, kind="pipeline", blob=3000).update(disks=1 << 40)),
    ("hide that state is beyond the disk", "BEYOND_DISK", silence("fullestDisk", kind="pipeline", blob=3000)),
]


def rewrite(commands, change):
    """Passes each object that the commands printed through `change`."""
    for command in commands:
        command["out"] = "".join(json.dumps(change(it)) + "\n" for it in record.answers(command))


def listings(events):
    """The listings of one pipeline's captures, and the epochs of the last."""
    last = middle(events, does="captures", final=True)
    return [it for it in events if it.get("does") == "captures" and it["label"] == last["label"]], record.answers(last)


def calm_epoch(events):
    """A listed epoch, and its pipeline's listings. The faults and commands that could excuse something there are taken out."""
    own, rows = listings(events)
    pairs = [(before, it) for before, it in zip(rows, rows[1:]) if before["status"] == it["status"] == "listed" and before["attempt"] == it["attempt"]]
    before, row = pairs[len(pairs) // 2]
    start, end = judge.seconds(before["start"]), judge.seconds(row["end"])
    events[:] = [it for it in events if not ((it["kind"] in ("fault", "excuse") or it["kind"] == "command" and it["args"][0] in strict.RESTARTING)
                                             and it["t"] < end + 25 and it["end"] > start - 70)]
    return own, row


def fault(what, nodes, start, end, **more):
    return dict(kind="fault", what=what, nodes=nodes, t=start, end=end, **more)


def gaps_after(count, what, nodes=("node0",), **more):
    """Makes gaps of that many epochs in a row, during one fault."""
    def spoil(events):
        own, row = calm_epoch(events)
        lost = [it for it in listings(events)[1] if it["epoch"] <= row["epoch"]][-count:]
        events.append(fault(what, list(nodes), judge.seconds(lost[0]["start"]), judge.seconds(row["end"]), **more))
        rewrite(own, lambda it: {**it, "status": "gap", "gaps": {"post": "lost"}} if lost[0]["epoch"] <= it["epoch"] <= row["epoch"] else it)
    return spoil


def restart_for(what=None):
    def spoil(events):
        own, row = calm_epoch(events)
        events.extend([fault(what, [], judge.seconds(row["start"]), judge.seconds(row["end"]), planned=True)] * bool(what))
        rewrite(own, lambda it: {**it, "attempt": it["attempt"] + 100} if it["epoch"] >= row["epoch"] else it)
    return spoil


def wait_for_paused_node(events):
    own, row = calm_epoch(events)
    if not 0 < (middle(events, kind="pipeline", label=own[0]["label"]).get("live") or 0) <= 2:
        raise IndexError("live")
    start = judge.seconds(row["start"])
    events.append(fault("long pause", ["node0"], start, start + 12))
    rewrite(own, lambda it: {**it, "end": iso(judge.seconds(it["end"]) + 12)} if it["epoch"] >= row["epoch"] else it)


def late_status(events):
    """The last answer of `status` about a pipeline, given after some of its output was seen."""
    first = [it for it in events if it["kind"] == "output"][0]
    return [it for it in events if it.get("does") == "status" and it["label"] == first["label"] and it["t"] > first["t"] and '"sourceRecords"' in it["out"]][-1]


def miscount(by):
    def spoil(events):
        command = late_status(events)
        if not judge.judge(events).counts["COUNTS"]:
            raise IndexError("COUNTS")
        rewrite([it for it in events if it.get("does") == "status" and it["label"] == command["label"]],
                lambda it: {**it, "sourceRecords": it.get("sourceRecords", 0) + by})
    return spoil


def end_search_early(large=True, says=True, aimed=True):
    """Has a search end at a true copy of its line in the next epoch. That is sound only with all three conditions."""
    def spoil(events):
        search = middle(events, does="find")
        own = [it for it in events if it["kind"] == "output" and it["label"] == search["label"]]
        if not large and sum(len(line) + 1 for it in own for line in it["lines"]) > judge.READ_THROUGH_BYTES:
            raise IndexError("small")
        match = [it for it in record.answers(search) if it["epoch"] == search["epoch"]][0]
        file = [it for it in own if it["output"] == match["output"] and epoch_of(it) > search["epoch"]][0]
        file["lines"].append(search["line"])
        events.extend([{**file, "output": "padding", "folder": "padding", "lines": ["x" * judge.READ_THROUGH_BYTES]}] * large)
        events.append({**search, "aimed": True, **({} if aimed else {"out": "", "code": 1})})
        search.update(out=json.dumps({**match, "epoch": epoch_of(file)}), err="the search ended there" * says)
    return spoil


def epoch_of(file):
    return int(judge.FILE_NAME.match(file["name"])[2])


def find_unpublished(events):
    search = middle(events, does="find")
    search["out"] += json.dumps({**record.answers(search)[0], "line": search["line"] + " "}) + "\n"


# These fit a record of any pipeline.
COMMON_SPOILS = [
    ("lose three captures to one kill", "STRICT_GAPS", gaps_after(3, "kill")),
    ("lose a capture while the store is away", "STRICT_GAPS", gaps_after(1, "store away", nodes=[])),
    ("lose a capture while one node lacks the store", "STRICT_GAPS", gaps_after(1, "store lost to one node")),
    ("lose a capture to a planned restart", "STRICT_GAPS", gaps_after(1, "planned drain", nodes=[], planned=True)),
    ("restart for nothing", "NO_IDLE_RESTART", restart_for()),
    ("restart for a drain", "NO_IDLE_RESTART", restart_for("planned drain")),
    ("wait 12 s for a paused node", "GETS_ROUND_SOON", wait_for_paused_node),
    ("count a record twice", "COUNTS", miscount(1)),
    ("leave a record uncounted", "COUNTS", miscount(-1)),
    ("give an old status", "FRESH_STATUS", lambda it: rewrite([late_status(it)], lambda status: {**status, "epoch": 0})),
    ("fail a drain", "DRAINS", lambda it: middle(it, kind="command", check="DRAINS").update(code=4)),
    ("give a drained node work", "DRAINS", deny("DRAINS")),
    ("hold an output up for a node", "GETS_ROUND", deny("GETS_ROUND")),
    ("commit nothing after a fault", "RECOVERS", deny("RECOVERS")),
    ("find nothing", "FINDS", lambda it: middle(it, does="find").update(out="")),
    ("find a line that was not published", "FINDS", find_unpublished),
    ("end a search early in a small output", "FINDS", end_search_early(large=False)),
    ("end a search early in silence", "FINDS", end_search_early(says=False)),
    ("miss a line in the search that is aimed at it", "FINDS", end_search_early(aimed=False)),
]

# What these do is allowed, so their checks must have no complaint.
SOUND_CHANGES = [
    ("lose two captures to one kill", "STRICT_GAPS", gaps_after(2, "kill")),
    ("end a search at the newest copy of its line", "FINDS", end_search_early()),
]

SHOP_SPOILS = FAULT_SPOILS + [
    ("drop an event", "EXACTLY_ONCE", edit("paid", '"id"')),
    *((f"drop a retraction of {output}", "CHANGE_STREAMS", edit(output, '"op":"d"')) for output in ["bands", "joined", "strangers"]),
    ("alter an update", "CHANGE_STREAMS", edit("tiers", '"op":"c"', '"total":', '"total":1')),
    ("publish updates in a later epoch", "CHANGE_STREAMS", shift("tiers")),
    *((f"drop a row of {output}", "SQL_WINDOWS", edit(output, "{")) for output in shop.APPENDING),
    ("alter a window", "SQL_WINDOWS", edit("hops", "{", '"n":', '"n":1')),
    ("miss two changes that cancel out", "CHANGE_CAPTURE", skip_change),
    ("drop a row of the snapshot", "CHANGE_CAPTURE", edit("changes", '"serial":-')),
    ("read events before the snapshot", "WAITS_FOR_INPUT", early_events),
    ("keep a deleted row", "TABLES_WHOLE", lambda it: view(it, "TABLES_WHOLE", "removed")["removed"].pop()),
]


def run(path, only):
    events = record.load(path)
    spoils = SHOP_SPOILS if any("script" in it for it in events) else MARKET_SPOILS if any("inputs" in it for it in events) else SPOILS
    before, sound = judge.judge(events).broken, True
    for name, check, spoil in [it for it in spoils + COMMON_SPOILS + SOUND_CHANGES if not only or it[1] in only]:
        events = record.load(path)
        try:
            spoil(events)
        except IndexError:
            print(f"skipped  {name}: this record has none")
            continue
        new = [text for text in judge.judge(events).broken[check] if text not in before.get(check, [])]
        if (name, check, spoil) in SOUND_CHANGES:
            sound &= not new
            print(f"REFUSED  {name}: {check}: {new[0][:150]}" if new else f"allowed  {name}", flush=True)
            continue
        sound &= bool(new)
        print(f"noticed  {name}: {check}: {new[0][:150]}" if new else f"MISSED   {name}", flush=True)
    return sound
