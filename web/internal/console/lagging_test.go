package console

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Lagging nodes have applied the newest block, but for a while only whoever confirmed it has its certificate.
type lagging struct {
	clienttest.Nodes
	old     protocol.Certificate
	until   time.Time
	applied uint64
}

func (l lagging) Status(ctx context.Context, node protocol.Node, epoch uint32) (client.Status, error) {
	if time.Now().Before(l.until) {
		l.Show = &l.old
	}
	status, err := l.Nodes.Status(ctx, node, epoch)
	status.Health = fmt.Sprintf(`{"applied":%d}`, l.applied)
	return status, err
}

func TestADraftForAnAccountThatHasJustBeenOpenedIsGoodThoughTheNodesLag(t *testing.T) {
	for name, draft := range map[string]func(*testing.T, lagging, protocol.AccountID) steward.Orders{
		"console": func(t *testing.T, nodes lagging, account protocol.AccountID) steward.Orders {
			s := Steward{Open(nodes.Committee.Founding, nodes, new(device.Memory), time.Now), nodes.Committee.Stewards[0]}
			fixture.Must(s.Draft(t.Context(), Wish{Kind: protocol.Suspend, Target: Target{Account: account}}))
			return fixture.Must(s.drafts.Read()).Papers[0].Orders
		},
		"file": func(t *testing.T, nodes lagging, account protocol.AccountID) steward.Orders {
			c := client.New(nodes.Committee.Founding, nodes, client.Options{})
			return steward.Draft(protocol.Action{Kind: protocol.Suspend, Account: account}, fixture.Must(steward.DraftTime(t.Context(), c, time.Now()))).After(c)
		},
	} {
		for _, lie := range []uint64{0, 1 << 40} {
			t.Run(fmt.Sprint(name, lie), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					committee, began := ledgertest.New(t), time.Now()
					committee.Heartbeat()
					old := committee.Latest()
					account, _ := committee.Open(0)
					orders := draft(t, lagging{clienttest.Nodes{Committee: committee}, old, began.Add(2 * time.Second), committee.Height() + lie}, account)
					require.LessOrEqual(t, time.Since(began), 5*time.Second)
					orders.Sign(committee.Founding.Ledger, committee.Stewards...)
					require.Equal(t, protocol.OK, committee.Confirm(protocol.Command{Order: orders[0]}.Encode(committee.Founding.Ledger)).Result.Code)
				})
			})
		}
	}
}

func TestADraftMadeJustAfterALossIsGoodOrIsNotMade(t *testing.T) {
	console := func(wish Wish) func(*testing.T, clienttest.Nodes) (steward.Orders, error) {
		return func(t *testing.T, nodes clienttest.Nodes) (steward.Orders, error) {
			s := Steward{Open(nodes.Committee.Founding, nodes, new(device.Memory), time.Now), nodes.Committee.Stewards[0]}
			ctx, cancel := client.Patiently(t.Context(), patience)
			defer cancel()
			if _, err := s.Draft(ctx, wish); err != nil {
				return nil, err
			}
			return fixture.Must(s.drafts.Read()).Papers[0].Orders, nil
		}
	}
	for name, draft := range map[string]func(*testing.T, clienttest.Nodes) (steward.Orders, error){
		"console":           console(Wish{Kind: protocol.Suspend, Target: Target{Account: 1}}),
		"console's opening": console(Wish{Kind: protocol.OpenAccounts, Name: "Mill", Amount: new("1")}),
		"file": func(t *testing.T, nodes clienttest.Nodes) (steward.Orders, error) {
			c := client.New(nodes.Committee.Founding, nodes, client.Options{})
			now, err := steward.DraftTime(t.Context(), c, time.Now())
			return steward.Draft(protocol.Action{Kind: protocol.Suspend, Account: 1}, now).After(c), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var passed atomic.Int64
				committee := ledgertest.Found(ledgertest.Options{Now: func() time.Time { return fixture.Founded.Std().Add(time.Duration(passed.Load())) }})
				committee.Open(0)
				committee.Order(protocol.Action{Kind: protocol.Recover, Committee: fixture.Committee(1, 7), Archives: []int{0, 1, 2, 3, 4, 5, 6}})
				committee.Heartbeat() // with the time of the loss
				nodes := clienttest.Nodes{Committee: committee}
				_, err := draft(t, nodes)
				fixture.WantCode(t, err, protocol.Unavailable)

				time.AfterFunc(30*time.Second, func() { passed.Store(int64(30 * time.Second)); committee.Heartbeat() })
				orders := fixture.Must(draft(t, nodes))
				time.Sleep(time.Minute) // while the stewards sign
				orders.Sign(committee.Founding.Ledger, committee.Stewards...)
				require.Equal(t, protocol.OK, committee.Confirm(protocol.Command{Order: orders[0]}.Encode(committee.Founding.Ledger)).Result.Code)
			})
		})
	}
}
