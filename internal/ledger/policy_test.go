package ledger_test

import (
	"slices"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// carries syncs as a client would, giving back what it is asked to, and returns the allowance.
func (d *phone) carries(want p.Amount) p.Amount {
	if d.sync(want); d.grant.Keep < d.grant.Allowance {
		d.giveBack(d.grant.Allowance - d.grant.Keep)
		d.send(d.Sync(d.grant.Tip+1, d.Last(), p.Request{}))
	}
	return d.grant.Allowance
}

// settled has every device sync until none would move, and returns their allowances.
func (h *household) settled() (allowances [p.MaxDevices]p.Amount) {
	for range 3 {
		for i, d := range h.phones {
			allowances[i] = d.carries(0)
		}
	}
	return allowances
}

// add enrols another device, in the place of an old one if that is not 0.
func (w *world) add(h *household, replaces ...p.DeviceID) (*phone, p.Code) {
	d := &phone{Log: &fixture.Log{Coop: coop, Key: fixture.Key(string(rune(w.Height())))}, w: w, demand: h.phones[0].demand}
	result := w.order(p.Action{Kind: p.AddDevice, Account: h.id, Key: p.PublicKeyOf(d.Key), Replaces: slices.DeleteFunc(replaces, func(id p.DeviceID) bool { return id == 0 })}, h.recovery)
	d.Device = result.Device
	return d, result.Code
}

func (w *world) mainDevice(h *household) (main p.DeviceID) {
	for _, d := range w.view(h.id).Devices {
		if d.Main {
			equal(w, main, 0)
			main = d.Device
		}
	}
	return main
}

func TestFifteenPercentStaysFreeSoThatANewPhoneCanPayAtOnce(t *testing.T) {
	w := newWorld(t)
	ada := w.open(10000, 1)
	equal(t, ada.phones[0].carries(0), 8500)
	phone, _ := w.add(ada, ada.phones[0].Device)
	equal(t, phone.carries(0), 1275)
}

func TestCreditGoesToWantsThenNeedsThenShares(t *testing.T) {
	for name, c := range map[string]struct {
		other p.Demand
		want  [p.MaxDevices]p.Amount
	}{
		"shares":                 {p.Demand{AsOther: 1000}, [...]p.Amount{7650, 850, 0, 0, 0}},
		"no demand at all":       {p.Demand{}, [...]p.Amount{8500, 0, 0, 0, 0}},
		"the least demand":       {p.Demand{AsMain: 1}, [...]p.Amount{8400, 100, 0, 0, 0}},
		"a need":                 {p.Demand{Need: 5000, AsOther: 1000}, [...]p.Amount{3500, 5000, 0, 0, 0}},
		"a need beyond the rest": {p.Demand{Need: 84_900}, [...]p.Amount{10, 8490, 0, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			ada := newWorld(t).open(10000, 2)
			ada.phones[1].demand = c.other
			ada.phones[1].sync(0)
			equal(t, ada.settled(), c.want)
		})
	}
}

func TestAWantRaisesOrLowersAGrantAndSiblingsMakeRoom(t *testing.T) {
	ada := newWorld(t).open(10000, 2)
	main, other := ada.phones[0], ada.phones[1]
	main.carries(0)
	equal(t, other.carries(6000), 10000-main.grant.Allowance) // all that is free
	equal(t, main.carries(0), 2500)
	equal(t, other.carries(6000), 6000)
	equal(t, other.carries(5990), 5990)
}

func TestALittleTooMuchIsNotWorthGivingBack(t *testing.T) {
	d := newWorld(t).open(10000, 1).phones[0]
	for _, c := range []struct{ share, carries p.Amount }{{500, 4250}, {450, 4250}, {400, 3400}} {
		d.demand.AsMain = uint32(c.share)
		equal(t, d.carries(0), c.carries)
	}
}

func TestADeviceAddedLaterGetsSomethingAtOnce(t *testing.T) {
	w := newWorld(t)
	ada := w.open(10000, 1)
	ada.phones[0].carries(0)
	tablet, _ := w.add(ada, 0)
	equal(t, tablet.carries(0), 375)
	ada.phones[0].carries(0)
	tablet.carries(0)
	equal(t, w.view(ada.id).Free, 1500)
}

func TestEverySiblingGetsSomethingEvenOfAFewUnits(t *testing.T) {
	for _, limit := range []p.Amount{5, 6, 9, 23, 1000, p.MaxAmount} {
		for _, d := range newWorld(t).open(limit, 5).phones {
			equal(t, d.sync(0), p.OK)
		}
	}
}

func TestADeviceThatIsRunningOutMayDrawOnWhatIsKeptFree(t *testing.T) {
	w := newWorld(t)
	ada, shop := w.open(10000, 2), w.open(0, 1)
	ada.phones[1].sync(0)
	ada.settled()
	other := ada.phones[1]
	other.pay(shop, 800)
	other.carries(0)
	equal(t, w.view(ada.id).Free, 1380)
	other.demand.Need = 2000
	equal(t, other.carries(0), 1000)
}

func TestLargeEarningsAreNotPushedOntoATill(t *testing.T) {
	w := newWorld(t)
	rich, stall := w.open(100_000, 1), w.open(2000, 1)
	rich.phones[0].sync(100_000)
	rich.phones[0].pay(stall, 38_000)
	rich.phones[0].sync(0)
	till := stall.phones[0]
	equal(t, till.carries(0), 13_600) // four limits and a quarter of the rest, less what is kept free
	till.peak = 2500
	equal(t, till.carries(0), 20_000)
	equal(t, till.carries(40_000), 40_000)

	pedlar := w.open(0, 1)
	till.pay(pedlar, 5400)
	till.sync(0)
	equal(t, pedlar.phones[0].carries(0), 4335) // small earnings count in full
}

func TestTheMainDeviceIsTheFirstUntilTheMemberNamesAnother(t *testing.T) {
	w := newWorld(t)
	ada, stranger := w.open(10000, 3), w.open(0, 1)
	first, second, third := ada.phones[0], ada.phones[1], ada.phones[2]
	name := func(d *phone) p.Code {
		return w.order(p.Action{Kind: p.SetMain, Account: ada.id, Device: d.Device}, second.Key).Code
	}
	ada.settled()
	equal(t, w.mainDevice(ada), first.Device)
	equal(t, name(stranger.phones[0]), p.UnknownDevice)
	equal(t, name(third), p.OK)
	w.restart()
	equal(t, w.mainDevice(ada), third.Device)
	third.carries(0)
	equal(t, w.view(ada.id).Free, 0) // it does not wait for the first to come by
	equal(t, ada.settled()[2], 6934)

	w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: third.Device})
	equal(t, w.mainDevice(ada), first.Device)
	equal(t, name(third), p.Lost)
	phone, _ := w.add(ada, third.Device)
	equal(t, w.mainDevice(ada), phone.Device)
}

func TestFiveDeadDevicesLockNobodyOut(t *testing.T) {
	w := newWorld(t)
	ada, stranger := w.open(10000, 5), w.open(0, 1)
	for replaces, want := range map[p.DeviceID]p.Code{0: p.TooManyDevices, stranger.phones[0].Device: p.UnknownDevice} {
		_, code := w.add(ada, replaces)
		equal(t, code, want)
	}
	phone, _ := w.add(ada, ada.phones[3].Device)
	equal(t, phone.sync(0), p.OK)
	equal(t, ada.phones[3].sync(0), p.Lost)
	equal(t, w.mainDevice(ada), ada.phones[0].Device)
	_, code := w.add(ada, ada.phones[3].Device) // it has no place to give up any more
	equal(t, code, p.TooManyDevices)
}

func TestSiblingsThatHaveSurrenderedOrStayedAwayClaimNothing(t *testing.T) {
	w := newWorld(t)
	ada := w.open(10000, 3)
	ada.settled()
	main, gone, away := ada.phones[0], ada.phones[1], ada.phones[2]
	gone.surrender()
	gone.send(gone.Sync(gone.grant.Tip+1, gone.Last(), p.Request{}))
	equal(t, main.carries(0), 7650)
	w.wait(coop.Charter.GrantLifetime)
	equal(t, main.carries(0), 7650)
	w.wait(coop.Charter.ClaimWindow)
	credit := 10000 - away.grant.Allowance
	equal(t, main.carries(0), credit-credit*15/100)
}

func TestTheReserveLendsOnlyToADeviceThatHasAUseForIt(t *testing.T) {
	for name, c := range map[string]struct {
		main             bool
		want, peak, lent p.Amount
	}{
		"an idle device":                 {},
		"one that spends a little":       {peak: 1000},
		"one that spends more":           {peak: 1001, lent: 5000},
		"a member who asks for more":     {want: 3001, lent: 5000},
		"the main device":                {main: true, lent: 5000},
		"the main device, told how much": {main: true, want: 3000},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			ada := w.open(10000, 2)
			d := ada.phones[1]
			ada.phones[0].sync(7000)
			w.fund(10000)
			w.wait(2*fixture.Lifetime + 10)
			if d.peak = c.peak; c.main {
				w.order(p.Action{Kind: p.SetMain, Account: ada.id, Device: d.Device})
			}
			d.sync(c.want)
			equal(t, w.view(ada.id).Advanced, c.lent)
		})
	}
}

func TestABarredDeviceIsNeverTheMainOneAndAReplacementInheritsThePlace(t *testing.T) {
	w := newWorld(t)
	ada := w.open(10000, 3)
	first, second := ada.phones[0], ada.phones[1]
	w.apply(first.rubbish())
	equal(t, w.mainDevice(ada), second.Device)
	equal(t, w.order(p.Action{Kind: p.SetMain, Account: ada.id, Device: first.Device}).Code, p.Barred)
	phone, _ := w.add(ada, second.Device)
	equal(t, w.mainDevice(ada), phone.Device)
	equal(t, w.last.Results[0].Account, ada.id)
}

func TestASiblingsWantLapsesWithItsClaimWindow(t *testing.T) {
	w := newWorld(t)
	ada := w.open(10000, 2)
	main, other := ada.phones[0], ada.phones[1]
	other.sync(5000)
	equal(t, w.view(ada.id).Devices[1].Want, 5000)
	other.giveBack(4999)
	other.send(other.Sync(1, 0, p.Request{}))
	w.wait(2*fixture.Lifetime - 1)
	equal(t, main.carries(0), 3500)
	w.wait(0)
	equal(t, main.carries(0), 8500)

	other.sync(5000)
	main.send(main.Sync(1, 0, p.Request{}))
	equal(t, main.grant.Keep, 8500) // only a request is answered with advice
}

func TestDevicesThatAllSurrenderedStartAfreshTogether(t *testing.T) {
	ada := newWorld(t).open(10000, 2)
	ada.phones[1].sync(5000)
	ada.phones[0].request(0) // which is lost
	for _, d := range ada.phones {
		d.surrender()
	}
	ada.phones[1].send(ada.phones[1].Sync(1, 0, p.Request{}))
	equal(t, ada.phones[0].sync(0), p.OK)
	equal(t, ada.phones[0].grant.Allowance, 3500)
}

func TestAReplacementIsMainIfAnyDeviceThatItReplacesWas(t *testing.T) {
	for _, reportedFirst := range []bool{false, true} {
		w := newWorld(t)
		ada := w.open(10000, 3)
		first, spare, third := ada.phones[0], ada.phones[1], ada.phones[2]
		if reportedFirst {
			w.orderOn(ada, p.ReportLost, 0)
		}
		phone, _ := w.add(ada, third.Device, first.Device)
		equal(t, w.mainDevice(ada), phone.Device)
		equal(t, [3]p.Code{first.sync(0), spare.sync(0), third.sync(0)}, [3]p.Code{p.Lost, p.OK, p.Lost})
	}
}

func (d *phone) fetch(amount p.Amount) p.Amount {
	d.requests++
	d.send(d.Sync(d.grant.Tip+1, d.Last(), p.Request{Number: d.requests, Demand: d.demand, Fetch: amount}))
	return d.grant.Allowance
}

func TestAFetchGetsAllThatAPaymentLacksOrNothingAndIsNotRemembered(t *testing.T) {
	w := newWorld(t)
	ada := w.open(10000, 2)
	main, spare := ada.phones[0], ada.phones[1]
	usual := ada.settled()
	equal(t, spare.fetch(usual[1]+1501), usual[1])
	equal(t, main.carries(0), usual[0])
	equal(t, spare.fetch(1), usual[1])
	w.order(p.Action{Kind: p.CapDevice, Account: ada.id, Device: spare.Device, Amount: usual[1] + 1499})
	equal(t, spare.fetch(usual[1]+1500), usual[1])
	equal(t, spare.fetch(usual[1]+1499), usual[1]+1499)
	equal(t, main.carries(0), 7650) // its share, which the fetch has not lowered
	equal(t, spare.carries(0), 850)
}

func TestAFetchDrawsAnAdvanceOnlyIfThePaymentThenFits(t *testing.T) {
	w := newWorld(t)
	w.fund(1000)
	ada := w.open(1000, 3)
	drowned, spare := ada.phones[2], ada.phones[1]
	drowned.sync(400)
	w.wait(2 * fixture.Lifetime)
	for _, c := range []struct{ fetch, advanced p.Amount }{{1001, 0}, {600, 0}, {1000, 400}} {
		equal(t, spare.fetch(c.fetch) >= c.fetch, c.fetch <= 1000)
		equal(t, w.view(ada.id).Advanced, c.advanced)
	}
}
