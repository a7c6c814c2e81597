package member_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// Only on Linux can a folder tell that it has been put back.
func TestLong_RandomDamageToTheLogIsNoticedAndGivesNoNumberTwice(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(60) {
		dir, random := t.TempDir(), rand.New(rand.NewPCG(seed, 0))
		s, path := newTradingShop(t, inFolder(dir)), filepath.Join(dir, "log")
		log := func() map[uint64][]byte { return map[uint64][]byte{0: fixture.Must(os.ReadFile(path))} }
		var earlier []map[uint64][]byte
		for range 1 + random.IntN(4) {
			s.trade(1)
			earlier = append(earlier, log())
		}
		last, want := fixture.Must(s.payWage(100)), s.saved() // of which the table knows nothing
		damaged := harmed(log(), earlier[random.IntN(len(earlier))], random)
		if require.NoError(t, os.Remove(path)); damaged != nil {
			require.NoError(t, os.WriteFile(path, damaged[0], 0o600))
		}
		if random.IntN(2) == 0 { // or else a program that is running meets it
			if d, err := device.Open(s.open(), s.config()); err == nil {
				s.Device = d
			}
		}
		paid, err := s.payWage(101)
		if _, unreadable := s.Device.Status(); unreadable != nil {
			fixture.WantCode(t, err, device.CorruptLog)
			require.Regexp(t, "payments.*receipts.*bills.*standing orders", err.Error(), "seed %d", seed)
			outcomes["refused"] = true
			continue
		} else if err != nil {
			fixture.WantCode(t, err, device.RestoredCopy)
			outcomes["stopped"] = true
		} else {
			require.Equal(t, last.Seq+1, paid.Seq, "seed %d", seed)
			outcomes["unharmed"] = true
		}
		require.Equal(t, want, s.saved(), "seed %d", seed)
	}
	require.Len(t, outcomes, 3)
}
