package main

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// askAbout asks whether a bill's link has been paid.
func (p *payer) askAbout(d *device.Device, request *member.Draft) {
	if request.Afar {
		p.ifSignal(d, func(ctx context.Context, c *client.Client) {
			p.answered = member.Account{Device: d}.Ask(ctx, c, request)
		})
	}
}

// handOver has a link's payment confirmed, since until then neither its seller nor the account's other devices can know of it.
func (p *payer) handOver(d *device.Device, remaining *protocol.Amount) {
	p.ifSignal(d, func(ctx context.Context, c *client.Client) {
		if synced, err := c.Sync(ctx, d, 0); err == nil { // or else the next sync does it
			*remaining = synced.Remaining
		}
	})
}

// ifSignal runs a job that a payment can do without. It ends that as soon as no node can be reached.
func (p *payer) ifSignal(d *device.Device, job func(context.Context, *client.Client)) {
	transport := dial.New(dial.Options{})
	defer transport.Close()
	ctx, giveUp := client.Patiently(p.cmd.Context(), time.Duration(p.timeout))
	defer giveUp()
	job(ctx, client.New(d.Roster(), transport, client.Options{Waiting: func(trouble client.Trouble) {
		if trouble == client.Unreachable {
			giveUp()
		}
	}}))
}
