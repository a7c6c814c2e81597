package client

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// This file handles the receipts that a bulk update leaves in doubt: those from a cheat, those that bounced or
// are pending, and all those of a lost device. It asks about each in detail, and gets a verdict on each hand-in.

const (
	// parallelHandIns is how many payers' receipts are on their way at once.
	parallelHandIns = 16
	// fewReceipts of one payer are not worth the round trip that it takes to try their carriers first.
	fewReceipts = 4
)

// pursue needs each payer's receipts in sequence, because handing in one can fill the gap before the next.
func (s *settling) pursue(ctx context.Context, receipts []*receipt) error {
	for page := range slices.Chunk(receipts, protocol.MaxPage) {
		if err := s.pursuePage(ctx, page); err != nil {
			return err
		}
	}
	return nil
}

func (s *settling) pursuePage(ctx context.Context, due []*receipt) error {
	// The loop ends, because a receipt is handed in by itself at most twice.
	for first := true; ; first = false {
		open, err := s.review(ctx, due)
		if err != nil {
			return err
		}
		if due = slices.DeleteFunc(open, func(m *receipt) bool { return !m.Due() }); len(due) == 0 {
			return nil
		}
		if err := s.handIn(ctx, due, first); err != nil {
			return err
		}
	}
}

// lookUp asks about spends, each named by its entry, and returns a view of each.
func (s *settling) lookUp(ctx context.Context, q protocol.Query) ([]protocol.SpendView, error) {
	id := s.device.Identity()
	q.Kind, q.Account = protocol.QuerySpends, id.Account
	reader := s.client.ReaderOf(s.device)
	reader.noted = true
	view, err := reader.readOn(ctx, &q)
	if err != nil {
		return nil, err
	}
	if len(view.Spends) != len(q.Spends) {
		return nil, protocol.Errorf(protocol.Malformed, "the answer does not fit the query")
	}
	roster, err := s.rosterOfAnswer()
	if err != nil {
		return nil, err
	}
	return view.Spends, s.device.Saw(roster, q.Height)
}

// review asks about receipts, records those that are decided, and returns the rest.
func (s *settling) review(ctx context.Context, receipts []*receipt) (open []*receipt, err error) {
	unpaid := receipts
	if len(receipts) > protocol.MaxShown { // Most are paid, and nodes say so with no signature to check.
		views, err := s.lookUp(ctx, naming(receipts))
		if err != nil {
			return nil, err
		}
		unpaid = nil
		for i, m := range receipts {
			if m.ReadView(&views[i]); !m.Paid && !m.Bounced {
				unpaid = append(unpaid, m)
			}
		}
	}
	for some := range slices.Chunk(unpaid, protocol.MaxShown) {
		views, err := s.show(ctx, some)
		if err != nil {
			return nil, err
		}
		for i, m := range some {
			m.ReadView(&views[i])
		}
	}
	return s.judge(sales.Answers{Stamp: protocol.Stamp{Epoch: s.epoch, Height: s.client.Newest().Height}, At: s.client.Newest().Time, Questions: receipts})
}

func naming(receipts []*receipt) (q protocol.Query) {
	for _, m := range receipts {
		q.Spends, q.ShortHashes = append(q.Spends, m.SpendID), append(q.ShortHashes, m.Entry.ShortHash())
	}
	return q
}

// show asks about receipts with their payers' signatures, for which nodes also tell of a number that went to another entry, and of a bar.
func (s *settling) show(ctx context.Context, receipts []*receipt) ([]protocol.SpendView, error) {
	q := naming(receipts)
	q.Shown = make([]protocol.Shown, len(receipts))
	for i, m := range receipts {
		raw, err := s.device.HandIn(*m)
		if err != nil {
			return nil, err
		}
		if command, err := protocol.DecodeCommand(s.client.Roster().Ledger, raw); err == nil && command.HandIn != nil {
			q.Shown[i] = command.HandIn.Shown()
		}
	}
	return s.lookUp(ctx, q)
}

// unconfirmed returns a receipt's stretches from the first that the ledger lacked at a height, or lately if that is 0.
// So a sync that is cut off leaves less for the next.
func (s *settling) unconfirmed(ctx context.Context, stretches [][]byte, height uint64) ([][]byte, error) {
	for len(stretches) > 0 {
		q := protocol.Query{Height: height}
		for _, raw := range stretches[:min(len(stretches), protocol.MaxShown)] {
			command, err := protocol.DecodeCommand(s.client.Roster().Ledger, raw)
			if err != nil || command.HandIn == nil {
				return stretches, nil
			}
			q.Spends, q.Shown = append(q.Spends, command.HandIn.ID()), append(q.Shown, command.HandIn.Shown())
		}
		q.ShortHashes = make([]protocol.ShortHash, len(q.Spends))
		views, err := s.lookUp(ctx, q)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(views, func(v protocol.SpendView) bool { return !v.Confirmed }); i >= 0 {
			return stretches[i:], nil
		}
		stretches = stretches[len(views):]
	}
	return nil, nil
}

// resolveOwn learns which of the device's own payments to new accounts bounced.
func (s *settling) resolveOwn(ctx context.Context) error {
	unsure, err := s.device.Unsure()
	if err != nil || len(unsure) == 0 {
		return err
	}
	var q protocol.Query
	for _, p := range unsure[:min(len(unsure), protocol.MaxPage)] {
		q.Spends = append(q.Spends, protocol.SpendID{Device: s.device.Identity().Device, Seq: p.Seq})
		q.ShortHashes = append(q.ShortHashes, p.Entry.ShortHash())
	}
	views, err := s.lookUp(ctx, q)
	if err != nil {
		return err
	}
	return s.device.Resolve(s.epoch, views)
}

// reportRivals hands in the spends that the device refused as forks, so that their payers are barred.
func (s *settling) reportRivals(ctx context.Context) error {
	rivals, err := s.device.Rivals()
	if err != nil || len(s.missing) > 0 { // a rival handed in before the missing receipts could be paid in place of one
		return err
	}
	s.inOffice.Store(false) // a rival may have come since
	for _, rival := range bySpend(rivals) {
		if err := s.reportRival(ctx, *rival); err != nil {
			return err
		}
	}
	return nil
}

// reportRival hands in a rival. The device keeps it until the payer is barred or cleared.
func (s *settling) reportRival(ctx context.Context, rival receipt) error {
	command, err := s.device.HandIn(rival)
	if err != nil {
		return err
	}
	f, err := s.submit(ctx, command, true)
	if err == nil && f.Result.Code == protocol.Gap { // the cheat will never fill it, but the two receipts are a proof by themselves
		err = s.accuse(ctx, rival, command)
	}
	switch code := protocol.CodeOf(err); {
	case code == protocol.Unavailable:
		return err
	case code == protocol.UnknownDevice: // there is nobody to bar
	default:
		views, err := s.show(ctx, []*receipt{&rival})
		if err != nil || views[0].Barred == protocol.OK && views[0].Line == nil && !views[0].Bounced { // a spend that was paid or bounced was no fork
			return err
		}
	}
	return s.device.DropRival(rival)
}

// accuse sends a rival's hand-in together with that of the receipt which has its number.
func (s *settling) accuse(ctx context.Context, rival receipt, second []byte) error {
	kept, err := s.device.Unsettled()
	for _, k := range kept {
		if k.SpendID != rival.SpendID {
			continue
		}
		first, err := s.device.HandIn(k)
		if err != nil {
			return err
		} else if len(first) == 0 {
			continue
		}
		accusation := protocol.Command{Accusation: &protocol.Accusation{A: first, B: second}}
		if _, err = s.client.submitAnew(ctx, accusation.Encode(s.client.Roster().Ledger), false); protocol.CodeOf(err) == protocol.Unavailable {
			return err
		}
	}
	return err
}

// handIn submits receipts that are sorted by payer: payers side by side, and each
// one's receipts in turn.
func (s *settling) handIn(ctx context.Context, receipts []*receipt, first bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelHandIns)
	var sent atomic.Int64
	for len(receipts) > 0 {
		n := 1
		for n < len(receipts) && receipts[n].Device == receipts[0].Device {
			n++
		}
		payers := receipts[:n]
		receipts = receipts[n:]
		group.Go(func() error {
			if first && len(payers) > fewReceipts && !slices.ContainsFunc(payers, (*receipt).Displaced) {
				return s.handInCarriers(ctx, payers, &sent)
			}
			return s.handInEach(ctx, payers, &sent)
		})
	}
	err := group.Wait()
	s.HandedIn += int(sent.Load())
	return err
}

// handInCarriers is the short way to settle many receipts of one payer. Each has the earlier ones in its tail, so one by one
// they would take megabytes, and use up the payer's budget. Those that stay open are still due, and get verdicts of their own.
func (s *settling) handInCarriers(ctx context.Context, receipts []*receipt, sent *atomic.Int64) error {
	for previous := (protocol.SpendID{}); len(receipts) > 0; {
		n, command, err := s.carrier(receipts, previous)
		if err != nil {
			return err
		} else if len(command) == 0 {
			receipts = receipts[n:]
			continue
		}
		f, err := s.client.submitAnew(ctx, command, false)
		if protocol.CodeOf(err) == protocol.Unavailable {
			return err
		} else if err != nil || f.Result.Code != protocol.OK && f.Result.Code != protocol.AlreadyConfirmed {
			return nil
		}
		sent.Add(1)
		previous, receipts = receipts[n-1].SpendID, receipts[n:]
	}
	return nil
}

// handInEach gets a verdict on each of one payer's receipts. Once it has sent enough
// that the ledger had no use for, it leaves to a later sync those that lie behind the same gap.
func (s *settling) handInEach(ctx context.Context, receipts []*receipt, sent *atomic.Int64) error {
	gap, inVain := uint64(math.MaxUint64), 0
	for _, m := range receipts {
		stretches, command, err := s.device.HandIns(*m)
		if err != nil {
			return err
		} else if len(command) == 0 { // the device has lost it, so only its payer can bring it back
			m.HandedIn, m.Accused = true, true
			continue
		}
		after, _ := s.tailOf(command)
		if m.PutOff = inVain >= batchBytes && after >= gap && len(stretches) == 0 && !m.Displaced(); m.PutOff {
			continue
		}
		if err := s.handInOne(ctx, m, stretches, command); err != nil {
			return err
		}
		if sent.Add(1); m.Verdict == protocol.Gap {
			gap, inVain = min(gap, after), inVain+len(command)
		} else if m.Verdict == protocol.OK {
			gap = math.MaxUint64 // this may have filled it
		}
	}
	return nil
}

func (s *settling) handInOne(ctx context.Context, m *receipt, stretches [][]byte, command []byte) error {
	m.Accused = m.Displaced()
	if m.Forged(s.client.Roster()) { // It will most likely be denied, and need not go twice. If this fails, submit tries again.
		_ = s.proveInOffice(ctx)
	}
	f, err := s.submit(ctx, command, m.Accused)
	if len(stretches) > 0 && !m.Confirmed && mayBeGap(f, err) {
		var lacking [][]byte
		if lacking, err = s.unconfirmed(ctx, stretches, 0); err != nil {
			return err
		}
		f, err = s.submitInOrder(ctx, append(lacking, command))
		if last := stretches[len(stretches)-1:]; mayBeGap(f, err) && s.endOf(last[0])+protocol.StretchEntries < m.Seq {
			lacking, err := s.unconfirmed(ctx, last, 0)
			if err != nil {
				return err
			}
			m.Spent = len(lacking) == 0
		}
	}
	switch code := protocol.CodeOf(err); code {
	case protocol.OK:
		m.HandedIn, m.Sequenced, m.Verdict = true, true, f.Result.Code
	case protocol.Unavailable:
		return err
	default: // the committee's refusal of one receipt must not hold up the rest
		m.HandedIn, m.Verdict = true, code
		progressed(ctx)
	}
	return nil
}

func mayBeGap(f *protocol.Confirmation, err error) bool {
	return err == nil && f.Result.Code == protocol.Gap || protocol.CodeOf(err) == protocol.NothingNew
}

// endOf returns the last entry of a hand-in.
func (s *settling) endOf(command []byte) uint64 {
	m, err := protocol.DecodeCommand(s.client.Roster().Ledger, command)
	if err != nil || m.HandIn == nil {
		return 0
	}
	return m.HandIn.Seq
}

// submit hands in a receipt. A quorum that denies its device may be of a committee that has handed over without
// knowing it, and the device enrolled since. So the denial counts only if it comes after the committee has shown itself in office.
func (s *settling) submit(ctx context.Context, command []byte, several bool) (*protocol.Confirmation, error) {
	inOffice := s.inOffice.Load()
	f, err := s.client.submitAnew(ctx, command, several)
	if inOffice || protocol.CodeOf(err) != protocol.UnknownDevice {
		return f, err
	} else if s.dropped { // It can have no report confirmed, so this receipt stays open, and the others go on.
		return nil, device.ErrDropped
	}
	if err := s.proveInOffice(ctx); err != nil {
		return nil, protocol.Errorf(protocol.Unavailable, "a receipt must wait until the committee confirms a message from this device: %v", err)
	}
	return s.client.submitAnew(ctx, command, several)
}

// proveInOffice has a report confirmed, whose nonce nobody has seen before. A quorum then has every enrolment
// that came before it. Any verdict will do, so a lost device can do this too. What the answer says of the device is left to its next sync.
func (s *settling) proveInOffice(ctx context.Context) error {
	_, err, _ := s.proving.Do("", func() (any, error) { // one report serves all the hand-ins that are on their way
		if s.inOffice.Load() {
			return nil, nil
		}
		report, err := s.device.Report()
		if err == nil {
			_, err = s.client.Submit(ctx, report.Command)
		}
		s.inOffice.Store(err == nil)
		return nil, err
	})
	return err
}

// submitInOrder returns the verdict on the last command, or on the first that the ledger does not confirm, which
// leaves those after it beyond a gap.
func (s *settling) submitInOrder(ctx context.Context, commands [][]byte) (f *protocol.Confirmation, err error) {
	for _, command := range commands {
		if f, err = s.submit(ctx, command, false); protocol.CodeOf(err) == protocol.NothingNew {
			continue
		} else if err != nil || f.Result.Code != protocol.OK && f.Result.Code != protocol.AlreadyConfirmed {
			break
		}
	}
	return f, err
}
