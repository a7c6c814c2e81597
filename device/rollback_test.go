package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// offered returns the sync that the phone would send to report its log.
func (p *phone) offered() *protocol.Sync {
	return fixture.Must(protocol.DecodeCommand(p.Ledger, fixture.Must(p.Report()).Command)).Sync
}

// rolledBack returns a payer that has had three spends of 10 confirmed, and keeps the last two,
// with a way to make up the answer of a ledger that has lost some of that.
func rolledBack(t *testing.T) (payer *phone, answer func(code protocol.Code, epoch uint32, tip, request uint64) *protocol.Confirmation) {
	_, payer, shop := newPair(t)
	payer.recent = 2
	payer.restart()
	for range 3 {
		payer.pay(shop, 10)
	}
	fixture.Must(payer.Adopt(payer.committee.Confirm(fixture.Must(payer.Report()).Command)))
	payer.committee.Pass(ripeAfter)
	real := payer.ask()
	fixture.Must(payer.Adopt(real))
	return payer, func(code protocol.Code, epoch uint32, tip, request uint64) *protocol.Confirmation {
		f, s := *real, *real.Result.Standing
		f.Result.Standing, f.Result.Code, f.Outcome.Epoch, s.Tip, s.Request = &s, code, epoch, tip, request
		return &f
	}
}

func TestASyncSaysWhatItBuildsOn(t *testing.T) {
	payer, answer := rolledBack(t)
	payer.pay(payer, 5)
	fixture.Must(payer.Adopt(answer(protocol.OK, 0, 3, 1))) // a late one
	require.Equal(t, protocol.Basis{Request: 2, Allowance: 970}, payer.offered().Request.Basis)
	require.NoError(t, payer.Surrender())
	fixture.Must(payer.Adopt(answer(protocol.OK, 0, 3, 2)))
	require.Equal(t, protocol.Basis{Request: 2, Allowance: 5}, payer.offered().Request.Basis)

	last := payer.committee.Confirm(fixture.Must(payer.Report()).Command)
	fixture.Must(payer.Adopt(last))
	payer.restart()
	require.Equal(t, &last.Certificate, payer.Certificate(), "with no grant, it keeps its last answer as evidence")
}

func TestADeviceHandsOverAgainWhatALaterEpochHasLost(t *testing.T) {
	for _, c := range []struct {
		code         protocol.Code
		tip, request uint64
	}{{protocol.Gap, 1, 2}, {protocol.Ahead, 3, 1}, {protocol.Ahead, 4, 1}} {
		payer, answer := rolledBack(t)
		payer.pay(payer, 10)
		fixture.Must(payer.Adopt(answer(c.code, 0, c.tip, c.request)))
		payer.expectRemaining(960) // within one epoch, it changes nothing

		fixture.WantCode(t, errOf(payer.Adopt(answer(c.code, 1, c.tip, c.request))), protocol.Ahead)
		payer.restart()
		payer.expectRemaining(0)
		fixture.WantCode(t, errOf(payer.Receipt(4)), NoReceipt)
		sync := payer.offered()
		c.tip = min(c.tip, 3) // it has not checked that a later one is its own
		require.Equal(t, c.tip+1, sync.Segment.First)
		require.Equal(t, protocol.Basis{Request: c.request, Allowance: 40 - 10*protocol.Amount(c.tip)}, sync.Request.Basis)
	}
}

func TestOnlyAnAnswerThatKnowsLessInANewEpochRollsADeviceBack(t *testing.T) {
	payer, answer := rolledBack(t)
	for _, f := range []*protocol.Confirmation{
		answer(protocol.OK, 1, 1, 1), answer(protocol.Ahead, 1, 3, 2), answer(protocol.OK, 0, 3, 2), answer(protocol.Gap, 1, 1, 1),
	} {
		require.Equal(t, protocol.Amount(970), fixture.Must(payer.Adopt(f)).Remaining)
	}
}

func TestADeviceThatNoLongerHasWhatTheLedgerLostStops(t *testing.T) {
	payer, answer := rolledBack(t)
	fixture.WantCode(t, errOf(payer.Adopt(answer(protocol.Gap, 1, 0, 1))), Stranded)
	payer.expectStopped(answer(protocol.OK, 1, 3, 2), Stranded)
	require.True(t, fixture.Must(payer.Status()).Stopped == Stranded)
}

func TestAReceiptsTailReachesBackToItsGrantThoughLaterEntriesAreConfirmed(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.pay(shop, 1)
	payer.sync()
	payer.pay(shop, 2)
	unprovable := payer.ask()
	unprovable.Outcome.Epoch++ // of a committee that the device does not know
	fixture.Must(payer.Adopt(unprovable))
	payer.restart()
	receipt := fixture.Must(ParseReceipt(payer.pay(shop, 3).Receipt))
	handIn := fixture.Must(fixture.New("Test", 7).Verifier.Verify(protocol.Command{HandIn: &receipt.Payment}.Encode(payer.Ledger)))
	require.Equal(t, []any{uint64(1), uint64(2), protocol.Amount(5)}, []any{handIn.HandIn.Since, handIn.Segment.First, handIn.HandIn.Total})
	shop.expectReceive(FormatReceipt(receipt), protocol.OK)
}

func TestADeviceThatHasPaidMoreThanALaterGrantHasNothingLeft(t *testing.T) {
	payer, answer := rolledBack(t)
	payer.pay(payer, 500)
	smaller := answer(protocol.OK, 0, 3, 2)
	smaller.Result.Standing.Allowance = 100
	require.Zero(t, fixture.Must(payer.Adopt(smaller)).Remaining)
	require.EqualValues(t, 500, payer.offered().Request.Basis.Allowance, "or it would contradict itself")
}

func TestASpendToAnAccountThatTheLedgerHasLostIsNotCalledConfirmed(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.recent = 1
	payer.restart()
	payer.sync()
	payer.pay(shop, 1)
	answer := payer.ask()
	answer.Result.Standing.Accounts = shop.Account
	fixture.Must(payer.Adopt(answer))
	payer.expectPayments(map[uint64]Progress{1: Refused})
}

func TestADeviceThatRejoinsAsksAgainAboutEverySpendThatItKeeps(t *testing.T) {
	payer, answer := rolledBack(t)
	fixture.WantCode(t, errOf(payer.Adopt(answer(protocol.Ahead, 1, 3, 1))), protocol.Ahead)
	payer.expectPayments(map[uint64]Progress{2: Saved, 3: Saved})
}
