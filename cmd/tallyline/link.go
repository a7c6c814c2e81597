package main

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/member"
)

// askAbout asks whether a bill's link has been paid.
func (p *payer) askAbout(d *device.Device, request *member.Draft) {
	if request.Afar {
		p.ifSignal(d, func(ctx context.Context, c *client.Client) {
			p.answered = member.Account{Device: d}.Ask(ctx, c, request)
		})
	}
}

// handOver has a link's payment confirmed, if there is signal.
func (p *payer) handOver(d *device.Device, saved *device.Paid) (err error) {
	paid := member.Paid{Paid: *saved}
	p.ifSignal(d, func(ctx context.Context, c *client.Client) { err = member.Account{Device: d}.HandOver(ctx, c, &paid) })
	*saved = paid.Paid
	return err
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
