package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// verdict returns a confirmation of a command, signed in an epoch, that says whatever a test likes.
func (n *network) verdict(command []byte, epoch uint32, height uint64, result protocol.Result) Reply {
	result.Command = protocol.CommandID(command)
	outcome := protocol.Outcome{Epoch: epoch, Height: height, Results: result.Leaf()}
	return Reply{Confirmation: (&protocol.Confirmation{Certificate: fixture.New("Test", 7).Certify(outcome, 5, n.Roster().HandoversSince(0)...), Result: result}).Encode()}
}

func TestADeviceShowsItsCertificateToACommitteeThatHasForgottenIt(t *testing.T) {
	for name, c := range map[string]struct {
		says, judges, want protocol.Code
		handOver, shown    bool
	}{
		"its grant":          {protocol.Ahead, protocol.RolledBack, protocol.RolledBack, false, true},
		"its entries":        {protocol.Gap, protocol.RolledBack, protocol.RolledBack, false, true},
		"its enrolment":      {protocol.UnknownDevice, protocol.RolledBack, protocol.RolledBack, false, true},
		"but it is no proof": {protocol.Gap, protocol.NoConflict, protocol.Gap, false, true},
		"and cannot judge":   {protocol.Gap, protocol.Malformed, protocol.Gap, false, true},
		"and has moved on":   {protocol.Gap, protocol.RolledBack, protocol.RolledBack, true, true},
		"or it only refuses": {protocol.Barred, protocol.RolledBack, protocol.Barred, false, false},
	} {
		simulate(t, func(t *testing.T, n *network) {
			payer := n.newMember(1000)
			held := payer.Certificate()
			if c.handOver {
				n.HandOver()
				require.NoError(t, payer.Learn(n.Roster()))
			}
			var shown atomic.Bool
			s := scripted{network: n, submit: func(_ protocol.Node, command []byte, _ func() (Reply, error)) (Reply, error) {
				if evidence := protocol.DecodeEvidence(n.Founding.Ledger, command); evidence != nil {
					shown.Store(evidence.Outcome == held.Outcome)
					return Reply{}, c.judges.Err()
				} else if c.says == protocol.UnknownDevice {
					return Reply{}, c.says.Err()
				}
				return n.verdict(command, n.Roster().Epoch(), n.Height(), protocol.Result{Code: c.says}), nil
			}}
			require.Equal(t, c.want, protocol.CodeOf(errOf(s.client().Sync(n.soon(), payer.Device, 0))), name)
			require.Equal(t, c.shown, shown.Load(), name)
		})
	}
}

func TestACommitteeThatHasForgottenItsHandoverIsShownIt(t *testing.T) {
	for _, beyond := range []uint64{0, 1} { // whether it signs past the height at which it handed over
		simulate(t, func(t *testing.T, n *network) {
			payer := n.newMember(1000)
			n.HandOver()
			payer.sync()
			handover := n.Roster().HandoversSince(0)[0].Outcome
			var shown atomic.Bool
			s := scripted{network: n, submit: func(_ protocol.Node, command []byte, _ func() (Reply, error)) (Reply, error) {
				if evidence := protocol.DecodeEvidence(n.Founding.Ledger, command); evidence != nil {
					shown.Store(evidence.Outcome == handover)
					return Reply{}, protocol.RolledBack.Err()
				}
				return n.verdict(command, 0, handover.Height+beyond, protocol.Result{Code: protocol.Gap}), nil
			}}
			require.Error(t, errOf(s.client().Sync(n.soon(), payer.Device, 0)))
			require.True(t, shown.Load())
		})
	}
}

func TestASyncThatIsAlwaysSentRoundAgainEnds(t *testing.T) {
	for code, want := range map[protocol.Code]protocol.Code{protocol.Ahead: protocol.Ahead, protocol.StaleRequest: protocol.OK} {
		simulate(t, func(t *testing.T, n *network) {
			payer := n.newMember(1000)
			var requests atomic.Int64
			s := scripted{network: n, submit: func(_ protocol.Node, command []byte, _ func() (Reply, error)) (Reply, error) {
				if protocol.DecodeEvidence(n.Founding.Ledger, command) != nil {
					return Reply{}, protocol.NoConflict.Err()
				}
				requests.Add(1)
				standing := &protocol.Standing{Account: payer.account(), Origin: n.Account(payer.account()).Origin, Device: payer.Identity().Device, Key: protocol.PublicKeyOf(payer.Identity().Key), Request: 1}
				return n.verdict(command, 0, 1, protocol.Result{Code: code, Standing: standing}), nil
			}}
			if code == protocol.Ahead {
				fixture.Must(payer.Spend(device.Bill{To: 1, Amount: 1}))
			}
			fixture.WantCode(t, errOf(s.client().Sync(n.soon(), payer.Device, 0)), want)
			require.EqualValues(t, 4, requests.Load())
		})
	}
}

func TestANodeInAnotherHistoryIsShownEachHandoverThatItShouldKnowUntilItCanCheckOne(t *testing.T) {
	for name, c := range map[string]struct {
		epoch   uint32
		beyond  uint64 // how far past the end of that epoch it signs
		answers map[uint32]protocol.Code
		shown   []uint32
		want    protocol.Code
	}{
		"it can check the newest": {1, 1, map[uint32]protocol.Code{1: protocol.NoConflict}, []uint32{1}, protocol.RolledBack},
		"it can check the oldest": {2, 1, map[uint32]protocol.Code{2: protocol.BadProof, 1: protocol.BadSignature, 0: protocol.RolledBack}, []uint32{2, 1, 0}, protocol.RolledBack},
		"it is within its epoch":  {1, 0, map[uint32]protocol.Code{0: protocol.RolledBack}, []uint32{0}, protocol.RolledBack},
		"it will not say":         {2, 1, map[uint32]protocol.Code{2: protocol.Busy}, []uint32{2}, protocol.Unavailable},
	} {
		simulate(t, func(t *testing.T, n *network) {
			for range 3 {
				n.HandOver()
			}
			var shown []uint32
			first := n.Roster().Committee().Nodes[0]
			s := scripted{network: n, submit: func(node protocol.Node, command []byte, _ func() (Reply, error)) (Reply, error) {
				evidence := protocol.DecodeEvidence(n.Founding.Ledger, command)
				if evidence == nil {
					outcome := protocol.Outcome{Epoch: c.epoch, Height: n.Roster().HandoversSince(c.epoch)[0].Outcome.Height + c.beyond}
					unsigned := protocol.Confirmation{Certificate: protocol.Certificate{Outcome: outcome}, Result: protocol.Result{Command: protocol.CommandID(command)}}
					return Reply{Confirmation: unsigned.Encode()}, nil
				}
				if node.Key == first.Key && len(shown) < len(c.shown) {
					shown = append(shown, evidence.Outcome.Epoch)
				}
				code, expected := c.answers[evidence.Outcome.Epoch]
				assert.True(t, expected, "%s: it is shown the end of epoch %d", name, evidence.Outcome.Epoch)
				return Reply{}, code.Err()
			}}
			fixture.WantCode(t, errOf(New(n.Roster(), s, Options{First: first}).Submit(n.soon(), []byte("command"))), c.want)
			require.Equal(t, c.shown, shown, name)
		})
	}
}
