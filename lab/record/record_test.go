package record

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
)

func eventsOf(t *testing.T, r *Recorder) []Event {
	t.Helper()
	events, err := r.Record().Traces[0].Events()
	if err != nil {
		t.Fatal(err)
	}
	for i := range events {
		events[i].At = 0
	}
	return events
}

func TestSpendsFoldIntoRunsWithoutHidingAnything(t *testing.T) {
	r := New(Terms{})
	d := r.Device(1, 1)
	for _, seq := range []uint64{1, 2, 2} {
		_ = d.Spend(7, 10, false, func() (uint64, error) { return seq, nil })
	}
	for _, amount := range []int64{5, 6, 4} {
		if err := d.Spend(7, amount, false, func() (uint64, error) { return 0, errors.ErrUnsupported }); err == nil {
			t.Fatal("the refusal was swallowed")
		}
	}
	want := []Event{
		{Kind: Saved, Seq: 2, Count: 2, Amount: 20, Digest: Digest(1, 7, 10) + Digest(2, 7, 10)},
		{Kind: Saved, Seq: 2, Count: 1, Amount: 10, Digest: Digest(2, 7, 10)},
		{Kind: Refused, Amount: 5},
		{Kind: Refused, Amount: 4},
	}
	if got := eventsOf(t, r); !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v", got)
	}
}

func TestEveryFieldOfAnEventIsKept(t *testing.T) {
	e := Event{Answered, time.Second, 2, 3, 4, 5, 6, 1 << 63, 8, -time.Minute, true, 12, Rejected, 14, 15, 16, true, time.Hour}
	var trace Trace
	trace.Append(e)
	if got, err := trace.Events(); err != nil || len(got) != 1 || got[0] != e {
		t.Fatalf("got %+v, %v", got, err)
	}
	trace.Packed = trace.Packed[:len(trace.Packed)-1]
	if _, err := trace.Events(); err == nil {
		t.Fatal("a trace that was cut short was read")
	}
}

func shard(terms Terms, device uint64) *Record {
	r := New(terms)
	r.Account(1, 100)
	r.Device(device, 1).Lost()
	return r.Record()
}

func TestShardsOfOneRunMerge(t *testing.T) {
	first := shard(Terms{}, 2)
	rec, err := Merge(first, shard(Terms{}, 1))
	if err != nil || len(rec.Accounts) != 1 || len(rec.Traces) != 2 || rec.Traces[0].Device != 1 {
		t.Fatalf("got %+v, %v", rec, err)
	}
	if _, err := Merge(first, first); err == nil {
		t.Error("one shard was merged with itself")
	}
	if _, err := Merge(first, shard(Terms{ReserveLimit: 1}, 3)); err == nil {
		t.Error("shards of different runs were merged")
	}
}

// A thousandth of the burst, as one of a thousand machines would record it.
func TestTheFullBurstFitsIn64MiB(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var rec Record
	sync := func(trace *Trace, request, tip uint64) {
		at, height := time.Duration(random.IntN(9e5))*time.Millisecond, random.Uint64N(5e4)
		trace.Append(Event{Kind: Syncing, At: at})
		trace.Append(Event{Kind: Asked, At: at, Request: request})
		trace.Append(Event{Kind: Answered, At: at + 2e8, Height: height, Seq: tip, Request: request, Amount: 2e5 + int64(tip)*random.Int64N(400)})
		trace.Append(Event{Kind: Done, At: at + 2e8, Seq: tip})
		rec.Sightings = append(rec.Sightings, Sighting{height, random.Uint64()})
	}
	for i := range uint64(900) {
		trace := Trace{Device: i * 1000, Account: i / 3 * 1000, Began: 1.8e12}
		sync(&trace, 1, 0)
		if i < 200 {
			trace.Append(Event{Kind: Saved, At: time.Minute, Seq: 500, Count: 500, Amount: random.Int64N(1e5), Digest: random.Uint64()})
			sync(&trace, 2, 500)
		}
		rec.Traces = append(rec.Traces, trace)
		rec.Accounts = append(rec.Accounts[:i/3], Account{ID: trace.Account, Limit: 1e6})
	}
	var file bytes.Buffer
	zipped := gzip.NewWriter(&file)
	if err := errors.Join(gob.NewEncoder(zipped).Encode(rec), zipped.Close()); err != nil || file.Len()*1000 > 64<<20 {
		t.Fatalf("a shard takes %d bytes, %v", file.Len(), err)
	}
	t.Logf("a shard takes %d bytes", file.Len())
}

func TestAJumpOfTheMachinesDateIsInEveryTraceBeforeItsNextEvent(t *testing.T) {
	r, drift := New(Terms{}), time.Duration(0)
	r.drift = func() time.Duration { return drift }
	d, idle := r.Device(1, 1), r.Device(2, 1)
	for seq, by := range []time.Duration{0, time.Millisecond, 91 * time.Second, -time.Minute} {
		drift = by
		_ = d.Spend(7, 10, false, func() (uint64, error) { return uint64(seq + 1), nil })
	}
	idle.Lost()
	forward, back := Event{Kind: Stepped, Ahead: 91 * time.Second}, Event{Kind: Stepped, Ahead: -151 * time.Second}
	if got := eventsOf(t, r); len(got) != 5 || got[0].Count != 2 || got[1] != forward || got[3] != back {
		t.Fatalf("got %+v", got)
	}
	events, _ := r.Record().Traces[1].Events()
	calendar := Calendar{Began: 1e6}
	for _, e := range events {
		calendar.Note(e)
	}
	if len(events) != 3 || calendar.Date(time.Second) != 1e6-59e3 || calendar.SetBack() != 151*time.Second {
		t.Fatalf("the idle device has %+v, which gives %+v", events, calendar)
	}
}
