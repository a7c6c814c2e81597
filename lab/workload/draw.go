package workload

import (
	"encoding/json"
	"errors"
	"math"
)

// A Draw is a random quantity: Lo + (Hi - Lo) × u^K, for u uniform in [0, 1).
type Draw struct{ Lo, Hi, K float64 }

// Constant is the draw that always gives v.
func Constant(v float64) Draw { return Draw{v, v, 1} }

// Between is the draw that is uniform from lo to hi.
func Between(lo, hi float64) Draw { return Draw{lo, hi, 1} }

func (d Draw) real(u float64) float64 { return d.Lo + (d.Hi-d.Lo)*math.Pow(u, d.K) }

func (d Draw) whole(u float64) int64 {
	if d.Lo == d.Hi {
		return int64(math.Floor(d.Lo))
	}
	// Rounding can carry a u just below 1 past Hi.
	return int64(min(math.Floor(d.Lo+(d.Hi-d.Lo+1)*power(u, d.K)), math.Ceil(d.Hi)))
}

// power is math.Pow, to the last bit. Most amounts are squares, for which that is slow.
func power(u, k float64) float64 {
	if k == 2 {
		return u * u
	}
	return math.Pow(u, k)
}

var errDraw = errors.New("a draw is a number, [lo, hi] or [lo, hi, k], with lo <= hi and k > 0")

// UnmarshalJSON reads a number, [lo, hi] or [lo, hi, k].
func (d *Draw) UnmarshalJSON(data []byte) error {
	var v float64
	if json.Unmarshal(data, &v) == nil {
		*d = Constant(v)
		return nil
	}
	var list []float64
	if json.Unmarshal(data, &list) != nil || len(list) < 2 || len(list) > 3 {
		return errDraw
	}
	list = append(list, 1)
	*d = Draw{list[0], list[1], list[2]}
	if d.Lo > d.Hi || d.K <= 0 {
		return errDraw
	}
	return nil
}

// MarshalJSON writes what UnmarshalJSON reads.
func (d Draw) MarshalJSON() ([]byte, error) {
	if d.Lo == d.Hi {
		return json.Marshal(d.Lo)
	}
	return json.Marshal([]float64{d.Lo, d.Hi, d.K})
}

// A stream is a sequence of random numbers that is named by what it is for.
// No two uses share a stream, so no draw depends on which was made first, and
// every shard of a run can work out any draw by itself.
type stream uint64

// What streams are for.
const (
	forAccount = iota
	forDevice
	forSchedule
	forAction
	forFault
)

func (w *Workload) stream(name ...int) stream {
	s := stream(w.Seed)
	for _, part := range name {
		s = stream(s.next() ^ uint64(part))
	}
	return stream(s.next())
}

const gamma = 0x9e3779b97f4a7c15

// skip returns the stream as it would be after n draws.
func (s stream) skip(n int) stream { return s + stream(n)*gamma }

// next is one step of the SplitMix64 generator, whose whole state is one word.
func (s *stream) next() uint64 {
	*s += gamma
	z := uint64(*s)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (s *stream) uniform() float64 { return float64(s.next()>>11) / (1 << 53) }
