package ledger

import (
	"slices"
	"sort"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A correction records that the stewards renamed an account, so that devices which know its name can hear of it.
// Corrections are only ever added, so those that a device has not heard of are the last few.
type correction struct {
	account protocol.AccountID
	height  uint64
}

func (r *correction) walk(c *codec.Codec) {
	codec.Signed(c, &r.account)
	codec.Signed(c, &r.height)
}

// correctedAfter lists the accounts that were renamed above a height.
func (s *state) correctedAfter(height uint64) (list protocol.Corrected) {
	firstAbove := func(height uint64) int {
		return sort.Search(int(s.corrections.len), func(i int) bool { return s.corrections.at(uint32(i)).height > height })
	}
	first, end := firstAbove(height), firstAbove(s.height)
	if end-first > protocol.MaxCorrected {
		return protocol.Corrected{All: true}
	}
	for i := first; i < end; i++ {
		list.Accounts = append(list.Accounts, s.corrections.at(uint32(i)).account)
	}
	slices.Sort(list.Accounts)
	list.Accounts = slices.Compact(list.Accounts)
	return list
}
