package health

import (
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/api"
)

// A healthLog logs changes in a node's health. If one thing keeps changing, its
// lines are spaced out, and the last of them is still true.
type healthLog struct {
	log                  *slog.Logger
	quorum, peers, clock *rate.Limiter

	// What was last logged.
	noQuorumSince time.Time
	unreachable   []string
	clockIsOff    bool
}

func newHealthLog(log *slog.Logger) *healthLog {
	limiter := func() *rate.Limiter { return rate.NewLimiter(rate.Every(30*time.Second), 10) }
	return &healthLog{log: log, quorum: limiter(), peers: limiter(), clock: limiter()}
}

func (l *healthLog) note(health api.Health, now time.Time) {
	switch without := !l.noQuorumSince.IsZero(); {
	case !without && health.State == api.NoQuorum && l.quorum.AllowN(now, 1):
		l.noQuorumSince = now
		l.log.Error("lost the quorum: this node can confirm nothing", "height", health.Certified, "unreachable", health.Unreachable, "unconfirmed", health.Unconfirmed)
	case without && health.State == api.Ready && l.quorum.AllowN(now, 1):
		l.log.Info("regained the quorum", "height", health.Certified, "after", now.Sub(l.noQuorumSince).Round(time.Second).String())
		l.noQuorumSince = time.Time{}
	}
	if !slices.Equal(health.Unreachable, l.unreachable) && l.peers.AllowN(now, 1) {
		if l.unreachable = health.Unreachable; len(l.unreachable) > 0 {
			l.log.Warn("some peers cannot be reached", "unreachable", l.unreachable)
		} else if health.State != api.Retired {
			l.log.Info("all peers are in reach")
		}
	}
	if health.State == api.Ready && health.ClockIsOff() != l.clockIsOff && l.clock.AllowN(now, 1) {
		if l.clockIsOff = !l.clockIsOff; l.clockIsOff {
			l.log.Warn("this machine's clock is off from its peers'; check NTP", "ahead_by", health.ClockSkew.Std().Round(time.Second).String())
		} else {
			l.log.Info("this machine's clock agrees with its peers' again")
		}
	}
}
