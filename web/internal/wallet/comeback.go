package wallet

import (
	"context"
	"sync"

	"ferrowmere.coop/tallyline/client"
)

// A diary has the appointment that the last sync made, unless a call of AwaitReturn is using it.
type diary struct {
	mu      sync.Mutex
	next    *client.Appointment
	callOff context.CancelFunc
}

// replace ends any wait for the old appointment, and returns it.
func (d *diary) replace(next *client.Appointment, callOff context.CancelFunc) (old *client.Appointment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.callOff != nil {
		d.callOff()
	}
	old, d.next, d.callOff = d.next, next, callOff
	return old
}

// AwaitReturn waits until it is time for a Returning sync, and then reports true. It reports false if another sync begins first.
func (w *Wallet) AwaitReturn(ctx context.Context, _ None) (bool, error) {
	ctx, callOff := context.WithCancel(ctx)
	defer callOff()
	appointment := w.diary.replace(nil, callOff)
	if appointment == nil {
		return false, nil
	}
	_ = client.New(w.device.Roster(), w.config.Transport, w.linkOptions()).Await(ctx, appointment) // it fails only with ctx
	w.diary.mu.Lock()
	defer w.diary.mu.Unlock()
	if ctx.Err() != nil {
		return false, nil
	}
	w.diary.next = appointment
	return true, nil
}
