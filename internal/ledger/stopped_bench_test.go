package ledger

import (
	"math/rand/v2"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// BenchmarkStoppedSince has each of 900,000 devices lost or replaced every three years, within three days of its last sync.
func BenchmarkStoppedSince(b *testing.B) {
	const day, aDay = protocol.Time(24 * 60 * 60 * 1000), 900_000 / (3 * 365)
	l, dice := New(fixture.New("Test Exchange", 4).Charter), rand.New(rand.NewPCG(1, 2))
	for range 60 * aDay {
		l.now += day / aDay
		synced := l.now - protocol.Time(dice.Int64N(int64(3*day)))
		l.stops.add(stop{device: 1 + protocol.DeviceID(dice.IntN(900_000)), at: l.now, expires: synced.Add(l.present().GrantLifetime)})
	}
	for name, away := range map[string]protocol.Time{"hour": day / 24, "day": day, "three_days": 3 * day, "ever": l.now - 1} {
		b.Run(name, func(b *testing.B) {
			var list protocol.Stopped
			for b.Loop() {
				list = l.stoppedSince(l.now - away)
			}
			b.ReportMetric(float64(len(list.Lost)), "devices")
			b.ReportMetric(float64(len(list.Encode())), "bytes")
		})
	}
}
