package protocol

import "slices"

// An Exhibit is what one command of a Proof says, in the device's own signature.
type Exhibit struct {
	// Receipt says that it is a receipt, whose earlier entries only nodes can read, or the relay of one.
	Receipt bool    `json:"receipt"`
	First   uint64  `json:"first"` // the sequence number of Entries[0]
	Entries []Entry `json:"entries"`
}

// Exhibits reads a proof's commands, and checks that the barred device of
// account signed each of them.
func (p *Proof) Exhibits(ledger Hash, account *AccountView) (exhibits []Exhibit, err error) {
	i := slices.IndexFunc(account.Devices, func(d DeviceView) bool { return d.Device == p.Device })
	if i < 0 {
		return nil, UnknownDevice.Err()
	}
	for _, raw := range p.signedCommands(ledger) {
		v, err := Verifier{Ledger: ledger, Rules: NewestRules}.Verify(raw)
		if err != nil || v.Sync == nil && v.HandIn == nil && v.Relay == nil || v.Device != p.Device || v.Key != account.Devices[i].Key {
			return nil, Errorf(BadProof, "the proof holds something that device %d did not sign", p.Device)
		}
		exhibits = append(exhibits, exhibitOf(v))
	}
	return exhibits, nil
}

// signedCommands replaces each accusation with the two commands in it.
func (p *Proof) signedCommands(ledger Hash) (commands [][]byte) {
	for _, raw := range p.Commands {
		if m, err := DecodeCommand(ledger, raw); err == nil && m.Accusation != nil {
			commands = append(commands, m.Accusation.A, m.Accusation.B)
		} else {
			commands = append(commands, raw)
		}
	}
	return commands
}

func exhibitOf(v *Verified) Exhibit {
	if v.HandIn != nil && v.HandIn.IsStretch() {
		return Exhibit{Receipt: true, First: v.HandIn.Seq + 1, Entries: []Entry{}}
	} else if v.HandIn != nil {
		return Exhibit{Receipt: true, First: v.HandIn.Seq, Entries: []Entry{v.HandIn.Entry}}
	}
	x := Exhibit{Receipt: v.Relay != nil, First: v.Segment.Last() + 1 - uint64(v.Segment.Count), Entries: []Entry{}}
	for _, e := range v.Segment.All() {
		x.Entries = append(x.Entries, e)
	}
	return x
}
