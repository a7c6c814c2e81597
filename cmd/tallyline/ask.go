package main

import (
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/member"
)

// answers notes the request that the command is to pay.
func (p *payer) answers(request member.Draft) {
	if p.request, p.payee = request, request.Payee; p.cmd.Flags().Changed("timeout") {
		p.request.Patience = time.Duration(p.timeout)
	}
}

// ask asks whether that request has been paid.
func (p *payer) ask(d *device.Device) {
	withClient(d, func(c *client.Client) { p.answered = member.Account{Device: d}.Ask(p.cmd.Context(), c, &p.request) })
}

// tell has its payment confirmed.
func (p *payer) tell(d *device.Device, saved *device.Paid) (err error) {
	paid := member.Paid{Paid: *saved}
	withClient(d, func(c *client.Client) { err = member.Account{Device: d}.Tell(p.cmd.Context(), c, p.request, &paid) })
	*saved = paid.Paid
	return err
}

// withClient opens no connection unless the job calls a node.
func withClient(d *device.Device, job func(*client.Client)) {
	transport := dial.New(dial.Options{})
	defer transport.Close()
	job(client.New(d.Roster(), transport, client.Options{}))
}
