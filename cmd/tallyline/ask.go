package main

import (
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/member"
)

// answers notes the request that the command is to pay. It opens no connection until a node is called.
func (p *payer) answers(d *device.Device, request member.Draft) (hangUp func()) {
	// A --timeout that is meant for a fetch or a name must not hold up a plain request that fits.
	given := p.cmd.Flags().Changed
	if p.request, p.payee = request, request.Payee; given("timeout") && (request.Afar || !p.fetch && !given("name")) {
		p.request.Patience = time.Duration(p.timeout)
	}
	transport := dial.New(dial.Options{})
	p.committee = client.New(d.Roster(), transport, client.Options{})
	return func() { transport.Close() }
}

// ask asks whether that request has been paid.
func (p *payer) ask(d *device.Device) {
	p.answered = member.Account{Device: d}.Ask(p.cmd.Context(), p.committee, &p.request)
}

// tell has its payment confirmed.
func (p *payer) tell(d *device.Device, saved *device.Paid) error {
	paid := member.Paid{Paid: *saved}
	err := member.Account{Device: d}.Tell(p.cmd.Context(), p.committee, p.request, &paid)
	*saved = paid.Paid
	return err
}
