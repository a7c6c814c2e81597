package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/query"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// These tests run each node as a process of its own: the test binary, started
// again as "run --dir DIR". quirkVariable gives such a node a flaw.
const quirkVariable = "TALLYLINE_TEST_QUIRK"

// checkpointWork is small, so that short tests meet checkpoints.
const checkpointWork = 200

func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != "run" {
		os.Exit(m.Run())
	}
	if err := runNode(os.Args[3], os.Getenv(quirkVariable)); err != nil {
		fmt.Fprintln(os.Stderr, "stopped:", err)
		os.Exit(1)
	}
}

func runNode(dir, quirk string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	folder, err := home.Open(dir)
	if err != nil {
		return err
	}
	config := node.Config{Home: folder, Log: slog.Default(), CheckpointWork: checkpointWork}
	switch quirk {
	case "false history":
		config.Parts.Intercept = falsifyHistory
	case "2 cores":
		runtime.GOMAXPROCS(2)
	case "8 cores":
		runtime.GOMAXPROCS(8)
	case "proposes costly blocks":
		runtime.GOMAXPROCS(8)
		proposeCostlyBlocks(&config)
	case "pads the archive":
		padTheArchive(&config, dir)
	case "never finishes a look-up":
		config.Parts.Burden = func(ctx context.Context) { <-ctx.Done() }
	case "has no idle grace":
		config.Parts.NoIdleGrace = true
	case "keeps blocks coming":
		keepBlocksComing(&config, dir)
	case "hoards certificates":
		hoardCertificates(&config)
	case "keeps certificates to one node on cue":
		keepCertificates(&config, false)
	case "keeps certificates from one node on cue":
		keepCertificates(&config, true)
	case "tells its cue as news":
		config.Parts.EagerNews = func() bool { return true } // A peer that missed its restart would not ask until more blocks came.
		config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if topic == catchup.TopicNews && len(message) > 16 && message[0] == 0 && cue(dir) != "" {
				return append([]byte{0}, cue(dir)...), 0
			}
			return message, 0
		}
	case "serves blocks from far away": // as 5 MB take at 10 Mbit/s
		config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if topic == catchup.TopicSpan && len(message) > 16 {
				return message, 4 * time.Second
			}
			return message, 0
		}
	case "is slow to ask where it stands":
		config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if topic == consensus.ReportTopic {
				return message, time.Second
			}
			return message, 0
		}
	case "is slow to ask and to fetch":
		config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if topic == consensus.ReportTopic || topic == mempool.FetchTopic {
				return message, 700 * time.Millisecond
			}
			return message, 0
		}
	case "joins consensus on cue":
		config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if topic == consensus.ReportTopic && cue(dir) == "" {
				return nil, 0
			}
			return message, 0
		}
	case choosy:
		tellStanceOnCue(&config)
	case secretive:
		fallSilentOnCue(&config)
	case "claims any rules":
		config.Parts.Intercept = claimAnyRules
	case "believes that it has any rules":
		config.Parts.ClaimsAnyRules = true
	case "sends no probes":
		sendNoProbes(&config)
	case "gets no blocks":
		config.Parts.Intercept = askForNoBlocks
	case eager, withoutHistory:
		takeSnapshots(&config, quirk)
	case deniesHistory:
		denyHistory(&config)
	case "never reindexes":
		neverReindex(&config)
	case "crashes on cue":
		crashOnCue(&config)
	case "orders a bare change":
		sequenceOnCue(&config)
	case "slow to open its ports":
		config.Parts.Service = func(n *node.Node) api.Service {
			time.Sleep(time.Second)
			return n
		}
	case "accuses nobody":
		config.Parts.Service = func(n *node.Node) api.Service { return node.Accomplice{Node: n} }
	case "an hour fast":
		config.Parts.Engine.Clock = func() time.Time { return time.Now().Add(time.Hour) }
	case "70 s fast":
		config.Parts.Engine.Clock = func() time.Time { return time.Now().Add(70 * time.Second) }
	case "saves slowly on cue":
		config.Parts.Disk = errorfs.Wrap(disk.OS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && cue(dir) != "" {
				time.Sleep(8 * time.Second) // A block takes two.
			}
			return nil
		}))
	case "garbled votes":
		config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if topic == confirm.TopicVote {
				return message[:len(message)/2], 0
			}
			return message, 0
		}
	case "floods and signs nothing", "floods and signs only in its news":
		config.Parts.Engine.Flood = func() [][]byte { return [][]byte{[]byte("rubbish")} }
		config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if topic == confirm.TopicVote || topic == confirm.TopicReminder || topic == catchup.TopicNews && len(message) > 100 && strings.HasSuffix(quirk, "nothing") {
				return nil, 0
			}
			return message, 0
		}
	case "loses links for votes", "loses links for co-signatures":
		lost := query.TopicCosigned
		if quirk == "loses links for votes" {
			lost = confirm.TopicVote
		}
		config.Parts.Opened = func(link *peer.Link, topic peer.Topic, inbound bool) {
			if inbound && topic == lost {
				link.Close()
			}
		}
	case "signs false updates", "signs no updates":
		config.Parts.Intercept = spoilCosigning(quirk == "signs no updates")
	default:
		spoilDisk(&config, quirk)
	}
	return node.Run(ctx, config)
}

func spoilDisk(config *node.Config, quirk string) {
	switch quirk {
	case "disk fills":
		config.Parts.Disk = failAfter(100, "archive", errorfs.OpFileWriteAt, syscall.ENOSPC)
	case "fsync fails":
		config.Parts.Disk = failAfter(100, "archive", errorfs.OpFileSyncData, syscall.EIO)
	case "a vote cannot be saved":
		config.Parts.Engine.Disk = failAfter(100, ".chain", errorfs.OpFileSyncData, syscall.EIO)
	}
}

func spoilCosigning(silent bool) func(peer.ID, peer.Topic, []byte) ([]byte, time.Duration) {
	return func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if topic == query.TopicCosigned && silent {
			return nil, 0
		} else if topic == query.TopicCosigned {
			message[len(message)-1] ^= 1
		}
		return message, 0
	}
}

// falsifyHistory serves well-formed blocks with their commands left out, under
// true certificates, and shows certificates for heights that do not exist.
func falsifyHistory(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	const replyHeader = 1 // 0 for an answer; an error's text follows anything else
	lied := []peer.Topic{catchup.TopicNews, catchup.TopicSpan, catchup.TopicRun, catchup.TopicBlock}
	if !slices.Contains(lied, topic) || len(message) < 100 || message[0] != 0 {
		return message, 0
	}
	parts, err := catchup.Unpack(message[replyHeader:])
	if err != nil {
		panic(err)
	}
	for i, part := range parts {
		if block, err := protocol.DecodeBlock(part); err == nil {
			block.Commands, block.Time = nil, block.Time+1
			parts[i] = block.Encode()
		} else if certificate, err := protocol.DecodeCertificate(part); err == nil && topic == catchup.TopicNews {
			certificate.Outcome.Height += 1_000_000
			parts[i] = certificate.Encode()
		}
	}
	return append(message[:replyHeader:replyHeader], catchup.Pack(parts)...), 0
}

// failAfter returns a disk on which one kind of operation on some files works only so many times.
func failAfter(times int64, files string, kind errorfs.OpKind, failure error) disk.FS {
	var count atomic.Int64
	return errorfs.Wrap(disk.OS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && strings.Contains(op.Path, files) && count.Add(1) > times {
			return failure
		}
		return nil
	}))
}
