package check

import (
	"context"

	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/protocol"
)

// Statements are read through the same API as a member's, which is slow, so
// only some are: evenly spread accounts, leaving out the very busiest.
const (
	statementsRead    = 200
	maxStatementLines = 20_000
)

// A reportedAccount is what a node says of one account at the end.
type reportedAccount struct {
	account                                uint64
	time                                   protocol.Time
	balance, limit, escrow, free, advanced int64
	devices                                []deviceBook
}

type deviceBook struct {
	device, tip  uint64
	escrow       int64
	held, barred bool
}

func readAccounts(ctx context.Context, node Node) (reported []reportedAccount, err error) {
	err = node.Accounts(ctx, func(v *protocol.AccountView) {
		b := reportedAccount{
			account: uint64(v.Account), time: v.Time, balance: int64(v.Balance), limit: int64(v.Limit),
			escrow: int64(v.Escrow), free: int64(v.Free), advanced: int64(v.Advanced),
		}
		for _, d := range v.Devices {
			b.devices = append(b.devices, deviceBook{uint64(d.Device), d.Tip, int64(d.Escrow), d.Held, d.Barred != protocol.OK})
		}
		reported = append(reported, b)
	})
	return reported, err
}

func (r *replay) checkAccounts(reported []reportedAccount) {
	var sum int64
	listed := map[uint64]bool{}
	for i := range reported {
		b := &reported[i]
		sum += b.balance
		if r.opened(b.account) {
			listed[b.account] = true
			r.checkAccount(b)
		}
	}
	if sum != 0 {
		r.broke(RightBalances, "its balances add up to %d", sum)
	}
	if len(listed) != len(r.expected.limits) {
		r.broke(RightBalances, "it lists %d of the %d accounts", len(listed), len(r.expected.limits))
	}
}

func (r *replay) checkAccount(b *reportedAccount) {
	a := &r.accounts[b.account]
	if b.balance != a.balance || b.limit != a.limit {
		r.broke(RightBalances, "account %d has a balance of %d and a limit of %d, and should have %d and %d", b.account, b.balance, b.limit, a.balance, a.limit)
	}
	if b.advanced != a.advanced && b.account != uint64(protocol.Reserve) {
		r.broke(RightBalances, "account %d owes the reserve %d, and should owe %d", b.account, b.advanced, a.advanced)
	}
	if b.escrow > b.balance+b.limit {
		r.broke(WithinLimit, "account %d has %d in escrow, with a balance of %d and a limit of %d", b.account, b.escrow, b.balance, b.limit)
	}
	if b.escrow < a.carried {
		r.broke(NoEarlyReclaim, "account %d has %d in escrow, but its devices never returned %d", b.account, b.escrow, a.carried)
	}
	var escrow int64
	for _, d := range b.devices {
		escrow += d.escrow
		if d.device < uint64(len(r.devices)) && r.expected.logs[d.device] != nil {
			r.checkDeviceBook(d, b.time)
		}
	}
	if escrow != b.escrow || b.free != b.balance+b.limit-b.escrow {
		r.broke(RightBalances, "the figures of account %d do not add up: %+v", b.account, *b)
	}
}

func (r *replay) checkDeviceBook(b deviceBook, now protocol.Time) {
	d, log := &r.devices[b.device], r.expected.logs[b.device]
	if b.tip != d.tip {
		r.broke(SameHistory, "device %d is confirmed up to entry %d, but the history has %d", b.device, b.tip, d.tip)
	}
	if b.held && !r.mayBePast(d.liveUntil, now) {
		r.broke(NoEarlyReclaim, "the grant of device %d is held, %v before it expires", b.device, protocol.Period(d.liveUntil-now).Std())
	}
	if _, unheard := log.unheard(d.granted); b.escrow > d.carries+d.unheard && !unheard && !log.forked && !log.missing {
		r.broke(RightBalances, "device %d has %d in escrow, but only %d is left of its grants", b.device, b.escrow, d.carries)
	}
	if b.barred && !log.forked {
		r.broke(NeverFramed, "device %d is barred, though it did nothing wrong", b.device)
	}
}

// lineSum sums up a statement.
type lineSum struct{ count, digest uint64 }

func (s *lineSum) add(line uint64) {
	s.count++
	s.digest += line
}

func (r *replay) checkStatements(ctx context.Context) error {
	for id := 0; id < len(r.accounts); id += len(r.accounts)/statementsRead + 1 {
		if a := &r.accounts[id]; a.opened && a.lines.count <= maxStatementLines {
			if err := r.checkStatement(ctx, uint64(id)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *replay) checkStatement(ctx context.Context, id uint64) error {
	var got lineSum
	seqs := map[protocol.DeviceID]uint64{}
	err := r.node.Statement(ctx, id, func(l *protocol.Line) {
		if l.Kind == protocol.MovedByBounce {
			return // the history has one posting for a spend and its bounce
		}
		if l.Kind == protocol.MovedBySpend && l.Seq <= seqs[l.Device] {
			r.broke(NoGaps, "the statement of account %d has entry %d of device %d after entry %d", id, l.Seq, l.Device, seqs[l.Device])
		}
		seqs[l.Device] = l.Seq
		got.add(record.DigestOf(l))
	})
	if want := r.accounts[id].lines; err == nil && got != want {
		r.broke(SameHistory, "the statement of account %d (%d lines) differs from the history (%d lines)", id, got.count, want.count)
	}
	return err
}
