package lab

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/lab/check"
	"ferrowmere.coop/tallyline/lab/fleet"
	"ferrowmere.coop/tallyline/lab/report"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// An Office deals with a committee as its stewards.
type Office struct {
	transport *dial.Transport
	client    *client.Client
	keys      []ed25519.PrivateKey
}

// NewOffice returns an office that signs with the given stewards' keys. The caller must Close it.
func NewOffice(roster *protocol.Roster, keys ...ed25519.PrivateKey) *Office {
	transport := dial.New(dial.Options{})
	return &Office{transport, client.New(roster, transport, client.Options{}), keys}
}

// Close drops the office's connections.
func (o *Office) Close() { o.transport.Close() }

// Order has the committee carry out an action.
func (o *Office) Order(ctx context.Context, action protocol.Action) (protocol.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, fleet.Patience)
	defer cancel()
	return o.client.Order(ctx, action, o.keys...)
}

// beginDues sets the dues, with one month's at once, and returns a height from just before.
func (o *Office) beginDues(ctx context.Context, levy protocol.Levy) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, fleet.Patience)
	defer cancel()
	before, err := o.client.Recent(ctx)
	if err != nil {
		return 0, err
	}
	_, err = o.Order(ctx, protocol.Action{Kind: protocol.SetLevy, Levy: levy})
	if err == nil && levy.Monthly > 0 {
		_, err = o.Order(ctx, protocol.Action{Kind: protocol.ChargeDues, Amount: levy.Monthly})
	}
	return before.Height, err
}

// Roster asks the committee for any handovers, and returns the newest roster.
func (o *Office) Roster(ctx context.Context) (*protocol.Roster, error) {
	ctx, cancel := context.WithTimeout(ctx, fleet.Patience)
	defer cancel()
	_, err := o.client.Recent(ctx)
	return o.client.Roster(), err
}

// AwaitCaughtUp waits until each node has certified all that any device saw
// confirmed, and names those that have not by the deadline.
func (o *Office) AwaitCaughtUp(ctx context.Context, nodes []protocol.Node, result *fleet.Result, deadline time.Time) (late []string) {
	var height uint64
	for _, seen := range result.Record.Sightings {
		height = max(height, seen.Height)
	}
	for _, node := range nodes {
		for o.heightOf(ctx, node) < height && ctx.Err() == nil {
			if time.Now().After(deadline) {
				late = append(late, fmt.Sprintf("%s: %s had not reached height %d, %v after the last round", check.SameHistory, node.Name, height, fleet.Patience))
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	return late
}

func (o *Office) heightOf(ctx context.Context, node protocol.Node) uint64 {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	status, _ := o.transport.Status(ctx, node, 0)
	certificate, err := protocol.DecodeCertificate(status.Certificate)
	if err != nil {
		return 0
	}
	return certificate.Outcome.Height
}

// Judge has a whole run's record checked against the honest nodes, and reports on it.
func (o *Office) Judge(ctx context.Context, e *fleet.Enrolment, result *fleet.Result, honest []protocol.Node) (*report.Report, error) {
	plan, roster, err := e.Open()
	if err != nil {
		return nil, err
	}
	if result.Ledger != roster.Ledger {
		return nil, errors.New("the records are of another enrolment")
	}
	if devices := plan.Devices(); result.Tally.Devices+result.Tally.Missing != devices {
		return nil, fmt.Errorf("the records hold %d of the workload's %d devices; give every shard's, or --partial", result.Tally.Devices, devices)
	}
	committee := check.Committee{Roster: o.client.Roster(), Transport: o.transport, Steward: o.keys[0], Honest: honest}
	verdict, err := committee.Check(ctx, result.Record)
	if err != nil {
		return nil, err
	}
	r := report.New(e.Name, plan, result.Tally, func(d workload.Device) uint64 {
		if id := int(e.IDs.Device(d)); id < len(verdict.Tips) {
			return verdict.Tips[id]
		}
		return 0
	})
	for _, breach := range verdict.Broken {
		r.BrokenPromises = append(r.BrokenPromises, breach.String())
	}
	if stuck := result.Tally.Stuck; stuck > 0 {
		r.BrokenPromises = append(r.BrokenPromises,
			fmt.Sprintf("%s: %d network actions of honest devices were unfinished %v after the last round", check.EventuallyConfirmed, stuck, fleet.Patience))
	}
	return r, nil
}
