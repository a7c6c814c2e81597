package story

import (
	"slices"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A balanceHeard is what a device was told that its account had at a height.
type balanceHeard struct {
	of      *villager
	height  uint64
	balance int64
}

type knowledge struct {
	device.Status
	height   uint64
	gaveBack protocol.Amount
}

func (p *mobile) knows() knowledge {
	k := knowledge{Status: fixture.Must(p.Status())}
	if heard := fixture.Must(p.LastHeard()).Account; heard != nil {
		k.height = heard.Height
	}
	for _, n := range fixture.Must(p.Notices()) {
		if n.Kind == device.GaveBack {
			k.gaveBack += n.Amount
		}
	}
	return k
}

// hear takes in what a sync or a reply has told a member.
func (v *village) hear(p *mobile, x client.Exchanged) {
	for _, r := range slices.Concat(x.Paid, x.Refused) {
		s := v.sales[spendOf(r.SpendID, r.Entry)]
		if v.demand(s != nil && s.till == p && s.told == "" || p.owner.cheats, "receipt_once", "device %d is told of %v again, or for no reason", p.Identity().Device, r); s != nil {
			s.told = verdict(r.Progress.String())
		}
	}
	if x.Account != nil {
		v.heard = append(v.heard, balanceHeard{p.owner, x.Account.Height, int64(x.Account.Balance)})
	}
	v.auditGrant(p)
}

// auditGrant demands that no spent credit has come back: the ledger has set aside all that a device has paid or can pay.
func (v *village) auditGrant(p *mobile) {
	if p.owner.cheats {
		return
	}
	status := fixture.Must(p.Status())
	seen := v.committee.Account(p.owner.account).Devices[slices.Index(p.owner.mobiles, p)]
	out := int64(status.Remaining)
	for _, s := range p.log[seen.Tip:] {
		out += s.amount
	}
	v.demand(out <= int64(seen.Escrow), "within_grant", "device %d has paid or can pay %d, and its escrow is %d", status.Device, out, seen.Escrow)
	v.demand(status.Stopped == protocol.OK, "never_framed", "device %d has stopped as %s", status.Device, status.Stopped)
}

// auditExpiry demands that a device's grant ends no later than the ledger's does.
func (v *village) auditExpiry(p *mobile) {
	status, seen := fixture.Must(p.Status()), v.committee.Account(p.owner.account).Devices[slices.Index(p.owner.mobiles, p)]
	v.demand(status.Remaining == 0 || !status.Expires.After(seen.Expires.Std()), "right_expiry", "the grant of device %d ends at %v, and the ledger's at %v", status.Device, status.Expires, seen.Expires.Std())
}

func (v *village) auditLedger() {
	var sum int64
	for _, m := range v.members {
		view := v.committee.Account(m.account)
		sum += int64(view.Balance)
		v.demand(int64(view.Escrow-view.Balance) <= m.limit, "within_limit", "account %d has %d, and grants of %d", m.account, view.Balance, view.Escrow)
		for _, d := range view.Devices {
			v.demand(m.cheats || d.Barred == protocol.OK && !d.Lost, "never_framed", "device %d is barred or lost", d.Device)
		}
	}
	v.demand(sum == 0, "conservation", "the balances add up to %d", sum)
}

// closeBooks sends the ferry three more times, with no fault, and holds the statements to all that the village did and was told.
func (v *village) closeBooks() {
	faults, count := v.faults, v.count
	v.faults, v.count = false, map[string]int{}
	for range 3 { // a cheat's receipt takes two trips, and its payee's last question a third
		v.planTrip(v.now())
		v.live()
	}
	v.faults, v.count = faults, count
	paid, lines := map[*sale]int{}, map[*villager][]line{}
	for _, m := range v.members {
		lines[m] = (&world{committee: v.committee, roster: v.committee.Founding}).readAccount(m.account).statement
		for _, l := range lines[m] {
			s := v.sales[l.spend]
			v.demand(s != nil && (m == s.from || m == s.payee), "exactly_once", "account %d has a line for %s, which it never paid or took", m.account, l.spend)
			paid[s]++
		}
	}
	for _, s := range v.sales {
		v.demand(paid[s] == 2 || paid[s] == 0 && s.from.cheats, "exactly_once", "%s is in %d statements", s, paid[s])
		if paid[s] == 0 {
			s.from.balance, s.payee.balance = s.from.balance+s.amount, s.payee.balance-s.amount
		}
		want := map[bool]verdict{true: confirmed, false: refused}[paid[s] > 0]
		v.demand(s.till == nil || s.payee.cheats || s.told == want, "all_settles", "%s is %s, and its till was told %q", s, want, s.told)
	}
	for _, h := range v.heard {
		truth := (&account{number: int(h.of.account), statement: lines[h.of]}).balance(h.height)
		v.demand(h.balance == truth, "true_reads", "account %d was told that it had %d at height %d, and it had %d", h.of.account, h.balance, h.height, truth)
	}
	for _, p := range v.mobiles {
		m, status := p.owner, fixture.Must(p.Status())
		view := v.committee.Account(m.account)
		seen := view.Devices[slices.Index(m.mobiles, p)]
		v.demand(int64(view.Balance) == m.balance, "conservation", "account %d has %d, and should have %d", m.account, view.Balance, m.balance)
		if v.demand(!m.cheats || seen.Barred != protocol.OK, "fork_proved", "device %d has cheated, and is not barred", status.Device); m.cheats {
			continue
		}
		v.demand(fixture.Must(p.LastHeard()).Balance == view.Balance, "true_reads", "device %d ends with an old balance", status.Device)
		v.demand(status.Waiting == 0 && status.Confirmed == status.Saved, "all_settles", "device %d ends as %+v", status.Device, status)
		v.demand(status.Remaining+p.returning == seen.Escrow && (seen.Escrow == 0 || status.Expires.Sub(p.asked) > lifetime-time.Minute), "no_credit_lost",
			"device %d can pay %d of the %d in its escrow, for %v", status.Device, status.Remaining, seen.Escrow, status.Expires.Sub(v.date()).Round(time.Hour))
	}
}
