package device

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A bill's sum may include parts that only the statement told of. Once the payee has been shown that sum, their receipts
// must not buy goods again. Nobody else knows what it was shown, so the device keeps that in its own record.

// A countedKey names one payer's device and one bill.
type countedKey struct {
	Bill   protocol.ShortHash // of its FirstRef
	Device protocol.DeviceID
}

// counted is the run of that device's parts that have been in a sum. A device's payments are confirmed in order, so one run stands for any number of them.
type counted struct {
	Key         countedKey
	First, Last uint64
	// Earliest and Latest bound their dates. After an accepted loss, another device may have the same numbers.
	Earliest, Latest int64
	Until            protocol.Time // none of their receipts can pass for good after this
}

// countedSize is roughly what one takes in the storage.
const countedSize = 66

func countedKeyOf(r Received) countedKey {
	return countedKey{protocol.HashOf([]byte(FirstRef(r.Ref))).ShortHash(), r.Device}
}

// Count must be called before the payee is shown a sum, and not otherwise. The receipts of its Unshown parts are then doubted.
// It reports whether any of them had been counted before. Of callers that count the same part at once, only one hears that it had not.
func (d *Device) Count(sum *Collected) (before bool, err error) {
	if len(sum.Unshown) == 0 {
		return false, nil
	}
	return get(d, func() (bool, error) {
		before := slices.ContainsFunc(sum.Unshown, d.inbox.hasCounted) // first, since a run grows over the parts that lie between two others
		changed, until := map[countedKey]counted{}, d.roster.LastExpiry(d.ledgerTime())
		for _, part := range sum.Unshown {
			if key := countedKeyOf(part); !d.inbox.hasCounted(part) {
				run := cmp.Or(d.inbox.counted[key], counted{Key: key, First: part.Seq, Earliest: part.Time, Latest: part.Time})
				changed[key] = counted{key, min(run.First, part.Seq), max(run.Last, part.Seq), min(run.Earliest, part.Time), max(run.Latest, part.Time), max(run.Until, until)}
				d.inbox.putCounted(changed[key])
			}
		}
		d.unsaved = appendCounted(d.unsaved, changed)
		return before, nil
	})
}

func (in *inbox) hasCounted(r Received) bool {
	if len(in.counted) == 0 {
		return false
	}
	run, found := in.counted[countedKeyOf(r)]
	return found && run.First <= r.Seq && r.Seq <= run.Last && run.Earliest <= r.Time && r.Time <= run.Latest
}

func (in *inbox) putCounted(run counted) {
	if in.counted == nil {
		in.counted = map[countedKey]counted{}
	}
	if _, found := in.counted[run.Key]; !found {
		in.size += countedSize
	}
	in.counted[run.Key] = run
}

func (in *inbox) forgetCounted(now protocol.Time) {
	for key, run := range in.counted {
		if run.Until <= now {
			delete(in.counted, key)
			in.size -= countedSize
		}
	}
}

func appendCounted(b []byte, runs map[countedKey]counted) []byte {
	for _, run := range slices.SortedFunc(maps.Values(runs), func(a, b counted) int {
		return cmp.Or(cmp.Compare(a.Key.Device, b.Key.Device), bytes.Compare(a.Key.Bill[:], b.Key.Bill[:]))
	}) {
		b = appendPart(b, partCounted, &run)
	}
	return b
}

func (in *inbox) readCounted(c *codec.Codec) {
	var run counted
	c.Struct(&run)
	in.putCounted(run)
}
