// Package wallet is the member's wallet without its screens. It shows what package member says, and keeps what only the wallet has:
// the member's nicknames, and how far joining has come.
//
// Each tab has a Wallet of its own over the same storage, so nothing here is remembered between calls except which node to ask, and a statement that is under way.
package wallet

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/storage"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// Refusals that the wallet adds to those of the device and the committee.
const (
	NotAReceipt protocol.Code = "not_a_receipt"
	OwnAccount  protocol.Code = "own_account"
)

// recent is how many of the newest payments a View has.
const recent = 50

// keptSpends is how many confirmed spends the device keeps. The balance needs those that the last view of the account lacks.
const keptSpends = 500

// Config is what a wallet needs from the browser.
type Config struct {
	Roster    *protocol.Roster
	Handovers []byte // as in device.Config
	Transport client.Transport
	// Cold and Random may be nil. See client.Options.
	Cold   func(protocol.Node) bool
	Random func(n int64) int64
	// Near is the web address of a node to which the browser is already connecting, or empty.
	Near string
	// Storage returns a handle on the durable list with this name.
	Storage func(name string) device.Storage
	// Rows holds the device's table of sales.
	Rows ordered.Store
	// Drop deletes the lists whose names start with a prefix.
	Drop func(prefix string) error
	// KeepOnly, if set, deletes every list of the wallet's but some. A name that ends in a slash keeps all that start with it.
	KeepOnly  func(lists ...string) error
	Upgrading func(done float64) // as in device.Config
	// Erase deletes all of the lists, and the rows.
	Erase func() error
	Now   func() time.Time
	// Awake is the page's steady clock: see device.Config. It may be nil.
	Awake func() time.Duration
}

// A Wallet is one tab's view of one device. It is safe for concurrent use.
//
// Its methods all take a context and one argument, because the page calls them by name.
type Wallet struct {
	config     Config
	device     *device.Device
	notebook   *storage.Value[notebook]
	own        member.Account
	recovery   *storage.Value[string] // see RecoveryList
	experience client.Experience
	syncing    atomic.Pointer[client.Client]
	filling    atomic.Pointer[client.Client]      // that of the last page of history, if no sync has ended since
	trouble    atomic.Value                       // a client.Trouble
	paying     atomic.Pointer[context.CancelFunc] // of the latest payment
	writing    atomic.Pointer[statementRun]
	connected  atomic.Bool
	diary      diary

	deliversFirst, parcelsStuck atomic.Bool // see deliverFirst
}

// None is the argument of a method that needs none.
type None struct{}

// Open opens the wallet in a storage, first making a device there if it has none.
func Open(config Config) (*Wallet, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	settings := device.Config{Roster: config.Roster, Handovers: config.Handovers, Now: config.Now, Awake: config.Awake, Recent: keptSpends, Upgrading: config.Upgrading}
	d, err := device.Create(config.home(), settings, device.Identity{Key: key})
	if protocol.CodeOf(err) == device.DeviceExists {
		d, err = device.Open(config.home(), settings)
	}
	if err != nil {
		return nil, err
	}
	w := &Wallet{
		config:   config,
		device:   d,
		own:      member.Account{Device: d},
		notebook: storage.NewValue[notebook](config.Storage(notebookList)),
		recovery: storage.NewValue[string](config.Storage(RecoveryList)),
	}
	return w, nil
}

func (w *Wallet) account() protocol.AccountID { return w.device.Identity().Account }
