// Package abuse attacks a node from outside, as anyone who can reach its port
// could, or as a member could with a tampered device. It uses the same port as the lab's devices.
package abuse

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/lab/phone"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// A Job is the attacks on one node.
type Job struct {
	Do     []workload.Action
	Ledger protocol.Hash
	Node   protocol.Node
	// First is the first of the devices that Openings enrolled.
	First protocol.DeviceID
}

const (
	// devices is how many the attacker has, and so how many senders it can replay.
	devices = protocol.MaxOpenings * protocol.MaxDevices
	// callers is how many requests are under way at once. They ignore a node that tells them to wait.
	callers = 64
	// overtime is how long a flood that has yet to have its effect goes on. Meanwhile it gains callers, up to maxFloods times as many.
	overtime, maxFloods = time.Minute, 8
)

func key(device int) ed25519.PrivateKey {
	seed := protocol.HashOf(fmt.Append(nil, "abuser ", device))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Openings are the attacker's accounts. They have no credit, so no money moves.
func Openings() []protocol.Opening {
	openings := make([]protocol.Opening, protocol.MaxOpenings)
	for i := range devices {
		o, public := &openings[i/protocol.MaxDevices], protocol.PublicKeyOf(key(i))
		o.Name, o.Recovery, o.Devices = "abuser", public, append(o.Devices, protocol.Enrolment{Key: public})
	}
	return openings
}

// An attack counts what comes of a job.
type attack struct {
	Job
	mu     sync.Mutex
	counts map[string]int64
}

func (a *attack) count(what string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.counts[what]++
}

// has reports whether each of some things has been counted.
func (a *attack) has(whats []string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return !slices.ContainsFunc(whats, func(what string) bool { return a.counts[what] == 0 })
}

// Run attacks until ctx ends, and returns what it sent and how the node replied. A flood that has had no effect by then goes on: see press.
func Run(ctx context.Context, job Job) map[string]int64 {
	a := &attack{Job: job, counts: map[string]int64{}}
	var running sync.WaitGroup
	for _, action := range job.Do {
		switch action {
		case workload.ForgedSyncs:
			running.Go(func() { a.press(ctx, a.forged(), "abuse_"+string(protocol.BadSignature)) })
		case workload.LoopingDevice:
			running.Go(func() { a.press(ctx, a.looping(), "abuse_confirmed", "abuse_"+string(protocol.Busy)) })
		case workload.EndlessReplays:
			a.flood(ctx, &running, a.replays())
		case workload.StalledUploads:
			running.Go(func() { a.hog(ctx) })
		case workload.SlowConnections:
			for i := range slowConnections {
				running.Go(func() { a.linger(ctx, i) })
			}
		}
	}
	running.Wait()
	return a.counts
}

// press floods until ctx ends, and then for as long as the node has not given each of some replies. On a starved machine
// callers that wait for their answers may be too few, and the time too short, to use up an allowance.
func (a *attack) press(ctx context.Context, command func(n int) []byte, replies ...string) {
	flooding, stop := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	a.flood(flooding, &running, command)
	<-ctx.Done()
	for floods, began := 1, time.Now(); !a.has(replies) && time.Since(began) < overtime; floods++ {
		if floods < maxFloods {
			a.flood(flooding, &running, command)
		}
		time.Sleep(time.Second)
	}
}

// flood submits commands as fast as the node answers. One caller in four
// connects afresh each time, to cost the node a handshake as well.
func (a *attack) flood(ctx context.Context, running *sync.WaitGroup, command func(n int) []byte) {
	for caller := range callers {
		running.Go(func() {
			transport := dial.New(dial.Options{Route: phone.Route})
			defer transport.Close()
			for n := caller; ctx.Err() == nil; n += callers {
				_, err := transport.Submit(ctx, a.Node, command(n), 0)
				if err == nil {
					a.count("abuse_confirmed")
				} else {
					a.count("abuse_" + string(protocol.CodeOf(err)))
				}
				if caller%4 == 0 {
					transport.Close()
				}
			}
		})
	}
}

// longSegment is the segment that costs a node most to check. It starts past the device's tip, so none of it is confirmed.
func (a *attack) longSegment() (protocol.Segment, protocol.Hash) {
	s := protocol.NewSegment(a.First, 2, protocol.Hash{}, slices.Repeat([]protocol.Entry{{To: 1, Amount: 1}}, protocol.MaxSegmentEntries))
	return s, s.HeadAt(s.Last())
}

// forged makes syncs that name a real device and its key, and are all different.
func (a *attack) forged() func(int) []byte {
	segment, head := a.longSegment()
	genuine, _ := protocol.DecodeCommand(a.Ledger, protocol.SignSync(a.Ledger, key(0), segment, head, protocol.Request{}))
	return func(int) []byte {
		forgery := *genuine.Sync
		rand.Read(forgery.Segment.Prev[:])
		return protocol.Command{Sync: &forgery}.Encode(a.Ledger)
	}
}

// looping makes new requests from one device: short ones, which change the ledger, and long ones, by turns.
func (a *attack) looping() func(int) []byte {
	long, head := a.longSegment()
	device := key(0)
	return func(n int) []byte {
		request := protocol.Request{Number: uint64(time.Now().UnixMicro())}
		if n/callers%2 == 0 {
			return protocol.SignSync(a.Ledger, device, long, head, request)
		}
		return protocol.SignSync(a.Ledger, device, protocol.Segment{Device: a.First, First: 1}, protocol.Hash{}, request)
	}
}

// replays goes round and round one genuine sync of each device, as a node that had seen them could.
func (a *attack) replays() func(int) []byte {
	syncs := make([][]byte, devices)
	for i := range syncs {
		segment := protocol.Segment{Device: a.First + protocol.DeviceID(i), First: 1}
		syncs[i] = protocol.SignSync(a.Ledger, key(i), segment, protocol.Hash{}, protocol.Request{Number: 1})
	}
	return func(n int) []byte { return syncs[n%devices] }
}
