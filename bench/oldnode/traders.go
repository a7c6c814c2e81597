package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	bytewise "encoding/binary"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Every account has three devices, with these keys.
var keys = []ed25519.PrivateKey{fixture.Key("phone"), fixture.Key("tablet"), fixture.Key("spare")}

// traders are all the devices. They sync in turn, in strides that keep an account's devices apart.
type traders struct {
	ledger protocol.Hash
	logs   []deviceLog
	turn   int
}

type deviceLog struct {
	Tip, Request uint64
	Head         protocol.Hash
}

// logsFile is the last that is written of an aged committee.
const logsFile = "device-logs"

func (t *traders) save(dir string) {
	check(os.WriteFile(filepath.Join(dir, logsFile), fixture.Must(bytewise.Append(nil, bytewise.BigEndian, t.logs)), 0o600))
}

func loadTraders(dir string, ledger protocol.Hash) *traders {
	t := &traders{ledger: ledger, logs: make([]deviceLog, len(keys)**accounts)}
	fixture.Must(bytewise.Decode(fixture.Must(os.ReadFile(filepath.Join(dir, logsFile))), bytewise.BigEndian, t.logs))
	return t
}

// A basket draws one sync's payments.
type basket func() []protocol.Entry

// payment is to one of a few accounts far more often than to the rest.
func payment() protocol.Entry {
	return protocol.Entry{To: 1 + protocol.AccountID(float64(*accounts)*math.Pow(rand.Float64(), 3)), Amount: 1 + rand.N(protocol.Amount(5000))}
}

// sales are from least to most payments that answer a till's request, as a wallet's do.
func sales(least, most int) basket {
	return func() (entries []protocol.Entry) {
		for range least + rand.N(most-least+1) {
			e := payment()
			e.Ref = fmt.Sprintf("till-%d-%s/%s", 3*uint32(e.To), word(12), e.Amount)
			entries = append(entries, e)
		}
		return entries
	}
}

func word(length int) string {
	const letters = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	word := make([]byte, length)
	for i := range word {
		word[i] = letters[rand.N(len(letters))]
	}
	return string(word)
}

// take returns the first of so many turns.
func (t *traders) take(turns int) int {
	t.turn += turns
	return t.turn - turns
}

// sync makes the next sync of the device whose turn it is. Only an audit checks the signatures in an archive, so old
// syncs go without, which is twenty times as quick.
func (t *traders) sync(turn int, at protocol.Time, draw basket, signed bool) []byte {
	const stride = 104729
	return t.syncOf(turn*stride%len(t.logs), at, draw, signed)
}

// syncOf is sync for the device with an index in logs.
func (t *traders) syncOf(i int, at protocol.Time, draw basket, signed bool) []byte {
	d, key := &t.logs[i], keys[i%len(keys)]
	if d.Request == 0 {
		d.Head = protocol.HashOf(fmt.Append(nil, i))
	}
	entries, head := draw(), d.Head
	for j := range entries {
		entries[j].Time = int64(at/1000) - int64(len(entries)-j)*60
		head = protocol.Chain(head, &entries[j])
	}
	segment := protocol.NewSegment(protocol.DeviceID(i+1), d.Tip+1, d.Head, entries)
	d.Tip, d.Head, d.Request = d.Tip+uint64(len(entries)), head, d.Request+1
	request := protocol.Request{Number: d.Request, Demand: protocol.Demand{Want: 5e6}}
	if signed {
		return protocol.SignSync(t.ledger, key, segment, head, request)
	}
	return protocol.Command{Sync: &protocol.Sync{Key: protocol.PublicKeyOf(key), Segment: segment, Request: request}}.Encode(t.ledger)
}

const syncsPerSecond = 100

// A load is syncs that come on time, whether or not the earlier ones have been answered.
type load struct {
	mu    sync.Mutex // It also guards the traders' logs while the load runs.
	began time.Time
	waits []time.Duration
	bytes int
}

type waits struct {
	Syncs int   `json:"syncs"`
	P50   int64 `json:"p50"`
	P99   int64 `json:"p99"`
	Max   int64 `json:"max"`
}

// run sends them to some nodes in turn, until ctx ends. A sync that is not confirmed at its first try ends the program.
func (l *load) run(ctx context.Context, t *traders, draw basket, roster *protocol.Roster, nodes []protocol.Node) {
	transport := dial.New(dial.Options{})
	for due := time.Now(); throttle.SleepUntil(ctx, due) == nil; due = due.Add(time.Second / syncsPerSecond) {
		turn := t.take(1)
		l.mu.Lock()
		command := t.sync(turn, protocol.TimeOf(due), draw, true)
		l.mu.Unlock()
		go func() {
			reply, err := transport.Submit(ctx, nodes[turn%len(nodes)], command, roster.Epoch())
			waited := time.Since(due)
			if ctx.Err() != nil {
				return
			}
			check(err)
			confirmation := fixture.Must(protocol.DecodeConfirmation(reply.Confirmation))
			check(cmp.Or(roster.Verify(confirmation), confirmation.Result.Code.Err()))
			if *slow > 0 && waited > *slow {
				log.Printf("a sync waited %d ms", waited.Milliseconds())
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			l.waits, l.bytes = append(l.waits, waited), l.bytes+len(command)
		}()
	}
}

// lap sums up the syncs that have been confirmed since the last.
func (l *load) lap() (w waits, mbit float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.Sort(l.waits); len(l.waits) > 0 {
		at := func(percent int) int64 { return l.waits[(len(l.waits)-1)*percent/100].Milliseconds() }
		w, mbit = waits{len(l.waits), at(50), at(99), at(100)}, math.Round(float64(l.bytes)*8/1e5/time.Since(l.began).Seconds())/10
	}
	l.began, l.waits, l.bytes = time.Now(), nil, 0
	return w, mbit
}
