"""The checks of what nodes and devices do when there is no room for hand-ins, and of proxies. `Check` runs them."""
import itertools
from collections import Counter
from typing import Any, Iterator

from wire import Update

Event = dict[str, Any]
Breaches = Iterator[tuple[str, str]]

FEW, MOST_HAND_INS = 3, 256
LEAST_AWAY, MOST_AWAY, REFILL_WAIT = 1, 48, 30  # seconds
PROXIED = {"a stranger": "no connection", "no address": "http 400", "a bad address last": "http 400", "a good address last": "an answer",
           "a caller's own header": "an answer", "the wallet": "http 404"}


def denies(read: Event) -> bool:
    room = read["reply"].get("room")
    return bool(room and (not room["take"] or room["passed_over"]))


def offered(e: Event, update: Update) -> Breaches:
    """What an honest node said of its room, with one update."""
    room, name = e["reply"].get("room"), f"at {e['t']:.1f} s node {e['node']}"
    if not room:
        if 0 in update.fates:
            yield "room_is_told", f"{name} left receipts unconfirmed, and said nothing of its room"
    elif room["passed_over"] > e["brought"] or room["take"] > MOST_HAND_INS or not room["take"] and not LEAST_AWAY <= room["come_back"] / 1000 <= MOST_AWAY:
        yield "room_is_told", f"{name} was brought {e['brought']} hand-ins, and said {room}"
    elif denies(e) and 0 < len(update.fates) <= FEW and (not e["brought"] or e["invited"]):  # one that uploads without asking may be passed over
        yield "few_are_let_in", f"{name} put off a device that has {len(update.fates)} receipts, and brought {e['brought']}: {room}"


def settled_once(put_off: set[tuple[int, int, int]], credits: list[tuple[int, int]], settled: list[Event]) -> Breaches:
    """`put_off` has a till, a payer and a number for each receipt. `credits` has the last two for each spend in a payee's statement."""
    credited, told = Counter(credits), Counter((e["till"], e["device"], e["seq"]) for e in settled if e["fate"] == "paid")
    for till, device, seq in sorted(put_off):
        if (times := (credited[device, seq], told[till, device, seq])) != (1, 1):
            yield "put_off_settles", "receipt %d:%d at till %d was put off. It is credited %d times, and was called paid %d times" % (device, seq, till, *times)


def refilled(crowd: Event, first: float, won: list[tuple[float, float]]) -> Breaches:
    """`won` has when each new grant was asked for and when it came. Some must come between a crowd's first refusal and its end, and with a quorum they must keep coming."""
    times = sorted(came for asked, came in won if first <= asked and came <= crowd["t"])
    if not times:
        yield "refills_go_first", f"no refill was served from {first:.1f} s to {crowd['t']:.1f} s, while hand-ins were put off"
    elif crowd["quorum"] and (gap := max(b - a for a, b in itertools.pairwise([first, *times, crowd["t"]]))) > REFILL_WAIT:
        yield "refills_go_first", f"no refill was served for {gap:.0f} s, in the crowd of {first:.1f} s"


def stayed_away(e: Event, f: int, rush: bool) -> Breaches:
    """One sync of a real till with few receipts, and the milliseconds at which liars told it that there was no room."""
    name, away, seconds = f"at {e['t']:.1f} s a real till", e["come_back_s"] or 0, (e["times"][-1] - e["times"][0]) / 1000
    if len(e["times"]) > (f + 1) * (1 + seconds // LEAST_AWAY):
        yield "stays_away", f"{name} was put off {len(e['times'])} times in {seconds:.1f} s"
    if e["error"] == "killed" and seconds < LEAST_AWAY:
        yield "stays_away", f"{name} that was to wait for room never came back"
    if not e["error"] and e["receipts_waiting"] and not LEAST_AWAY <= away <= MOST_AWAY:
        yield "stays_away", f"{name} is to stay away for {away} s"
    if not e["error"] and e["receipts_waiting"] and e["liars"] <= f and not rush:
        yield "stays_away", f"{name} was put off by {e['liars']} liars on a quiet day"


def proxied(e: Event) -> Breaches:
    for what in (what for what in PROXIED if e["got"][what] != PROXIED[what]):
        yield "proxies_bounded", f"with {e['program']}, {what} got {e['got'][what]}"
    if e["overheard"] > 0:
        yield "proxies_bounded", f"{e['program']} sent {e['overheard']} bytes to a machine that lacks the node's key"


def missing(events: dict[str, list[Event]], counts: Counter[str]) -> Iterator[str]:
    """Yields what the faults of crowd.py were to bring about, and did not."""
    if counts["crowds in which nothing was put off"]:
        yield "the honest nodes put nothing off in some crowd"
    if events["crowd"]:
        yield from (f"the count of `{what}` is 0" for what in ("no room: before an upload", "no room: hand-ins passed over", "few receipts handed in") if not counts[what])
    if any(e["name"] == "no_room" for e in events["fault"]) and len({(e["liars"], e["error"]) for e in events["denied"] if e["error"] in (None, "killed")}) < 3:
        yield "the real till did not meet each lie about room"
    yield from (f"{e['program']} never called the machine that lacks the key" for e in events["proxied"] if e["overheard"] < 0)
