package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// listedLost is how many of an account's newest lost devices an update always lists.
const listedLost = 8

// leaveOutOldLost keeps an update, which every sync fetches and saves, from growing with the devices that an account has lost.
//
// One that still has money or a memo, or owes money, stays. So do those by which a device in use tells when its turn begins. That goes by
// the older ones that are lost: whether any could pay, whether any was lost under rules 1, and whose turn ends last.
func leaveOutOldLost(v *protocol.AccountView) {
	if len(v.Devices) <= listedLost {
		return
	}
	type class struct {
		before               protocol.DeviceID // the next device in use
		receiveOnly, undated bool
	}
	lastEnd, listed, lost, next := map[class]protocol.Time{}, []protocol.DeviceView(nil), 0, protocol.DeviceID(0)
	for _, d := range slices.Backward(v.Devices) {
		if !d.Lost {
			listed, next = append(listed, d), d.Device
			continue
		}
		c := class{next, d.ReceiveOnly, d.TurnEnds == 0}
		ends, known := lastEnd[c]
		if lost++; lost <= listedLost || d.Escrow > 0 || d.Owed > 0 || d.GivenBack > 0 || d.Memo.Hash != (protocol.ShortHash{}) || !known || d.TurnEnds > ends {
			listed, lastEnd[c] = append(listed, d), max(ends, d.TurnEnds)
		} else if d.ReceiveOnly {
			v.OldTills = append(v.OldTills, d.Device)
		}
	}
	slices.Reverse(listed)
	v.Devices = listed
}
