"""Holds the records of firms, of a move-in and of an upgrade to the final statements. Each rule yields what is wrong, and must catch each of its forgeries."""

from collections import Counter, defaultdict
from typing import Callable, Iterator

from judge import bump, catches

Rule = Callable[[dict], Iterator[str]]
Forgery = Callable[[dict], object]
RULES: dict[str, list[tuple[Rule, tuple[Forgery, ...]]]] = defaultdict(list)


def rule(kind: str, *forgeries: Forgery) -> Callable[[Rule], None]:
    return lambda f: RULES[kind].append((f, forgeries))


def wrong_in(kind: str, record: dict) -> Iterator[str]:
    for f, forgeries in RULES[kind]:
        name, wrong = f.__name__.replace("_", " "), list(f(record))
        yield from (f"{name}: {text}" for text in wrong[:5])
        yield from (f"{name}: BLIND to its forgery {i}" for i, forge in enumerate(forgeries, 1) if not catches(f, forge, record, wrong))


def spends(r: dict, account: str) -> list[dict]:
    return [line for line in r["statements"][account] if line["kind"] == "spend" and line["from"] == account]


def line_of(r: dict, ref: str) -> dict:
    return next(line for line in spends(r, r["account"]) if line.get("ref", "").startswith(ref))


def a_refund(r: dict) -> dict:
    return next(line for line in spends(r, r["account"]) if line.get("refund"))


def own(r: dict) -> list[dict]:
    return r["statements"][r["account"]]


def bill_in(r: dict, state: str) -> dict:
    return next(bill for bill in r["bills"] if bill["answers"][-1]["state"] == state)


def order_of(r: dict, kind: str) -> dict:
    return next(order for order in r["orders"] if order["kind"] == kind)


def event_of(r: dict, kind: str) -> dict:
    return next(e for e in r["events"] if e["type"] == kind)


def events_of(events: list[dict], bill: dict) -> list[dict]:
    return [e for e in events if e["type"].startswith("bill.") and e["data"]["id"] == bill["id"]]


def without(r: dict, gone: list[dict]) -> None:
    r["events"] = [e for e in r["events"] if e not in gone]


@rule("firm", lambda r: own(r).append(line_of(r, "wages-")), lambda r: own(r).remove(line_of(r, "wages-")), lambda r: bump(line_of(r, "wages-"), "amount"),
      lambda r: own(r).append(a_refund(r)), lambda r: own(r).remove(a_refund(r)), lambda r: line_of(r, "wages-").update(ref="wages-0"))
def each_row_payment_and_refund_is_paid_once(r: dict) -> Iterator[str]:
    for account in r["statements"]:
        meant = Counter(row for x in r["named"] if x["account"] == account for row in x["rows"])
        got = Counter((line["to"], line["amount"], ref * ref.startswith("wages-")) for line in spends(r, account) if not (ref := line.get("ref", "")).startswith("rent-"))
        if got != meant:
            yield f"account {account} has not paid {meant - got}, and has paid {got - meant} too"


@rule("firm", lambda r: r["statements"][line_of(r, "wages-")["to"]].pop())
def each_payee_has_what_was_paid(r: dict) -> Iterator[str]:
    def told(side: str) -> Counter:
        return Counter(tuple(line.get(key) for key in ("from", "to", "amount", "device", "seq", "ref")) for account, lines in r["statements"].items() for line in lines
                       if line["kind"] == "spend" and line[side] == account and line["to"] in r["statements"])
    yield from (f"only one side has {line}" for line in (told("from") - told("to")) + (told("to") - told("from")))


@rule("firm", lambda r: r["named"][0]["answers"][-1].pop("repeated"), lambda r: r["named"][0]["others"][-1].pop("error"),
      lambda r: bump(next(x["answers"][-1] for x in r["named"] if len(x["rows"]) == 1), "seq"),
      lambda r: next(x["answers"][-1] for x in r["named"] if len(x["rows"]) > 1)["payments"].pop())
def a_name_has_one_answer(r: dict) -> Iterator[str]:
    for x in r["named"]:
        by_seq = {line["seq"]: (line["to"], line["amount"]) for line in spends(r, x["account"])}
        seqs = [[p.get("seq") for p in said.get("payments", [said])] for said in x["answers"]]
        if any(other != seqs[0] for other in seqs) or [by_seq.get(seq) for seq in seqs[0]] != [row[:2] for row in x["rows"]]:
            yield f"{x['rows'][:3]} were answered as the entries {seqs}: {str(x['answers'])[:600]}"
        if not all(said.get("repeated") for said in x["answers"][1:]):
            yield f"a repeat of {x['rows'][:3]} was answered as new"
        yield from (f"other content under the name of {x['rows'][:3]} gets {said}" for said in x["others"] if said.get("error") != "name_used")


@rule("firm", lambda r: own(r).append(line_of(r, order_of(r, "due")["id"])), lambda r: own(r).remove(line_of(r, order_of(r, "due")["id"])),
      lambda r: order_of(r, "due").update(kind="later"), lambda r: r["listed"].pop(), lambda r: next(x for x in r["listed"] if x.get("why")).pop("why"))
def a_standing_order_pays_its_day_once(r: dict) -> Iterator[str]:
    listed = {x["id"]: x for x in r["listed"]}
    for order in r["orders"]:
        paid = [(line["to"], line["amount"]) for line in spends(r, r["account"]) if line.get("ref") == order["id"]]
        if paid != [(order["to"], order["amount"])] * (order["kind"] != "later"):
            yield f"{order} has paid {paid}"
        if order["id"] not in listed or listed[order["id"]].get("why") != {"bounces": "bounced"}.get(order["kind"]):
            yield f"{order} is listed as {listed.get(order['id'])}"


def state_of(bill: dict) -> str:
    paid = sum(p["amount"] for p in bill["payments"])
    return "open" if not paid else "refunded" if bill["refunded"] == paid else "partial" if paid < bill["asked"] else "confirmed"


@rule("firm", lambda r: bill_in(r, "open")["answers"][-1].update(state="confirmed"), lambda r: bill_in(r, "confirmed")["answers"][-1].update(state="open"),
      lambda r: bill_in(r, "refunded")["answers"][-1].update(state="confirmed"), lambda r: bump(bill_in(r, "partial")["answers"][-1], "due"),
      lambda r: next(x["answers"][-1] for x in r["bills"] if x["answers"][-1].get("excess")).pop("excess"),
      lambda r: r["bills"][0]["answers"][-1].update(ref=r["bills"][1]["answers"][0]["ref"]))
def a_bill_says_what_was_paid(r: dict) -> Iterator[str]:
    refs = Counter(bill["answers"][-1]["ref"] for bill in r["bills"])
    for bill in r["bills"]:
        first, last, paid = bill["answers"][0], bill["answers"][-1], sum(p["amount"] for p in bill["payments"])
        true = {"state": state_of(bill), "asked": bill["asked"], "paid": paid, "confirmed": paid, "refunded": bill["refunded"], "excess": max(paid - bill["asked"], 0)}
        true |= {} if true["state"] == "refunded" else {"due": max(bill["asked"] - paid, 0)}
        if any(last.get(key, 0) != value for key, value in true.items()) or sorted(p["id"] for p in last.get("payments") or ()) != sorted(p["id"] for p in bill["payments"]):
            yield f"a bill that is {true}, by {bill['payments']}, says {last}"
        if not last.get("repeated") or last["ref"] != first["ref"] or refs[last["ref"]] > 1:
            yield f"{bill['id']} does not have one reference of its own: {first['ref']}, and then {last['ref']}"


@rule("firm", lambda r: without(r, events_of(r["events"], bill_in(r, "confirmed"))), lambda r: event_of(r, "bill.confirmed")["data"].update(id=bill_in(r, "partial")["id"]),
      lambda r: r["events"].reverse())
def the_events_of_a_bill_are_true(r: dict) -> Iterator[str]:
    for bill in r["bills"]:
        states, true = [e["data"]["state"] for e in events_of(r["events"], bill)], state_of(bill)
        later = states[states.index("confirmed"):] if "confirmed" in states else []
        if (states or ["open"])[-1] != true or true in ("open", "partial") and {"accepted", "confirmed"} & set(states) or set(later) - {"confirmed", true}:
            yield f"{bill['id']} is {true}, and its events say {states}"


@rule("firm", lambda r: without(r, [event_of(r, "outgoing.confirmed")]), lambda r: r["events"].append(event_of(r, "outgoing.confirmed") | {"id": "new"}))
def each_payment_out_has_one_event(r: dict) -> Iterator[str]:
    told = Counter((e["data"]["id"], e["data"]["amount"]) for e in r["events"] if e["type"] == "outgoing.confirmed" and e["data"]["to"] in r["statements"])
    paid = Counter((f"{line['device']}:{line['seq']}", line["amount"]) for line in spends(r, r["account"]) if line["to"] in r["statements"])
    if told != paid:
        yield f"{paid - told} have no event, and {told - paid} have one too many"


@rule("firm", lambda r: r["followed"].pop(0), lambda r: r["followed"].append(r["followed"][0]))
def a_cursor_gives_each_event_once(r: dict) -> Iterator[str]:
    followed, events = ([e["id"] for e in r[key]] for key in ("followed", "events"))
    if followed != events or len(set(events)) < len(events):
        yield f"it gave {len(followed)} events, with {len(set(followed))} ids, and a new cursor gives {len(events)}, with {len(set(events))}"


@rule("firm", lambda r: r["hooks"].pop(), lambda r: r["hooks"].reverse(), lambda r: r["hooks"][0].update(type="bill.refused"))
def each_event_reaches_the_webhook_in_its_bills_order(r: dict) -> Iterator[str]:
    def brief(events: list[dict]) -> list[tuple]:
        return [(e["id"], e["type"], e["data"].get("id"), e["data"].get("state")) for e in events]
    yield from (f"{e} is only among the events, or only among the webhooks" for e in set(brief(r["events"])) ^ set(brief(r["hooks"])))
    yield from (f"those of {bill['id']} came in another order" for bill in r["bills"] if brief(events_of(r["events"], bill)) != brief(events_of(r["hooks"], bill)))


@rule("move", lambda r: r["listed"].pop(), lambda r: r["listed"].append(r["listed"][0]), lambda r: bump(r["listed"][0], "balance"), lambda r: bump(r["after"], "accounts"),
      lambda r: r["after"].update(moving_in=True), lambda r: r["answer"].update(error="bad_csv"), lambda r: r["repeats"][0].pop("error"))
def each_balance_comes_once(r: dict) -> Iterator[str]:
    if "error" in r["answer"]:
        yield f"an import that was run again says {r['answer']}"
    yield from (f"the same members in another order get {said}" for said in r["repeats"] if said.get("error") != "already_imported")
    if r["after"]["accounts"] != r["before"]["accounts"] + len(r["balances"]) or r["after"].get("moving_in"):
        yield f"after {len(r['balances'])} joined {r['before']['accounts']} the overview is {r['after']}"
    if sorted((x["member_no"], x["balance"]) for x in r["listed"]) != sorted(r["balances"].items()):
        yield f"the {len(r['listed'])} who moved in do not have the balances of the file"


@rule("move", lambda r: r["sums"].append(1), lambda r: r["sums"].clear())
def the_ledger_adds_up_to_zero_throughout(r: dict) -> Iterator[str]:
    if set(r["sums"]) != {0}:
        yield f"its sums were {set(r['sums'])}"


def trader(r: dict) -> dict:
    return next(x for x in r["wallets"] if x["old_lines"] and x["taken"] and x["last_sync"])


@rule("upgrade", lambda r: trader(r)["lines"].pop(), lambda r: trader(r)["lines"].append(trader(r)["lines"][0]), lambda r: r["saved"].pop())
def each_saved_payment_is_in_both_statements_once(r: dict) -> Iterator[str]:
    for wallet in r["wallets"]:
        got = Counter(tuple(line[key] for key in ("from", "to", "amount", "device", "seq")) for line in wallet["lines"])
        if got != (saved := Counter(x for x in r["saved"] if wallet["account"] in x[:2])):
            yield f"account {wallet['account']} lacks {saved - got}, and has {got - saved} too"


@rule("upgrade", lambda r: bump(trader(r)["old_lines"][0], "time"), lambda r: trader(r)["lines"].clear())
def a_statement_begins_as_it_did(r: dict) -> Iterator[str]:
    for wallet in r["wallets"]:
        if len(wallet["lines"]) < len(wallet["old_lines"]) or any(now != now | then for then, now in zip(wallet["old_lines"], wallet["lines"])):
            yield f"that of account {wallet['account']} does not"


@rule("upgrade", lambda r: trader(r)["told"].popitem(), lambda r: trader(r)["told"].update(trader(r)["taken"]), lambda r: bump(trader(r)["last_sync"], "receipts_waiting"),
      lambda r: bump(trader(r)["last_sync"], "saved"), lambda r: trader(r)["last_sync"].update(remaining=0))
def each_device_that_returns_hears_everything_once(r: dict) -> Iterator[str]:
    for wallet in (x for x in r["wallets"] if x["last_sync"]):
        if (said := wallet["last_sync"])["receipts_waiting"] or said["confirmed"] != said["saved"] or not said["remaining"]:
            yield f"{wallet['program']} ends with {said}"
        if wallet["told"] != wallet["taken"]:
            yield f"{wallet['program']} was not told of {wallet['taken'] - wallet['told']}, and was told too often of {wallet['told'] - wallet['taken']}"


@rule("snapshots", lambda r: bump(r["balances"], 0), lambda r: r["nodes"][0].update(took_snapshot=False))
def nodes_that_took_snapshots_have_the_true_balances(r: dict) -> Iterator[str]:
    yield from (f"node {x['node']} took none" for x in r["nodes"] if not x["took_snapshot"])
    if r["balances"] != [-paid for paid in r["paid"]]:
        yield f"those who paid {r['paid']} have {r['balances']}"


@rule("snapshots", lambda r: bump(r["nodes"][0]["audits"][0], "spends"), lambda r: r["nodes"][0]["audits"][1].update(ok=False), lambda r: r["nodes"][0]["backup"].update(error="failed"))
def each_such_node_and_its_backup_end_with_every_spend(r: dict) -> Iterator[str]:
    for x in r["nodes"]:
        if "error" in x["backup"] or any(not said.get("ok") or said["spends"] != r["spends"] for said in x["audits"]):
            yield f"of {r['spends']} spends, and after a kill at `{x['step']}`, the backup said {x['backup']}, and the audits {x['audits']}"


@rule("snapshots", lambda r: r["nodes"][0].update(early={"height": 9}, early_audit={"ok": False}),
      lambda r: r["nodes"][0].update(early={"height": 9}, early_audit={"ok": True, "height": 8}))
def a_backup_that_is_taken_midway_has_no_gap(r: dict) -> Iterator[str]:
    """It may fail, or say that it has no block."""
    for x in r["nodes"]:
        if x["early"].get("height") and (not x["early_audit"].get("ok") or x["early_audit"]["height"] != x["early"]["height"]):
            yield f"after a kill at `{x['step']}` it said {x['early']}, and its audit {x['early_audit']}"
