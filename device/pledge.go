package device

import (
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// Pledge drafts the device's pledge to pay a single request. most is what can be left of that, and read is the block up to which its payments are known.
func (d *Device) Pledge(bill Bill, most protocol.Amount, read protocol.Outcome) (protocol.Pledge, error) {
	return get(d, func() (protocol.Pledge, error) {
		p := protocol.Pledge{To: bill.To, Ref: sales.FirstRef(bill.Ref), After: d.log.end.Seq, Height: read.Height, Time: read.Time}
		if d.roster.Committee().Rules >= 5 {
			p.NextRequest, p.Due, p.Amount = d.LastRequest+1, min(sales.DueIn(bill.Ref), most), bill.Amount
		}
		return p, nil
	})
}
