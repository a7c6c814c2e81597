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
	return p.Pledge{Device: d.Device, To: to.id, Ref: ref, After: d.Last(), Height: d.w.Height(), Time: d.w.Time()}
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

func TestAPledgeThatIsNeverPaidEndsWithALaterSyncOrWithTime(t *testing.T) {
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

func TestAPledgeMustNameABlockThatThereHasBeen(t *testing.T) {
	_, shop, phone, _ := twoPayers(t)
	high := phone.pledge(shop, aRequest)
	high.Height++
	equal(t, phone.give(high).Code, p.StaleRequest)
	late := phone.pledge(shop, aRequest)
	late.Time++
	equal(t, phone.give(late).Code, p.StaleRequest)
}

func TestAnAccountsPledgesAreBounded(t *testing.T) {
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
