"""A business at work: it pays wages and rent, and bills and refunds a customer. It writes down what it meant and what it was told, for books.py to judge."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from typing import TYPE_CHECKING, Callable

import judge
from run import PATIENCE, Person, Stuck, money
from service import Service

if TYPE_CHECKING:
    from business import Story

NOBODY = "99999920"  # a number that is well formed, and no member's
WAYS = "open", "afar", "receipt", "parts", "short", "twice", "discounted", "refunded"  # what becomes of a bill


class Firm(Person):
    """Its commands and its service share one folder. Its two customers have a device each."""

    def __init__(self, story: "Story", name: str) -> None:
        super().__init__(story.w, name)
        self.story, self.program = story, os.path.join(story.w.bin, "tallyline")
        self.numbers: dict[str, int] = {}  # of its devices, by their folders
        (self.account, self.office), *self.customers = [self.member() for _ in range(3)]
        self.staff = [self.open(0)[0] for _ in range(3)]
        self.named: list[dict] = []
        self.bills: list[dict] = []
        self.orders: list[dict] = []
        self.service = Service(self.w, self.office)

    def member(self) -> tuple[str, str]:
        account, recovery = self.open(90_000_00)
        folder, number = self.add_device(account, recovery)
        self.numbers[folder] = number
        self.w.must(["sync", "--device", folder, "--want", "50000"])
        return account, folder

    def jobs(self) -> list[Callable[[], object]]:
        return [self.pay_wages, self.sell, self.add_order, self.sync_some, self.crash, self.service.poll]

    def has_done_everything(self) -> bool:
        return len(self.bills) > 2 * len(WAYS) and len(self.orders) > 4 and self.service.kills > 4 and sum(len(x["rows"]) > 1 for x in self.named) > 2

    def ask(self, command: str, folder: str, *args: str) -> dict:
        """Runs a command again, as the manual advises, until it answers."""
        while time.time() < self.w.deadline:
            said = self.w.run([*command.split(), "--device", folder, *args], program=self.program, kill_after=self.kill_after())
            if said is not None and said.get("error") not in judge.NO_ANSWER:
                return said
        raise Stuck(f"{command} {args} on {folder} was never answered")

    def name_payment(self, account: str, rows: list[tuple[str, int, str]], pay: Callable[[int], dict]) -> dict:
        """Pays under a name, repeats that, and tries the name with a unit more. A row's reference is empty if the device chooses it."""
        first = pay(0)
        self.named.append({"account": account, "rows": rows, "answers": [first, pay(0)], "others": [pay(1)], "pay": pay})
        return first

    def repeat(self, payment: dict) -> None:
        payment["answers"].append(payment["pay"](0))
        payment["others"].append(payment["pay"](1))

    def pay_wages(self) -> None:
        name = self.fresh("wages-")
        rows = [(self.dice.choice(self.staff), self.dice.randint(1, 9), name) for _ in range(self.dice.choice([1, 1, 2, 30]))]

        def pay(more: int) -> dict:
            lines = [(to, money(amount + more), ref) for to, amount, ref in rows]
            what = ["--batch", self.story.table([("account", "amount", "ref"), *lines])] if len(rows) > 1 else [*lines[0][:2], "--ref", name]
            return self.ask("pay", self.office, "--id", name, *what)

        self.name_payment(self.account, rows, pay)
        self.repeat(self.dice.choice(self.named))
        time.sleep(1)

    def pay_bill(self, bill: dict, customer: int, amount: int, shown: bool) -> str:
        """Returns the payment's id."""
        (account, phone), name, link = self.customers[customer], self.fresh("purchase-"), bill["answers"][0]["link"]

        def pay(more: int) -> dict:
            return self.ask("pay", phone, "--id", name, *([self.account, money(amount + more)] if more else [link, money(amount), *["--part"] * (amount < bill["asked"])]))

        if "error" in (paid := self.name_payment(account, [(self.account, amount, "")], pay)):
            raise Stuck(f"{bill['id']} could not be paid: {paid}")
        bill["payments"].append({"id": f"{self.numbers[phone]}:{paid['seq']}", "amount": amount})
        if shown and paid.get("receipt"):
            self.service.call("receipts", {"receipt": paid["receipt"], "bill": bill["id"]})
        return bill["payments"][-1]["id"]

    def refund(self, bill: dict, payment: str, amount: int) -> None:
        name = self.fresh("refund-")
        while not self.service.must("bills/" + bill["id"])["paid"]:
            self.ask("sync", self.customers[0][1])
        self.name_payment(self.account, [(self.customers[0][0], amount, "")], lambda more: self.service.call("refunds", {"id": name, "payment": payment, "amount": amount - more}))
        bill["refunded"] += amount

    def sell(self) -> None:
        way, asked = WAYS[len(self.bills) % len(WAYS)], self.dice.randint(2_00, 9_00)
        order = {"id": self.fresh("order-"), "amount": asked}
        bill = {"id": order["id"], "asked": asked, "payments": [], "refunded": 0, "answers": [self.service.must("bills", order)]}
        for i, amount in enumerate({"open": [], "parts": [1_00, asked - 1_00], "short": [1_00], "twice": [asked, asked]}.get(way, [asked])):
            payment = self.pay_bill(bill, i if way == "twice" else 0, amount, way == "receipt" or way != "afar" and self.dice.random() < 0.5)
        if way in ("discounted", "refunded"):
            self.refund(bill, payment, asked if way == "refunded" else 50)
        self.bills.append(bill)

    def add_order(self) -> None:
        """Each is yearly, so that no run sees a second day of one."""
        kind, name = ("due", "later", "bounces")[len(self.orders) % 3], self.fresh("rent-")
        to, amount = NOBODY if kind == "bounces" else self.dice.choice(self.staff), 10_00 + len(self.orders)
        if len(self.orders) < 30:
            first = ["--first", str(date.today() + timedelta(3))] * (kind == "later")
            said = self.ask("standing add", self.office, "--id", name, "--every", "year", "--ref", name, *first, to, money(amount))
            self.orders.append({"id": name, "kind": kind, "to": to, "amount": amount, "answer": said})
        time.sleep(3)

    def sync_some(self) -> None:
        self.w.run(["sync", "--device", self.dice.choice([self.office, *dict(self.customers).values()]), "--timeout", "2s"], program=self.program, kill_after=self.kill_after())
        time.sleep(0.5)

    def crash(self) -> None:
        time.sleep(self.dice.uniform(1, 6))
        self.service.kill()
        self.service.start()

    def update(self, program: str) -> None:
        """Installs another build. No job may be running."""
        self.service.kill()
        self.program = self.service.program = program
        self.service.start()

    def repeat_all(self, account: str) -> None:
        """A longer run has more names, so the limit is on each and not on them all."""
        for payment in (payment for payment in self.named if payment["account"] == account):
            self.w.deadline = (start := time.time()) + PATIENCE
            self.repeat(payment)
            if time.time() > start + 30:
                raise Stuck(f"with no fault, {payment['rows'][:3]} took {time.time() - start:.0f} s to repeat")

    def close_books(self) -> dict:
        """Returns the record, once the faults and the jobs have ended. Every name and every bill's id is tried once more."""
        service = self.service
        for folder in *dict(self.customers).values(), self.office, self.office:
            self.ask("sync", folder, "--hand-in")
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.repeat_all, {payment["account"] for payment in self.named}))
        for bill in self.bills:
            bill["answers"].append(service.must("bills", {"id": bill["id"], "amount": bill["asked"]}))
        while (service.poll() or not service.hooks.keys() >= {e["id"] for e in service.events}) and time.time() < self.w.deadline:
            pass
        followed, service.events, service.cursor = service.events, [], ""
        while service.poll():
            pass
        service.close()
        return {"account": self.account, "named": [{**x, "pay": None} for x in self.named], "bills": self.bills, "orders": self.orders,
                "listed": self.ask("standing list", self.office)["standing"], "followed": followed, "events": service.events, "hooks": list(service.hooks.values()),
                "statements": {account: self.story.lines(account) for account in (self.account, *dict(self.customers), *self.staff)}}
