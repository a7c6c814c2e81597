package wallet

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// patience is how long a job may wait on a link that neither fails nor delivers. It is as long as
// a node's queue gets, since a job that starts again goes to the back.
const patience = 2 * time.Minute

// online runs a job that needs the committee. A client would go on trying until its time was up,
// but the member should hear as soon as every node has failed.
func (w *Wallet) online(ctx context.Context, limit time.Duration, job func(context.Context, *client.Client) error) error {
	within := client.Patiently
	if limit < patience { // which is how long a member waits for the whole job
		within = context.WithTimeout
	}
	ctx, giveUp := within(ctx, limit)
	defer giveUp()
	roster := w.device.Roster()
	options := w.linkOptions()
	options.Waiting = func(trouble client.Trouble) {
		if w.trouble.Store(trouble); trouble == client.Unreachable {
			giveUp()
		}
	}
	// Only the first job uses the connection that the page began. Later ones pick at random, so that no wallet depends on one node.
	nodes := roster.Committee().Nodes
	if i := slices.IndexFunc(nodes, func(n protocol.Node) bool { return n.Web == w.config.Near }); !w.connected.Swap(true) && i >= 0 {
		options.First = nodes[i]
	}
	w.trouble.Store(client.Trouble(""))
	return job(ctx, client.New(roster, w.config.Transport, options))
}

// linkOptions are what the wallet knows of its link, for each new client.
func (w *Wallet) linkOptions() client.Options {
	book, _ := w.notebook.Read() // without it, the wallet only calls more nodes
	return client.Options{Handshake: cmp.Or(w.timedHandshake(), book.Handshake), Cold: w.config.Cold, Random: w.config.Random, Experience: &w.experience}
}

// Hurry tells the latest sync that something is waiting behind it.
func (w *Wallet) Hurry(context.Context, None) (None, error) {
	if c := w.syncing.Load(); c != nil {
		c.Hurry()
	}
	return None{}, nil
}

// timedHandshake is 0 if the wallet has timed none since it was opened.
func (w *Wallet) timedHandshake() time.Duration {
	if timed, ok := w.config.Transport.(interface{ Handshake() time.Duration }); ok {
		return timed.Handshake()
	}
	return 0
}

// noteHandshake saves that time, if it is far from the one that is noted.
func (w *Wallet) noteHandshake(noted time.Duration) {
	if timed := w.timedHandshake(); timed != 0 && (timed-noted).Abs() > noted/3 {
		_ = w.notebook.Set(func(b *notebook) { b.Handshake = timed }) // no sync fails for want of it
	}
}

// Handovers are the text of the site's file.
type Handovers struct{ Text string }

// Learn keeps those that follow from the committee that the device knows, and reports whether there were any.
func (w *Wallet) Learn(_ context.Context, h Handovers) (bool, error) {
	known := w.device.Roster()
	newest := known.FollowText([]byte(h.Text))
	if newest.Epoch() == known.Epoch() {
		return false, nil
	}
	return true, w.device.Learn(newest)
}

// Trouble says why the latest job that needs the committee is slow, or has failed. It is empty if nothing is wrong yet.
func (w *Wallet) Trouble(context.Context, None) (client.Trouble, error) {
	trouble, _ := w.trouble.Load().(client.Trouble)
	if trouble == "" && w.deliversFirst.Load() {
		return delivering, nil
	}
	return trouble, nil
}

// readAccount reads the wallet's account for a member who is waiting.
func (w *Wallet) readAccount(ctx context.Context) (view *protocol.AccountView, err error) {
	err = w.online(ctx, client.FetchTimeout, func(ctx context.Context, c *client.Client) (err error) {
		view, err = c.ReadAccount(ctx, w.device, 0)
		return err
	})
	return view, err
}
