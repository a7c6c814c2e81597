// Package wallet is the member's wallet without its screens. It calls package client, and keeps what only the wallet has:
// the member's notes and nicknames, and how far joining has come.
//
// Only the device's log is the truth about money. The rest is for display, or can be fetched again. Each tab has a Wallet of
// its own over the same storage, so nothing here is remembered between calls except which node to ask.
package wallet

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/storage"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// Refusals that the wallet adds to those of the device and the committee.
const (
	NotAReceipt      protocol.Code = "not_a_receipt"
	ReceiptOverGrant protocol.Code = "receipt_over_grant" // protocol.OverGrant, but of the payer's device
	OwnAccount       protocol.Code = "own_account"
	PayerMustSync    protocol.Code = "payer_must_sync" // device.ConfirmedBeforeLoss, with nothing left to hand in
)

// recent is how many lines of the statement a sync brings, and how many confirmed payments a View has.
const recent = client.NewestLines

// keptSpends is how many confirmed spends the device keeps. The balance needs those that the last view of the account lacks.
const keptSpends = 500

// Config is what a wallet needs from the browser.
type Config struct {
	Roster    *protocol.Roster
	Transport client.Transport
	// Near is the web address of a node to which the browser is already connecting, or empty.
	Near string
	// Storage returns a handle on the durable list with this name.
	Storage func(name string) device.Storage
	// Erase deletes all of the lists.
	Erase func() error
	Now   func() time.Time
	// Awake is the page's steady clock: see device.Config. It may be nil.
	Awake func() time.Duration
}

// shelved makes the device's list a device.Shelved.
type shelved struct {
	device.Storage
	list func(name string) device.Storage
}

func (s shelved) Shelf(name string) device.Storage { return s.list("shelf-" + name) }

func (c Config) deviceStorage() device.Storage { return shelved{c.Storage("device"), c.Storage} }

// A Wallet is one tab's view of one device. It is safe for concurrent use.
//
// Its methods all take a context and one argument, because the page calls them by name.
type Wallet struct {
	config    Config
	device    *device.Device
	notebook  *storage.Value[notebook]
	history   *client.History
	receipts  *storage.Value[receipts]
	recovery  *storage.Value[string]             // see RecoveryList
	notes     *device.Table                      // what requests were for, by noteKey
	dates     *device.Table                      // when this till took payments; see keepDate
	trouble   atomic.Value                       // a client.Trouble
	paying    atomic.Pointer[context.CancelFunc] // of the latest payment
	connected atomic.Bool
}

// None is the argument of a method that needs none.
type None struct{}

// Open opens the wallet in a storage, first making a device there if it has none.
func Open(config Config) (*Wallet, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	history := client.OpenHistory(config.Storage)
	settings := device.Config{Roster: config.Roster, Now: config.Now, Awake: config.Awake, Recent: keptSpends, History: history}
	d, err := device.Create(config.deviceStorage(), settings, device.Identity{Key: key})
	if protocol.CodeOf(err) == device.DeviceExists {
		d, err = device.Open(config.deviceStorage(), settings)
	}
	if err != nil {
		return nil, err
	}
	w := &Wallet{
		config:   config,
		device:   d,
		notebook: storage.NewValue[notebook](config.Storage("notebook")),
		history:  history,
		receipts: storage.NewValue[receipts](config.Storage("receipts")),
		recovery: storage.NewValue[string](config.Storage(RecoveryList)),
		dates:    device.NewTable("dates", config.Storage),
		notes:    device.NewTable("notes", config.Storage),
	}
	return w, nil
}

func (w *Wallet) account() protocol.AccountID { return w.device.Identity().Account }
