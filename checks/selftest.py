"""The cases of checks_test.go. They sign nothing and start no committee, so they need only Python itself."""
import asyncio
import contextlib
import importlib.util
import json
import os
import signal
import sys
import tempfile
from collections import Counter, defaultdict, namedtuple
from pathlib import Path
from types import SimpleNamespace as Some
from unittest.mock import MagicMock

HERE = Path(__file__).resolve().parent
sys.path[:0] = [str(HERE / "protocol"), str(HERE / "commands")]
for part in "", ".exceptions", *(".hazmat.primitives." + x for x in ("asymmetric.ed25519", "asymmetric.x25519", "ciphers.aead", "serialization")):
    sys.modules["cryptography" + part] = MagicMock()

import books
import carried
import check
import clocks
import committee
import market
import plan
import tamper
import wire


def bare(kind, **fields):
    made = object.__new__(kind)
    vars(made).update(fields)
    return made


def checker(**fields):
    return bare(check.Check, broken=defaultdict(list), counts=Counter(), **fields)


def commands():
    spec = importlib.util.spec_from_file_location("commands", HERE / "commands/run.py")
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return module


def dues():
    """Account 2 opened at a height from 11 to 20. The charges are before that, about then, and after it."""
    charges = [check.Setting(5, 6, 1), check.Setting(15, 16, 10), check.Setting(25, 26, 100)]
    for account, right in (1, {111}), (2, {100, 110}):
        for owed in 0, 11, 100, 110, 111, 112:
            c = checker(set={}, charges=charges, opened={2: {"after": 10, "by": 20}}, shares={account: [check.Series()] * 2},
                        dues=defaultdict(check.Series), clock=lambda _: 0)
            c.right_dues(account, {"height": 30, "time": 0, "dues_owed": owed})
            assert bool(c.broken) != (owed in right), (account, owed, c.broken)


def basis():
    """A committee loses 1,787 spends. The first 1,500 are then confirmed again, within a grant that leaves 111."""
    m = MagicMock(rng=Some(random=lambda: 0))
    m.ledger.sync.return_value, m.nodes.return_value = b"", []
    d = market.Device(m, 1, 1)
    d.log, d.heads, d.used = [wire.Entry(1, 0, 2, "")] * 1787, [bytes(32)] * 1788, list(range(1788))

    def result(epoch, tip, allowance):
        return Some(verdict="none", outcome=Some(epoch=epoch), standing=Some(
            tip=tip, allowance=allowance, mark=wire.tip_mark(bytes(32)), request=1, granted=1, lost=False))

    d.take(result(0, 1787, 10))
    asyncio.run(d.doubt(result(1, 0, 1611)))
    d.take(result(1, 1500, 111))
    d.command(1787)
    assert m.ledger.sync.call_args.args[6].basis_allowance == 287, m.ledger.sync.call_args.args[6]


def superseded():
    """An order that had seen height 10 is superseded at 20."""
    def excused(by="steward", loss_at=None, stewards_at=None, rival=None, went_back=None, read=None, **meaning):
        orders, firsts = {"it": {"by": by, "action": "pause", "after": 10, "seen": 10, "sets": [("paused", 1, True)], **meaning}}, {"it": (20, "superseded")}
        if rival:
            orders["rival"], firsts["rival"] = orders["it"] | {"after": 0, "seen": 0}, rival
        c = checker(orders=orders, events=defaultdict(list), loss=went_back, views=[("", 1, {"height": read[0], "paused": read[1]})] if read else [],
                    firsts={k: [Some(verdict=verdict, account=0, device=0, outcome=Some(height=height))] * bool(verdict) for k, (height, verdict) in firsts.items()},
                    ledger=Some(epochs=[Some(stewards=[1])] + [Some(stewards=[2], after=stewards_at)] * bool(stewards_at),
                                handovers=[Some(loss=1, outcome=Some(height=loss_at))] * bool(loss_at)))
        c.settings()
        return not any("height 20" in how for how in c.broken["no_false_refusal"])

    for cause in (dict(loss_at=10), dict(loss_at=19, by="recovery 1"), dict(stewards_at=15), dict(rival=(15, "none")), dict(rival=(20, "none")),
                  dict(rival=(21, "none"), read=(20, True)), dict(rival=(0, None), read=(20, True))):
        assert excused(**cause), cause
    for none in ({}, dict(loss_at=9), dict(loss_at=20), dict(went_back=(1, 2)), dict(stewards_at=10), dict(stewards_at=20), dict(stewards_at=15, by="recovery 1"),
                 dict(rival=(10, "none")), dict(rival=(15, "superseded")), dict(rival=(15, "not_allowed")), dict(rival=(15, "none"), sets=[("lost", 1, True)]), dict(pays=("pay_out", 1, 1)),
                 dict(rival=(21, "none")), dict(rival=(0, None)), dict(rival=(21, "none"), read=(20, False)), dict(rival=(21, "none"), read=(21, True))):
        assert not excused(**none), none


def recalls():
    """The published order names block 0 of epoch 0, and has one signature. Its published recall is the longer, with `stewards` 0."""
    vectors = json.loads((HERE.parent / "protocol/testdata/vectors.json").read_text())
    ledger, found = wire.Ledger(vectors["charter"]), vectors["hex"]
    order, longer = ledger.recallable(bytes.fromhex(found["order"]), 1), bytes.fromhex(found["recall"])
    start = longer[:longer.index(b"open_accounts") + len("open_accounts")]
    by_one, by_stewards = ([start + bytes([flag]) + rest for rest in (b"\0", longer[len(start) + 1:])] for flag in (0, 1))
    assert by_one[1] == longer
    alone, enough = (Some(stewards=[wire.unb64(order["keys"][0])], threshold=k) for k in (2, 1))
    for epochs, seen, right in (([alone], (0, 0, 0), by_one), ([alone], (0, 4, 50), by_one), ([alone, alone], (0, 5, 49), by_one),
                                ([enough], (0, 5, 50), by_stewards), ([enough, alone], (0, 6, 50), by_stewards),
                                ([alone], (0, 5, 50), []), ([alone], (0, 6, 50), []), ([alone], (0, 5, 51), []), ([alone], (1, 0, 50), []),
                                ([alone, enough, alone], (0, 4, 50), [])):
        ledger.epochs = epochs
        believed = [x for x in by_one + by_stewards + [longer[:-1] + b"\1"]
                    if ledger.recalled(order | {"seen": seen}, Some(id=wire.H(x)[:16], outcome=Some(epoch=0, height=5, time=50)))]
        assert believed == right, (epochs, seen)


def believed():
    """The result is from block 5 of epoch 0, at time 50. The order has one steward's signature."""
    key = Some(public=bytes(32))
    alone, enough = (Some(stewards=[key.public], threshold=k, keys=range(7)) for k in (2, 1))

    def believes(verdict, action="pause", seen=(0, 4, 40), epochs=(alone,), hidden=(), up=7):
        ledger = bare(wire.Ledger, epochs=list(epochs))

        def node(answers):
            async def status():
                ledger.epochs = [*epochs, *hidden]
                return {"result": "a certificate"} if answers else {"refusal": "timeout"}
            return Some(status=status)
        m = bare(market.Market, ledger=ledger, committee=Some(stewards=[key], nodes=[node(i < up) for i in range(7)]),
                 recalls={b"order": {"seen": seen, "action": action, "keys": [wire.b64(key.public)]}})
        return asyncio.run(m.believes(b"order", Some(id=wire.H(b"order")[:16], verdict=verdict, outcome=Some(epoch=0, height=5, time=50))))

    for seen, right in ((0, 4, 50), True), ((0, 5, 49), True), ((0, 5, 50), False), ((0, 6, 50), False), ((1, 0, 50), False):
        assert believes("not_allowed", seen=seen) == believes("not_allowed", seen=seen, epochs=[enough]) == believes("superseded", seen=seen) == right, seen
        assert believes("superseded", seen=seen, epochs=[enough]), seen
    assert believes("none", up=0, epochs=(alone, enough)) and believes("superseded", up=0) and not believes("superseded", epochs=(alone, enough))
    for action in wire.JUDGED_AFRESH:
        assert believes("none", action, up=5) and believes("none", action, epochs=[enough], up=0)
        assert not believes("none", action, up=4) and not believes("repeated", action, hidden=[enough])


def stewards_changed():
    person = commands().Person
    for kind, unanswered, change, outcome in (("set", 1, {"end": 11}, "unknown"), ("set", 1, {}, "unknown"), ("set", 1, {"end": 9}, "refused"),
                                              ("set", 0, {"end": 11}, "refused"), ("pay_out", 1, {"end": 11}, "refused")):
        intent = {"kind": kind, "start": 10, "unanswered": unanswered, "outcome": "unknown"}
        bare(person, w=Some(record={"intents": [{"kind": "threshold", **change}]})).conclude(intent, {"error": "stewards_changed"})
        assert intent["outcome"] == outcome, (intent, change)
    [judged] = [f for f, _ in commands().judge.CHECKS if f.__name__ == "an_order_was_left_open_only_if_the_stewards_changed"]
    for change, sound in ({}, True), ({"outcome": "refused"}, False), ({"end": 9}, False), ({"start": 13, "end": 14}, False), (None, False):
        intent = {"id": 1, "kind": "set" if change is not None else "threshold", "start": 10, "end": 12, "unanswered": 1, "outcome": "unknown", "left_open": True}
        others = [{"kind": "threshold", "start": 8, "end": 11, "outcome": "done"} | change] if change is not None else []
        assert sound != any(judged({"intents": [intent, *others]})), change


def doctored_payment():
    """A record that was cut short has a real device's second payment, and its history only the first."""
    entry = wire.Entry(1, 0, 2, "")
    pays = [{"is": "ran", "t": seq, "command": "pay", "device": 9, "said": {"seq": seq}, "payee": 2} for seq in (1, 2)]
    base = Some(lost=lambda _: False, went_back=check.NEVER, role={1: None}, journal=[wire.Run(5, 0, 1, 1, 1, [entry], 3)], totals={1: [(5,)]}, log={9: [entry]})
    tamper.Check = lambda record: record
    [doctor] = [doctor for what, _, doctor in tamper.doctorings([{"is": "books"}, {"is": "saved"}, *pays], base) if "to another payee" in what]
    assert [e["payee"] for e in doctor()[2:]] == [1, 2], doctor()


def typed_payment():
    """A till calls a typed payment paid, which says when its grant was made."""
    paid = {"device": 2, "seq": 1, "from": wire.number(1), "to": wire.number(0), "amount": 5, "time": 9, "granted_at": 7}
    credit = paid | {"kind": "spend", "height": 3, "confirmed": 9000}
    for lines, sound in ([credit], True), ([], False), ([credit] * 2, False), ([credit | {"granted_at": 8}], False):
        c = checker(events=defaultdict(list, ran=[{"device": 1, "said": {"receipts_paid": [paid]}}]), results=[], loss=None,
                    books={"statements": [[{"entries": lines}]], "accounts": []})
        c.receipts()
        assert sound != bool(c.broken), lines


def behind():
    """A device was enrolled by height 10, and first synced at 20. Node 0 is asked at 5 s, and does not know it."""
    def excused(floor=0, applied=(4, 9), confirmed=(4, 9), refusers=1, code="unknown_device"):
        calls = [{"is": "call", "t": 6, "sent": 5, "node": node, "hash": "h", "reply": {"refusal": code}} for node in range(refusers)]
        sync, status = {"hash": "h", "device": 1, "after": 20}, {"t": applied[0], "node": 0, "reply": {"health": {"applied": applied[1]}}}
        c = checker(events=defaultdict(list, call=calls, sync=[sync], status=[status]), syncs={"h": sync}, orders={}, went_back=check.NEVER, ledger=Some(f=2),
                    enrolled={1: {"by": 10}}, starts={0: [{"t": 0, "floor": floor, "disk": "own"}]}, results=[({"t": confirmed[0], "node": 0}, Some(outcome=Some(height=confirmed[1])))])
        c.refusal(calls[0], 1)
        return not c.broken

    for cause in {}, dict(refusers=2), dict(applied=(7, 10)), dict(floor=9):
        assert excused(**cause), cause
    for none in dict(floor=10), dict(applied=(4, 10)), dict(confirmed=(4, 10)), dict(refusers=3), dict(code="not_allowed"):
        assert not excused(**none), none


def own_group():
    with tempfile.TemporaryDirectory() as folder:
        (program := Path(folder, "tallyline-node")).symlink_to(sys.executable)
        Path(folder, "run").write_text("import time; time.sleep(60)")  # which is what `tallyline-node run` then does
        os.chdir(folder)
        node = committee.Node(MagicMock(dir=Path(folder), port=0, program=lambda *_: program), 0, 0)
        node.link, world = MagicMock(), bare(commands().World, bin=folder, dir=folder, nodes=[None])
        node.start()
        world.start(0)
        leaders = [os.getsid(p.pid) == p.pid for p in (node.process, world.nodes[0])]
        for p in node.process, world.nodes[0]:
            p.kill()
            p.wait()
        assert all(leaders), leaders


def interrupted():
    """A run of either program is told to end, or is hung up on, once it has recorded something."""
    module = commands()
    sys.modules["run"] = module
    import losses
    for program, args in (module, ["1"]), (losses, []):
        for number in signal.SIGTERM, signal.SIGHUP:
            def play(w, *_):
                getattr(w, "w", w).record["faults"].append("one")
                signal.raise_signal(number)
            with tempfile.TemporaryDirectory() as folder:
                signal.signal(number, signal.SIG_DFL)
                program.play, program.together, program.tempfile, sys.argv = play, lambda _, jobs: jobs[0](), Some(mkdtemp=lambda prefix: folder), ["", "bin", "1", *args]
                with contextlib.suppress(SystemExit):
                    program.main()
                assert json.loads(Path(folder, "record.json").read_text())["faults"] == ["one"]


def overtaken():
    """However long the quickest sync took, the doctoring dates it at the very height that confirmed it, and so no other."""
    for least in 1, 2, 9:
        syncs = {"quick": {"t": 1, "after": 10}, "slow": {"t": 1, "after": 20}}
        results = [({"hash": h, "t": 2}, Some(outcome=Some(height=height))) for h, height in (("order", 5), ("quick", 10 + least), ("slow", 21 + least))]
        base = Some(syncs=syncs, results=results, went_back=99, recovered=99)
        doctored = tamper.overtaken(base, lambda _, change: [change(e)["after"] for e in syncs.values()])
        assert doctored == [10 + least, 20 + least], (least, doctored)


def moved():
    """A device has runs of 23, 4 and 7 entries, the last two in one block, and was told of a tip at that block's height."""
    def judged(heights, tip):
        entry = wire.Entry(0, 0, 2, "")
        journal = [wire.Run(height, 0, 1, 1, first, [entry] * count, 3) for height, first, count in zip(heights, (1, 24, 28), (23, 4, 7))]
        head = bytes(32)
        for _ in range(tip):
            head = wire.H(head, wire.pack([entry]))
        told = namedtuple("Standing", "device tip mark granted allowance expires")(1, tip, wire.tip_mark(head), 1, 0, 0)
        c = checker(journal=journal, shown={(57, told, "h")}, owner={1: 1}, role={1: None}, enrolled={1: {"head": wire.b64(bytes(32))}},
                    events=defaultdict(list, saved=[{"device": 1, "seq": seq, "entry": entry, "after_failure": None} for seq in range(1, 35)]),
                    releases=defaultdict(list), balance=defaultdict(check.Series), limit=defaultdict(check.Series))
        c.logs()
        c.grants()
        return c

    for tip in 23, 27, 34:
        assert not judged((48, 57, 57), tip).broken, tip
    for heights, tip, broken in (((48, 10**9, 57), 27, {"never_reversed", "no_gaps"}), ((48, 10**9, 57), 34, {"never_reversed", "no_gaps"}),
                                 ((48, 10**9, 57), 23, {"no_gaps"}), ((48, 57, 58), 34, {"never_reversed"}),
                                 ((48, 56, 57), 23, {"never_reversed"}), ((48, 57, 57), 35, {"never_reversed"})):
        assert set(judged(heights, tip).broken) == broken, (heights, tip)
    assert tamper.vouched(judged((48, 57, 57), 27), {1}).first == 24
    with contextlib.suppress(StopIteration):
        assert not tamper.vouched(judged((48, 57, 57), 23), {1}), "nothing says when that run was confirmed"


def overdue():
    """The time is up at 10 s. A receipt that settles later still breaks the promise, and is told from one that never does."""
    shown = {"till": 1, "device": 2, "seq": 1, "entry": [5, 9, 0, ""], "since": 0, "epoch": 0}
    credit = {"kind": "spend", "device": 2, "seq": 1, "from": wire.number(1), "to": wire.number(0), "amount": 5, "time": 9, "height": 3, "confirmed": 9000}
    for at, words in (9, None), (15, "settled only 5 s after"), (None, "is not settled"):
        c = checker(events=defaultdict(list, receipt=[shown | {"hash": "h"}], overdue=[{"at": 10}], settled=[shown | {"t": at, "fate": "paid", "height": 3}] * bool(at)),
                    results=[], loss=None, role={2: None}, epoch_at=lambda _: Some(number=0), books={"statements": [[{"entries": [credit]}]], "accounts": []})
        c.receipts()
        assert [words in how for how in c.broken["receipts_settle"]] == [True] * bool(words), (at, c.broken)


def every_fault():
    def gaps(*events):
        return list(plan.unmet([{"is": "plan", "names": ["kill", "rot"]}, {"is": "fault", "name": "kill"}, {"is": "whole"}, *events]))

    rot, whole, bug = {"is": "fault", "name": "rot"}, {"is": "whole"}, {"is": "known bug", "number": 141, "states": ["no_quorum"]}
    assert not gaps(rot, whole) and not gaps(rot, bug | {"shown": True}, whole)
    for events in [], [rot], [rot, {"is": "skipped"}, whole], [rot, bug | {"shown": False}, whole], [rot, bug | {"shown": True, "states": [None]}, whole]:
        assert len(gaps(*events)) == 1, events


def void_invitation():
    """An invitation was made above height 10, and by 12. Its acceptance was signed after 16, and answered at 20, by the ledger or by a node."""
    def judged(verdict, changed_at, stewards=(2,), refused_knowing=None):
        order = {"hash": "h", "by": "invitation", "action": "accept_invitation", "after": 16, "invited": (10, 12)}
        c = checker(orders={"h": order}, events=defaultdict(list), went_back=check.NEVER, starts={0: [{"t": 0, "disk": "own"}]},
                    firsts={"h": [Some(verdict=verdict, account=0, device=0, outcome=Some(height=20))] * bool(verdict)},
                    ledger=bare(wire.Ledger, epochs=[Some(stewards=(1,)), Some(stewards=stewards, after=changed_at)]))
        c.settings()
        if refused_knowing:
            c.refusal({"is": "call", "t": 1, "sent": 1, "node": 0, "hash": "h", "epochs": refused_knowing, "reply": {"refusal": "not_allowed"}}, None)
        return set(c.broken)

    for right in ("not_allowed", 11), ("not_allowed", 19), ("none", 11), ("none", 17), ("none", 15, (1, 2)), (None, 15, (2,), 2):
        assert not judged(*right), right
    for wrong in ("not_allowed", 10), ("not_allowed", 20), ("not_allowed", 15, (1, 2)), ("closed", 15), (None, 15, (2,), 1), ("none", 17, (2,), 2):
        assert judged(*wrong) == {"no_false_refusal"}, wrong
    assert judged("none", 15) == {"invitations_tell"}


def unpaid():
    """From height 5 the cooperative has 100, and account 1 owes 50 and has been made good 7 for the spend 3:4, which is account 2's.
    That device's log ends at 5."""
    c = checker(balance=defaultdict(check.Series), owes=defaultdict(check.Series), limit=defaultdict(check.Series), lent=check.Series(), moving_in=check.Series(), owner={3: 2},
                lines=defaultdict(list, {1: [Some(kind="made_good", ref="3:4", amount=7, height=5)]}), heights={3: [1, 2, 3, 4, 5]})
    c.balance[0].set(5, 100)
    c.balance[1].set(5, -50)
    for kind, to, amount, seq, right in (("pay_out", 1, 100, 0, set()), ("pay_out", 1, 101, 0, {"no_funds"}), ("write_off", 1, 50, 0, set()),
                                         ("write_off", 1, 51, 0, {"not_owed"}), ("made_good", 1, 7, 5, set()), ("made_good", 1, 8, 4, {"name_used"}),
                                         ("made_good", 1, 7, 4, {"repeated"}), ("made_good", 2, 7, 5, {"not_owed"}),
                                         ("made_good", 1, 7, 6, {"not_owed"})):
        order = {"pays": (kind, to, amount), "after": 10, "spend": (3, seq)}
        assert {verdict for verdict in wire.VERDICTS if c.unpayable(order, verdict, 20)} == right, order


def lapsed():
    """The claim window grows from 2 s to 6 s at height 10. An order to honour gets not_owed, some time after its spends were shown."""
    for opened, waited, right in (5, 999, False), (5, 1000, True), (15, 2999, False), (15, 3000, True):
        c = checker(opened={1: {"after": opened}}, owner={3: 1}, ledger=Some(epochs=[Some(number=0, after=0, window=2000), Some(number=1, after=10, window=6000)]))
        assert c.lapsed({"shown": 0, "honours": (3, 1), "after": 20}, [Some(verdict="not_owed", outcome=Some(time=waited))]) == right, (opened, waited)


def put_off():
    """A fault lasts from 10 s to 20 s, and orders to recover are drafted at 30 s and 40 s."""
    c = checker(events={"fault": [{"t": 10}], "whole": [{"t": 20}], "recover": [{"t": 30}, {"t": 40}]})
    for what, t, right in ("not yet", 5, []), ("not yet", 15, ["not_cleared"]), ("not yet", 25, []), ("refused", 35, []), ("refused", 45, ["superseded"]):
        assert [code for code in ("not_cleared", "superseded", "not_allowed") if c.put_off({"is": what, "t": t, "why": f'"{code}"'})] == right, (what, t)


def budget():
    """A device signs a sync that uses 1 MiB each second. The second is recorded twice."""
    c = checker(signed=defaultdict(list, {("sync", 1): [{"t": t, "hash": t, "size": (1 << 20) - 128} for t in (1, 2, 2, 3)]}))
    assert [c.over_budget({"t": t}, 1, "sync") for t in (2, 3)] == [False, True]
    assert not c.over_budget({"t": 3}, 2, "sync") and not c.over_budget({"t": 3}, 1, "receipt")


def charged() -> None:
    """From 10 s to 20 s, node a lies about snapshots. At 15 s another names it, or node b, and its log says why."""
    for name, kinds, right in ("a", ["catch_up"], True), ("a", ["catch_up", "equivocation"], False), ("a", [], False), ("b", ["catch_up"], False):
        c = checker(went_back=check.NEVER, starts={0: [{"t": 0}]}, events={
            "twinned": [], "lying": [{"t": 10, "name": "a"}], "whole": [{"t": 20}], "charged": [{"t": 19, "node": 0, "name": name, "kind": kind} for kind in kinds],
            "status": [{"t": 15, "sent": 15, "node": 0, "reply": {"health": {"liars": [name]}}}]})
        c.named_liars()
        assert bool(c.broken) != right, (name, kinds, c.broken)


def same_clock() -> None:
    """A process that maps a clock's file, as the build `clocks` does, lives through a new clock of the same name."""
    with tempfile.TemporaryDirectory() as folder:
        clock = clocks.Clock(path := Path(folder, "node.clock"))
        if not (reader := os.fork()):
            clock.set(1)
            while clock.shared[0] != 2:
                pass
            os._exit(0)
        while not clock.shared[0]:
            pass
        for _ in range(5000):
            clock = clocks.Clock(path)
        began_at = clock.shared[:]
        clock.set(2)
        assert (ended := os.waitstatus_to_exitcode(os.waitpid(reader, 0)[1])) == 0, ended
        assert began_at == bytes(8), began_at


def blind() -> None:
    """A true record of a move-in passes. One that is false fails, and so does one that gives a forgery nothing to work on."""
    true = {"answer": {}, "repeats": [{"error": "already_imported"}], "sums": [0], "before": {"accounts": 1}, "after": {"accounts": 3},
            "balances": {"a": 5, "b": -5}, "listed": [{"member_no": "a", "balance": 5}, {"member_no": "b", "balance": -5}]}
    assert not list(books.wrong_in("move", true))
    assert "balances of the file" in next(books.wrong_in("move", true | {"balances": {"a": -5, "b": 5}}))
    assert "BLIND" in next(books.wrong_in("move", true | {"repeats": []}))


def village() -> None:
    """A stall takes 5 from a cheat, sends a parcel, and pays 2 back. The true record passes, so each rule has caught its forgeries of it."""
    sale, change = {"from": "c", "to": "s", "amount": 5, "device": 2, "seq": 1}, {"from": "s", "to": "c", "amount": 2, "device": 1, "seq": 1}
    lines, kinds = [sale | {"confirmed": 1000}, change | {"confirmed": 4000}], ["good", *carried.REFUSALS]
    opened = {"what": "open", "end": 2, "asked": 1, "forgotten": 0, "expires": 1 + carried.LIFETIME, "file": "reply", "kind": "good"}
    told = [opened | {"said": {"remaining": 5, "confirmed": 0, "receipts_paid": [sale]}}, {"what": "pay", "end": 3, "amount": 2, "said": {"remaining": 3}},
            opened | {"end": 5, "said": {"remaining": 3, "confirmed": 1}}, *(opened | {"kind": kind, "said": {"error": "not_yours"}} for kind in carried.BAD_REPLIES)]
    stall = {"account": "s", "device": 1, "limit": 0, "cheats": False, "told": told, "lines": lines, "view": {"balance": 3, "devices": [{"key": "aa11"}]},
             "received": [sale | {"progress": "confirmed"}], "last": {"remaining": 3, "saved": 1, "confirmed": 1, "receipts_waiting": 0, "last_seen": {"balance": 3}}}
    cheat = {"account": "c", "device": 2, "limit": 5, "cheats": True, "lines": list(lines), "view": {"balance": -3, "devices": [{"key": "bb22", "barred": "forked"}]}}
    fates = [{}, *({"error": min(codes)} for codes in carried.REFUSALS.values())]
    true = {"devices": [stall, cheat], "payments": [sale | {"ref": "cc33", "taken": {"progress": "saved"}}, change | {"ref": "dd44", "taken": False}],
            "deliveries": [{"kinds": kinds, "said": {"parcels": fates}, "rough": False}], "files": ["0123"], "sizes": [9, 9, 9], "trips": [True, True],
            "faults": list(carried.FAULTS), "lies": dict.fromkeys(carried.LIES, 1), "handover": {}}
    assert not (wrong := list(books.wrong_in("village", true))), wrong
    told[2]["expires"] -= 2
    assert "took the expires" in next(books.wrong_in("village", true))


globals()[sys.argv[1]]()
