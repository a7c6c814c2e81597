// Package throttle makes work wait: for a time, for its turn in a queue, or until
// its sender's allowance has been refilled.
package throttle

import (
	"maps"
	"sync"
	"time"
)

// A Limiter gives each key a steady allowance of work, and lets it run a little
// ahead. It remembers only the keys that are ahead, so a million quiet devices
// cost nothing.
type Limiter[K comparable] struct {
	ahead time.Duration

	mu     sync.Mutex
	paidTo map[K]time.Time
	swept  time.Time
}

// NewLimiter makes a limiter whose keys may run ahead by the given time.
func NewLimiter[K comparable](ahead time.Duration) *Limiter[K] {
	return &Limiter[K]{ahead: ahead, paidTo: map[K]time.Time{}}
}

// Take charges a key for work that uses up cost of its time. It returns zero,
// or, charging nothing, how long the key must wait first.
func (l *Limiter[K]) Take(key K, cost time.Duration, now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.swept) > time.Second {
		maps.DeleteFunc(l.paidTo, func(_ K, paidTo time.Time) bool { return paidTo.Before(now) })
		l.swept = now
	}
	paidTo := later(l.paidTo[key], now)
	if wait := paidTo.Sub(now) - l.ahead; wait > 0 {
		return wait
	}
	l.paidTo[key] = paidTo.Add(cost)
	return 0
}

// Charge charges a key for work whose cost was known only afterwards.
func (l *Limiter[K]) Charge(key K, cost time.Duration, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.paidTo[key] = later(l.paidTo[key], now).Add(cost)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
