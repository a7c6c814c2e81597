package client_test

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func errOf[T any](_ T, err error) error { return err }

func TestAMalformedOrderIsNotSent(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		fixture.WantCode(t, errOf(n.client().Order(n.soon(), protocol.Action{Kind: protocol.OpenAccounts}, n.Stewards...)), protocol.Malformed)
		_, submits := n.count()
		require.Zero(t, submits)
	})
}

func TestAChangeOfCommitteeWaitsForTheNewNodesToCatchUpAndToConfirm(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		c := n.client()
		change := func(ctx context.Context, epoch uint32) error {
			order := protocol.NewOrder(protocol.Action{Kind: protocol.ChangeCommittee, Committee: fixture.Committee(epoch, 7)}, protocol.TimeOf(n.Now().Add(time.Hour)))
			for _, key := range n.Stewards {
				order.Sign(n.Founding.Ledger, key)
			}
			return errOf(c.SubmitOrder(ctx, order, n.Stewards...))
		}
		fixture.WantCode(t, change(n.soon(), 5), protocol.BadCommittee)
		require.ErrorContains(t, change(n.soon(), 1), "the new one has confirmed nothing yet")

		catchingUp := refusing(protocol.NodeCatchingUp)
		catchingUp.delay = time.Second
		n.set(catchingUp, all...)
		fixture.WantCode(t, change(n.soon(), 2), protocol.NodeCatchingUp)
		time.AfterFunc(20*time.Second, func() { n.set(manner{}, all...) })
		time.AfterFunc(40*time.Second, n.Heartbeat)
		require.NoError(t, change(n.soon(), 2))
		require.EqualValues(t, 2, c.Newest().Epoch)
	})
}

// The stewards' draft was signed first by the key that it replaces. A liar gives them the recall of that, and hides the handover that seated them.
func TestStewardsWhoseClientIsBehindAreNotGivenASingleKeysSuccess(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		thief, ledger := fixture.Key("thief"), n.Founding.Ledger
		account := n.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Ada", Recovery: protocol.PublicKeyOf(thief)}}}).Account
		order := protocol.NewOrder(protocol.Action{Kind: protocol.ReplaceRecovery, Account: account, Key: fixture.Public("sheet")}, protocol.TimeOf(n.Now().Add(time.Hour)))
		order.Seen = n.Founding.PointOf(n.Latest().Outcome)
		stewards := order.Unsigned()
		stewards.Sign(ledger, n.Stewards[0])
		order.Sign(ledger, thief)
		require.Equal(t, protocol.OK, n.Confirm(protocol.Command{Order: order}.Encode(ledger)).Result.Code)
		kept := n.Recall(&protocol.Recall{Order: order.ID(ledger), Kind: protocol.ReplaceRecovery})
		n.Amend(func(b *protocol.Bylaws) { b.Threshold = 1 })
		n.Heartbeat()

		misled := func() *Client {
			var lied atomic.Bool
			return scripted{network: n, submit: func(_ protocol.Node, _ []byte, honest func() (Reply, error)) (Reply, error) {
				if lied.Swap(true) {
					return honest()
				}
				return Reply{Confirmation: kept.Encode()}, nil
			}}.client()
		}
		require.NoError(t, errOf(misled().SubmitOrder(n.soon(), order)))
		fixture.WantCode(t, errOf(misled().SubmitOrder(n.soon(), stewards)), protocol.Superseded)
	})
}

// A hiddenHandover is two liars and a node that is cut off, who show a recall from before a handover.
// For a while the others cannot be reached, or are silent.
type hiddenHandover struct {
	*network
	kept   *protocol.Confirmation
	until  time.Time
	silent bool
}

func (h hiddenHandover) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	if time.Now().Before(h.until) {
		return Reply{Confirmation: h.kept.Encode()}, nil
	}
	return h.network.Submit(ctx, node, command, epoch)
}

func (h hiddenHandover) Status(ctx context.Context, node protocol.Node, epoch uint32) (Status, error) {
	switch {
	case !time.Now().Before(h.until):
		return h.network.Status(ctx, node, epoch)
	case h.Founding.Committee().Index(node.Key) < 3:
		return Status{Certificate: h.kept.Certificate.Encode()}, nil
	case h.silent:
		wait, cancel := context.WithDeadline(ctx, h.until)
		defer cancel()
		<-wait.Done()
	}
	return Status{}, io.ErrUnexpectedEOF
}

func TestThreeNodesCannotHideTheHandoverThatSeatedTheStewards(t *testing.T) {
	for _, silent := range []bool{false, true} {
		simulate(t, func(t *testing.T, n *network) {
			thief, ledger := fixture.Key("thief"), n.Founding.Ledger
			account := n.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Ada", Recovery: protocol.PublicKeyOf(thief)}}}).Account
			order := protocol.NewOrder(protocol.Action{Kind: protocol.ReplaceRecovery, Account: account, Key: fixture.Public("sheet")}, protocol.TimeOf(n.Now().Add(time.Hour)))
			order.Seen = n.Founding.PointOf(n.Latest().Outcome)
			stewards := order.Unsigned()
			stewards.Sign(ledger, n.Stewards[0])
			order.Sign(ledger, thief)
			require.Equal(t, protocol.OK, n.Confirm(protocol.Command{Order: order}.Encode(ledger)).Result.Code)
			kept := n.Recall(&protocol.Recall{Order: order.ID(ledger), Kind: protocol.ReplaceRecovery})
			n.Amend(func(b *protocol.Bylaws) { b.Threshold = 1 })
			n.Heartbeat()

			misled := func() *Client {
				return New(n.Founding, hiddenHandover{n, kept, time.Now().Add(20 * time.Second), silent}, Options{})
			}
			fixture.WantCode(t, errOf(misled().SubmitOrder(n.soon(), stewards)), protocol.Superseded)
			require.NoError(t, errOf(misled().SubmitOrder(n.soon(), order)))
		})
	}
}

func TestAChangeThatIsNeverClearedEndsWithWhatMostNodesSay(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		nodes := n.Founding.Committee()
		c := scripted{network: n, submit: func(node protocol.Node, _ []byte, _ func() (Reply, error)) (Reply, error) {
			if nodes.Index(node.Key) < 2 {
				return Reply{}, protocol.Errorf(protocol.NotCleared, "a lie")
			}
			return Reply{}, protocol.Errorf(protocol.NotCleared, "the reason")
		}}.client()
		ctx := n.soon()
		_, err := c.Order(ctx, protocol.Action{Kind: protocol.ChangeCommittee, Committee: fixture.Committee(1, 7)}, n.Stewards...)
		require.ErrorContains(t, err, "reports: the reason")
		require.Error(t, ctx.Err(), "it gave up while a node might yet have answered")
	})
}

func TestAChangeOfCommitteeCarriesTheWordOfTheStewardWhoSubmitsIt(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		wanted := scripted{network: n, submit: func(_ protocol.Node, command []byte, _ func() (Reply, error)) (Reply, error) {
			if order := fixture.Must(protocol.DecodeCommand(n.Founding.Ledger, command)).Order; order.Wanted(n.Founding.Committee(), protocol.TimeOf(n.Now())) {
				return Reply{}, protocol.TooManyOrders.Err()
			}
			return Reply{}, protocol.NotAllowed.Err()
		}}.client()
		order := protocol.NewOrder(protocol.Action{Kind: protocol.ChangeCommittee, Committee: fixture.Committee(1, 7)}, 0)
		fixture.WantCode(t, errOf(wanted.SubmitOrder(n.soon(), order)), protocol.NotAllowed)
		fixture.WantCode(t, errOf(wanted.SubmitOrder(n.soon(), order, n.Stewards[0])), protocol.TooManyOrders)
	})
}

func TestAnEnrolledDeviceHasItsOwnNumberAndName(t *testing.T) {
	n := newNetwork(t)
	account := n.newMember(0).account()
	key := ledgertest.NewKey()
	for _, d := range []member{n.newDevice(device.Identity{Key: key}), n.newDevice(device.Identity{Key: key})} {
		require.NoError(t, n.client().Enrol(n.soon(), d.Device, account, NewDevice{Name: "Tablet"}, n.Stewards...))
		enrolled := n.Account(account).Devices[1]
		require.Equal(t, []any{d.Identity().Device, "Tablet"}, []any{enrolled.Device, enrolled.Name})
	}
	stranger := n.newDevice(device.Identity{Key: ledgertest.NewKey()})
	fixture.WantCode(t, n.client().Enrol(n.soon(), stranger.Device, 99, NewDevice{}, n.Stewards...), protocol.UnknownAccount)
	fixture.WantCode(t, n.client().Join(n.soon(), stranger.Device, account), protocol.NotAllowed)
}

// A scripted transport lets a test say what every node answers. What it leaves nil is honest.
type scripted struct {
	*network
	submit func(node protocol.Node, command []byte, honest func() (Reply, error)) (Reply, error)
	read   func(*protocol.Query) (*protocol.View, error)
}

func (s scripted) client() *Client { return New(s.Founding, s, Options{Patience: s.patience()}) }

func (s scripted) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	honest := func() (Reply, error) { return s.network.Submit(ctx, node, command, epoch) }
	if s.submit == nil {
		return honest()
	}
	return s.submit(node, command, honest)
}

func (s scripted) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	if s.read == nil {
		return s.network.Read(ctx, node, query)
	}
	q := fixture.Must(protocol.VerifyQuery(s.Founding.Ledger, query))
	view, err := s.read(q)
	if err != nil {
		return nil, err
	} else if q.Kind == protocol.QueryUpdate {
		return s.network.Read(ctx, node, query)
	}
	return clienttest.Nodes{Committee: s.Committee}.Sign(q, nil, q.Body(view)), nil
}

// A slowReceipt carries out the first command, and loses the answer for two hours.
type slowReceipt struct {
	clienttest.Nodes
	once sync.Once
}

func (s *slowReceipt) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (reply Reply, err error) {
	reply, err = s.Nodes.Submit(ctx, node, command, epoch)
	s.once.Do(func() {
		s.Committee.Pass(2 * time.Hour)
		reply, err = Reply{}, protocol.Unavailable.Err()
	})
	return reply, err
}

func TestAnOrderTakesEffectOnceThoughTheClientLastHeardTheTimeADayAgo(t *testing.T) {
	committee := ledgertest.New(t)
	c := New(committee.Founding, &slowReceipt{Nodes: clienttest.Nodes{Committee: committee}}, Options{})
	fixture.Must(c.Recent(t.Context()))
	committee.Pass(23*time.Hour + 59*time.Minute)
	open := protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Ada"}}}
	require.EqualValues(t, 1, fixture.Must(c.Order(t.Context(), open, committee.Stewards...)).Account)
}

// One steward's copy was confirmed while it fell short. The threshold is lowered, and three nodes hide that.
func TestAnOldConfirmationOfTheSameBytesDoesNotMisleadNewStewards(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.Committee = ledgertest.Found(ledgertest.Options{Rules: 1})
		dues := protocol.Action{Kind: protocol.SetLevy, Levy: protocol.Levy{Monthly: 3}, AtOnce: true, Ref: "dues"}
		n.Order(dues)
		order := protocol.NewOrder(dues, protocol.TimeOf(n.Now().Add(time.Hour)))
		order.Seen = n.Founding.PointOf(n.Latest().Outcome)
		order.Sign(n.Founding.Ledger, n.Stewards[0])
		kept := n.Confirm(protocol.Command{Order: order}.Encode(n.Founding.Ledger))
		require.Equal(t, protocol.Repeated, kept.Result.Code)
		n.Amend(func(b *protocol.Bylaws) { b.Threshold = 1 })
		n.Heartbeat()
		misled := New(n.Founding, hiddenHandover{n, kept, time.Now().Add(20 * time.Second), false}, Options{})
		fixture.WantCode(t, errOf(misled.SubmitOrder(n.soon(), order)), protocol.Superseded)
	})
}

func TestARepeatOfTheDuesThatExpiredOnItsWayIsGivenAgain(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.Committee = ledgertest.Found(ledgertest.Options{Rules: 1})
		dues := protocol.Action{Kind: protocol.SetLevy, Levy: protocol.Levy{Monthly: 3}, AtOnce: true, Ref: "dues"}
		n.Order(dues)
		mistake := protocol.NewOrder(protocol.Action{Kind: protocol.SetLevy, Levy: protocol.Levy{Monthly: 300}}, protocol.TimeOf(n.Now()).Add(protocol.DraftLife))
		mistake.Seen = n.Founding.PointOf(n.Latest().Outcome)
		for _, key := range n.Stewards {
			mistake.Sign(n.Founding.Ledger, key)
		}
		var delay sync.Once
		c := scripted{network: n, submit: func(_ protocol.Node, _ []byte, honest func() (Reply, error)) (Reply, error) {
			delay.Do(func() { n.Pass(25 * time.Hour) })
			return honest()
		}}.client()
		result, err := c.Order(n.soon(), dues, n.Stewards...)
		require.NoError(t, err)
		require.Equal(t, protocol.Repeated, result.Code)
		fixture.WantCode(t, errOf(c.SubmitOrder(n.soon(), mistake)), protocol.Superseded)
	})
}

// A recall of an order that was drafted in this very call cannot be old, so three nodes' status is enough.
func TestAMemberWhoReachesThreeNodesHearsThatItsKeyIsReplaced(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		sheet, ledger := fixture.Key("sheet"), n.Founding.Ledger
		account := n.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Ada", Recovery: protocol.PublicKeyOf(sheet)}}}).Account
		n.set(dead, 0, 1, 2, 3)
		c := scripted{network: n, submit: func(_ protocol.Node, command []byte, honest func() (Reply, error)) (Reply, error) {
			if reply, err := honest(); err != nil {
				return reply, err
			}
			order := fixture.Must(protocol.DecodeCommand(ledger, command)).Order
			return Reply{Confirmation: n.Recall(&protocol.Recall{Order: order.ID(ledger), Kind: order.Action.Kind}).Encode()}, nil
		}}.client()
		require.NoError(t, errOf(c.Order(n.soon(), protocol.Action{Kind: protocol.ReplaceRecovery, Account: account, Key: fixture.Public("new sheet")}, sheet)))
	})
}

func TestAnHonestSenderHearsNotAllowedAtOnceAndBlamesNobody(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		sheet, ledger := fixture.Key("sheet"), n.Founding.Ledger
		account := n.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Ada", Recovery: protocol.PublicKeyOf(sheet)}}}).Account
		n.HandOver()
		handover := n.Founding.PointOf(n.Latest().Outcome)
		n.Heartbeat()
		n.set(dead, 0, 1)
		c, began := New(n.Founding, n, Options{Lied: func(node protocol.Node) { t.Errorf("%s was called a liar", node.Name) }}), time.Now()
		replace := protocol.Action{Kind: protocol.ReplaceRecovery, Account: account, Key: fixture.Public("new sheet")}
		fixture.WantCode(t, errOf(c.Order(n.soon(), replace, fixture.Key("wrong sheet"))), protocol.NotAllowed)
		for _, seen := range []func() protocol.Point{c.Point, func() protocol.Point { return handover }, func() (none protocol.Point) { return none }} {
			for _, ahead := range []time.Duration{0, 10 * 24 * time.Hour} { // the drafter's clock
				draft := func(action protocol.Action) *protocol.Order {
					order := protocol.NewOrder(action, protocol.TimeOf(n.Now().Add(ahead)).Add(protocol.DraftLife))
					order.Seen, order.Offline = seen(), seen() != c.Point()
					return order
				}
				strangers := draft(replace)
				strangers.Sign(ledger, fixture.Key("stranger"))
				fixture.WantCode(t, errOf(c.SubmitOrder(n.soon(), strangers)), protocol.NotAllowed)
				ofReserve := draft(protocol.Action{Kind: protocol.Suspend, Account: protocol.Reserve})
				for _, key := range n.Stewards {
					ofReserve.Sign(ledger, key)
				}
				f, err := c.SubmitOrder(n.soon(), ofReserve) // This refusal is certified, and voids the later drafts that have not seen it.
				require.NotNil(t, f)
				if !ofReserve.Offline {
					fixture.WantCode(t, err, protocol.NotAllowed)
				}
			}
		}
		require.Less(t, time.Since(began), time.Second)
	})
}
