package client_test

import (
	"cmp"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	accounts "ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// A counter is a device that is set up as the command line sets one up: with a history, and 100 recent entries.
type counter struct{ member }

func (n *network) newCounter(id device.Identity) counter {
	c := counter{member{memory: new(device.Memory), n: n}}
	config := n.config()
	config.Light = false
	c.Device = fixture.Must(device.Create(c.memory, config, id))
	return c
}

// openCounters opens an account with some devices, and syncs each.
func (n *network) openCounters(limit protocol.Amount, count int) (counters []counter) {
	account, _ := n.Open(limit)
	for range count {
		counters = append(counters, n.addCounter(account))
	}
	for _, c := range counters {
		c.visit()
	}
	return counters
}

func (n *network) addCounter(account protocol.AccountID, replaces ...protocol.DeviceID) counter {
	key := ledgertest.NewKey()
	added := n.Order(NewDevice{Replaces: replaces}.Action(account, protocol.PublicKeyOf(key)))
	return n.newCounter(device.Identity{Key: key, Account: account, Device: added.Device})
}

// visit is `tallyline sync`.
func (c counter) visit() Exchanged {
	return fixture.Must(accounts.Account{Device: c.Device}.Sync(c.n.soon(), c.n.client(), Plan{Lines: 100, Till: true}))
}

var withTill = accounts.WithTill

func invoice(d *device.Device, amount protocol.Amount, standing bool) (string, error) {
	r, err := accounts.Account{Device: d}.Request(accounts.Asking{Amount: amount, Standing: standing})
	return r.Text, err
}

func readRequest(d *device.Device, text string) (accounts.Draft, error) {
	return accounts.Account{Device: d}.Read(text)
}

func receive(d *device.Device, text, ref string, amount protocol.Amount) (sales.Taken, error) {
	v, err := accounts.Account{Device: d}.Receive(fixture.Must(device.ParseReceipt(text)), sales.Counter{Ref: ref, Amount: amount})
	return v.Taken, cmp.Or(err, accounts.Account{Device: d}.Told(v.Ticket))
}

func openBills(d *device.Device) []sales.OpenBill {
	return fixture.Must(device.FromTable(d, (*sales.Table).OpenBills))
}

// show is `tallyline receive`.
func (c counter) show(receipt string) sales.Taken {
	return fixture.Must(receive(c.Device, receipt, "", 0))
}

func calledGood(r sales.Taken) bool { return r.Progress == device.Saved }

// successor retires a device, which is then heard of no more, and adds another.
func (c counter) successor() counter {
	id := c.Identity()
	fixture.Must(c.n.client().Order(c.n.soon(), protocol.Action{Kind: protocol.ReportLost, Account: id.Account, Device: id.Device}, id.Key))
	return c.n.addCounter(id.Account)
}
