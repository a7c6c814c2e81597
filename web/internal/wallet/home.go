package wallet

import (
	"ferrowmere.coop/tallyline/client/storage"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
)

// The wallet's lists, besides RecoveryList.
const (
	deviceList      = "device"
	notebookList    = "notebook"
	oldReceiptsList = "receipts"
)

// A home is the browser's storage as a device.Home. It is also device.Upgradable, for a wallet of release 1.0.0.
type home struct {
	device.Storage
	config Config
}

func (c Config) home() home { return home{c.Storage(deviceList), c} }

func (h home) Store() ordered.Store { return h.config.Rows }

func (h home) Stamp() (int64, error) { return device.StampOf(h.Storage) }

func (h home) OldList(name string) ([][]byte, error) { return h.config.records(name) }

func (c Config) records(name string) ([][]byte, error) {
	list := c.Storage(name)
	records, _, err := list.Lock()
	if err == nil {
		list.Unlock()
	}
	return records, err
}

func (h home) DropOldLists() {
	if h.config.KeepOnly != nil {
		_ = h.config.KeepOnly(deviceList, notebookList, oldReceiptsList, RecoveryList, bagLists) // the next start tries again
	}
}

// oldReceipt returns one of the last five receipts that release 1.0.0 showed, or "". Once confirmed, they cannot be made again.
func (w *Wallet) oldReceipt(seq uint64) string {
	type receipts struct {
		List []struct {
			Seq  uint64
			Text string
		}
	}
	kept, _ := storage.NewValue[receipts](w.config.Storage(oldReceiptsList)).Read() // its payment stands without it
	for _, r := range kept.List {
		if r.Seq == seq {
			return r.Text
		}
	}
	return ""
}
