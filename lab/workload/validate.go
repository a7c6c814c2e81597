package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Bounds that keep counts and times far from overflow.
const (
	maxAccounts = 100e6
	maxSeconds  = 3e9
	maxAmount   = 1e15
)

func (w *Workload) validate(nodes int) error {
	if !(w.Scale > 0 && w.TimeScale > 0 && w.GrantLifetime > 0) {
		return errors.New("scale, time_scale and grant_lifetime must be above 0")
	}
	if w.GrantLifetime*w.TimeScale > maxSeconds {
		return errors.New("grant_lifetime is too long")
	}
	for i := range w.Groups {
		if err := w.validateGroup(&w.Groups[i]); err != nil {
			return fmt.Errorf("group %q: %w", w.Groups[i].Name, err)
		}
	}
	for i := range w.Events {
		if err := w.validateEvent(&w.Events[i], nodes); err != nil {
			return fmt.Errorf("event %d: %w", i, err)
		}
	}
	return nil
}

func (w *Workload) validateGroup(g *Group) error {
	if g.Accounts < 0 || g.Accounts*w.Scale > maxAccounts {
		return fmt.Errorf("accounts must be from 0 to %.0f", maxAccounts)
	}
	return cmp.Or(
		within("devices", &g.Devices, 1, MaxDevices),
		within("credit_limit", &g.CreditLimit, 0, maxAmount),
		within("clock_offset", &g.ClockOffset, -maxSeconds/w.TimeScale, maxSeconds/w.TimeScale),
		within("rtt_ms", &g.RTT, 0, maxSeconds),
		within("kbit_s", g.Kbits, 0.001, maxAmount),
		within("loss_percent", new(Between(g.LossPercent, g.LossPercent)), 0, 50),
	)
}

func (w *Workload) validateEvent(e *Event, nodes int) error {
	if err := validateActions(e.Do); err != nil {
		return err
	}
	switch {
	case e.OnNodes() && (e.At == nil || e.At.Lo != e.At.Hi):
		return errors.New(`a node event needs a constant "at"`)
	case e.Times < 0:
		return errors.New("times must not be negative")
	case e.Skew != nil && *e.Skew <= 0:
		return errors.New("skew must be above 0")
	case e.Unopened < 0 || e.Unopened > 1:
		return errors.New("unopened must be from 0 to 1")
	case slices.Contains(e.Do, WrongClock) && e.By == nil:
		return errors.New(`wrong-clock needs "by"`)
	case slices.Contains(e.Do, SlowDisk) && (e.By == nil || e.By.Lo != e.By.Hi || e.By.Lo <= 0 || e.By.Lo > 60):
		return errors.New(`slow-disk needs a constant "by", above 0 and at most 60`)
	case (slices.Contains(e.Do, Spend) || slices.Contains(e.Do, Pay)) && e.To != nil && w.accountsIn(e.To) == 0:
		return fmt.Errorf("there is no account to pay in %q", e.To)
	}
	return cmp.Or(
		within("at", e.At, 0, maxSeconds/w.TimeScale),
		within("every", &e.Every, 0, maxSeconds/w.TimeScale/float64(max(e.Times, 1))),
		within("for", e.For, 0, maxSeconds/max(w.TimeScale, 1)),
		within("spends", e.Spends, 0, maxAccounts),
		within("amount", e.Amount, 0, maxAmount),
		within("by", e.By, -maxSeconds/w.TimeScale, maxSeconds/w.TimeScale),
		indexes("slots", e.Slots, MaxDevices),
		indexes("nodes", e.Nodes, nodes),
		w.groupNames(e.Who),
		w.groupNames(e.To),
	)
}

func validateActions(do []Action) error {
	if len(do) == 0 {
		return errors.New(`"do" needs at least one action`)
	}
	for _, a := range do {
		onNodes := slices.Contains(nodeActions, a)
		if !onNodes && !slices.Contains(deviceActions, a) {
			return fmt.Errorf("unknown action %q; devices do %s, and nodes %s", a, deviceActions, nodeActions)
		}
		if onNodes != slices.Contains(nodeActions, do[0]) {
			return fmt.Errorf("%q and %q cannot share an event: one is for devices and one for nodes", do[0], a)
		}
	}
	return nil
}

func within(key string, d *Draw, lo, hi float64) error {
	if d != nil && (d.Lo < lo || d.Hi > hi) {
		return fmt.Errorf("%s must be from %g to %g", key, lo, hi)
	}
	return nil
}

func indexes(key string, list []int, count int) error {
	if slices.ContainsFunc(list, func(i int) bool { return i < 0 || i >= count }) {
		return fmt.Errorf("%s must be from 0 to %d", key, count-1)
	}
	return nil
}

func (w *Workload) groupNames(names []string) error {
	for _, name := range names {
		if w.groupIndex(name) < 0 {
			return fmt.Errorf("there is no group %q", name)
		}
	}
	return nil
}

func (w *Workload) groupIndex(name string) int {
	return slices.IndexFunc(w.Groups, func(g Group) bool { return g.Name == name })
}

func (w *Workload) accountsIn(names []string) (n int) {
	for i := range w.Groups {
		if slices.Contains(names, w.Groups[i].Name) {
			n += w.size(&w.Groups[i])
		}
	}
	return n
}
