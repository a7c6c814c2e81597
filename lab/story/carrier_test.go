package story

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// The ferry sails on two mornings a week. It reaches town at noon, and is back the next morning.
const sails, crossing, stay = 8 * time.Hour, 4 * time.Hour, 20 * time.Hour

// faultsOfTravel must each befall a village that has faults.
var faultsOfTravel = []string{
	"parcels lost", "parcels delayed", "parcels taken twice", "parcels damaged", "deliveries cut off",
	"replies lost", "replies delayed", "replies repeated", "replies out of order", "visits", "cheats", "handovers", "lies",
}

// A parcelled is a parcel, with what its carrier cannot know.
type parcelled struct {
	from      *mobile
	raw       []byte
	packed    time.Time
	saved     uint64
	damaged   bool
	late      bool // it missed its ferry
	delivered bool
}

func (v *village) awhile() context.Context {
	ctx, cancel := client.Patiently(context.Background(), time.Minute)
	v.hangUp = append(v.hangUp, cancel)
	return ctx
}

// connect returns a fresh client. Its signal has ended once cut says so. With faults, two nodes lie and one message in fifty is lost.
func (v *village) connect(roster *protocol.Roster, cut func() bool) *client.Client {
	var mu sync.Mutex
	luck := v.dice.Int64N(1000)
	nodes := clienttest.Nodes{Committee: v.committee, Faulty: func(node protocol.Node) bool {
		committee := v.committee.Roster().Committee()
		return v.faults && committee.Index(node.Key) < committee.F()
	}}
	nodes.Fault = []clienttest.Fault{{Answer: falsify, Lenient: true}, {Confirm: forge, Lenient: true}, {Idle: true, Lenient: true}}[luck%3]
	nodes.Link = func(ctx context.Context, node protocol.Node, message []byte, deliver func()) error {
		// As in link.carry, this orders the calls that are made together. A parcel is random only after its label.
		jitter := crc32.ChecksumIEEE(slices.Concat(node.Key[:], message[:min(len(message), 24)])) % 1e6
		delay, cancel := context.WithTimeout(ctx, 10*time.Millisecond+time.Duration(jitter))
		defer cancel()
		<-delay.Done()
		mu.Lock()
		defer mu.Unlock()
		loses := func() bool { return ctx.Err() != nil || cut != nil && cut() || v.faults && v.static.IntN(100) == 0 }
		if loses() {
			return errNoSignal
		}
		v.tally("lies", nodes.Faulty(node))
		if deliver(); loses() {
			return errNoSignal
		}
		return nil
	}
	return client.New(roster, nodes, client.Options{Random: func(n int64) int64 { return n - 1 - luck/3%n }})
}

// ringOff ends every call.
func (v *village) ringOff() {
	for _, cancel := range v.hangUp {
		cancel()
	}
	v.hangUp = nil
	synctest.Wait()
}

// befalls reports whether a fault comes, as it does one time in so many.
func (v *village) befalls(fault string, odds int) bool {
	comes := v.faults && v.dice.IntN(odds) == 0
	v.tally(fault, comes)
	return comes
}

func (v *village) upTo(most time.Duration) time.Duration {
	return time.Duration(v.dice.Int64N(int64(most)))
}

func (v *village) planTravel() {
	for today := range time.Duration(daysCutOff) {
		if leaves := today%7 == 0 || today%7 == 3; leaves && v.carrier {
			v.planTrip(today * day)
		} else if leaves && v.signal {
			for _, p := range v.mobiles {
				v.at(today*day+sails-time.Hour+v.upTo(time.Hour), func() { v.sync(p) })
			}
		}
		for i := 0; i < 1+int(today%2) && v.visits; i++ {
			p := pick(v.dice, v.mobiles...)
			v.at(today*day+v.upTo(day), func() { v.count["visits"]++; v.sync(p) })
		}
		// A wallet looks for signal whenever it is opened.
		v.at(today*day+20*time.Hour, func() {
			for _, p := range v.mobiles {
				fixture.Must(p.Ask(0))
				if v.befalls("crashes", 20) {
					*p = *v.reopened(*p)
				}
			}
		})
	}
	if !v.faults {
		return
	}
	// One handover comes while the parcels are on the ferry, one while the replies are, and one at any time.
	for _, when := range []time.Duration{14*day + sails + time.Hour, 31*day + 20*time.Hour, v.upTo(daysCutOff * day)} {
		v.at(when, func() { v.count["handovers"]++; v.committee.HandOver() })
	}
	for _, m := range v.members[villageSize-2 : villageSize] {
		v.at(v.upTo(40*day), func() { v.cheat(m) })
	}
}

// planTrip has everybody pack in the hour before the ferry sails.
func (v *village) planTrip(today time.Duration) {
	var load, second []*parcelled
	for _, p := range v.mobiles {
		v.at(today+sails-time.Hour+v.upTo(58*time.Minute), func() {
			parcel := v.pack(p)
			if v.befalls("parcels taken twice", 7) {
				second = append(second, parcel)
			}
			switch {
			case v.befalls("parcels lost", 10):
			case v.befalls("parcels delayed", 10):
				parcel.late = true
				v.at(today+sails+crossing+pick(v.dice, 3*day, 4*day, 7*day, 20*day), func() { v.deliver([]*parcelled{parcel}, stay) })
			case v.befalls("parcels damaged", 50):
				spoilt := &parcelled{raw: slices.Clone(parcel.raw), damaged: true}
				spoilt.raw[v.dice.IntN(len(spoilt.raw))] ^= 1
				load = append(load, spoilt)
			default:
				load = append(load, parcel)
			}
		})
	}
	v.at(today+sails+crossing, func() {
		own := v.members[ferry].mobiles[0]
		if v.hasty {
			v.sync(own)
		}
		v.deliver(load, stay)
		v.sync(own)
	})
	v.at(today+sails+v.upTo(pick(v.dice, 2*crossing, 4*day)), func() { v.deliver(second, v.upTo(3*day)) })
}

func (v *village) pack(p *mobile) *parcelled {
	before := fixture.Must(p.Status())
	raw := fixture.Must(client.Pack(p.Device, fmt.Sprintf("phone %5d", before.Device)))
	v.demand(fixture.Must(p.Status()).Remaining == before.Remaining, "never_blocked", "packing has changed what device %d can pay", before.Device)
	v.count["parcel bytes"] += len(raw)
	v.count["largest parcel"] = max(v.count["largest parcel"], len(raw))
	v.count["parcels"]++
	return &parcelled{from: p, raw: raw, packed: v.date(), saved: before.Saved}
}

// deliver has a carrier who knows only the charter take parcels to town, in any order, and bring the replies back after a while.
func (v *village) deliver(load []*parcelled, back time.Duration) {
	v.committee.Heartbeat()
	v.dice.Shuffle(len(load), func(i, j int) { load[i], load[j] = load[j], load[i] })
	var raw [][]byte
	for _, p := range load {
		if raw = append(raw, p.raw); !p.damaged && !p.delivered && !p.from.owner.cheats {
			v.countOvertaken(p)
		}
	}
	if messages := v.dice.IntN(1 + 25*len(load)); v.befalls("deliveries cut off", 4) {
		v.connect(v.committee.Founding, func() bool { messages--; return messages < 0 }).Deliver(v.awhile(), raw)
		v.ringOff()
	}
	results := v.connect(v.committee.Founding, nil).Deliver(v.awhile(), raw)
	v.ringOff()
	for i, d := range results {
		p := load[i]
		if p.damaged {
			v.demand(protocol.CodeOf(d.Err) == protocol.Malformed, "parcel_errors", "a damaged parcel gets %v", d.Err)
			continue
		}
		v.demand(d.Err == nil || p.from.owner.cheats, "parcel_delivered", "the parcel of device %d gets %v", p.from.Identity().Device, d.Err)
		if d.Err != nil || v.befalls("replies lost", 10) {
			continue
		}
		v.count["reply bytes"] += len(d.Reply)
		v.count["largest reply"] = max(v.count["largest reply"], len(d.Reply))
		v.count["replies"]++
		when, made, epoch := v.now()+back+v.upTo(time.Hour), v.date(), v.committee.Roster().Epoch()
		if v.befalls("replies delayed", 10) {
			when += v.upTo(pick(v.dice, 5*day, 5*day, 20*day))
		}
		for again := true; again; when, again = when+v.upTo(10*day), v.befalls("replies repeated", 7) {
			v.at(when, func() { v.open(p, d.Reply, made, epoch) })
		}
	}
	v.auditLedger()
}

// countOvertaken counts bug 3600: the ledger has a payment that is later than a parcel, and no request that is.
func (v *village) countOvertaken(p *parcelled) {
	id := p.from.Identity()
	opened := fixture.Must(v.committee.OpenParcel(fixture.Must(protocol.DecodeEnvelope(v.committee.Founding.Ledger, p.raw))))
	tip, request, _ := v.committee.Position(id.Device, protocol.PublicKeyOf(id.Key))
	how := map[bool]string{true: " late", false: " on time"}[p.late]
	p.delivered = true
	v.count["delivered"+how]++
	v.tally("overtaken"+how, tip > p.saved && request < opened.Request)
}

// open has a device open a reply that was made at some time, and in some epoch.
func (v *village) open(parcel *parcelled, reply []byte, made time.Time, epoch uint32) {
	p, before := parcel.from, parcel.from.knows()
	x, err := client.Open(p.Device, reply)
	if v.hear(p, x); p.owner.cheats {
		return
	}
	after, isNewest := p.knows(), parcel.packed.After(p.asked)
	v.demand(err == nil, "no_false_refusal", "device %d cannot open its reply: %v", after.Device, err)
	v.demand(after.Confirmed >= max(before.Confirmed, parcel.saved), "all_settles", "device %d packed %d entries, and has %d confirmed", after.Device, parcel.saved, after.Confirmed)
	v.demand(after.height >= before.height, "late_reply", "device %d has gone back from height %d to %d", after.Device, before.height, after.height)
	v.demand(after.Remaining >= before.Remaining-(after.gaveBack-before.gaveBack), "never_blocked",
		"on %v, the reply of %v to a parcel of %v said %q, and took a device from %+v to %+v", v.date(), made, parcel.packed, x.Synced.Refusal, before, after)
	v.demand(after.Expires.IsZero() || !after.Expires.Before(before.Expires.Add(-time.Minute)), "late_reply", "a reply has moved the end of device %d's grant from %v to %v", after.Device, before.Expires, after.Expires)
	v.tally("replies out of order", p.asked.After(parcel.packed))
	v.tally("newest replies", isNewest)
	v.tally("newest replies that say stale_request", isNewest && x.Synced.Refusal == protocol.StaleRequest)
	isLate := made.Before(p.answered) || epoch < p.Roster().Epoch()
	if v.auditExpiry(p); made.After(p.answered) {
		p.answered = made
	}
	if !isNewest {
		return
	}
	p.asked, p.returning = parcel.packed, after.gaveBack-before.gaveBack
	for _, s := range v.sales {
		if s.till == p && s.kept.Before(parcel.packed) && !s.from.cheats && s.told == "" {
			v.demand(isLate, "one_trip", "device %d packed the receipt for %s on %v. The reply of %v, opened on %v, settled %d and left %d of %d",
				after.Device, s, parcel.packed, made, v.date(), len(x.Paid), after.Waiting, before.Waiting)
			v.count["receipts left for another trip"]++
		}
	}
}
