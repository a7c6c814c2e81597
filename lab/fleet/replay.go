package fleet

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/lab/phone"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// Each command waits for a block, so replaying thousands one at a time would outlast the run.
const (
	commandsALane = 100
	maxLanes      = 8
)

// A history is the commands that a device has sent. Someone on the network kept
// it, so it outlives the device's crashes. A nil history keeps nothing.
type history struct {
	mu       sync.Mutex
	commands [][]byte
}

// keeping returns a transport that adds to the history.
func (h *history) keeping(t client.Transport) client.Transport {
	if h == nil {
		return t
	}
	return eavesdropper{t, h}
}

func (h *history) all() [][]byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clip(h.commands)
}

type eavesdropper struct {
	client.Transport
	*history
}

func (e eavesdropper) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	e.keep(command)
	return e.Transport.Submit(ctx, node, command, epoch)
}

func (e eavesdropper) Visit(ctx context.Context, node protocol.Node, command, query []byte, epoch uint32) (client.Reply, error) {
	e.keep(command)
	return client.Visit(ctx, e.Transport, node, command, query, epoch)
}

func (e eavesdropper) keep(command []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !slices.ContainsFunc(e.commands, func(sent []byte) bool { return bytes.Equal(sent, command) }) {
		e.commands = append(e.commands, command)
	}
}

// replay sends every command again. The device is shown each answer, stale as
// it may be; what it makes of them is for the checker to judge.
func (a *actor) replay(ctx context.Context, c *client.Client, d *phone.Phone, step workload.Step) error {
	commands := a.sent.all()
	var sending errgroup.Group
	sending.SetLimit(min(1+len(commands)/commandsALane, maxLanes))
	for _, i := range a.fleet.plan.Shuffle(step, len(commands)) {
		if ctx.Err() != nil {
			return errors.Join(sending.Wait(), ctx.Err())
		}
		sending.Go(func() error {
			if f, err := c.Submit(ctx, commands[i]); err == nil {
				_ = d.Learn(c.Roster()) // as a sync does
				_, _ = d.Adopt(f)
			} else if ctx.Err() != nil {
				return err
			}
			return nil
		})
	}
	return sending.Wait()
}
