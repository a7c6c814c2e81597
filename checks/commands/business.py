#!/usr/bin/env python3
"""Moves a cooperative in and runs businesses on it, while nodes fail and commands are killed, and holds what each was told to the statements. See README.md."""

import base64
import contextlib
import csv
import itertools
import json
import os
import re
import signal
import sys
import time
import urllib.request
from collections import Counter
from datetime import date, timedelta
from typing import Iterator, Sequence

sys.dont_write_bytecode = True  # leave nothing beside the sources

import books
import losses
import tills
from firm import NOBODY, Firm
from losses import STEWARDS
from run import CHARTER, NODES, PATIENCE, meanwhile, money
from service import Service

NOTES = "одиннадцать банок мёда и дюжина яиц", "蜂蜜十一瓶と卵一ダース、配達込み", "eleven jars of honey, and a dozen eggs"


class Story(tills.Story):
    @contextlib.contextmanager
    def weather(self) -> Iterator[None]:
        """Two nodes lie, any may fail, and three commands in ten are killed. At the end the liars deliver all that they have held back."""
        w, dice = self.w, type(self.dice)(self.dice.random())
        kinds = itertools.cycle(dice.sample(["kill", "restart", "pause", "cut"], 4))

        def fault() -> None:
            w.fault(dice, next(kinds))
            time.sleep(dice.uniform(2, 5))

        def rough(on: bool) -> None:
            w.rough, w.deadline = on, time.time() + PATIENCE
            for liar in w.liars:
                liar.lying = on

        rough(True)
        with meanwhile(w, fault):
            yield
        rough(False)
        w.await_ready()
        for liar in w.liars:
            liar.deliver(everything=True)

    def cut_off(self, args: list[str]) -> dict:
        """Kills a command a little later each time, until it answers."""
        wait = 0.004
        while (said := self.w.run(args, kill_after=wait)) is None and wait < 1:
            wait *= 1.3
        return said if said and said.get("error") != "unavailable" else self.insist(args)

    def table(self, rows: Sequence[tuple]) -> str:
        with open(self.w.path(name := self.fresh("table") + ".csv"), "w", newline="") as file:
            csv.writer(file).writerows(rows)
        return name

    def noise(self, rows: int) -> str:
        """A batch of payments of 0.01, whose notes cannot be packed."""
        return self.table([("account", "amount", "ref")] + [(self.bystander, "0.01", base64.b64encode(self.dice.randbytes(24)).decode()) for _ in range(rows)])

    def paid_just(self, account: str, meant: list[tuple[str, int]]) -> Iterator[str]:
        got = Counter((line["to"], line["amount"]) for line in self.lines(account) if line["kind"] == "spend" and line["from"] == account)
        if got != Counter(meant):
            yield f"account {account} has not paid {Counter(meant) - got}, and has paid {got - Counter(meant)} too"

    def move_in(self) -> Iterator[str]:
        """An import of five parts is cut off again and again. The same members then come in another order, with and without their old numbers, and the books are exported."""
        w, debts, sums = self.w, [self.dice.randint(1, 400_00) for _ in range(900)], set()
        balances = {f"A{i}": x for i, x in enumerate(self.dice.sample(debts + [-x for x in debts], 1800))}
        head, rows = ("member_no", "name", "balance", "limit"), [(no, f"Mover {no}", "-" * (x < 0) + money(abs(x)), "400") for no, x in balances.items()]
        if (said := w.run(["account", "import", self.table([head] + rows[1:]), "--members", str(len(rows) - 1), *STEWARDS])).get("error") != "bad_csv":
            yield f"balances that do not add up get {said}"

        def watch() -> None:
            sums.add(self.insist(["overview", *STEWARDS]).get("sum", 0))
            time.sleep(0.1)

        before, counted = w.must(["overview", *STEWARDS]), ["--members", str(len(rows))]
        with self.weather(), meanwhile(w, watch):
            done = self.cut_off(["account", "import", self.table([head] + rows), *counted, *STEWARDS])
        repeats = [w.run(["account", "import", self.table(again), *counted, "--namesakes", *STEWARDS])
                   for again in ([head] + rows[::-1], [row[1:] for row in [head] + rows[::-1]])]
        yield from books.wrong_in("move", {"balances": balances, "answer": done, "repeats": repeats, "sums": list(sums), "before": before, "after": w.must(["overview", *STEWARDS]),
                                           "listed": w.must(["account", "list", "Mover", "--limit", "0", *STEWARDS])["accounts"]})
        w.must(["export", "--from", str(date.today() - timedelta(2)), "period.journal", *STEWARDS])
        w.must(["verify", *CHARTER, "period.journal"])

    def firms(self) -> Iterator[str]:
        """Three firms do all their business at once, until every kind of fault has come twice."""
        firms, faults = [Firm(self, f"firm{i}") for i in range(3)], len(self.w.record["faults"])
        with self.weather(), meanwhile(self.w, *(job for firm in firms for job in firm.jobs())):
            self.until("the firms to do everything", lambda: len(self.w.record["faults"]) > faults + 8 and all(firm.has_done_everything() for firm in firms))
        yield from self.audit(firms)

    def audit(self, firms: list[Firm]) -> Iterator[str]:
        for firm in firms:
            self.w.deadline = time.time() + PATIENCE
            record = self.w.record["final"][firm.name] = firm.close_books()
            print(f"{firm.name}: " + ", ".join(f"{len(record[key])} {key}" for key in ("named", "bills", "orders", "events")) + f", and {firm.service.kills} kills of its service")
            yield from books.wrong_in("firm", record)

    def names_and_batches(self) -> Iterator[str]:
        """Each payment and batch is killed until it answers, run again after a sync, and tried with other content."""
        (account, folder), payees, meant = self.payer(), [self.open(0)[0] for _ in range(3)], []
        pay = ["pay", "--device", folder]
        with self.weather():
            for week in range(6):
                rows = [(self.dice.choice(payees), self.dice.randint(1, 9)) for _ in range(self.dice.choice([2, 400]) if week % 2 else 1)]
                meant += rows
                same, other = ([*pay, "--id", f"week {week}", *(["--batch", self.table([("account", "amount")] + [(to, money(x + more)) for to, x in rows])]
                                                                if week % 2 else [rows[0][0], money(rows[0][1] + more)])] for more in (0, 1))
                first = self.cut_off(same)
                self.insist(["sync", "--device", folder])
                if "error" in first or not (again := self.insist(same)).get("repeated") or any(again.get(key) != first.get(key) for key in ("seq", "payments", "total")):
                    yield f"{same} said {first}, and did not say so again"
                if (said := self.insist(other)).get("error") != "name_used":
                    yield f"other content under a used name gets {said}"
            for code, last in ("over_grant", "9000"), ("bad_csv", "ten"):
                if (said := self.insist([*pay, "--id", code, "--batch", self.table([("account", "amount"), (payees[0], "1"), (payees[1], last)])])).get("error") != code:
                    yield f"a batch that must fail with {code} gets {said}"
        self.w.must(["sync", "--device", folder])
        yield from self.paid_just(account, meant)

    def standing_orders(self) -> Iterator[str]:
        """Of five orders, one is due, one is due later, one is cancelled, one is too dear and one bounces. Every sync is killed until it answers."""
        w, (account, folder), landlord = self.w, self.payer(), self.open(0)[0]
        for name, *rest in ("due", landlord, "4"), ("later", "--first", str(date.today() + timedelta(3)), landlord, "5"), ("cancelled", landlord, "6"), ("too dear", landlord, "9000"), (
                "bounces", NOBODY, "7"):
            w.must(["standing", "add", "--device", folder, "--id", name, "--every", "week", *rest])
        w.must(["standing", "cancel", "--device", folder, "cancelled"])
        with self.weather():
            for _ in range(2):
                self.cut_off(["sync", "--device", folder])
        said = w.must(["sync", "--device", folder])
        if sorted(x["id"] for x in said.get("standing_unpaid", ())) != ["bounces", "too dear"]:
            yield f"two orders were not paid, and the sync says {said}"
        yield from self.paid_just(account, [(landlord, 4_00)] + [(NOBODY, 7_00) for line in self.lines(account) if line["kind"] == "bounce"][:1])

    def bookkeeper(self) -> Iterator[str]:
        """A bookkeeper follows a statement by its cursor while payments with long notes come in, and is then dismissed."""
        w, (shop, recovery), payer, cursor, made = self.w, self.open(100_00), self.payer()[1], "", []
        read: list[dict] = []
        till, key = self.add_device(shop, recovery)[0], [*CHARTER, "--bookkeeper", "books.key"]
        w.must(["bookkeeper", "appoint", *recovery, "--new", "books.key"])
        with self.weather():
            for amount, note in enumerate(NOTES * 2, 1):
                made.append((amount, note))
                if not tills.good(said := self.show(till, w.must(["pay", "--device", payer, shop, money(amount), "--ref", note]))) or note not in said.values():
                    yield f"the till says of a receipt with the note `{note}`: {said}"
                self.insist(["sync", "--device", *([till, "--hand-in"] if amount % 2 else [payer])])
                page = self.insist(["statement", *key, "--after", cursor])
                cursor, read = page["cursor"], read + (page["entries"] or [])
        read += w.must(["statement", *key, "--after", cursor])["entries"] or []
        if len(read) != len(made) or any(line["amount"] != amount or note not in line.values() for line, (amount, note) in zip(read, made)):
            yield f"the bookkeeper read {read}, for {made}"
        for args in ["statement", *key, "--account", self.bystander], ["account", "pause", *CHARTER, "--recovery", "books.key", "--account", shop]:
            if "error" not in (said := self.insist(args)):
                yield f"the bookkeeper could run {args}: {said}"
        w.must(["bookkeeper", "dismiss", "--device", till])
        if "error" not in (said := self.insist(["balance", *key])):
            yield f"a dismissed bookkeeper read {said}"

    def held_appointment(self) -> Iterator[str]:
        """A bookkeeper's appointment is held up on its way, and run again. What that says of the key must stay true once the first arrives."""
        w, appoint = self.w, ["bookkeeper", "appoint", *self.open(0)[1], "--new", "held.key"]
        with w.withheld():
            w.run([*appoint, "--timeout", "3s"])
        said = self.cut_off(appoint)
        for front in w.fronts:
            front.deliver(everything=True)
        if "error" in (read := self.insist(["balance", *CHARTER, "--bookkeeper", "held.key"])) or "error" in said:
            yield f"run again, the appointment says {said}, and its key then reads {read}"

    def staff_till(self) -> Iterator[str]:
        """An account pays wages, is paid some and makes a sale, and its till for staff then asks for all that it can."""
        w, (shop, recovery), customer = self.w, self.open(500_00), self.payer()[1]
        office, staff = self.add_device(shop, recovery)[0], ["--device", self.fresh("staff") + "x"]
        w.must(["device", "add", *recovery, *staff, "--receive-only"])
        w.must(["pay", "--device", office, self.bystander, "77.31", "--ref", "secret wages", "--fetch"])
        w.must(["pay", "--device", customer, w.must(["request", "--device", office, "4.20"])["request"], "--fetch"])
        w.must(["pay", "--device", customer, shop, "3.17", "--ref", "secret wages", "--fetch"])
        with self.weather():
            for folder in office, customer:
                self.insist(["sync", "--device", folder])
            self.insist(["sync", *staff])
        told = {what: w.run([what, *staff]) for what in ("sync", "status", "payments", "balance", "statement")}
        if [line["amount"] for line in told["statement"].get("entries") or ()] != [4_20] or "error" not in told["balance"] or re.search(
                r"secret wages|: -?(7731|6994)\b", json.dumps(told)):
            yield f"a till for staff was told {told}"
        if "error" not in (said := w.run(["pay", *staff, self.bystander, "1", "--fetch"])):
            yield f"a till for staff could pay: {said}"

    def links(self) -> Iterator[str]:
        """Two devices of one account open each bill's link in turn, while two nodes are down."""
        w, (shop, till), (account, recovery) = self.w, self.member(), self.open(500_00)
        phones = [self.add_device(account, recovery)[0] for _ in range(2)]
        for node in (down := self.dice.sample(range(NODES), 2)):
            w.stop(node)
        for amount in range(1, 9):
            link = w.must(["request", "--device", till, money(amount), "--link", "--wallet", "https://wallet.example/"])["link"]
            first, second = (w.run(["pay", "--device", phone, link, "--fetch"]) for phone in self.dice.sample(phones, 2))
            if "error" in first or second.get("error") != "already_paid":
                yield f"one device says {first}, and the other {second}"
        yield from self.paid_just(account, [(shop, amount) for amount in range(1, 9)])
        for node in down:
            w.start(node)
        w.await_ready()

    def web_shop(self) -> Iterator[str]:
        """The service is killed every second or two. Bills are paid from afar, by receipt or never, and some are refunded."""
        w, (shop, folder), (customer, phone), states = self.w, self.payer(), self.payer(), {}
        meant: list[tuple[str, int]] = []

        def crash() -> None:
            time.sleep(self.dice.uniform(0.1, 2))
            service.kill()
            service.start()

        def told() -> dict[str, str]:
            return {e["data"]["id"]: e["data"]["state"] for e in service.events if e["type"].startswith("bill.") and e["type"] != "bill.open"}

        with contextlib.closing(Service(w, folder)) as service:
            with self.weather(), meanwhile(w, crash, service.poll):
                for i in itertools.takewhile(lambda i: i < 40 or service.kills < 20, itertools.count()):
                    order, how = {"id": f"order-{i}", "amount": 1 + i % 50, "note": self.dice.choice(NOTES)}, ("open", "afar", "receipt", "refunded")[i % 4]
                    bill = service.must("bills", order)
                    if how == "open":
                        continue
                    paid, states[bill["id"]] = w.must(["pay", "--device", phone, bill["link" if how == "afar" else "request"]]), "refunded" if how == "refunded" else "confirmed"
                    if how == "afar":
                        w.run(["sync", "--device", phone, "--timeout", "1s"])
                    elif (said := service.call("receipts", {"receipt": paid["receipt"], "bill": bill["id"]})).get("outcome") != "good" and said.get("error") != "already_received":
                        yield f"the service says of an honest receipt: {said}"
                    if how == "refunded":
                        service.must("refunds", {"id": f"refund-{i}", "payment": service.must("bills/" + bill["id"])["payments"][0]["id"]})
                        service.must("payments", {"id": f"fee-{i}", "to": self.bystander, "amount": 3})
                        meant += (customer, bill["asked"]), (self.bystander, 3)
            w.must(["sync", "--device", phone])
            self.until("the events to tell of every bill and payment", lambda: not service.poll() and told() == states and len(
                {e["data"]["id"] for e in service.events if e["type"] == "outgoing.confirmed"}) == len(meant))
            self.until("every event to reach the webhook", lambda: all(service.hooks.get(e["id"]) == e for e in service.events))
            if len({e["id"] for e in service.events}) < len(service.events) or len({(e["type"], json.dumps(e["data"])) for e in service.events}) < len(service.events):
                yield "an event came twice after one cursor"
            bills = [service.must("bills/" + name) for name in states]
            if wrong := [x for x in bills if x["state"] != states[x["id"]] or x["confirmed"] != x["asked"]]:
                yield f"the events said otherwise of {wrong}"
            if "error" not in (said := service.call("payments", {"id": "theft", "to": customer, "amount": 1}, token="wrong")):
                yield f"a wrong token gets {said}"
        yield from self.paid_just(shop, meant)
        yield from self.paid_just(customer, [(shop, x["asked"]) for x in bills])

    def lost_table(self) -> Iterator[str]:
        """A shop loses its table twice, and is paid before, meanwhile and afterwards. Its bills and its cursor must last, and no payment may come under a second id."""
        w, (shop, folder), phones = self.w, self.payer(), [self.payer()[1] for _ in range(2)]

        def pay(amount: int, phone: str = phones[0]) -> None:
            w.must(["pay", "--device", phone, links[amount]])
            self.spend(phone, shop, amount)
            w.must(["sync", "--device", phone])

        def heard(kind: str, key: str) -> list[int]:
            return sorted({e["id"]: e["data"][key] for e in service.events if e["type"] == kind}.values())

        with contextlib.closing(Service(w, folder)) as service:
            orders = [{"id": f"order-{amount}", "amount": amount} for amount in range(11, 17)]
            links = {order["amount"]: service.must("bills", order)["link"] for order in orders}
            pay(11)
            for amount in 12, 13:
                self.until("the last payment's event", lambda: not service.poll() and amount - 1 in heard("incoming.confirmed", "amount"))
                service.kill()
                os.remove(w.path(folder + "/sales.db"))
                pay(amount)
                service.start()
            pay(14)
            pay(11, phones[1])
            self.until("an event for each payment", lambda: not service.poll() and len(heard("incoming.confirmed", "amount")) >= 5)
            told = [heard("incoming.confirmed", "amount"), heard("bill.confirmed", "asked"), heard("bill.overpaid", "excess"), len(heard("events.lost", "why"))]
            if told != [[11, 11, 12, 13, 14]] * 2 + [[11], 0]:
                yield f"after its table was lost, the shop was told {told}: {service.events}"
            again = [service.must("bills", order) for order in orders]
            if [(bill.get("repeated"), bill["confirmed"]) for bill in again] != [(True, amount) for amount in (22, 12, 13, 14, 0, 0)]:
                yield f"after its table was lost, the same orders get {again}"

    def seated(self) -> list[int]:
        """The nodes at which a device waits."""
        def count(node: int) -> int:
            address = json.loads(self.w.read(f"node{node}/config.json"))["listen"]["admin"]
            with contextlib.suppress(OSError), urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics", timeout=1) as page:
                return sum(map(int, re.findall(r"^tallyline_seated\S* (\d+)", page.read().decode(), re.M)))
            return 0
        return [node for node in range(NODES) if count(node)]

    def lobby(self) -> Iterator[str]:
        """In a rush, a till waits at a node. That one crashes, and the next hangs for good. The till must hear of its receipts once the rush ends."""
        w, (shop, till), payer, crowd = self.w, self.member(), self.payer()[1], [self.payer()[1] for _ in range(20)]
        wages, answers, rounds = self.table([("account", "amount")] + [(self.bystander, "0.01")] * 500), [], []

        def hand_in(folder: str) -> None:
            began = time.time()
            w.run(["pay", "--device", folder, "--batch", wages, "--id", self.fresh("rush ")])
            rounds.append(w.must(["sync", "--device", folder]))
            time.sleep(max(0, began + 1.5 - time.time()))

        def wait() -> None:
            """A sync that comes while there is no rush ends at once, so the till then makes another sale."""
            if not hung:
                self.show(till, self.spend(payer, shop, 1))
                answers.append(w.run(["sync", "--device", till, "--wait"]))
            time.sleep(0.5)

        hung: list[int] = []
        with contextlib.ExitStack() as waiting:
            with meanwhile(w, *(lambda folder=folder: hand_in(folder) for folder in crowd)):
                self.until("a rush", lambda: len(rounds) > 2 * len(crowd))
                waiting.enter_context(meanwhile(w, wait))
                w.stop(crashed := self.until("the till to wait at a node", self.seated)[0])
                w.start(crashed)
                hung += self.until("the till to wait at another node", self.seated)[:1]
                w.nodes[hung[0]].send_signal(signal.SIGSTOP)
            ended = time.time()
        w.nodes[hung[0]].send_signal(signal.SIGCONT)
        if time.time() > ended + 70 + 30:  # its longest stay at one node, and a sync's timeout
            yield f"the till heard {time.time() - ended:.0f} s after the rush had ended"
        if wrong := [said for said in answers if not said or said.get("receipts_waiting", 1) or len(said.get("receipts_paid", ())) != 1]:
            yield f"`sync --wait` ended with {wrong}"
        if len(self.lines(shop)) != len(answers):
            yield f"the till was told of {len(answers)} payments, and has {self.lines(shop)}"
        w.await_ready()


if __name__ == "__main__":
    sys.exit(losses.main(Story, ["move_in", "firms", "names_and_batches", "standing_orders", "bookkeeper", "held_appointment", "links", "web_shop", "lobby", "staff_till", "lost_table"]))
