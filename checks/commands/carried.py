"""The rules for the record of parcels.py. As in books.py, each yields what is wrong, and must catch each of its forgeries."""

from collections import Counter
from typing import Iterator

from books import rule
from judge import FAULTS, bump

LIFETIME = 14 * 24 * 3600
# What a carrier may be told of each kind of bad parcel, and a device of each kind of bad reply.
REFUSALS = {"damaged": {"malformed"}, "too_large": {"too_large"}, "foreign": {"wrong_ledger"}, "altered": {"bad_signature"}, "relabelled": {"bad_signature"}}
BAD_REPLIES = {"altered": {"not_yours", "malformed", "bad_proof"}, "misaddressed": {"not_yours"}}
LIES = "false words", "old steps", "old replies", "others' replies", "altered replies"
MOST_BYTES = 192 << 10
PAYMENT = "from", "to", "amount", "device", "seq"


def honest(r: dict) -> list[dict]:
    return [d for d in r["devices"] if not d["cheats"]]


def cheat(r: dict) -> dict:
    return next(d for d in r["devices"] if d["cheats"])


def key(payment: dict) -> tuple:
    return tuple(payment[k] for k in PAYMENT)


def openings(r: dict, kind: str = "good") -> Iterator[dict]:
    return (t for d in honest(r) for t in d["told"] if t["what"] == "open" and t["said"] and t["kind"] == kind)


def fates(r: dict) -> Iterator[tuple[str, dict, bool]]:
    return ((kind, fate, d["rough"]) for d in r["deliveries"] if d["said"] for kind, fate in zip(d["kinds"], d["said"].get("parcels", ())))


def fate_of(r: dict, kind: str) -> dict:
    return next(fate for its, fate, rough in fates(r) if its == kind and (kind != "good" or not rough))


def stall(r: dict) -> dict:
    return r["devices"][0]


def summary(r: dict) -> str:
    delivered = Counter(fate.get("error", "replies") for kind, fate, _ in fates(r) if kind == "good")
    stale = sum(t["said"].get("refill_refused") == "stale_request" for t in openings(r))
    return (f"{len(r['payments'])} payments; {len(r['deliveries'])} deliveries, the longest of {max(d['seconds'] for d in r['deliveries']):.0f} s, gave {dict(delivered)}; "
            f"{len(list(openings(r)))} replies opened, {stale} of them stale; {len(r['faults'])} faults; lies: {dict(r['lies'])}")


@rule("village", lambda r: r["faults"].clear(), *(lambda r, lie=lie: r["lies"].pop(lie, None) for lie in LIES), lambda r: r.update(handover={"error": "unavailable"}))
def every_fault_and_lie_came(r: dict) -> Iterator[str]:
    yield from (f"the run had no {what}" for what in (*FAULTS, *LIES) if what not in r["faults"] and not r["lies"].get(what))
    if "error" in r["handover"]:
        yield f"the handover got {r['handover']}"


@rule("village", lambda r: stall(r)["lines"].pop(), lambda r: stall(r)["lines"].append(stall(r)["lines"][0]), lambda r: r["payments"].pop(0))
def each_saved_payment_is_in_both_statements_once(r: dict) -> Iterator[str]:
    drawn = {key(line) for line in cheat(r)["lines"]}
    saved = [key(p) for p in r["payments"] if p["from"] != cheat(r)["account"] or key(p) in drawn]
    for d in r["devices"]:
        if (got := Counter(map(key, d["lines"]))) != (meant := Counter(x for x in saved if d["account"] in x[:2])):
            yield f"account {d['account']} lacks {meant - got}, and has {got - meant} too"


@rule("village", lambda r: bump(stall(r)["view"], "balance"), lambda r: bump(stall(r)["last"]["last_seen"], "balance"), lambda r: bump(stall(r)["last"], "remaining"),
      lambda r: bump(stall(r)["last"], "saved"))
def each_device_ends_with_its_true_balance_and_all_its_credit(r: dict) -> Iterator[str]:
    for d in honest(r):
        balance, last = sum(line["amount"] * (1 if line["to"] == d["account"] else -1) for line in d["lines"]), d["last"]
        if {d["view"]["balance"], last["last_seen"]["balance"], last["remaining"] - d["limit"]} != {balance} or last["confirmed"] != last["saved"]:
            yield f"account {d['account']} should have {balance}; the ledger says {d['view']['balance']}, and its device {last}"


@rule("village", lambda r: bump(next(openings(r))["said"], "remaining"), lambda r: stall(r).update(limit=-1))
def no_spent_credit_comes_back(r: dict) -> Iterator[str]:
    """All that a device has paid or can pay is within its limit and what had been confirmed to it by then."""
    for d in honest(r):
        paid = 0
        for t in (t for t in d["told"] if t["said"] and "remaining" in t["said"] and "error" not in t["said"]):
            paid += t.get("amount", 0)
            earned = sum(line["amount"] for line in d["lines"] if line["to"] == d["account"] and line["confirmed"] / 1000 <= t["end"])
            if paid + t["said"]["remaining"] > d["limit"] + earned:
                yield f"device {d['device']} had paid {paid} and earned {earned}, and its {t['what']} said {t['said']['remaining']}"


def last_opening(r: dict) -> dict:
    return list(openings(r))[-1]


@rule("village", lambda r: last_opening(r)["said"].update(remaining=-1), lambda r: last_opening(r)["said"].update(confirmed=-1), lambda r: last_opening(r).update(expires=1),
      lambda r: next(t for t in stall(r)["told"] if t["what"] == "pay").update(said={"error": "over_grant"}))
def nothing_that_comes_late_takes_anything_away(r: dict) -> Iterator[str]:
    for d in honest(r):
        best = {"remaining": 0, "confirmed": 0, "expires": 0}
        for t in (t for t in d["told"] if t["said"]):
            if t["what"] == "pay" and "error" in t["said"] and t["amount"] <= best["remaining"]:
                yield f"device {d['device']} had {best['remaining']}, and said of {t['amount']}: {t['said']}"
            elif "error" not in t["said"]:
                best["remaining"] -= t.get("amount", 0)
                now = {k: x for k, x in (t["said"] | {"expires": t.get("expires")}).items() if k in best and x is not None}
                yield from (f"a {t['what']} took the {k} of device {d['device']} from {best[k]} to {x}" for k, x in now.items() if x < best[k] - (k == "expires"))
                best |= now


@rule("village", lambda r: last_opening(r).update(expires=last_opening(r)["asked"] + LIFETIME + 2))
def a_grant_counts_from_when_it_was_asked_for(r: dict) -> Iterator[str]:
    yield from (f"{t['file']} gave a grant {t['expires'] - t['asked'] - LIFETIME:.1f} s too long" for t in openings(r) if (t["expires"] or 0) > t["asked"] + LIFETIME + 1)


@rule("village", lambda r: stall(r)["received"].pop(), lambda r: stall(r)["received"][0].update(progress="saved"), lambda r: bump(stall(r)["last"], "receipts_waiting"),
      lambda r: last_opening(r)["said"].update(receipts_paid=[stall(r)["received"][0]] * 2), lambda r: r["payments"][0].update(taken={"error": "bad_proof"}))
def each_receipt_settles_truly_and_is_told_of_once_at_most(r: dict) -> Iterator[str]:
    for d in honest(r):
        shown, lines = [p for p in r["payments"] if p["to"] == d["account"] and p["taken"] is not False], set(map(key, d["lines"]))
        listed = {key(x): x["progress"] for x in d["received"]}
        for p in shown:
            if "error" in p["taken"] or listed.get(key(p)) != ("confirmed" if key(p) in lines else "refused"):
                yield f"device {d['device']} said {p['taken']} of {key(p)}, and now lists it as {listed.get(key(p))}"
        told = Counter(key(x) for t in d["told"] if t["said"] for x in t["said"].get("receipts_paid", []))
        yield from (f"device {d['device']} called {x} paid {n} times" for x, n in told.items() if n > (x in lines))
        if d["last"]["receipts_waiting"]:
            yield f"device {d['device']} ends with {d['last']['receipts_waiting']} receipts waiting"


@rule("village", lambda r: stall(r)["view"]["devices"][0].update(barred="forked"), lambda r: stall(r)["last"].update(stopped="restored_copy"),
      lambda r: cheat(r)["view"]["devices"][0].pop("barred"), lambda r: cheat(r)["view"].update(balance=-1 - cheat(r)["limit"]))
def only_the_cheat_is_barred(r: dict) -> Iterator[str]:
    for d in r["devices"]:
        if ("barred" in d["view"]["devices"][0]) != d["cheats"] or "stopped" in d.get("last", {}) or d["view"]["balance"] < -d["limit"]:
            yield f"account {d['account']} ends as {d['view']}, and its device as {d.get('last')}"


@rule("village", *(lambda r, kind=kind: fate_of(r, kind).pop("error") for kind in REFUSALS), lambda r: fate_of(r, "good").update(error="unavailable"),
      lambda r: r["deliveries"][0].update(said={"error": "malformed"}))
def a_bad_parcel_is_refused_and_holds_up_no_other(r: dict) -> Iterator[str]:
    yield from (f"a delivery of {d['kinds']} said {d['said']}" for d in r["deliveries"] if (d["said"] or not d["rough"]) and len((d["said"] or {}).get("parcels", ())) != len(d["kinds"]))
    for kind, fate, rough in fates(r):
        needs_nodes = kind in ("good", "altered", "relabelled")
        if fate.get("error", "") not in REFUSALS.get(kind, {""}) and not (rough and needs_nodes and fate.get("error") == "unavailable"):
            yield f"a parcel that is {kind} got {fate}"


@rule("village", lambda r: next(openings(r)).update(said={"error": "bad_proof"}), *(lambda r, kind=kind: next(openings(r, kind)).update(said={"saved": 0}) for kind in BAD_REPLIES))
def a_reply_opens_only_as_it_was_made_and_no_liar_spoils_one(r: dict) -> Iterator[str]:
    for kind in "good", *BAD_REPLIES:
        yield from (f"{t['file']}, which is {kind}, gave {t['said']}" for t in openings(r, kind) if t["said"].get("error", "") not in BAD_REPLIES.get(kind, {""}))


@rule("village", lambda r: r["files"].append(r["payments"][0]["ref"].encode().hex()), lambda r: r["files"].append(stall(r)["view"]["devices"][0]["key"]),
      lambda r: bump(r["sizes"], 1))
def the_carrier_sees_no_note_or_key_and_cannot_watch_an_account(r: dict) -> Iterator[str]:
    secrets = [x for p in r["payments"] for x in (p["ref"], p["ref"].encode().hex())] + [d["view"]["devices"][0]["key"] for d in r["devices"]]
    everything = " ".join(set(r["files"]))
    yield from (f"a file has {x}" for x in secrets if x in everything)
    if len(r["sizes"]) < 3 or len(set(r["sizes"])) != 1:
        yield f"one parcel's replies had {r['sizes']} bytes"


@rule("village", lambda r: r.update(trips=[False, True]), lambda r: r.update(trips=[True, False]))
def one_trip_lets_a_member_spend_takings_and_wages(r: dict) -> Iterator[str]:
    if r["trips"] != [True, True]:
        yield f"whether the stall and the worker could: {r['trips']}"


def is_settled(said: dict) -> bool:
    return "error" not in said and said["confirmed"] == said["saved"] and not said["receipts_waiting"]


@rule("overflow", lambda r: r["trips"].pop(), lambda r: r["trips"].insert(0, r["trips"][0]), lambda r: r.update(trips=r["trips"][-1:]), lambda r: r["lines"].pop(),
      lambda r: r["lines"].append(r["lines"][0]), lambda r: r["trips"][0].update(sizes=[MOST_BYTES + 1]), lambda r: r["trips"][-1]["said"].update(refill_refused="stale_request"),
      lambda r: next(t["said"] for t in r["trips"] if t["said"].get("receipts_paid"))["receipts_paid"].pop())
def what_does_not_fit_goes_with_the_next_parcel(r: dict) -> Iterator[str]:
    told = [trip["said"] for trip in r["trips"]]
    left = [(r["saved"], len(r["sales"]))] + [(r["saved"] - said.get("confirmed", 0), said.get("receipts_waiting", 1)) for said in told]
    if not all(left[1]):
        yield f"the first parcel left only {left[1]} payments and receipts, so this shows nothing"
    if any(then == now or now[0] > then[0] or now[1] > then[1] for then, now in zip(left, left[1:])) or not is_settled(told[-1]) or told[-1].get("refill_refused"):
        yield f"the trips left {left} payments and receipts, and the last said {told[-1]}"
    yield from (f"a file has {size} bytes" for trip in r["trips"] for size in trip["sizes"] if size > MOST_BYTES)
    if sorted(line["seq"] for line in r["lines"] if line["from"] == r["account"]) != list(range(1, r["saved"] + 1)):
        yield "the statement does not have each of the stall's payments once"
    for where, sales in ("statement has", r["lines"]), ("stall was told of", [x for said in told for x in said.get("receipts_paid", ())]):
        if (payers := sorted(x["from"] for x in sales if x["from"] != r["account"])) != sorted(r["sales"]):
            yield f"the {where} sales to {payers}"


@rule("files", lambda r: r["tries"][-1].update(kept=False), lambda r: r["tries"][-2].update(said={}), lambda r: r["tries"][0].update(kept=True))
def only_an_empty_file_a_parcel_or_a_reply_is_replaced(r: dict) -> Iterator[str]:
    for x in r["tries"]:
        if (x["said"].get("error"), x["kept"]) != ((None, False) if x["kind"] in ("empty", "parcel", "reply") else ("file_exists", True)):
            yield str(x)


@rule("crowd", lambda r: r["member"].update(busy=1), lambda r: r["member"].clear(), lambda r: r["rounds"][0].pop(0), lambda r: r["rounds"][0][0].update(refill_refused="held"),
      lambda r: r["rounds"][0][-1].update(error="busy"), lambda r: r["strangers"][0].update(answered=1), lambda r: r["strangers"][0].clear(), lambda r: r["replays"][0].pop("busy"))
def no_carrier_or_stranger_uses_up_a_members_share(r: dict) -> Iterator[str]:
    if r["member"]["busy"] or not r["member"]["answered"]:
        yield f"the nodes gave the member {r['member']}"
    for told in r["rounds"]:
        if len(told) != 3 or any("error" in said or said.get("refill_refused") for said in told) or not is_settled(told[0]):
            yield f"a parcel, a sync and a read gave {told}"
    for node, (replays, strangers) in enumerate(zip(r["replays"], r["strangers"])):
        if not replays["busy"] or not strangers or strangers["answered"]:
            yield f"node {node} gave the replays {replays}, and the strangers {strangers}"
