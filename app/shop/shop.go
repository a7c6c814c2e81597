// Package shop serves a shop's own device over HTTP, and posts its events to the shop. It only shows what package member says.
package shop

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// Config is what a Service needs.
type Config struct {
	Device  *device.Device
	Client  *client.Client
	Token   string
	Webhook *Webhook // may be nil
	// Stopping, once closed, ends the calls that wait for events.
	Stopping <-chan struct{}
}

// A Service answers only while Run does.
type Service struct {
	Config
	own      member.Account
	turns    turns
	wake     chan struct{} // the device has something to hand over
	news     bell          // there may be new events
	showing  sync.Map      // of each receipt whose verdict is on its way, a channel that closes once it is told
	lastSync atomic.Pointer[lastSync]
	caughtUp atomic.Pointer[time.Time] // the At of the last sync whose lines have all come
}

type lastSync struct {
	At      time.Time     `json:"synced,omitzero"` // of the last that worked
	Failure protocol.Code `json:"sync_error,omitzero"`
}

// New has the device keep events from now on.
func New(config Config) (*Service, error) {
	s := &Service{Config: config, own: member.Account{Device: config.Device}, turns: newTurns(), wake: make(chan struct{}, 1)}
	s.lastSync.Store(new(lastSync))
	s.caughtUp.Store(new(time.Time))
	return s, s.own.Listen(s.Webhook != nil)
}

// Run keeps the device in sync, and sends webhooks. End ctx only after the last request has been answered.
func (s *Service) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	// The first sync brings the news itself, and its refill has the line alone.
	hear := sync.OnceFunc(func() { jobs.Go(func() { s.own.Hear(ctx, s.Client, s.heard) }) })
	jobs.Go(func() { s.own.KeepUp(ctx, s.Client, s.wake, func(err error) { s.synced(err); hear() }) })
	if s.Webhook != nil {
		jobs.Go(func() { s.deliver(ctx) })
	}
	quiet := make(chan struct{})
	go func() { jobs.Wait(); close(quiet) }()
	s.turns.run(s.Device, quiet)
}

func (s *Service) synced(err error) {
	was, now := s.lastSync.Load(), &lastSync{time.Now().UTC(), protocol.CodeOf(err)}
	if err != nil {
		now.At = was.At
	}
	if s.lastSync.Store(now); err != nil && now.Failure != was.Failure {
		slog.Warn("the device cannot sync; it goes on selling, and keeps trying", "error", err)
	} else if now.Failure != was.Failure {
		slog.Info("the device has synced again")
	}
	s.heard()
}

func (s *Service) heard() {
	_, _ = s.standing(s.own) // the status meets the same error
	s.news.ring()
}

// A standing is how well the device keeps up.
type standing struct {
	lastSync
	member.Lag
}

// standing counts a sync only once the device has all the lines that it told of.
func (s *Service) standing(own member.Account) (standing, error) {
	last := *s.lastSync.Load()
	lag, err := own.Lag()
	if err == nil && !lag.Behind {
		s.caughtUp.Store(new(last.At))
	}
	last.At = *s.caughtUp.Load()
	return standing{last, lag}, err
}

// changed follows a payment or a receipt.
func (s *Service) changed() {
	s.news.ring()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// lookEvery is how soon the service finds the events that another program on the same folder has caused.
const lookEvery = time.Second

// A bell wakes all who listen.
type bell struct {
	mu   sync.Mutex
	next chan struct{}
}

func (b *bell) listen() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}
