package query

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/flate"

	"ferrowmere.coop/tallyline/protocol"
)

const (
	// deflateFrom leaves a routine sync's update as it is, since a crowd makes those by the million.
	deflateFrom = 4 << 10
	// At deflateLevel a line takes about 1 µs. The next gains under a tenth, and takes nearly twice as long.
	deflateLevel = 5
	// A body as short as a sync's update spends most of that time fetching the tables, which are smaller at the quickest level.
	// It then takes a third less time, and under a tenth more bytes.
	shortBody = 16 << 10
)

var deflaters, quickDeflaters = deflatersAt(deflateLevel), deflatersAt(flate.BestSpeed)

func deflatersAt(level int) *sync.Pool {
	return &sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, level) // the level is valid
		return w
	}}
}

// forTheWay returns a body as it is sent, in memory of its own if it was on a desk.
func forTheWay(q *protocol.Query, body []byte) []byte {
	if !q.MayDeflate() || len(body) < deflateFrom {
		if q.Kind == protocol.QueryUpdate {
			return bytes.Clone(body)
		}
		return body
	}
	pool := deflaters
	if q.Kind == protocol.QueryUpdate && len(body) < shortBody {
		pool = quickDeflaters
	}
	packed, w := bytes.NewBuffer(append(make([]byte, 0, len(body)/4), protocol.DeflatedMark)), pool.Get().(*flate.Writer)
	defer pool.Put(w)
	w.Reset(packed)
	_, _ = w.Write(body) // a buffer takes all
	_ = w.Close()
	return packed.Bytes()
}
