package client

import "ferrowmere.coop/tallyline/protocol"

// A Next is what the answer to a request leaves for the device to do. A sync does it at once. After a reply, it takes another parcel.
type Next string

const (
	Done Next = ""
	// Release is a report, which frees the credit that the device has given back.
	Release Next = "release"
	// Renew is a new request. The grant has expired, or the ledger renews it only once some or all of it is given back.
	Renew Next = "renew"
	// Overtaken is a new request too, since the ledger had a later payment or request of the device.
	Overtaken Next = "overtaken"
)

// next is the one way from a verdict to the next step.
func (s *Synced) next() Next {
	switch {
	case s.Refusal == protocol.StaleRequest:
		return Overtaken
	case s.Refusal == protocol.Held, s.Refusal == protocol.OK && s.Expired, s.wasCut():
		return Renew
	case s.Unreleased > 0:
		return Release
	}
	return Done
}

// wasCut reports whether the ledger would not renew a grant that the device has since cut to what its cap and its limit allow.
func (s *Synced) wasCut() bool { return s.Refusal == protocol.CapReached && s.Unreleased > 0 }

// needsAdvice reports whether an answer has only restated a grant whose own answer has not come. Before version 5 of the
// rules that grant may be above a lowered limit, and only the answer to a new request would say so.
func (s *Synced) needsAdvice() bool {
	return s.Unadvised && s.Stopped == protocol.OK && (s.Refusal == protocol.OK || s.Refusal == protocol.NoCredit)
}
