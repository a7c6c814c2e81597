package node_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// cueFile, in a node's folder, tells its quirk what to do next.
const cueFile = "cue"

func cue(dir string) string {
	text, _ := os.ReadFile(filepath.Join(dir, cueFile))
	return string(text)
}

func (c *committee) cue(i int, text string) {
	file := filepath.Join(c.Nodes[i].Dir, cueFile)
	require.NoError(c.t, os.WriteFile(file+".new", []byte(text), 0o600))
	require.NoError(c.t, os.Rename(file+".new", file))
}

// hoardCertificates makes a liar that sends no outcome vote, so that it has certificates
// that nobody else can make. It shows those, but never a handover. On cue, it also
// ignores probes and gives no clearance.
func hoardCertificates(config *node.Config) {
	config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		switch topic {
		case confirm.TopicVote, confirm.TopicReminder:
			return nil, 0
		case membership.TopicClearance, membership.TopicProbe:
			if cue(config.Home.Dir) == "veto" {
				return nil, 0
			}
		case catchup.TopicNews:
			if parts, _ := catchup.Unpack(message[1:]); len(message) > 16 && message[0] == 0 {
				return append([]byte{0}, catchup.Pack(parts[:1])...), 0
			}
		}
		return message, 0
	}
}

// crashOnCue makes an honest node die as it is about to send on a topic, or to log a
// message. A cue of several steps, with " > " between them, waits for each in turn.
func crashOnCue(config *node.Config) {
	file := filepath.Join(config.Home.Dir, cueFile)
	reach := func(step string) {
		if next, rest, more := strings.Cut(cue(config.Home.Dir), " > "); next == step && more {
			_ = os.WriteFile(file, []byte(rest), 0o600) // if this fails, the test waits in vain
		} else if next == step {
			_ = os.Remove(file)
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
			select {}
		}
	}
	config.Log = slog.New(slog.NewMultiHandler(config.Log.Handler(), logWatcher{slog.DiscardHandler, reach}))
	config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if !strings.HasPrefix(string(topic), "order") {
			reach(string(topic))
		}
		return message, 0
	}
}

type logWatcher struct {
	slog.Handler
	see func(message string)
}

func (logWatcher) Enabled(context.Context, slog.Level) bool { return true }

func (w logWatcher) Handle(_ context.Context, record slog.Record) error {
	w.see(record.Message)
	return nil
}

// A relay is a committee in which nodes 4 and 7 take turns in one seat, and 5 and 6 lie.
// So each handover, and each sync, needs all five honest nodes.
type relay struct {
	*committee
	cards           []protocol.Node
	leaving, coming int
}

func startRelay(t *testing.T) *relay {
	quirks := map[int]string{5: "hoards certificates", 6: "hoards certificates"}
	for i := range 5 {
		quirks[i] = "crashes on cue"
	}
	c := startCommittee(t, 7, quirks)
	c.trade()
	return &relay{c, append(slices.Clone(c.Roster.Charter.Nodes), c.newcomer("crashes on cue")), 4, 7}
}

// handOver orders the next change, does something meanwhile, and waits until syncs go on.
func (r *relay) handOver(meanwhile func(epoch uint32)) {
	r.t.Helper()
	nodes := slices.Clone(r.cards[:7])
	nodes[4] = r.cards[r.coming]
	order := r.change(nodes)
	ordered := make(chan error, 1)
	go func() {
		for {
			_, err := r.client.SubmitOrder(r.ctx, order, r.Steward)
			if protocol.CodeOf(err) != protocol.NodeNotReady { // which is true while the newcomer is down
				ordered <- err
				return
			}
		}
	}()
	meanwhile(order.Action.Committee.Epoch)
	require.NoError(r.t, <-ordered)
	r.awaitSyncs(10)
	r.leaving, r.coming = r.coming, r.leaving
}

func (r *relay) judge() {
	r.Nodes[5].Kill()
	r.Nodes[6].Kill()
	r.committee.judge()
}

func TestLong_AHandoverFinishesWithTwoLiarsWhenAnHonestNodeCrashesAtAnyStep(t *testing.T) {
	const probe, clearance, news, vote = string(membership.TopicProbe), string(membership.TopicClearance), string(catchup.TopicNews), string(confirm.TopicVote)
	const handover, restart = "a new committee", "taking part"
	for role, steps := range map[string][]string{
		"staying": {probe, clearance, handover, handover + " > " + news, restart, restart + " > " + vote},
		"leaving": {probe, clearance, handover},
		"coming":  {probe, "catching up", "caught up", handover, restart, restart + " > " + vote},
	} {
		t.Run(role, func(t *testing.T) {
			r := startRelay(t)
			r.cue(5, "veto")
			r.cue(6, "veto")
			for i, step := range steps {
				victim := map[string]int{"staying": i % 4, "leaving": r.leaving, "coming": r.coming}[role]
				t.Logf("node %d crashes at: %s", victim, step)
				r.cue(victim, step)
				r.handOver(func(uint32) {
					r.await("the crash", func() bool { return r.Nodes[victim].PID() == 0 })
					require.NoError(t, r.Nodes[victim].Start())
				})
			}
			r.judge()
		})
	}
}

func TestLong_AHandoverFinishesWhenOnlyLiarsHoldItsCertificateAndHonestNodesRestart(t *testing.T) {
	r := startRelay(t)
	// Node 0 misses the handover's block. The others have signed it, and some of them restart too.
	for _, alsoRestarted := range [][]int{nil, {1}, {1, 2, 3}} {
		r.Nodes[0].Kill()
		r.handOver(func(epoch uint32) {
			r.await("the liars to hold the certificate", func() bool { return r.health(5).Epoch == epoch && r.health(6).Epoch == epoch })
			for _, i := range append(alsoRestarted, 0) {
				r.Nodes[i].Kill()
				require.NoError(t, r.Nodes[i].Start())
			}
		})
	}
	r.judge()
}
