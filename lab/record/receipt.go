package record

// A Fate is what a device made of a receipt.
type Fate uint8

// The fates.
const (
	Waiting    Fate = iota // kept, and not settled
	Confirmed              // settled as paid
	Rejected               // settled as refused by the committee
	TurnedAway             // the device told its member not to accept it
	Unshown                // the device was not there to take it
)

// A Receipt names a payment to the device's own account.
type Receipt struct {
	Payer, Seq uint64 // the paying device, and its entry
	Amount     int64
}

// ReceiptDigest fingerprints a payment among those of all devices. Fingerprints are added up.
func ReceiptDigest(payer, seq, payee uint64, amount int64) uint64 {
	return Mix(Digest(seq, payee, amount) + payer)
}

// Credited records receipts that the device now shows as confirmed, as one sum.
func (d *Device) Credited(receipts []Receipt) {
	e := Event{Kind: Credited, Count: uint64(len(receipts))}
	for _, r := range receipts {
		e.Digest += ReceiptDigest(r.Payer, r.Seq, d.trace.Account, r.Amount)
	}
	if e.Count > 0 {
		d.add(e)
	}
}

// Listed records how a receipt ended that is in no sum.
func (d *Device) Listed(r Receipt, fate Fate) {
	d.add(Event{Kind: Listed, Payer: r.Payer, Seq: r.Seq, Amount: r.Amount, Fate: fate})
}

// Unlisted records how many receipts the device still waits for, in place of listing them.
func (d *Device) Unlisted(count int) { d.add(Event{Kind: Unlisted, Count: uint64(count)}) }

// Sampled records what the device says of a receipt just now, having been informed.
func (d *Device) Sampled(r Receipt, fate Fate) {
	d.add(Event{Kind: Sampled, Payer: r.Payer, Seq: r.Seq, Amount: r.Amount, Fate: fate})
}
