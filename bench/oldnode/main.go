// Command oldnode times a node's ways back into a committee whose ledger is large and old, under load and on a thin line.
// It is `make bench BENCH=old-node`, and docs/storage.md has its figures.
//
//	age.go     makes the ledger, with the real ledger and store
//	traders.go makes the syncs, and times them
//	trial.go   runs the nodes, and empties, restores or restarts one
//	recent.go  is the device whose whole sync an emptied node must serve
//	large.go   times syncs beside a steward's reads, and measures memory in a crowd
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

var (
	binary   = flag.String("node", "bin/tallyline-node", "the node's program")
	report   = flag.String("report", "", "a `file` for the results, as JSON")
	port     = flag.Int("port", 0, "the first of 100 ports; 0 picks them")
	cases    = flag.String("cases", "young,old,far", "which to run: a node is emptied at 1 million blocks (young) or 6 million (old), or restarted 300 ms away while commands fill half its line (far); a steward walks the accounts (reads); an outage ends (crowd), and does so while the first node builds its index again (indexing)")
	accounts = flag.Int("accounts", 300_000, "members, each with three devices")
	nodes    = flag.Int("nodes", 7, "the committee's size")
	mbit     = flag.Float64("mbit", 50, "the node's line, each way")
	scale    = flag.Float64("scale", 1, "multiplies the number of blocks")
	away     = flag.Duration("away", 24*time.Hour, "how much of the ledger's trade a recent device has missed")
	commands = flag.String("commands", "overview,overview,overview,report near-limit,report dormant,account list nobody,account list --held,export books,levy charge 1.00", "what the steward runs in the case reads")
	// -whole is off since it adds some minutes for each million blocks. Set it for the runbook's figures (journal/snapshots.md).
	whole   = flag.Bool("whole", false, "also wait for the node's history and index, and then back it up and restore it")
	keep    = flag.Bool("keep", false, "keep the committees' folders")
	ledgers = flag.String("ledgers", "", "a `folder` in which to keep the aged ledgers, for later runs of the same day")
	slow    = flag.Duration("slow", 0, "log each sync that waits longer than this")
)

// A result is that of one case. Its times count from the node's start.
type result struct {
	Blocks        uint64  `json:"blocks"`
	ArchiveBytes  int64   `json:"archive_bytes"`
	IndexBytes    int64   `json:"index_bytes"`
	SnapshotBytes int64   `json:"snapshot_bytes,omitzero"`
	SnapshotAt    uint64  `json:"snapshot_height,omitzero"`
	CommandsMbit  float64 `json:"commands_mbit"`
	Votes         float64 `json:"votes_s"`
	// Serves is until it has answered a recent device's whole sync, and ServesAll until it has a grant's lifetime of history.
	Serves        float64 `json:"serves_s,omitzero"`
	ServesAll     float64 `json:"serves_all_s,omitzero"`
	Whole         float64 `json:"whole_s,omitzero"`
	Indexed       float64 `json:"indexed_s,omitzero"`
	RestoreCopy   float64 `json:"restore_copy_s,omitzero"`
	RestoredVotes float64 `json:"restored_votes_s,omitzero"`
	RestoredIndex float64 `json:"restored_indexed_s,omitzero"`
	// These are the waits of syncs through the other nodes: before the fault, until the node votes, and from then until it
	// has a grant's lifetime of history, or for a minute if that is longer.
	Usual      waits `json:"usual_wait_ms"`
	Meanwhile  waits `json:"meanwhile_wait_ms"`
	Afterwards waits `json:"afterwards_wait_ms"`

	// The cases in large.go fill in only these.
	Reads   []reading `json:"reads,omitempty"`
	Crowd   float64   `json:"crowd_s,omitzero"`
	PeakRSS []int64   `json:"peak_rss_mib,omitempty"`
}

func main() {
	flag.Parse()
	log.SetFlags(log.Lmicroseconds)
	results := map[string]result{}
	for name := range strings.SplitSeq(*cases, ",") {
		switch name {
		case "young":
			results[name] = empty(uint64(1e6 * *scale))
		case "old":
			results[name] = empty(uint64(6e6 * *scale))
		case "far":
			results[name] = restartFarAway()
		case "reads":
			results[name] = tryLarge((*large).readBeside)
		case "crowd":
			results[name] = tryLarge((*large).crowd)
		case "indexing":
			results[name] = tryLarge((*large).crowdWhileIndexing)
		default:
			log.Fatalf("there is no case %q", name)
		}
		fmt.Printf("%-6s %s\n", name, fixture.Must(json.Marshal(results[name])))
	}
	if *report != "" {
		check(home.WriteJSON(*report, results))
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
