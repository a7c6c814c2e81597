package ledger_test

import (
	"fmt"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

const aRequest = "till-7-eKq3x9TbwB7K"

// pledge is for a device that has just read the request's payments.
func (d *phone) pledge(to *household, ref string) p.Pledge {
	c := p.Pledge{Device: d.Device, To: to.id, Ref: ref, After: d.Last(), Height: d.w.Height(), Time: d.w.Time()}
	if d.w.Rules() >= 5 {
		c.NextRequest = d.requests + 1
	}
	return c
}

func (d *phone) pledgePart(to *household, due, amount p.Amount) p.Code {
	c := d.pledge(to, aRequest)
	c.Due, c.Amount = due, amount
	return d.give(c).Code
}

// pledgeMany pledges some new requests in one block, and returns how many were taken.
func (d *phone) pledgeMany(to *household, first, count int) (taken int) {
	var many [][]byte
	for i := range count {
		many = append(many, d.pledge(to, fmt.Sprint("bill ", first+i)).Sign(coop.Ledger, d.Key))
	}
	d.w.apply(many...)
	return len(d.w.last.Block.Commands)
}

// payMany pays what pledgeMany has pledged, and hands that over.
func (d *phone) payMany(to *household, first, count int) {
	for i := range count {
		d.Add(p.Entry{To: to.id, Amount: 1, Ref: fmt.Sprint("bill ", first+i)})
	}
	equal(d.w, d.sync(40_00), p.OK)
}

func (d *phone) give(c p.Pledge) p.Result {
	d.w.Helper()
	return d.w.apply(c.Sign(coop.Ledger, d.Key))
}

func (d *phone) payRequest(to *household, ref string) {
	e := fixture.Spend(to.id, 1_00)
	e.Ref = ref
	d.Add(e)
}

func twoPayers(t *testing.T) (w *world, shop *household, phone, tablet *phone) {
	w = newWorld(t)
	ada := w.open(100_00, 2)
	shop, phone, tablet = w.open(0, 1), ada.phones[0], ada.phones[1]
	phone.sync(40_00)
	tablet.sync(40_00)
	return w, shop, phone, tablet
}

func TestOnlyOneOfAnAccountsDevicesGetsARequest(t *testing.T) {
	w, shop, phone, tablet := twoPayers(t)
	first, second := phone.pledge(shop, aRequest), tablet.pledge(shop, aRequest)
	equal(t, phone.give(first).Code, p.OK)
	w.restart()
	refusal := tablet.give(second)
	equal(t, refusal.Code, p.Pledged)
	equal(t, refusal.Device, phone.Device)
	equal(t, phone.give(first).Code, p.OK)
	equal(t, len(w.last.Block.Commands), 0)

	equal(t, tablet.give(tablet.pledge(shop, aRequest+"x")).Code, p.OK)
	stranger := w.open(10_00, 1).phones[0]
	equal(t, stranger.give(stranger.pledge(shop, aRequest)).Code, p.OK)

	tablet.payRequest(shop, aRequest) // No spend is refused for a pledge, and only its holder's ends it.
	equal(t, tablet.sync(0), p.OK)
	equal(t, w.view(shop.id).Balance, 1_00)
	equal(t, tablet.give(tablet.pledge(shop, aRequest)).Code, p.Pledged)
}

func TestAPledgeThatRestsOnAReadFromBeforeAPaymentIsStale(t *testing.T) {
	for _, due := range []string{"", "/1.00", "~02s"} {
		w, shop, phone, tablet := twoPayers(t)
		first, early := phone.pledge(shop, aRequest), tablet.pledge(shop, aRequest)
		phone.give(first)
		phone.payRequest(shop, aRequest+"x")
		phone.sync(0)
		equal(t, tablet.give(early).Code, p.Pledged)

		phone.payRequest(shop, aRequest+due)
		phone.sync(0)
		w.restart()
		equal(t, tablet.give(early).Code, p.StaleRequest)
		equal(t, phone.give(first).Code, p.StaleRequest) // a replay
		w.wait(p.PledgeFresh)
		phone.sync(0)
		equal(t, tablet.give(early).Code, p.StaleRequest)
		equal(t, tablet.give(tablet.pledge(shop, aRequest)).Code, p.OK)
	}
}

func TestAnEarlierPartDoesNotEndThePledgeOfTheRest(t *testing.T) {
	_, shop, phone, tablet := twoPayers(t)
	phone.give(phone.pledge(shop, aRequest))
	phone.payRequest(shop, aRequest+"/2.00")
	equal(t, phone.give(phone.pledge(shop, aRequest)).Code, p.OK)
	phone.sync(0)
	equal(t, tablet.give(tablet.pledge(shop, aRequest)).Code, p.Pledged)
}

func TestAWithdrawnPledgeFreesItsRequestInEitherOrder(t *testing.T) {
	for _, overtakes := range []bool{false, true} {
		_, shop, phone, tablet := twoPayers(t)
		pledge := phone.pledge(shop, aRequest)
		withdrawal := pledge
		if withdrawal.Withdraw = true; !overtakes {
			phone.give(pledge)
		}
		equal(t, phone.give(withdrawal).Code, p.OK)
		equal(t, phone.give(pledge).Code, p.StaleRequest)

		equal(t, phone.give(phone.pledge(shop, aRequest)).Code, p.OK)
		phone.give(withdrawal) // a replay
		theirs := tablet.pledge(shop, aRequest)
		theirs.Withdraw = true
		tablet.give(theirs)
		equal(t, tablet.give(tablet.pledge(shop, aRequest)).Code, p.Pledged)
	}
}

func TestUnderVersion4APledgeThatIsNeverPaidEndsWithALaterSyncOrWithTime(t *testing.T) {
	underVersion(t, 4)
	w, shop, phone, tablet := twoPayers(t)
	phone.give(phone.pledge(shop, aRequest))
	phone.sync(0) // This one may have been made between the pledge and the payment.
	w.wait(p.PledgeFresh)
	equal(t, tablet.give(tablet.pledge(shop, aRequest)).Code, p.Pledged)
	phone.sync(0)
	equal(t, tablet.give(tablet.pledge(shop, aRequest)).Code, p.OK)

	w.wait(fixture.Lifetime - 10)
	equal(t, phone.give(phone.pledge(shop, aRequest)).Code, p.Pledged)
	w.wait(10)
	equal(t, phone.give(phone.pledge(shop, aRequest)).Code, p.OK)
}

func TestAPledgeEndsOnlyOnProofThatItsDeviceHasSpokenSince(t *testing.T) {
	w, shop, phone, tablet := twoPayers(t)
	parcel := phone.parcel(40_00)
	phone.give(phone.pledge(shop, aRequest))
	w.restart()
	w.wait(2 * fixture.Lifetime)
	equal(t, phone.send(parcel), p.OK)
	equal(t, tablet.give(tablet.pledge(shop, aRequest)).Code, p.Pledged)
	phone.sync(0)
	equal(t, tablet.give(tablet.pledge(shop, aRequest)).Code, p.OK)

	tablet.sync(0) // This one may have been made between the pledge and the payment.
	w.order(p.Action{Kind: p.ReportLost, Account: tablet.grant.Account, Device: tablet.Device})
	w.wait(fixture.Lifetime - 10)
	equal(t, phone.give(phone.pledge(shop, aRequest)).Code, p.Pledged)
	w.wait(10) // A lost device may never speak.
	equal(t, phone.give(phone.pledge(shop, aRequest)).Code, p.OK)
}

func TestAPledgeWithNoNumberEndsOnceItsDeviceHasHeardALaterAnswer(t *testing.T) {
	w, shop, phone, tablet := twoPayers(t)
	parcels := [][]byte{phone.request(0), phone.request(0)}
	unnumbered := phone.pledge(shop, aRequest)
	unnumbered.NextRequest = 0
	phone.give(unnumbered)
	w.wait(p.PledgeFresh)
	for _, parcel := range parcels {
		phone.send(parcel)
		w.restart()
		equal(t, tablet.give(tablet.pledge(shop, aRequest)).Code, p.Pledged)
	}
	phone.send(phone.Sync(1, 0, p.Request{Number: phone.requests + 1, Basis: p.Basis{Request: phone.grant.Request}}))
	equal(t, tablet.give(tablet.pledge(shop, aRequest)).Code, p.OK)
}

func TestAPledgeForAPartBlocksOnlyADeviceThatHasNotCountedIt(t *testing.T) {
	w, shop, phone, tablet := twoPayers(t)
	equal(t, phone.pledgePart(shop, 10_00, 4_00), p.OK)
	w.restart()
	for _, due := range []p.Amount{0, 10_00, 6_01} {
		equal(t, tablet.pledgePart(shop, due, 1_00), p.Pledged)
	}
	equal(t, tablet.pledgePart(shop, 6_00, 6_00), p.OK)
	equal(t, phone.pledgePart(shop, 6_00, 6_00), p.Pledged)

	phone.payRequest(shop, aRequest+"/10.00")
	phone.sync(0)
	equal(t, phone.pledgePart(shop, 6_00, 6_00), p.Pledged)
}

func TestABusyAccountsPledgesAreAllTakenAndAnOldReadIsStillStale(t *testing.T) {
	w, shop, phone, tablet := twoPayers(t)
	early := tablet.pledge(shop, "bill 0")
	for first := 0; first < 5000; first += 500 { // which is more than half of a device's budget
		equal(t, phone.pledgeMany(shop, first, 500), 500)
		phone.payMany(shop, first, 500)
	}
	equal(t, w.PledgeRows(phone.grant.Account) <= 2*1024, true)
	w.restart()
	equal(t, tablet.give(early).Code, p.StaleRequest)
	equal(t, tablet.give(tablet.pledge(shop, aRequest)).Code, p.OK)
	equal(t, phone.give(phone.pledge(shop, aRequest)).Code, p.Pledged)
}

func TestADeviceThatHasManyOpenPledgesHoldsUpNoOther(t *testing.T) {
	w, shop, phone, tablet := twoPayers(t)
	equal(t, phone.pledgeMany(shop, 0, 1025), 1024)
	equal(t, w.last.Results[1024].Code, p.OverBudget)
	equal(t, tablet.pledgeMany(shop, 2000, 1024), 1024)
	phone.payMany(shop, 0, 1)
	equal(t, phone.pledgeMany(shop, 1024, 1), 1)

	ada := phone.grant.Account
	for _, lost := range []p.DeviceID{phone.Device, tablet.Device} {
		w.order(p.Action{Kind: p.ReportLost, Account: ada, Device: lost})
	}
	phone.Key = fixture.Key("a third")
	phone.Device = w.order(p.Action{Kind: p.AddDevice, Account: ada, Key: p.PublicKeyOf(phone.Key)}).Device
	equal(t, phone.pledgeMany(shop, 4000, 1), 1)
	equal(t, w.PledgeRows(ada), 1024+2)
}

func TestLong_AFloodOfPledgesIsBoundedAndLeavesTheOtherDevicesTheirs(t *testing.T) {
	w, shop, thief, tablet := twoPayers(t)
	bytes := 0
	for taken, after := true, uint64(0); taken; taken = len(w.last.Block.Commands) > 0 {
		var many [][]byte
		for range 1000 {
			c := thief.pledge(shop, aRequest)
			after++
			c.After = after
			many = append(many, c.Sign(coop.Ledger, thief.Key))
		}
		w.apply(many...)
		for _, raw := range w.last.Block.Commands {
			bytes += len(raw) + 128
		}
	}
	equal(t, 8<<20 < bytes && bytes <= 9<<20, true)
	equal(t, tablet.give(tablet.pledge(shop, "another")).Code, p.OK)
	thief.payMany(shop, 0, 1000)
}

func TestAPledgeMustNameABlockThatThereHasBeen(t *testing.T) {
	_, shop, phone, _ := twoPayers(t)
	high := phone.pledge(shop, aRequest)
	high.Height++
	equal(t, phone.give(high).Code, p.StaleRequest)
	late := phone.pledge(shop, aRequest)
	late.Time++
	equal(t, phone.give(late).Code, p.StaleRequest)
}

func TestUnderVersion4AnAccountsPledgesAreBounded(t *testing.T) {
	underVersion(t, 4)
	w, shop, phone, _ := twoPayers(t)
	var many [][]byte
	for i := range 1025 {
		many = append(many, phone.pledge(shop, fmt.Sprint("bill ", i)).Sign(coop.Ledger, phone.Key))
	}
	w.apply(many...)
	equal(t, len(w.last.Block.Commands), 1024)
	equal(t, w.last.Results[1024].Code, p.OverBudget)
}

func TestPledgesAndMemosTakeVersion4AndTheDevicesSignature(t *testing.T) {
	commands := func() [][]byte {
		key := fixture.Key("phone")
		return [][]byte{p.Pledge{Device: 1, Ref: aRequest}.Sign(coop.Ledger, key), p.Memo{Device: 1, Of: 1, Number: 1}.Sign(coop.Ledger, key)}
	}
	for _, raw := range commands() {
		equal(t, newWorld(t).apply(raw).Code, p.UnknownDevice)
		raw[len(raw)-64] ^= 1
		_, err := coop.Verifier.Verify(raw)
		equal(t, p.CodeOf(err), p.BadSignature)
	}
	underVersion(t, 3)
	for _, raw := range commands() {
		_, err := coop.Verifier.Verify(raw)
		equal(t, p.CodeOf(err), p.NewerVersion)
	}
}
