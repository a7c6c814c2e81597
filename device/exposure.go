package device

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// A till calls a receipt good only if handing it in will get it paid or prove something against its payer, and only up
// to a bound. Each receipt is within a true grant, but a cheat can free that credit and win it again any number of
// times, and with no signal a till cannot tell whether the receipts that it holds were among the spends confirmed.

// A shownGrant is what a till remembers of the grant in a receipt.
type shownGrant struct {
	Tip       uint64
	Allowance protocol.Amount
}

func grantOf(receipt *protocol.Receipt) shownGrant {
	s := receipt.Grant.Result.Standing
	return shownGrant{s.Tip, s.Allowance}
}

func (in *inbox) trust(k *kept, trusted bool) {
	if in.trusted == nil {
		in.trusted = map[protocol.AccountID][]*kept{}
	}
	list := in.trusted[k.From]
	if trusted {
		in.trusted[k.From] = append(list, k)
	} else if i := slices.Index(list, k); len(list) > 1 {
		list[i], list[len(list)-1] = list[len(list)-1], nil
		in.trusted[k.From] = list[:len(list)-1]
	} else {
		delete(in.trusted, k.From)
	}
}

// exposure says why the till cannot trust a payer with one more receipt, if it cannot.
func (in *inbox) exposure(receipt *protocol.Receipt, r Received, history []protocol.Line) protocol.Code {
	grant := grantOf(receipt)
	all, largest := r.Amount, grant.Allowance
	sameTip, largestAtTip := all, largest
	for _, k := range in.trusted[r.From] {
		all, largest = all+k.Amount, max(largest, k.grant.Allowance)
		if k.Device != r.Device {
			continue
		}
		if k.grant.Tip == grant.Tip { // no honest device passes this bound
			sameTip, largestAtTip = sameTip+k.Amount, max(largestAtTip, k.grant.Allowance)
		}
	}
	switch {
	case slices.ContainsFunc(history, func(line protocol.Line) bool { return r.Is(&line) }): // it is paid already
	case !receipt.Whole(): // even if its tail reaches a good one, which may be of another log
		return NeedsPayer
	case sameTip > largestAtTip, all > protocol.MaxDevices*largest:
		return MuchUnconfirmed
	}
	return protocol.OK
}
