package order

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// writeWAL writes a step for each positive height, and the mark that ends it for each negative one.
func writeWAL(t *testing.T, path string, tail string, heights ...int64) {
	var data bytes.Buffer
	for _, height := range heights {
		entry := consensus.TimedWALMessage{Msg: types.EventDataRoundState{Height: height}}
		if height < 0 {
			entry.Msg = consensus.EndHeightMessage{Height: -height}
		}
		must(t, consensus.NewWALEncoder(&data).Encode(&entry))
	}
	must(t, os.WriteFile(path, append(data.Bytes(), tail...), 0o600))
}

func TestTheLogRestartsWithItsMarkAndTheHeightInFlight(t *testing.T) {
	for last, want := range map[int64][]int64{5: {-5, 6, 6}, 6: {-6}} {
		w := wal(filepath.Join(t.TempDir(), "wal"))
		writeWAL(t, string(w)+".999", "", -4, 5)
		writeWAL(t, string(w)+".1000", "", -5, 6)
		writeWAL(t, string(w), "a torn write", 6)
		must(t, w.restart(last, func(*cmtproto.Vote) {}))

		var got []int64
		must(t, readWAL(string(w), func(entry *consensus.TimedWALMessage) error {
			if mark, ok := entry.Msg.(consensus.EndHeightMessage); ok {
				got = append(got, -mark.Height)
			} else {
				got = append(got, entry.Msg.(types.EventDataRoundState).Height)
			}
			return nil
		}))
		if !slices.Equal(got, want) || w.older() != nil {
			t.Errorf("after block %d the log holds %v, want %v; older files: %v", last, got, want, w.older())
		}
	}
}

func TestTrimmingKeepsOnlyTheNewestOlderFile(t *testing.T) {
	w := wal(filepath.Join(t.TempDir(), "wal"))
	for i := 998; i <= 1001; i++ {
		writeWAL(t, fmt.Sprintf("%s.%d", w, i), "")
	}
	must(t, w.trim())
	if older := w.older(); !slices.Equal(older, []string{string(w) + ".1001"}) {
		t.Errorf("%v are left", older)
	}
}
