package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const members = 3

// A member has one device.
type member struct {
	client *client.Client
	device *device.Device
	spends uint64
}

func (w *world) newClient() *client.Client {
	return client.New(w.founding, transport{w}, client.Options{
		Confirmed: func(_ []byte, f *protocol.Confirmation) { w.judge.confirmed(f) },
	})
}

func (w *world) enrol() {
	w.within("open accounts", func(ctx context.Context) error {
		for i := range members {
			name := fmt.Sprint("member ", i)
			opened, err := w.office.Order(ctx, protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{
				Name: name, Limit: 1_000_000_00, Recovery: fixture.Public(name + "'s paper"),
				Devices: []protocol.Enrolment{{Key: fixture.Public(name)}},
			}}}, w.steward)
			if err != nil {
				return err
			}
			identity := device.Identity{Key: fixture.Key(name), Account: opened.Account, Device: opened.Device}
			d := must(device.Create(new(device.Memory), device.Config{Roster: w.founding, Light: true, Uptime: w.uptime}, identity))
			w.members = append(w.members, &member{client: w.newClient(), device: d})
		}
		return w.syncAll(ctx)
	})
}

// uptime is the devices' clock that cannot be set. Left to themselves they would ask the kernel, whose time is real.
func (w *world) uptime() device.Uptime {
	return device.Uptime{Boot: 1, Since: protocol.PeriodOf(time.Since(w.began))}
}

// trade has a member pay and sync, over and over.
func (w *world) trade(ctx context.Context, r *rand.Rand, m *member) {
	for pause(ctx, between(r, 0, 2*time.Second)) {
		payee := pick(r, those(w.members, func(other *member) bool { return other != m }))
		if _, err := m.device.Spend(device.Bill{To: payee.device.Identity().Account, Amount: 1}); err == nil {
			m.spends++
		}
		if oneIn(r, 3) {
			w.payByReceipt(ctx, r, m, payee)
		}
		if _, err := m.client.Sync(ctx, m.device, 0); err != nil && ctx.Err() == nil {
			w.fail(fmt.Errorf("refusal: an honest device's sync was turned down: %w", err))
		}
	}
}

// payByReceipt has a payee hand in a long tail, before its payer's sync or at the same time. So nodes relay that, and cut the sync.
func (w *world) payByReceipt(ctx context.Context, r *rand.Rand, m, payee *member) {
	id, receipt := payee.device.Identity(), ""
	for range protocol.LongestUnsignedTail + 2 {
		paid, err := m.device.Pay(device.Bill{To: id.Account, Amount: 1})
		if err != nil {
			return
		}
		receipt = paid.Receipt
		m.spends++
	}
	payment, node := &must(device.ParseReceipt(receipt)).Payment, pick(r, w.machines).card
	query := protocol.SignQuery(w.founding.Ledger, id.Key, protocol.Query{
		Kind: protocol.QueryUpdate, Account: id.Account, Node: node.Key, Time: protocol.TimeOf(time.Now()),
		Spends: []protocol.SpendID{payment.ID()}, HandIns: [][]byte{protocol.Command{HandIn: payment}.Encode(w.founding.Ledger)},
	})
	go transport{w}.Read(ctx, node, query)
	pause(ctx, between(r, 0, time.Second))
}

// importMembers has the steward send a large order for each block, without waiting for confirmations.
func (w *world) importMembers(ctx context.Context, r *rand.Rand) {
	var last uint64
	for pause(ctx, 150*time.Millisecond) {
		m := pick(r, w.honestMembers())
		if applied := m.health().Applied; applied > last {
			last = applied
			action := protocol.Action{Kind: protocol.OpenAccounts}
			for i := range 20 {
				name := fmt.Sprintf("%60d", 100*int(applied)+i)
				action.Openings = append(action.Openings, protocol.Opening{Name: name, Recovery: protocol.PublicKey(protocol.HashOf([]byte(name)))})
			}
			order := protocol.NewOrder(action, protocol.TimeOf(time.Now().Add(time.Hour)))
			w.followAnyLoss(order)
			order.Sign(w.founding.Ledger, w.steward)
			go transport{w}.Submit(ctx, m.card, protocol.Command{Order: order}.Encode(w.founding.Ledger), 0)
		}
	}
}

// followAnyLoss gives an order to open accounts the least that it must have seen, and then a draft's life, by which the ledger dates it.
func (w *world) followAnyLoss(order *protocol.Order) {
	expires := order.Expires
	for _, h := range w.judge.roster.HandoversSince(0) {
		if h.Result.LossAccepted {
			order.Seen = w.judge.roster.PointOf(protocol.Outcome{Epoch: h.Outcome.Epoch + 1, Height: h.Outcome.Height, Time: h.Outcome.Time})
			order.Expires = expires.Add(protocol.DraftLife)
		}
	}
}

func (w *world) syncAll(ctx context.Context) (err error) {
	for _, m := range w.members {
		if _, err := m.client.Sync(ctx, m.device, 0); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) orderSomething(ctx context.Context) error {
	_, err := w.office.Order(ctx, protocol.Action{Kind: protocol.SetLimit, Account: protocol.Reserve, Amount: 100}, w.steward)
	return err
}

// orderThroughEach gives each honest node a command that no other node is given, so none of them can be shut out.
func (w *world) orderThroughEach(ctx context.Context) error {
	var all errgroup.Group
	for i, m := range w.honestMembers() {
		order := protocol.NewOrder(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: fmt.Sprint("through ", i)}}}, protocol.TimeOf(time.Now().Add(time.Hour)))
		w.followAnyLoss(order)
		order.Sign(w.founding.Ledger, w.steward)
		all.Go(func() error {
			return until(ctx, func() bool {
				reply, err := transport{w}.Submit(ctx, m.card, protocol.Command{Order: order}.Encode(w.founding.Ledger), 0)
				return err == nil && must(protocol.DecodeConfirmation(reply.Confirmation)).Result.Code == protocol.OK
			})
		})
	}
	return all.Wait()
}

// The transport takes a client's calls straight to a node's service. Clients reach every side of a partition.
type transport struct{ *world }

var errUnreachable = errors.New("the node is out of reach")

func (t transport) call(ctx context.Context, card protocol.Node, ask func(api.Service) error) error {
	m := t.machines[slices.IndexFunc(t.machines, func(m *machine) bool { return m.card.Key == card.Key })]
	p := m.process
	if p == nil || p.service == nil || m.host.frozen || m.liar && t.gang.faultsOver {
		pause(ctx, 50*time.Millisecond)
		return errUnreachable
	}
	if !pause(ctx, m.host.delay) || p.stack.down {
		return errUnreachable
	}
	if err := ask(p.service); !p.stack.down && pause(ctx, m.host.delay) {
		return err
	}
	return errUnreachable
}

// Connect claims a handshake of 600 ms, which makes a client wait half a second for an answer.
func (transport) Connect(context.Context, protocol.Node) (time.Duration, error) {
	return 600 * time.Millisecond, nil
}

func (t transport) Submit(ctx context.Context, card protocol.Node, command []byte, epoch uint32) (reply client.Reply, err error) {
	t.gang.cutShort(command)
	err = t.call(ctx, card, func(s api.Service) (err error) {
		reply.Confirmation, err = s.Submit(ctx, command)
		reply.Handovers = s.Handovers(epoch)
		return err
	})
	if errors.Is(err, errUnreachable) {
		return client.Reply{}, err
	}
	return reply, err
}

func (t transport) Read(ctx context.Context, card protocol.Node, query []byte) (answer []byte, err error) {
	err = t.call(ctx, card, func(s api.Service) (err error) {
		answer, err = s.Read(ctx, query)
		return err
	})
	return answer, err
}

func (t transport) Status(ctx context.Context, card protocol.Node, epoch uint32) (status client.Status, err error) {
	err = t.call(ctx, card, func(s api.Service) (err error) {
		status.Certificate, err = s.Certificate()
		status.Handovers, status.Health = s.Handovers(epoch), string(must(json.Marshal(s.Health())))
		return err
	})
	if errors.Is(err, errUnreachable) {
		return client.Status{}, err
	}
	return status, err
}

// Wait finds no seat, since the simulation has no connections to hold.
func (t transport) Wait(context.Context, protocol.Node, client.Wait) (client.Advice, error) {
	return client.Advice{Word: client.NoSeat}, nil
}
