package story

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// This file is a village's trade. carrier_test.go is how it reaches the committee, and books_test.go holds it to the promises.

const (
	villageSize, stalls, secondPhones = 50, 7, 5
	ferry                             = stalls // the member who carries parcels, and takes fares
	daysCutOff                        = 60
)

// A season is how a village reaches the committee. A seed gives the same wishes to pay in every season.
type season struct {
	name    string
	carrier bool // twice a week
	signal  bool // in the carrier's place, each device syncs as the ferry leaves
	hasty   bool // the carrier's own phone syncs before it delivers
	visits  bool // each day, a member or two find signal
	faults  bool
	all     bool // a member with one phone has it carry all the credit
}

type village struct {
	model
	season
	committee *ledgertest.Committee
	began     time.Time
	dice      *rand.Rand // for all but the trade
	static    *rand.Rand // for lost messages
	hangUp    []context.CancelFunc
	plans     []plan
	members   []*villager // the last lives in town, and always has signal
	mobiles   []*mobile
	sales     map[spend]*sale
	heard     []balanceHeard
	count     map[string]int
}

type villager struct {
	account protocol.AccountID
	limit   int64
	balance int64 // with every payment that has been saved, whoever knows of it
	mobiles []*mobile
	cheats  bool
}

type mobile struct {
	*device.Device
	owner  *villager
	memory *device.Memory
	log    []*sale

	asked     time.Time       // when it made the latest request whose answer it has had
	answered  time.Time       // when the committee made the latest answer that it has had
	returning protocol.Amount // what it gave back on the advice of its last reply, which the ledger hears of with the next parcel
}

type sale struct {
	spend
	from, payee *villager
	till        *mobile // the one that keeps its receipt, if any does
	kept        time.Time
	told        verdict
}

// A plan is something that will happen.
type plan struct {
	when time.Duration
	do   func()
}

func (v *village) now() time.Duration { return time.Since(v.began) }
func (v *village) date() time.Time    { return date(v.now()) }

func (v *village) at(when time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(v.plans, when, func(p plan, when time.Duration) int { return cmp.Or(cmp.Compare(p.when, when), -1) })
	v.plans = slices.Insert(v.plans, i, plan{when, do})
}

func (v *village) live() {
	for len(v.plans) > 0 && v.broken == "" {
		next := v.plans[0]
		v.plans = v.plans[1:]
		time.Sleep(max(time.Second, next.when-v.now()))
		next.do()
		v.ringOff()
	}
}

func playVillage(t *testing.T, seed uint64, s season) (v *village) {
	synctest.Test(t, func(*testing.T) {
		v = &village{season: s, began: time.Now(), dice: rand.New(rand.NewPCG(seed, 1)), sales: map[spend]*sale{}, count: map[string]int{}}
		v.static = rand.New(rand.NewPCG(seed, 3))
		defer v.ringOff()
		v.committee = ledgertest.Found(ledgertest.Options{Nodes: 7, Now: v.date})
		v.settleIn()
		v.planTrade(rand.New(rand.NewPCG(seed, 2)))
		v.planTravel()
		v.live()
		v.closeBooks()
	})
	return v
}

// settleIn gives everybody an account and a grant, and leaves every device's settings as they come.
func (v *village) settleIn() {
	for i := range villageSize + 1 {
		m := &villager{limit: 150_00}
		if i < stalls {
			m.limit = 300_00
		} else if i == villageSize {
			m.limit = 50_000_00
		}
		m.account, _ = v.committee.Open(protocol.Amount(m.limit))
		for len(m.mobiles) == 0 || len(m.mobiles) == 1 && ferry < i && i <= ferry+secondPhones {
			key := fixture.Key(fmt.Sprint("mobile ", len(v.mobiles)))
			added := v.committee.Order(protocol.Action{Kind: protocol.AddDevice, Account: m.account, Key: protocol.PublicKeyOf(key)})
			p := &mobile{owner: m, memory: new(device.Memory)}
			p.Device = fixture.Must(device.Create(p.memory, v.config(), device.Identity{Key: key, Account: m.account, Device: added.Device}))
			m.mobiles, v.mobiles = append(m.mobiles, p), append(v.mobiles, p)
		}
		if v.members = append(v.members, m); v.all && len(m.mobiles) == 1 {
			v.demand(m.mobiles[0].SetWant(protocol.MaxAmount) == nil, "no_false_refusal", "a device takes no settings")
		}
	}
	for _, p := range slices.Concat(v.mobiles, v.mobiles) { // twice, so that two phones have shared their credit out
		v.sync(p)
	}
	v.mobiles = v.mobiles[:len(v.mobiles)-1]
}

func (v *village) config() device.Config {
	return device.Config{Roster: v.committee.Founding, Now: v.date}
}

// reopened returns a mobile's device as it would be after a crash, or on an image of its disk.
func (v *village) reopened(p mobile) *mobile {
	p.memory, p.log = p.memory.Clone(), slices.Clone(p.log)
	p.Device = fixture.Must(device.Open(p.memory, v.config()))
	return &p
}

// planTrade has households buy at the stalls, of which a few are far the busiest, and from each other. Each week a household
// earns about what it spends, from a stall or from town. A stall pays that out of its takings, and sends the rest to town for stock.
func (v *village) planTrade(dice *rand.Rand) {
	town, households := v.members[villageSize], v.members[stalls:villageSize]
	about := func(median float64) int64 { return max(1, int64(median*math.Exp(0.8*dice.NormFloat64()))) }
	someStall := func() *villager { return v.members[int(math.Pow(stalls+1, dice.Float64()))-1] }
	employer, gain := map[*villager]*villager{}, map[*villager]int64{}
	wish := func(when time.Duration, from, to *villager, amount int64) {
		p, how := pick(dice, from.mobiles[0], pick(dice, from.mobiles...)), dice.IntN(4)
		gain[from], gain[to] = gain[from]-amount, gain[to]+amount
		v.at(when, func() { v.wish(p, to, amount, how) })
	}
	for _, h := range households {
		employer[h] = pick(dice, town, someStall(), someStall(), someStall())
	}
	for today := range time.Duration(daysCutOff) {
		daytime := func() time.Duration { return today*day + 6*time.Hour + time.Duration(dice.Int64N(int64(12*time.Hour))) }
		for _, h := range households {
			for range pick(dice, 0, 1, 1, 2, 3) {
				wish(daytime(), h, someStall(), about(4_00))
			}
			if other := pick(dice, households...); other != h && dice.IntN(7) == 0 {
				wish(daytime(), h, other, about(8_00))
			}
		}
		for _, leaves := range []time.Duration{0, 3} {
			for i := 0; i < 6 && today%7 == leaves; i++ { // fares and freight are paid on the quay, after the parcels are packed
				wish(today*day+sails-time.Minute, pick(dice, someStall(), pick(dice, households[1:]...)), v.members[ferry], 2_00)
			}
		}
		if today%7 != 5 {
			continue
		}
		for _, h := range households {
			if gain[h] < 0 {
				wish(today*day+18*time.Hour, employer[h], h, -gain[h])
			}
		}
		for _, stall := range v.members[:stalls] {
			if gain[stall] > 0 {
				wish(today*day+19*time.Hour, stall, town, gain[stall])
			} else if gain[stall] < 0 { // it has sold produce there
				wish(today*day+19*time.Hour, town, stall, -gain[stall])
			}
		}
	}
}

// wish has a member try to pay, with the account's other phone if need be. It counts the payment if the account can afford it.
func (v *village) wish(p *mobile, to *villager, amount int64, how int) {
	from := p.owner
	if from == v.members[villageSize] {
		fixture.Must(v.connect(p.Roster(), nil).Fetch(v.awhile(), p.Device, protocol.Amount(amount)))
		v.demand(v.pay(p, to, amount, how) != nil, "never_blocked", "the town cannot pay %d", amount)
		v.sync(p)
		return
	}
	affordable, paid := amount <= from.limit+from.balance, false
	for _, p := range append([]*mobile{p}, from.mobiles...) {
		paid = paid || v.pay(p, to, amount, how) != nil
	}
	if !paid { // as a wallet would, it looks for signal
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_, err := v.connect(p.Roster(), func() bool { return true }).Fetch(ctx, p.Device, protocol.Amount(amount))
		v.demand(err != nil, "no_crash", "a fetch worked with no signal")
	}
	if from.cheats {
		return
	}
	v.demand(affordable || !paid, "within_limit", "account %d has paid %d, which it cannot afford", from.account, amount)
	if who := map[bool]string{true: " at stalls", false: " at home"}[slices.Index(v.members, from) < stalls]; affordable {
		v.count["affordable"+who]++
		v.tally("refused"+who, !paid)
		v.tally("refused as expired", !paid && fixture.Must(p.Status()).Expired)
	}
	v.tally("unaffordable", !affordable)
}

func (v *village) tally(what string, happened bool) {
	if happened {
		v.count[what]++
	}
}

// pay makes a payment, and shows its receipt unless the town is a party to it. One in four answers a single request, and the rest a standing one.
func (v *village) pay(p *mobile, to *villager, amount int64, how int) *sale {
	bill, till, town := device.Bill{To: to.account, Amount: protocol.Amount(amount)}, to.mobiles[0], v.members[villageSize]
	if to == town || p.owner == town || fixture.Must(till.Status()).Stopped != protocol.OK {
		till = nil
	} else {
		invoice := map[bool]func(protocol.Amount) (string, error){true: till.Invoice, false: till.StandingInvoice}[how == 0]
		bill = fixture.Must(device.ParseInvoice(p.Roster().Ledger, fixture.Must(invoice(bill.Amount))))
	}
	before := fixture.Must(p.Status())
	paid, err := p.Pay(bill)
	v.demand((err == nil) == (bill.Amount <= before.Remaining), "never_blocked", "device %d had %d, and said of %d: %v", before.Device, before.Remaining, amount, err)
	if err != nil {
		return nil
	}
	s := &sale{spend: spend{int(before.Device), int(paid.Seq), int(to.account), amount, v.date().Unix(), bill.Ref}, from: p.owner, payee: to, kept: v.date()}
	v.sales[s.spend], p.log, p.owner.balance, to.balance = s, append(p.log, s), p.owner.balance-amount, to.balance+amount
	if till != nil {
		r, err := till.Receive(paid.Receipt)
		v.demand(err == nil || p.owner.cheats, "charged_and_refused", "the receipt for %s is refused: %v", s, err)
		if err == nil {
			s.till = till
			v.count["receipts"]++
			v.tally("doubted", r.Why != protocol.OK)
			v.tally("doubted as "+string(r.Why), r.Why != protocol.OK)
		}
	}
	v.auditGrant(p)
	return s
}

// cheat has a phone and an image of it each pay a stall under one number. The image then sends a parcel of its own.
func (v *village) cheat(m *villager) {
	p := m.mobiles[0]
	image, left := v.reopened(*p), int64(fixture.Must(p.Status()).Remaining)
	if left < 2 {
		v.at(v.now()+day, func() { v.cheat(m) })
		return
	}
	m.cheats = true
	v.count["cheats"]++
	v.pay(p, v.members[0], left/2, 0)
	v.pay(image, v.members[1], left, 0)
	parcel := v.pack(image)
	v.at(v.now()+time.Duration(1+v.dice.IntN(6))*day, func() { v.deliver([]*parcelled{parcel}, time.Hour) })
}

func (v *village) sync(p *mobile) {
	v.committee.Heartbeat()
	x, err := v.connect(p.Roster(), nil).Exchange(v.awhile(), p.Device, client.PlanSync(p.Device, client.Urgent))
	v.demand(err == nil || p.owner.cheats, "no_false_refusal", "device %d cannot sync: %v", p.Identity().Device, err)
	p.asked, p.answered, p.returning = v.date(), v.date(), 0
	v.hear(p, x)
}

var seasons = []season{
	{name: "no carrier"},
	{name: "signal twice a week", signal: true},
	{name: "a carrier", carrier: true},
	{name: "a carrier, and all credit carried", carrier: true, all: true},
	{name: "a carrier who syncs first", carrier: true, hasty: true},
	{name: "a carrier, and visits to town", carrier: true, visits: true},
	{name: "a carrier under faults", carrier: true, visits: true, faults: true},
}

// report logs a village's figures, fails if it broke a promise, and returns the share of affordable payments that it refused.
func (v *village) report(t *testing.T) float64 {
	t.Helper()
	refused, affordable := v.count["refused at stalls"]+v.count["refused at home"], v.count["affordable at stalls"]+v.count["affordable at home"]
	t.Logf("%s: refused %d of %d affordable payments (%.2f%%); %v", t.Name(), refused, affordable, 100*float64(refused)/float64(affordable), v.count)
	if v.broken != "" {
		t.Errorf("broken: %s: %s", v.broken, v.how)
	}
	for _, what := range faultsOfTravel {
		if v.faults && v.broken == "" && v.count[what] == 0 {
			t.Errorf("the village had no %s", what)
		}
	}
	return float64(refused) / float64(affordable)
}

func TestAVillageWithNoSignalKeepsEveryPromiseUnderFaults(t *testing.T) {
	t.Parallel()
	playVillage(t, *first, seasons[len(seasons)-1]).report(t)
}

// With -v, this prints the figures of docs/parcels.md.
func TestLong_ACarrierKeepsAVillageTrading(t *testing.T) {
	for seed := *first; seed < *first+*villages; seed++ {
		for _, s := range seasons {
			t.Run(fmt.Sprint("seed ", seed, ", ", s.name), func(t *testing.T) {
				t.Parallel()
				if share := playVillage(t, seed, s).report(t); s.carrier && share > 0.1 || s == seasons[0] && share < 0.5 {
					t.Errorf("with %s, %.0f%% of affordable payments were refused", s.name, 100*share)
				}
			})
		}
	}
}
