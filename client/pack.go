package client

import (
	"math/rand/v2"
	"slices"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A parcel has the requests of one exchange, planned all at once. This file packs them, deliver.go carries them, and reply.go applies the answers.

const (
	// A parcel takes up to logRoom bytes of the log, and fills up to parcelRoom with hand-ins. What is left goes with the next.
	logRoom, parcelRoom = 64 << 10, protocol.MaxParcelBytes - 4<<10
	// Of the receipts that an earlier parcel or sync has left open, a parcel names mostNamed, and gets verdicts on mostPursued.
	// It also reports mostRivals, each of which may take two verdicts.
	mostNamed, mostRivals = 250, 2
	mostPursued           = protocol.MaxPursued - 2*mostRivals
	// pursuedRoom bounds the hand-ins that get those verdicts, beyond the first.
	pursuedRoom = 32 << 10
	// mostMarks is how many of its last stretches a parcel asks about.
	mostMarks = 8

	// These are about what the parts of a reply take, once it is deflated. spareLines are for news that the device cannot foresee.
	usualReplyBytes, replyDeviceBytes, replyLineBytes, replyCardBytes, replyVoteBytes, spareLines = 800, 120, 24, 64, 66, 12
)

// Describe returns what a carrier may know of a parcel or a reply: which it is, its label, and the ID that pairs the two. It needs no
// key. It fails with protocol.Malformed if the bytes are damaged, and with TooLarge, WrongLedger or NewerVersion.
func Describe(roster *protocol.Roster, raw []byte) (protocol.Cover, error) {
	e, err := protocol.DecodeEnvelope(roster.Ledger, raw)
	if err != nil {
		return protocol.Cover{}, err
	}
	return e.Cover, nil
}

// Pack returns all that a device would send at a sync, sealed so that only the nodes can read it. Anybody can read the label,
// which may be empty, and has at most protocol.MaxLabelBytes. Pack uses no network. The device can go on paying, syncing
// and packing, and loses nothing if the parcel is never delivered.
func Pack(d *device.Device, label string) ([]byte, error) {
	if err := protocol.CheckLabel(label); err != nil {
		return nil, err
	}
	roster := d.Roster()
	// A device with signal leaves most large earnings at the ledger, and fetches them when it pays. This one cannot.
	kept, err := d.Unsettled()
	if err != nil {
		return nil, err
	}
	var takings protocol.Amount
	for i := range kept {
		takings = min(takings+kept[i].Amount, protocol.MaxAmount)
	}
	offers, sent, err := d.OfferAll(logRoom, 3, takings)
	if err != nil {
		return nil, err
	}
	status, err := d.Status()
	if err != nil {
		return nil, err
	}
	k := packer{exchange: &exchange{device: d, plan: PlanSync(d, Routine)}, votes: replyVoteBytes * (roster.Committee().F() + 1)}
	for _, offer := range offers[:len(offers)-2] {
		k.Log, k.used = append(k.Log, offer.Command), k.used+len(offer.Command)
	}
	k.Second, k.Third = offers[len(offers)-2].Command, offers[len(offers)-1].Command
	k.Cover = protocol.Cover{Label: label, Packed: sent.Date()}
	k.Ticket = protocol.Ticket{Device: status.Device, Sync: protocol.CommandID(k.Third), Request: sent.Last, Note: codec.Append(nil, sent.Walk)}
	k.Room = usualReplyBytes + 2*k.votes
	if k.begin(status, true); !status.Dropped { // or else its receipts might be paid to another member
		if err := k.addReceipts(kept, int(sent.Through-min(sent.Through, status.Confirmed))); err != nil {
			return nil, err
		}
	}
	for i := range k.Questions {
		q := &k.Questions[i]
		q.Account, q.Height, q.Only, q.LongTexts = status.Account, 0, "", q.Kind.HasTexts() && roster.Committee().Rules >= 2
	}
	k.Room = min(k.Room, protocol.MaxParcelBytes)
	return k.Seal(roster, d.Identity().Key)
}

// A packer plans an exchange's requests, with no answers to go by.
type packer struct {
	*exchange
	protocol.Parcel
	used  int // bytes of the parcel
	votes int // bytes of an answer's signatures
}

// addQuestion adds a question, and room for its answer.
func (k *packer) addQuestion(q protocol.Query, answerBytes int) {
	size := len(q.Encode(protocol.Hash{}))
	k.Questions, k.used, k.Room = append(k.Questions, q), k.used+size, k.Room+k.votes+answerBytes
	k.Room += len(q.Spends)*spendBytes + len(q.ShortHashes)*len(protocol.ShortHash{}) + len(q.Shown)*96 // the reply repeats them
}

// addReceipts adds the questions and the hand-ins. paid is how many of the device's own payments will be news.
func (k *packer) addReceipts(kept []receipt, paid int) error {
	receipts := bySpend(kept[:min(len(kept), protocol.MaxUpdateSpends)])
	q, err := k.question(receipts, true)
	if err != nil {
		return err
	}
	size, _ := device.Peek(k.device, func(t *sales.Table) int { // The room is only a guess.
		lines, devices := min(paid+len(receipts)+spareLines, q.Limit), 1
		if account := t.LastHeard().Account; account != nil {
			if devices = len(account.Devices); t.Behind != 0 { // The last reply may have had no room for its news.
				lines = q.Limit
			}
		}
		return replyLineBytes*lines + replyDeviceBytes*devices
	})
	k.addQuestion(q, size)
	if needed, _ := k.device.NeedsName(); needed { // requests work without it
		k.addQuestion(protocol.Query{Kind: protocol.QueryName}, replyCardBytes)
	}
	if err := k.addDoubts(receipts); err != nil {
		return err
	}
	return k.addHandIns(receipts)
}

// addHandIns adds those that carry all the receipts, as far as there is room. A payer whose receipts do not fit holds up no other.
// The room that is left goes to the first stretches of one long receipt, which is drawn at random in case another never settles.
func (k *packer) addHandIns(receipts []*receipt) error {
	var tooLong [][][]byte
	var marks [][]byte // the stretches whose fate the reply is to tell
	for _, payers := range byLatest(receipts) {
		for previous := (protocol.SpendID{}); len(payers) > 0; {
			n, _, err := k.carrier(payers, previous)
			if err != nil {
				return err
			}
			stretches, command, err := k.device.HandIns(*payers[n-1])
			if err != nil {
				return err
			}
			commands := slices.DeleteFunc(append(stretches, command), func(c []byte) bool { return len(c) == 0 || k.endOf(c) <= previous.Seq })
			if !k.addIfRoom(commands) {
				if len(commands) > 1 {
					tooLong = append(tooLong, commands[:len(commands)-1])
				}
				break
			} else if len(commands) > 1 {
				marks = append(marks, commands[len(commands)-2])
			}
			previous, payers = payers[n-1].SpendID, payers[n:]
		}
	}
	if len(tooLong) > 0 {
		for _, stretch := range tooLong[rand.IntN(len(tooLong))] {
			if !k.addIfRoom([][]byte{stretch}) {
				break
			}
			marks = append(marks, stretch)
		}
	}
	if q := k.showingStretches(marks[max(0, len(marks)-mostMarks):]); len(q.Spends) > 0 {
		k.addQuestion(q, replyLineBytes*len(q.Spends))
	}
	return nil
}

func (k *packer) addIfRoom(commands [][]byte) bool {
	size := len(codec.Pack(commands))
	if k.used+size > parcelRoom || len(k.HandIns)+len(commands) > protocol.MaxParcelCommands {
		return false
	}
	k.HandIns, k.used = append(k.HandIns, commands...), k.used+size
	return true
}

// showingStretches asks whether the ledger has confirmed some stretches.
func (k *packer) showingStretches(stretches [][]byte) protocol.Query {
	q := protocol.Query{Kind: protocol.QuerySpends}
	for _, raw := range stretches {
		if command, err := protocol.DecodeCommand(k.device.Roster().Ledger, raw); err == nil && command.HandIn != nil {
			q.Spends, q.Shown = append(q.Spends, command.HandIn.ID()), append(q.Shown, command.HandIn.Shown())
		}
	}
	q.ShortHashes = make([]protocol.ShortHash, len(q.Spends))
	return q
}

// addDoubts adds what pursue.go will need. It draws at random, so that receipts which never settle cannot keep others out for ever.
func (k *packer) addDoubts(receipts []*receipt) error {
	rivals, err := k.device.Rivals()
	if err != nil {
		return err
	}
	draw := func(list []*receipt, most int) []*receipt {
		rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
		return list[:min(len(list), most)]
	}
	doubted := draw(slices.DeleteFunc(slices.Clone(receipts), func(m *receipt) bool { return m.Waits == protocol.OK && !m.Unproven() && !k.lost }), mostNamed)
	named, err := k.namingUnsure(mostNamed)
	if err != nil {
		return err
	}
	withheld, mustShow := k.withheld(receipts)
	if named.Kind = protocol.QuerySpends; !mustShow {
		more := naming(doubted)
		named.Spends, named.ShortHashes = append(named.Spends, more.Spends...), append(named.ShortHashes, more.ShortHashes...)
	}
	if len(named.Spends) > 0 {
		k.addQuestion(named, 200+2*replyLineBytes*len(named.Spends))
	}
	var pursued []*receipt
	for _, m := range slices.Concat(draw(bySpend(rivals), mostRivals), doubted[:min(len(doubted), mostPursued)]) {
		commands, err := k.commandsToPursue(m, receipts)
		if err != nil {
			return err
		}
		size := len(codec.Pack(commands))
		if len(commands) > 0 && k.used+size <= parcelRoom && (len(pursued) == 0 || len(codec.Pack(k.Pursued))+size <= pursuedRoom) {
			pursued, k.Pursued, k.used = append(pursued, m), append(k.Pursued, commands...), k.used+size
			k.Room += len(commands) * (2*k.votes + 200)
		}
	}
	withheld = slices.DeleteFunc(withheld, func(m *receipt) bool { return slices.Contains(pursued, m) })
	shown, err := k.showing(slices.Concat(pursued, draw(withheld, protocol.MaxShown-len(pursued))))
	if shown.Kind = protocol.QuerySpends; len(shown.Spends) > 0 {
		k.addQuestion(shown, 2*replyLineBytes*len(shown.Spends))
	}
	return err
}

// commandsToPursue returns a receipt's own hand-in. For a rival of one of the kept receipts, it adds the accusation that the two make.
func (k *packer) commandsToPursue(m *receipt, kept []*receipt) ([][]byte, error) {
	command, err := k.device.HandIn(*m)
	if err != nil || len(command) == 0 {
		return nil, err
	}
	i := slices.IndexFunc(kept, func(other *receipt) bool { return other.SpendID == m.SpendID })
	if i < 0 || slices.Contains(kept, m) {
		return [][]byte{command}, nil
	}
	first, err := k.device.HandIn(*kept[i])
	if err != nil || len(first) == 0 {
		return [][]byte{command}, err
	}
	accusation := protocol.Command{Accusation: &protocol.Accusation{A: first, B: command}}
	return [][]byte{command, accusation.Encode(k.device.Roster().Ledger)}, nil
}
