package admission

import (
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// stepCost lets a node take five steps a second with one parcel. A delivery has four in all.
	stepCost = 200 * time.Millisecond
	// comparisonCost is for checking one hand-in against the archive.
	comparisonCost = 10 * time.Millisecond
)

// A parcelKey names an allowance of one parcel. Its hand-ins have their own, so that many of them do not delay its reply.
type parcelKey struct {
	id      protocol.ShortHash
	handIns bool
}

// ChargeComparison counts one towards the reader's next query.
func (p Pass) ChargeComparison() { p.gate.readers.Charge(p.Reader, comparisonCost, time.Now()) }

// AdmitParcel is AdmitRead for one step of a parcel. Whoever repeats one parcel is refused before its account's other parcels are.
func (g *Gate) AdmitParcel(carrier ledger.Holder, p *protocol.Parcel, size int) (Pass, error) {
	work := readByteCost*time.Duration(size) + comparisonCost*time.Duration(len(p.HandIns)) // the most that the reader may be charged
	if err := tooOften(g.parcels.Take(parcelKey{p.ID, len(p.HandIns) > 0}, stepCost+4*work, time.Now())); err != nil {
		return Pass{}, err
	}
	return g.AdmitRead(carrier, p.Key, size)
}
