package query

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

var signer = peer.ID(protocol.PublicKeyOf(fixture.NodeKey(0, 1)))

// waitingFor opens so many salted requests to the signer, and returns the answers that it should sign, and the replies.
func waitingFor(c *Cosigners, count int) (answers []unsigned, replies []<-chan cosignature) {
	for i := range count {
		number, _, heard := c.open([]peer.ID{signer})
		answers, replies = append(answers, unsigned{number, protocol.AnswerMessage{byte(i)}, true}), append(replies, heard)
	}
	return answers, replies
}

// isVote reports whether a device would take a signature, with its path, for a message.
func isVote(key protocol.PublicKey, m protocol.AnswerMessage, signature protocol.Signature, path *protocol.Path) bool {
	if path != nil {
		m = protocol.BatchMessage(path.Root(m.Leaf()))
	}
	return m.SignedBy(key, signature)
}

func TestAPeerSignsSaltedAnswersTogetherAndOthersAlone(t *testing.T) {
	for count := 1; count <= protocol.MaxBatchedAnswers; count++ {
		c := NewCosigners()
		answers, replies := waitingFor(c, count)
		answers[count/2].salted = count%2 == 0
		sent := signAll(fixture.NodeKey(0, 1), answers)
		require.LessOrEqual(t, len(sent), 2)
		for _, message := range sent {
			c.hear(signer, message)
		}
		for i, a := range answers {
			r := <-replies[i]
			require.True(t, r.signs(a.message))
			require.False(t, r.signs(protocol.AnswerMessage("another answer")))
			require.Equal(t, a.salted && count > 1, r.path != nil)
			require.True(t, isVote(protocol.PublicKey(signer), a.message, protocol.Signature(r.signature), r.path))
		}
	}
}

func TestNoVoteComesOfASpoiltBatch(t *testing.T) {
	for name, spoil := range map[string]func(batch []byte){
		"its signature": func(b []byte) { b[len(b)-1] ^= 1 },
		"a leaf":        func(b []byte) { b[8] ^= 1 },
		"a leaf of zeros, truly signed": func(b []byte) {
			clear(b[8:batchedSize])
			root := protocol.NewTree([]protocol.Hash{{}, protocol.Hash(b[batchedSize+8:])}).Root()
			copy(b[2*batchedSize:], new(protocol.BatchMessage(root).Sign(fixture.NodeKey(0, 1)))[:])
		},
	} {
		c := NewCosigners()
		answers, replies := waitingFor(c, 2)
		batch := signAll(fixture.NodeKey(0, 1), answers)[0]
		spoil(batch)
		c.hear(signer, batch)
		for i, a := range answers {
			require.False(t, (<-replies[i]).signs(a.message), name)
		}
	}
}

// Two liars sign the true answer, but in a batch, whether or not the query allows that. They are quick, and so are asked first.
func TestLiarsWhoSignEveryAnswerInABatchCannotSpoilAnHonestNodesAnswer(t *testing.T) {
	roster := fixture.New("batches", 7).Roster
	committee, addresses := roster.Committee(), map[peer.ID]string{}
	var services []*Service
	for i := range committee.Nodes {
		key := fixture.NodeKey(0, i)
		mesh := fixture.Must(peer.Listen(peer.Config{Key: key, Listen: "127.0.0.1:0"}))
		t.Cleanup(mesh.Close)
		s := &Service{Ledger: roster.Ledger, Home: &home.Home{Key: key}, Mesh: mesh, Cosigners: NewCosigners()}
		services, addresses[mesh.Self()] = append(services, s), mesh.Address()
		mesh.Handle(TopicCosigned, s.Cosigners.hear)
		mesh.Handle(TopicCosign, eachRequest(func(from peer.ID, request []byte) {
			if q, err := protocol.DecodeQuery(s.Ledger, request[min(16, len(request)):]); err == nil {
				answers := []unsigned{{binary.BigEndian.Uint64(request), roster.AnswerMessage(q, nil), true}}
				if i == 1 || i == 2 {
					answers = append(answers, unsigned{salted: true})
				}
				mesh.Send(from, TopicCosigned, signAll(key, answers)[0])
			}
		}))
	}
	for _, s := range services {
		s.Mesh.SetPeers(addresses)
	}
	for _, q := range []*protocol.Query{{Kind: protocol.QueryUpdate, Salt: [16]byte{1}}, {Kind: protocol.QueryUpdate}, {Kind: protocol.QueryStatement}, {Kind: protocol.QueryName}} {
		for i, s := range services {
			services[0].Cosigners.usual[s.Mesh.Self()] = expectation{time.Duration(i/3) * time.Second, time.Now()}
		}
		votes := fixture.Must(services[0].gatherVotes(t.Context(), committee, ledger.Holder{}, q, finding{message: roster.AnswerMessage(q, nil)}))
		_, err := roster.VerifyAnswer(q, (&protocol.Answer{Votes: votes}).Encode())
		require.NoError(t, err, "%s, salted: %v", q.Kind, q.IsSalted())
	}
}

func TestABatchThatNamesARequestTwiceIsOneReply(t *testing.T) {
	c := NewCosigners()
	answers, replies := waitingFor(c, 1)
	c.hear(signer, signAll(fixture.NodeKey(0, 1), slices.Repeat(answers, 3))[0])
	require.Len(t, replies[0], 1)
}

func TestAnOutboxHoldsAnswersOnlyAfterAWriteAndOnlyUntilItHasABatch(t *testing.T) {
	sizes := make(chan int, 8)
	o := &outbox[unsigned]{send: func(answers []unsigned) { sizes <- len(answers) }}
	o.add(unsigned{}, time.Hour)
	require.Equal(t, 1, <-sizes)
	for range protocol.MaxBatchedAnswers {
		require.Empty(t, sizes)
		o.add(unsigned{}, time.Hour)
	}
	require.Equal(t, protocol.MaxBatchedAnswers, <-sizes)
	o.add(unsigned{}, 50*time.Millisecond)
	require.Equal(t, 1, <-sizes)
}

func TestANodesOwnAnswersShareASignatureUntilOneOfThemNeedsIt(t *testing.T) {
	c, key := NewCosigners(), fixture.NodeKey(0, 0)
	signatures := func(count int, batched bool) int {
		var signs []func(*protocol.Vote)
		for i := range count {
			signs = append(signs, c.signLater(key, protocol.AnswerMessage{byte(i)}, batched))
		}
		votes, distinct := make([]protocol.Vote, count), map[protocol.Signature]bool{}
		var all sync.WaitGroup
		for i, sign := range signs {
			all.Go(func() { sign(&votes[i]) })
		}
		all.Wait()
		for i, v := range votes {
			require.True(t, isVote(protocol.PublicKeyOf(key), protocol.AnswerMessage{byte(i)}, v.Signature, v.Path))
			require.True(t, v.Path == nil || batched && count > 1)
			distinct[v.Signature] = true
		}
		return len(distinct)
	}
	require.Equal(t, 1, signatures(1, true))
	require.Equal(t, 1, signatures(3, true))
	require.Equal(t, 3, signatures(2*protocol.MaxBatchedAnswers+1, true))
	require.Equal(t, 3, signatures(3, false))
}

// BenchmarkVotes has one node of seven gather votes over real links, with nothing to look up.
func BenchmarkVotes(b *testing.B) {
	committee, addresses := fixture.Committee(0, 7), map[peer.ID]string{}
	var services []*Service
	for i := range committee.Nodes {
		mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, i), Listen: "127.0.0.1:0"}))
		defer mesh.Close()
		s := &Service{Home: &home.Home{Key: fixture.NodeKey(0, i)}, Mesh: mesh, Cosigners: NewCosigners()}
		services, addresses[mesh.Self()] = append(services, s), mesh.Address()
		mesh.SetLinger(busyLinger)
		mesh.Handle(TopicCosigned, s.Cosigners.hear)
		mesh.Handle(TopicCosign, eachRequest(func(from peer.ID, request []byte) {
			if q, err := protocol.DecodeQuery(s.Ledger, request[min(16, len(request)):]); err == nil {
				s.repliesTo(from).add(unsigned{binary.BigEndian.Uint64(request), q.AnswerMessage(s.Ledger, nil), q.IsSalted()}, busyLinger)
			}
		}))
	}
	for _, s := range services {
		s.Mesh.SetPeers(addresses)
	}
	for _, salt := range []byte{0, 1} {
		b.Run(fmt.Sprint("salted=", salt > 0), func(b *testing.B) {
			atTrueRate(b, func(i int) {
				q := &protocol.Query{Kind: protocol.QueryUpdate, Height: uint64(i), Salt: [16]byte{salt}}
				found := finding{message: q.AnswerMessage(protocol.Hash{}, nil), batched: q.IsSalted()}
				fixture.Must(services[0].gatherVotes(b.Context(), committee, ledger.Holder{}, q, found))
			})
		})
	}
}

// busyLinger is the mesh's when the committee is at its busiest.
const busyLinger = 15 * time.Millisecond

// atTrueRate starts 2,000 reads a second, as a node gets at the federation's peak, and reports the whole process's CPU for each.
func atTrueRate(b *testing.B, read func(int)) {
	const perTick, tick = 4, 2 * time.Millisecond
	cpu := func() int64 {
		var used syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return used.Utime.Nano() + used.Stime.Nano()
	}
	var all sync.WaitGroup
	workers, began, start := throttle.NewWorkers(b.Context()), cpu(), time.Now()
	for i := range b.N {
		if i%perTick == 0 {
			time.Sleep(time.Until(start.Add(time.Duration(i/perTick) * tick)))
		}
		all.Add(1)
		workers.Go(func() {
			defer all.Done()
			read(i)
		})
	}
	all.Wait()
	b.ReportMetric(float64(cpu()-began)/1e3/float64(b.N), "cpu-µs/read")
}
