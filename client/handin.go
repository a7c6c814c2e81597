package client

import (
	"cmp"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// This file hands in what the ledger lacks, for as long as the node has room.

// handInRounds adds to left the receipts that it hands in and that stay open, and takes out any that settle. Those that it had no room for stay missing.
func (x *exchange) handInRounds(left []*receipt) ([]*receipt, error) {
	whole := true
	for len(x.missing) > 0 && x.mayTake() > 0 && !x.givesWay() {
		r, err := x.planRound(left)
		if err != nil {
			return nil, err
		}
		open, err := x.update(r.asked, r.commands, r.isWhole()) // or the balance might count some that it did not ask about
		if err == nil {
			left, whole = x.sortOut(r, open), r.isWhole()
		} else if err != ErrResize && err != ErrGaveUp {
			return nil, err
		}
	}
	if !whole && x.mayTake() == 0 { // The balance lacks what has just settled.
		return nil, x.learnAgain()
	}
	slices.SortFunc(left, compareSpends)
	return left, nil
}

// learnAgain is for a device that hands in no more on this visit. If it has been put off it stays so, whatever room the next node has.
func (x *exchange) learnAgain() error {
	defer func(room *Room) { x.room = room }(x.room)
	x.missing = nil
	return x.learn()
}

// A round is one query's hand-ins, and the receipts that it asks about.
type round struct {
	commands  [][]byte
	asked     []*receipt
	carriedBy map[*receipt]int // places in commands, or earlierRound
	unasked   []*receipt       // of the missing ones,
	stillLeft []*receipt       // and of those that were handed in before
}

const earlierRound = -1

func (r *round) isWhole() bool { return len(r.unasked)+len(r.stillLeft) == 0 }

// planRound fills one step of the line. It also asks about open receipts that it does not carry, since other payees are handing in too.
func (x *exchange) planRound(left []*receipt) (r round, _ error) {
	r.carriedBy = map[*receipt]int{}
	size, most, last := 0, min(batchBytes, x.step()), protocol.SpendID{}
	for payers := byLatest(x.missing); len(payers) > 0 && size < most && len(r.commands) < x.mayTake() && len(r.asked) < protocol.MaxPage; {
		n, command, err := x.carrier(payers[0], last)
		if err != nil {
			return r, err
		}
		for _, m := range payers[0][:n] {
			r.asked, r.carriedBy[m] = append(r.asked, m), len(r.commands)
		}
		if size += len(command) + n*spendBytes; len(command) > 0 { // or else the device has lost it
			r.commands, last = append(r.commands, command), payers[0][n-1].SpendID
		}
		if payers[0] = payers[0][n:]; len(payers[0]) == 0 {
			payers = payers[1:]
		}
	}
	spare := most / 8 / spendBytes
	for _, m := range x.missing {
		if _, carried := r.carriedBy[m]; !carried && spare > 0 {
			r.asked, spare = append(r.asked, m), spare-1
		} else if !carried {
			r.unasked = append(r.unasked, m)
		}
	}
	spare = min(spare, len(left))
	for _, m := range left[:spare] {
		r.asked, r.carriedBy[m] = append(r.asked, m), earlierRound
	}
	r.stillLeft = left[spare:]
	slices.SortFunc(r.asked, compareSpends)
	return r, nil
}

// sortOut returns the open receipts that a node has taken, in this round or before. The others are still missing.
func (x *exchange) sortOut(r round, open []*receipt) []*receipt {
	var left []*receipt
	taken := len(r.commands)
	if x.room != nil && !(x.plan.Why == Urgent && x.isShortOfRoom()) { // or else they are pursued, which waits for room
		taken = max(0, taken-x.room.PassedOver)
	}
	x.missing = r.unasked
	for _, m := range open {
		if i, carried := r.carriedBy[m]; i == earlierRound {
			r.stillLeft = append(r.stillLeft, m)
		} else if carried && (i < taken || taken == len(r.commands)) || m.Confirmed || x.lost {
			left = append(left, m)
		} else {
			x.missing = append(x.missing, m)
		}
	}
	slices.SortFunc(x.missing, compareSpends)
	x.HandedIn += max(0, taken-len(left)) // pursue counts the receipts that it hands in again
	return append(left, r.stillLeft...)
}

// byLatest groups sorted receipts by payer. Those with the highest numbers come first, since they leave least for other payees to bring.
func byLatest(receipts []*receipt) (payers [][]*receipt) {
	for from, i := 0, 1; i <= len(receipts); i++ {
		if i == len(receipts) || receipts[i].Device != receipts[from].Device {
			payers, from = append(payers, receipts[from:i]), i
		}
	}
	slices.SortStableFunc(payers, func(a, b []*receipt) int { return cmp.Compare(b[len(b)-1].Seq, a[len(a)-1].Seq) })
	return payers
}
