package admission

import (
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

// stepCost lets a node take five steps a second with one parcel. A delivery has five in all.
const stepCost = 200 * time.Millisecond

// AdmitParcel is AdmitRead for one step of a parcel. Whoever repeats one parcel is refused before its account's other parcels are.
func (g *Gate) AdmitParcel(carrier ledger.Holder, p *protocol.Parcel, size int) (Pass, error) {
	if err := tooOften(g.parcels.Take(p.ID, stepCost+4*readByteCost*time.Duration(size), time.Now())); err != nil {
		return Pass{}, err
	}
	return g.AdmitRead(carrier, p.Key, size)
}
