package check

import (
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/protocol"
)

// A replay adds up one node's history from the start.
//
// The limit is checked at every height with no clock, and no order between
// devices, by weaving the standings that devices were shown into the history.
// A device's standing says what it could still spend; only its own confirmed
// entries and releases lower that. So at each height the sum over an account's devices must
// fit in the balance and the limit, whether or not they went on to spend it.
type replay struct {
	node     Node
	expected *expectation
	found    *Findings

	height   uint64
	accounts []account
	devices  []device
	touched  []uint64 // accounts whose room may have shrunk at this height
	next     int      // the first of expected.standings that is above height
	// atStanding is, for each standing, the device's log as of its tip.
	atStanding  []*tally
	receiptEnds []receiptEnd // for each named receipt
	notes       []notes      // for each reading
	nextStop    int
	debtsToCome int64 // of the opening balances
	reported    []reportedAccount
	err         error // why the node could not be read
}

type account struct {
	opened         bool
	balance, limit int64
	carried        int64 // what its devices could still spend
	advanced       int64
	monthlyPaid    int64
	opening        int64 // the balance that it moved in with, until that is posted
	salesOwed      int64 // the most that it can owe on its sales, in ten-thousandths
	devices        []uint64
	run            record.Run // its postings, in order
	watching       []int      // the readings that are shown its lines
	lines          lineSum
	receipts       lineSum // the spends to it that had receipts
}

type device struct {
	tally
	releases
	tip          uint64
	granted      uint64 // the last request that is known to have won a grant
	carries      int64
	liveUntil    protocol.Time
	nextSubtotal int
	nextStanding int
	nextNamed    int
}

// begin sets out the books as they were opened.
func (r *replay) begin() {
	x := r.expected
	r.accounts, r.devices = make([]account, x.accounts), make([]device, len(x.logs))
	r.atStanding, r.receiptEnds, r.notes = make([]*tally, len(x.standings)), make([]receiptEnd, len(x.named)), make([]notes, len(x.readings))
	for id, limit := range x.limits {
		r.accounts[id].opened, r.accounts[id].limit = true, limit
	}
	for _, a := range x.opened {
		r.accounts[a.ID].opening, r.debtsToCome = a.Balance, r.debtsToCome+max(0, -a.Balance)
	}
	for id, log := range x.logs {
		if log != nil {
			r.accounts[log.account].devices = append(r.accounts[log.account].devices, uint64(id))
		}
	}
}

func (r *replay) run(ctx context.Context) {
	if r.err != nil {
		return
	}
	r.begin()
	if r.err = r.node.History(ctx, r.post); r.err != nil {
		return
	}
	r.reach(^uint64(0))
	for id, log := range r.expected.logs {
		if log != nil {
			r.takeReleases(uint64(id)) // those that nothing followed
		}
	}
	r.checkLogs()
	r.checkOpenings()
	r.checkAccounts(r.reported)
	r.reported, r.err = nil, r.checkStatements(ctx)
}

func (r *replay) broke(p Promise, format string, args ...any) {
	r.found.Broke(p, "%s: "+format, append([]any{r.node.Name()}, args...)...)
}

func (r *replay) post(p *Posting) {
	if p.Height < r.height {
		r.broke(SameHistory, "its history goes back from height %d to %d", r.height, p.Height)
	} else if p.Height > r.height {
		r.reach(p.Height)
	}
	switch {
	case !r.opened(p.From):
		r.broke(ExactlyOnce, "at height %d, money leaves account %d, which nobody opened", p.Height, p.From)
	case p.Kind == Advance || p.Kind == Repayment:
		r.postLoan(p)
	case p.Kind == MonthlyDues || p.Kind == SalesDues:
		r.postDues(p)
	case p.Kind == OpeningBalance:
		r.postOpening(p)
	case p.Device >= uint64(len(r.devices)) || r.expected.logs[p.Device] == nil || r.expected.logs[p.Device].account != p.From:
		r.broke(ExactlyOnce, "at height %d, account %d is charged by device %d, which is not its own", p.Height, p.From, p.Device)
	default:
		r.postEntry(p)
	}
}

func (r *replay) opened(id uint64) bool { return id < uint64(len(r.accounts)) && r.accounts[id].opened }

// reach closes the current height, and those up to the given one, at which
// grants may have been made although nothing was posted.
func (r *replay) reach(height uint64) {
	r.stopBefore(height)
	all := r.expected.standings
	for {
		for ; r.next < len(all) && all[r.next].height <= r.height; r.next++ {
			r.takeStandings(all[r.next].device, true)
		}
		r.checkLimits()
		if r.next == len(all) || all[r.next].height >= height {
			r.height = height
			return
		}
		r.height = all[r.next].height
	}
}

func (r *replay) checkLimits() {
	for _, id := range r.touched {
		for _, device := range r.accounts[id].devices {
			r.takeReleases(device)
		}
		if a := &r.accounts[id]; a.carried > a.balance+a.limit {
			r.broke(WithinLimit, "at height %d, account %d has a balance of %d and a limit of %d, and its devices could spend %d more",
				r.height, id, a.balance, a.limit, a.carried)
		}
	}
	r.touched = r.touched[:0]
}

func (r *replay) touch(id uint64) {
	if n := len(r.touched); n == 0 || r.touched[n-1] != id {
		r.touched = append(r.touched, id)
	}
}

// takeStandings takes in the device's standings that are due. One block can
// hold several syncs of a device, so a standing is taken just as the log
// reaches its tip; if that has not happened when the block closes, the history
// has dropped something that was confirmed.
func (r *replay) takeStandings(id uint64, closing bool) {
	d, log := &r.devices[id], r.expected.logs[id]
	r.takeReleases(id)
	for ; d.nextStanding < len(log.standings); d.nextStanding++ {
		switch s := log.standings[d.nextStanding]; {
		case s.height > r.height, s.tip > d.tip && !closing:
			return
		case s.tip != d.tip:
			r.broke(NeverReversed, "device %d was confirmed up to entry %d at height %d, where the history has %d", id, s.tip, s.height, d.tip)
		default:
			r.takeGrant(s, d, log)
		}
	}
}

func (r *replay) takeGrant(s *standing, d *device, log *deviceLog) {
	if s.allowance < d.carries && !log.forked {
		r.broke(NoEarlyReclaim, "at height %d, the grant of device %d shrank from %d to %d", s.height, s.device, d.carries, s.allowance)
	}
	more := max(0, d.usable(s)-d.carries)
	d.unheard, d.lapsed = s.allowance-d.usable(s), max(0, d.lapsed-more)
	r.carry(d, log, d.carries+more)
	d.granted, d.liveUntil = max(d.granted, s.granted), max(d.liveUntil, s.liveUntil)
	r.atStanding[s.index] = new(d.tally)
	r.touch(log.account)
}

func (r *replay) carry(d *device, log *deviceLog, amount int64) {
	r.accounts[log.account].carried += amount - d.carries
	d.carries = amount
}

func (r *replay) postEntry(p *Posting) {
	d, log := &r.devices[p.Device], r.expected.logs[p.Device]
	r.takeStandings(p.Device, false)
	if p.Seq <= d.tip {
		r.broke(ExactlyOnce, "at height %d, entry %d of device %d is confirmed again", p.Height, p.Seq, p.Device)
	} else if p.Seq > d.tip+1 {
		r.broke(NoGaps, "at height %d, entry %d of device %d follows entry %d", p.Height, p.Seq, p.Device, d.tip)
	}
	d.tip = max(d.tip, p.Seq)
	r.postSpend(p, d, log)
	for ; d.nextSubtotal < len(log.subtotals) && log.subtotals[d.nextSubtotal].seq <= d.tip; d.nextSubtotal++ {
		if m := log.subtotals[d.nextSubtotal]; m.tally != d.tally {
			r.broke(ExactlyOnce, "up to entry %d, device %d saved %d spends of %d in all (digest %x); the history has %d of %d (digest %x)",
				m.seq, p.Device, m.spends, m.spent, m.digest, d.spends, d.spent, d.digest)
		}
	}
}

func (r *replay) postSpend(p *Posting, d *device, log *deviceLog) {
	if beyond := p.Amount - d.carries; beyond > 0 && log.forked && beyond <= d.lapsed {
		d.lapsed -= beyond
	} else if beyond > 0 && !log.missing {
		r.broke(WithinGrant, "at height %d, entry %d of device %d spends %d, with %d left of its grant", p.Height, p.Seq, p.Device, p.Amount, d.carries)
	}
	r.carry(d, log, max(0, d.carries-p.Amount))
	digest := record.Digest(p.Seq, p.To, p.Amount)
	d.spends++
	d.spent += p.Amount
	d.digest += digest
	payee := p.To
	if !r.opened(payee) {
		payee = p.From // a spend to no account bounces
		if !log.forked && slices.Contains(log.shownPaid, p.Seq) {
			r.broke(ConfirmedIsPaid, "device %d shows its entry %d as confirmed, though it bounced", p.Device, p.Seq)
		}
	} else {
		r.postReceipt(p, d, log)
		if terms := r.expected.terms; p.Height > terms.FreeUpTo {
			r.accounts[payee].salesOwed += p.Amount * terms.SalesDues
		}
	}
	r.move(p, payee, digest)
}

func (r *replay) postLoan(p *Posting) {
	reserve, member, change := p.From, p.To, p.Amount
	if p.Kind == Repayment {
		reserve, member, change = p.To, p.From, -p.Amount
	}
	if reserve != uint64(protocol.Reserve) || !r.opened(member) || p.Amount <= 0 {
		r.broke(RightBalances, "at height %d, a loan moves %d from account %d to account %d", p.Height, p.Amount, p.From, p.To)
		return
	}
	a := &r.accounts[member]
	a.advanced += change
	if held, known := r.held(a, p.Time); p.Kind == Advance && known && a.advanced > held {
		r.broke(NoEarlyReclaim, "at height %d, account %d has been advanced %d, but its expired grants hold %d", p.Height, member, a.advanced, held)
	}
	if a.advanced < 0 {
		r.broke(RightBalances, "at height %d, account %d repays %d more than it was advanced", p.Height, member, -a.advanced)
	}
	r.move(p, p.To, record.Digest(0, p.To, p.Amount))
}

// postDues lets the reserve take no more than has fallen due. The market checks that it takes no less.
func (r *replay) postDues(p *Posting) {
	a, terms := &r.accounts[p.From], r.expected.terms
	if p.Kind == MonthlyDues {
		a.monthlyPaid += p.Amount
	} else {
		a.salesOwed -= 10_000 * p.Amount
	}
	months := 1 + max(0, monthOf(p.Time)-monthOf(terms.DuesSince))
	if p.To != uint64(protocol.Reserve) || p.Amount <= 0 || a.monthlyPaid > months*terms.MonthlyDues || a.salesOwed < 0 {
		r.broke(RightBalances, "at height %d, account %d pays account %d dues of %d that it does not owe", p.Height, p.From, p.To, p.Amount)
	}
	r.move(p, uint64(protocol.Reserve), record.Digest(0, p.To, p.Amount))
}

func monthOf(t protocol.Time) int64 {
	year, month, _ := time.UnixMilli(int64(t)).UTC().Date()
	return 12*int64(year) + int64(month)
}

// held adds up the account's grants that may have expired by now. The sum is not
// known if one of them may be a grant that no reply has shown yet.
func (r *replay) held(a *account, now protocol.Time) (sum int64, known bool) {
	for _, id := range a.devices {
		d, log := &r.devices[id], r.expected.logs[id]
		if unheard, found := log.unheard(d.granted); log.forked || log.missing || found && r.mayBePast(unheard.liveUntil, now) {
			return 0, false
		}
		if r.mayBePast(d.liveUntil, now) {
			sum += d.carries + d.unheard
		}
	}
	return sum, true
}

func (r *replay) mayBePast(deadline, now protocol.Time) bool {
	return now.Add(protocol.PeriodOf(r.expected.terms.ClockSkew+clockSlack)) >= deadline
}

func (r *replay) move(p *Posting, payee, digest uint64) {
	line := record.LineDigest(digest, p.From, p.Device, p.Height)
	from, to := &r.accounts[p.From], &r.accounts[payee]
	if r.note(from, line); to != from {
		r.note(to, line)
	}
	from.balance -= p.Amount
	to.balance += p.Amount
	r.touch(p.From)
}

func (r *replay) note(a *account, line uint64) {
	if len(a.watching) > 0 {
		r.show(a, line)
	}
	a.run.Add(line)
	a.lines.add(line)
}

// checkLogs looks at where each device's log ends.
func (r *replay) checkLogs() {
	for id, log := range r.expected.logs {
		if log == nil || log.forked || log.missing {
			continue // what a forked device had confirmed, its standings hold
		}
		d := &r.devices[id]
		var saved subtotal
		if len(log.subtotals) > 0 {
			saved = log.subtotals[min(d.nextSubtotal, len(log.subtotals)-1)]
		}
		if d.spends > saved.spends || d.spent > saved.spent {
			r.broke(ExactlyOnce, "device %d saved %d spends of %d in all; the history has %d of %d", id, saved.spends, saved.spent, d.spends, d.spent)
		}
		if d.nextSubtotal < len(log.subtotals) && !log.lost {
			r.broke(EventuallyConfirmed, "device %d saved up to entry %d, and is confirmed up to %d", id, log.subtotals[len(log.subtotals)-1].seq, d.tip)
		}
	}
}

func (r *replay) compare(other *replay) {
	for id := range r.accounts {
		if r.accounts[id].run != other.accounts[id].run {
			r.broke(SameHistory, "the history of account %d differs from that of %s", id, other.node.Name())
		}
	}
	for id := range r.devices {
		if a, b := &r.devices[id], &other.devices[id]; a.tip != b.tip || a.tally != b.tally {
			r.broke(SameHistory, "the log of device %d differs from that of %s", id, other.node.Name())
		}
	}
}

func (r *replay) totals() (tips []uint64, spends uint64) {
	tips = make([]uint64, len(r.devices))
	for id := range r.devices {
		tips[id] = r.devices[id].tip
		spends += r.devices[id].spends
	}
	return tips, spends
}
