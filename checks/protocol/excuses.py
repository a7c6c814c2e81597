"""The refusals that an honest caller may get, each with the cause that the record must show. README.md lists them."""
import itertools
import math

from committee import KEYS

BUDGET, OVERHEAD = 2 << 20, 128  # bytes: a device's budget, and what a command uses beyond its length
UNDECIDED = ("superseded", "not_allowed", "order_expired", "too_many_orders")  # an order with such a verdict voids no other


class Excuses:
    """A part of `check.Check`."""

    def lapsed(self, order, results):
        """Whether an order to honour can have come after its spends had stopped waiting. That takes half a claim window
        from when they were shown, and the window is that of an epoch in which the device can have won its grant."""
        if "shown" not in order or results[0].verdict != "not_owed":
            return False
        first, last = (self.epoch_at(height + 1).number for height in (self.opened[self.owner[order["honours"][0]]]["after"], order["after"]))
        return min(r.outcome.time for r in results) - order["shown"] >= min(x.window for x in self.ledger.epochs[first:last + 1]) / 2

    def overtaken(self, order, height):
        """Whether the stewards changed or accepted a loss, or another order for the same setting was decided, between what an order had seen and a height."""
        def about(e):
            return {(what.replace("closed", "suspended"), target) for what, target, _ in e.get("sets", ()) if what != "lost"}  # a loss is never undone

        def decided(rival, results):
            """A rival that was confirmed only later, or never, may have been decided by then. A reading at that height must show it."""
            return (all(r.outcome.height > order["seen"] and r.verdict not in UNDECIDED for r in results)
                    and (any(r.outcome.height <= height for r in results) or all(self.shows(height, *x) for x in rival["sets"])))

        by_stewards = order["by"].startswith(("steward", "deputy"))  # a member's order does not rest on who they are
        return (by_stewards and any(a.stewards != b.stewards and order["seen"] < b.after < height for a, b in itertools.pairwise(self.ledger.epochs))
                or any(h.loss and order["seen"] <= h.outcome.height < height for h in self.ledger.handovers)
                or any(e is not order and about(e) & about(order) and e["after"] < height and decided(e, self.firsts[hash])
                       for hash, e in self.orders.items()))

    def above_lowered_limit(self, sync, s, height):
        """Whether a request can have been refused for its account's limit: that had been lowered, the account's escrow can have been
        above it, and the device is told to give some back. Only the history can tell."""
        highest = max((x.value for x in self.set.get(("set_limit", s.account), ()) if x.first <= height), default=0)
        limit = min(self.may_be("set_limit", s.account, height - 1, height, 0))
        others = sum(self.most_escrow(d, height) for d, account in self.owner.items() if account == s.account and d != s.device)
        excess = s.allowance + others - min(self.balance[s.account].during(height)) - limit
        return s.granted != sync["number"] and s.keep < s.allowance and limit < highest and excess > 0

    def most_escrow(self, device, height):
        """The most that a device's escrow can have been during a block. It has no bound if the device can have won a grant unseen."""
        totals = sorted(self.totals[device])
        known = [t for t in totals if t[0] <= height]
        granted, later = max((t[1] for t in known), default=0), min((t[1] for t in totals if t[0] > height), default=math.inf)
        asked = self.signed["sync", device]  # a real device's requests are not in the record
        if later > granted and (not asked or any(granted < x["number"] <= later and x["after"] < height for x in asked)):
            return math.inf
        since = max((t[0] for t in known if t[0] < height), default=0)
        return max(0, max((t[2] for t in known if t[0] >= since), default=0) - self.spent(device, height - 1))

    def shows(self, height, what, target, value):
        views = [(account, view) for _, account, view in self.views if view["height"] == height]
        if what == "cap":
            views = [(x["device"], x) for _, view in views for x in view.get("devices") or ()]
        return any(whose == target and view.get(what, False) == value for whose, view in views)

    def behind(self, e, device):
        """Whether a node may not yet have had the block that enrolled a device. A device believes that refusal only from a quorum.
        But a quorum has signed that block, so only f nodes can lack it, and none that was started later or has shown that it got so far."""
        known = min(self.enrolled.get(device, {}).get("by", math.inf), min((x["after"] for x in self.syncs.values() if x["device"] == device), default=0))
        shown = [(x, r.outcome.height) for x, r in self.results] + [(x, x["reply"].get("health", {}).get("applied", 0)) for x in self.events["status"]]
        commands = {x["hash"] for x in self.events["sync"] + self.events["receipt"] if x["device"] == device}
        refusers = {x["node"] for x in self.events["call"] if x["hash"] in commands and x["reply"].get("refusal") == "unknown_device" and x["node"] < KEYS}
        return (self.start(e)["floor"] < known and len(refusers) <= self.ledger.f
                and not any(x["node"] == e["node"] and x["t"] < e["sent"] and height >= known for x, height in shown))

    def voided(self, order, height=math.inf, epochs=None):
        """Whether a steward was removed after the invitation that an order accepts was signed: below a height, or within so many epochs.
        An acceptance that was carried out must go on getting that result."""
        return ("invited" in order and any(order["invited"][0] < at < height for at in self.ledger.removals(epochs))
                and all(r.verdict == "not_allowed" for r in self.firsts[order["hash"]]))

    def put_off(self, e):
        """Whether `order submit` may say that of a handover. Nodes may be unready for a change only while a fault is under way,
        and an order to recover may be superseded only once another has been drafted."""
        def times(what):
            return [x["t"] for x in self.events[what] if x["t"] <= e["t"]]

        codes = ["unavailable", "interrupted", "timeout"]
        if e["is"] == "not yet" and times("fault")[-1:] > times("whole")[-1:]:
            codes += "node_not_ready", "node_catching_up", "not_cleared"
        if e["is"] == "refused" and len(times("recover")) > 1:
            codes.append("superseded")
        return any(f'"{code}"' in e["why"] for code in codes)

    def over_budget(self, e, device, kind):
        """Whether a device had signed more bytes of that kind, `sync` or `receipt`, than its budget holds."""
        sizes = {x["hash"]: x["size"] + OVERHEAD for x in self.signed[kind, device] if x["t"] <= e["t"]}
        return sum(sizes.values()) > BUDGET

    def unpayable(self, order, verdict, last):
        """Whether the history gives that reason not to pay, in some block in which the order can have been judged."""
        (kind, to, amount), heights = order["pays"], range(order["after"] + 1, last + 1)
        if verdict == "no_funds":
            return any(amount > min(self.balance[0].during(h)) - max(self.moving_in.during(h)) + min(*self.lent.during(h), self.limit[0].at(h)) for h in heights)
        if kind == "write_off":
            return verdict == "not_owed" and any(amount > min(self.owes[to].during(h)) - max(self.balance[to].during(h)) for h in heights)
        if kind == "made_good":
            device, seq = order["spend"]
            met = [x.amount for x in self.lines[to] if (x.kind, x.ref) == (kind, f"{device}:{seq}") and x.height <= last]
            too_soon = self.tip(device, order["after"]) < seq  # the order names no sale, so it must wait until the log has passed that number
            if verdict in ("repeated", "name_used"):
                return bool(met) and (amount in met) == (verdict == "repeated")
            met_before = any((x.kind, x.ref) == (kind, f"{device}:{seq}") and x.height <= order["after"] for x in self.lines[to])
            return verdict == "not_owed" and not met_before and (self.owner[device] == to or too_soon)
        return False
