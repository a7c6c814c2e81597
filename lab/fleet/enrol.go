package fleet

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// ordersAtOnce is how many orders that open accounts are under way together.
const ordersAtOnce = 32

// An Enrolment is a workload whose accounts have been opened on a committee.
// It is all that a shard needs, and as JSON it is the file that shards are given.
type Enrolment struct {
	Name     string          `json:"name"`
	Workload json.RawMessage `json:"workload"`
	Charter  json.RawMessage `json:"charter"`
	Terms    record.Terms    `json:"terms"`
	IDs      IDs             `json:"ids"`
	At       time.Time       `json:"at"`
	// DrawnReceipts has payees draw their receipts from the seed, and not take real ones.
	DrawnReceipts bool `json:"drawn_receipts"`
}

// IDs maps a workload's numbers to the ledger's ids. It has an entry for each
// order that opened accounts; they took effect in no particular sequence.
type IDs []opened

type opened struct {
	Account     protocol.AccountID `json:"account"`
	Device      protocol.DeviceID  `json:"device"`
	FirstNumber int                `json:"first_number"` // the workload's number for Device
}

// Account is the id of one of the workload's accounts.
func (ids IDs) Account(number int) protocol.AccountID {
	return ids[number/protocol.MaxOpenings].Account + protocol.AccountID(number%protocol.MaxOpenings)
}

// Device is the id of one of the workload's devices.
func (ids IDs) Device(d workload.Device) protocol.DeviceID {
	order := ids[d.Account/protocol.MaxOpenings]
	return order.Device + protocol.DeviceID(d.Number-order.FirstNumber)
}

// find is the reverse of Device.
func (ids IDs) find(plan *workload.Plan, id protocol.DeviceID) workload.Device {
	var d workload.Device
	var first protocol.DeviceID
	for i, order := range ids {
		if first <= order.Device && order.Device <= id {
			first, d.Account, d.Slot = order.Device, i*protocol.MaxOpenings, int(id-order.Device)
			d.Number = order.FirstNumber + d.Slot
		}
	}
	for ; d.Slot >= plan.Account(d.Account).Devices; d.Account++ {
		d.Slot -= plan.Account(d.Account).Devices
	}
	return d
}

// A Steward can have a committee carry out an action.
type Steward func(ctx context.Context, action protocol.Action) (protocol.Result, error)

// Enrol funds the reserve and opens a plan's accounts, with their devices.
func Enrol(ctx context.Context, name string, plan *workload.Plan, charter *protocol.Charter, reserve protocol.Amount, order Steward) (e *Enrolment, err error) {
	e = &Enrolment{
		Name: name, At: time.Now(), DrawnReceipts: plan.Predictable(),
		Terms: record.Terms{GrantLifetime: charter.GrantLifetime.Std(), ReserveLimit: int64(reserve)},
		IDs:   make(IDs, (plan.Accounts+protocol.MaxOpenings-1)/protocol.MaxOpenings),
	}
	if want := plan.Lifetime().Truncate(time.Millisecond); e.Terms.GrantLifetime != want {
		return nil, fmt.Errorf("the charter's grant lifetime is %v, and the workload's is %v; make them agree", e.Terms.GrantLifetime, want)
	}
	if e.Workload, err = json.Marshal(plan.Workload); err != nil {
		return nil, err
	}
	if e.Charter, err = json.Marshal(charter); err != nil {
		return nil, err
	}
	if _, err := order(ctx, protocol.Action{Kind: protocol.SetLimit, Account: protocol.Reserve, Amount: reserve}); err != nil {
		return nil, fmt.Errorf("funding the reserve: %w", err)
	}
	if err := e.IDs.open(ctx, plan, charter.ID(), order); err != nil {
		return nil, fmt.Errorf("opening accounts: %w", err)
	}
	return e, nil
}

func (ids IDs) open(ctx context.Context, plan *workload.Plan, ledger protocol.Hash, order Steward) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(ordersAtOnce)
	for d := range plan.Shard(0, 1) {
		if d.Slot > 0 || d.Account%protocol.MaxOpenings > 0 || ctx.Err() != nil {
			continue
		}
		group.Go(func() error {
			result, err := order(ctx, protocol.Action{Kind: protocol.OpenAccounts, Openings: openings(plan, ledger, d)})
			if err == nil {
				ids[d.Account/protocol.MaxOpenings] = opened{result.Account, result.Device, d.Number}
			}
			return err
		})
	}
	return group.Wait()
}

// openings describes one order's worth of accounts, from first's on.
func openings(plan *workload.Plan, ledger protocol.Hash, first workload.Device) (list []protocol.Opening) {
	number := first.Number
	for n := first.Account; n < min(first.Account+protocol.MaxOpenings, plan.Accounts); n++ {
		account := plan.Account(n)
		opening := protocol.Opening{
			Name: fmt.Sprint("member ", n), Limit: protocol.Amount(account.Limit),
			Recovery: protocol.PublicKeyOf(keyOf(ledger, "recovery", n)),
		}
		for range account.Devices {
			opening.Devices = append(opening.Devices, protocol.Enrolment{Key: protocol.PublicKeyOf(keyOf(ledger, "device", number))})
			number++
		}
		list = append(list, opening)
	}
	return list
}

// keyOf derives a key from public facts, so that shards need share no secret.
// Anyone can do the same: never enrol a workload on a ledger that holds real money.
func keyOf(ledger protocol.Hash, kind string, number int) ed25519.PrivateKey {
	seed := protocol.HashOf(fmt.Appendf(ledger[:], "lab %s %d", kind, number))
	return ed25519.NewKeyFromSeed(seed[:])
}

// LoadEnrolment reads an enrolment's JSON.
func LoadEnrolment(path string) (*Enrolment, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	e := new(Enrolment)
	if err := json.Unmarshal(text, e); err != nil || e.Charter == nil {
		return nil, fmt.Errorf("%s is not a file that `tallyline-lab enrol` wrote", path)
	}
	return e, nil
}

// Open returns the enrolment's plan and the roster of its founding committee.
func (e *Enrolment) Open() (*workload.Plan, *protocol.Roster, error) {
	roster, err := protocol.ParseCharter(e.Charter)
	if err != nil {
		return nil, nil, err
	}
	w := new(workload.Workload)
	if err := json.Unmarshal(e.Workload, w); err != nil {
		return nil, nil, err
	}
	plan, err := workload.NewPlan(w, len(roster.Charter.Nodes))
	return plan, roster, err
}
