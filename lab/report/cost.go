package report

import (
	"fmt"
	"time"
)

// Cost is a node's mean cost in the timed part, over the syncs and spends confirmed in it.
// Its disk is all that it holds at the end, accounts and engine included, over all spends.
type Cost struct {
	CPUPerSync   float64 `json:"cpu_us_per_sync"`
	CPUPerSpend  float64 `json:"cpu_ns_per_spend"`
	Floor        float64 `json:"floor_ns_per_spend"`
	TimesFloor   float64 `json:"times_floor"`
	DiskPerSpend float64 `json:"disk_bytes_per_spend"`
	// PeerBytesPerSync is what all nodes sent each other. It is known only if the lab carried their links.
	PeerBytesPerSync float64 `json:"peer_bytes_per_sync,omitempty"`
}

// SetNodes adds what the nodes used, and sets it against floor, the least CPU that a spend could take.
func (r *Report) SetNodes(nodes []Node, floor time.Duration) {
	r.Nodes = nodes
	var all Node
	for _, n := range nodes {
		all.CPU, all.Starved = all.CPU+n.CPU, all.Starved+n.Starved
	}
	r.Notes = append(r.Notes, starved("nodes", all.CPU, all.Starved)...)
	var spends, cpu, disk float64
	for _, w := range r.waits {
		spends += float64(w.Spends)
	}
	if spends == 0 {
		return
	}
	for _, n := range nodes {
		cpu += n.CPU / float64(len(nodes))
		disk += float64(n.Disk) / float64(len(nodes))
	}
	r.Cost = &Cost{
		CPUPerSync: cpu * 1e6 / float64(len(r.waits)), CPUPerSpend: cpu * 1e9 / spends,
		Floor: float64(floor), TimesFloor: cpu * 1e9 / spends / float64(floor), DiskPerSpend: disk / float64(max(r.Spends.Confirmed, 1)),
	}
}

// SetCarried adds the bytes that passed between nodes. It comes after SetNodes.
func (r *Report) SetCarried(bytes int64) {
	if r.Cost != nil {
		r.Cost.PeerBytesPerSync = float64(bytes) / float64(len(r.waits))
	}
}

// starved returns a note if some processes spent more seconds waiting for a processor than using one. It excuses no broken promise.
func starved(whose string, ran, waited float64) []string {
	if waited <= max(ran, 1) {
		return nil
	}
	return []string{fmt.Sprintf("The machine was short of processors: the %s ran for %.0f s, and waited %.0f s for their turn. "+
		"The run's times are partly the machine's.", whose, ran, waited)}
}
