package consensus_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
	"ferrowmere.coop/tallyline/lab/link"
)

// A trial is seven engine processes under open-loop load, with nothing but a stopwatch behind them.
type trial struct {
	Name      string
	PerSecond float64       // commands, over all nodes that are up and honest
	MeanSize  int           // bytes
	OneWay    time.Duration // added between any two nodes
	Dead      int           // neighbouring proposers that never start
	SlowBy    time.Duration // the last node holds every message this much longer
	Mbits     float64       // each honest node's uplink
	Lies      string        // what the last two nodes do; see lie
	Again     bool          // the load rests in the middle, and only what comes after that is timed
}

var trials = []trial{
	{Name: "quiet", PerSecond: 5, MeanSize: 300},
	{Name: "1MBps", PerSecond: 333, MeanSize: 3600},
	{Name: "12MBps", PerSecond: 3333, MeanSize: 3600},
	{Name: "24MBps", PerSecond: 6666, MeanSize: 3600},
	{Name: "96MBps", PerSecond: 26666, MeanSize: 3600},
	{Name: "crowd", PerSecond: 15000, MeanSize: 300},
	{Name: "12MBps-rtt40", PerSecond: 3333, MeanSize: 3600, OneWay: 20 * time.Millisecond},
	{Name: "12MBps-rtt80", PerSecond: 3333, MeanSize: 3600, OneWay: 40 * time.Millisecond},
	{Name: "12MBps-rtt80-again", PerSecond: 3333, MeanSize: 3600, OneWay: 40 * time.Millisecond, Again: true},
	{Name: "12MBps-dead2", PerSecond: 3333, MeanSize: 3600, Dead: 2},
	{Name: "12MBps-rtt40-dead2", PerSecond: 3333, MeanSize: 3600, OneWay: 20 * time.Millisecond, Dead: 2},
	{Name: "12MBps-slow", PerSecond: 3333, MeanSize: 3600, SlowBy: 250 * time.Millisecond},
	{Name: "12MBps-dawdler", PerSecond: 3333, MeanSize: 3600, SlowBy: 120 * time.Millisecond},
	{Name: "1MBps-rtt30", PerSecond: 333, MeanSize: 3600, OneWay: 15 * time.Millisecond},
	{Name: "12MBps-rtt30-dead2", PerSecond: 3333, MeanSize: 3600, OneWay: 15 * time.Millisecond, Dead: 2},
	{Name: "fat-rtt30", PerSecond: 3333, MeanSize: 3600, Mbits: 1000, OneWay: 15 * time.Millisecond},
	{Name: "fat-rtt30-dead2", PerSecond: 3333, MeanSize: 3600, Mbits: 1000, OneWay: 15 * time.Millisecond, Dead: 2},
	{Name: "thin50", PerSecond: 333, MeanSize: 3600, Mbits: 50},
	{Name: "thin50-nearly-full", PerSecond: 1600, MeanSize: 3600, Mbits: 50},
	{Name: "thin50-overload", PerSecond: 6000, MeanSize: 3600, Mbits: 50},
	{Name: "thin50-rtt30-overload", PerSecond: 6000, MeanSize: 3600, Mbits: 50, OneWay: 15 * time.Millisecond},
	{Name: "thin20", PerSecond: 333, MeanSize: 3600, Mbits: 20, OneWay: 15 * time.Millisecond},
	{Name: "thin20-dead2", PerSecond: 333, MeanSize: 3600, Mbits: 20, OneWay: 15 * time.Millisecond, Dead: 2},
}

func init() {
	for _, lies := range []string{"hoard", "flood", "flood+withhold", "greedy", "overpropose", "flood+withhold+greedy", "flood+withhold+vote+greedy", "flood+withhold+vote+greedy+slow", "stuff+greedy", "hoard+greedy+overpropose"} {
		for _, mbits := range []float64{50, 20} {
			name := fmt.Sprintf("liars%v-%s", mbits, lies)
			trials = append(trials, trial{Name: name, PerSecond: 333, MeanSize: 3600, OneWay: 15 * time.Millisecond, Mbits: mbits, Lies: lies})
		}
	}
}

const (
	trialNodes          = 7
	trialWarmUp         = 2 * time.Second
	trialLength         = 15 * time.Second
	restFrom, restUntil = 3 * time.Second, 9 * time.Second
	trialDrain          = 3 * time.Second
	unfinished          = 99999 // ms; the wait of a command that was never delivered
	trialEnv            = "TALLYLINE_CONSENSUS_TRIAL"
	profileEnv          = "TALLYLINE_CONSENSUS_PROFILE" // where one node writes its CPU profile
)

// A trialNode is one process's part in a trial.
type trialNode struct {
	trial
	Index     int
	Dir       string
	FirstPort int
	Dial      []string // each node, as this one reaches it
	Start     time.Time
}

type trialResult struct {
	Waits    []float64 // ms, from when a command fell due until its own node delivered it
	Blocks   int
	Commands int // of honest nodes, delivered in the last two thirds of the trial
}

func TestMain(m *testing.M) {
	var n trialNode
	if json.Unmarshal([]byte(os.Getenv(trialEnv)), &n) != nil {
		os.Exit(m.Run())
	}
	// A profile shows where a node's time goes. It is off since it disturbs the trial; set it to
	// explain a slow one.
	if profile := os.Getenv(profileEnv); profile != "" && n.Index == trialNodes-2 {
		file, _ := os.Create(profile)
		pprof.StartCPUProfile(file)
		defer pprof.StopCPUProfile()
	}
	if err := n.run(); err != nil {
		log.Fatal(err)
	}
}

// BenchmarkConsensus takes 20 s for each trial: go test ./internal/consensus -run '^$' -bench Consensus
func BenchmarkConsensus(b *testing.B) {
	for _, t := range trials {
		b.Run(t.Name, t.measure)
	}
}

func (t trial) measure(b *testing.B) {
	port, release, err := local.ReservePorts()
	if err != nil {
		b.Fatal(err)
	}
	defer release()
	var processes []*exec.Cmd
	dial := t.layWires(b, port)
	for i, start := t.Dead, time.Now(); i < trialNodes; i++ {
		spec, _ := json.Marshal(trialNode{t, i, b.TempDir(), port, dial[i], start})
		cmd := exec.CommandContext(b.Context(), os.Args[0])
		cmd.Env = append(os.Environ(), trialEnv+"="+string(spec), "GOMAXPROCS=4")
		cmd.Stdout, cmd.Stderr = new(bytes.Buffer), os.Stderr
		if err := cmd.Start(); err != nil {
			b.Fatal(err)
		}
		processes = append(processes, cmd)
	}
	var waits []float64
	var commands, blocks, cores, written float64
	for _, cmd := range processes {
		var result trialResult
		if err := errors.Join(cmd.Wait(), json.Unmarshal(cmd.Stdout.(*bytes.Buffer).Bytes(), &result)); err != nil {
			b.Fatal(err)
		}
		waits, blocks = append(waits, result.Waits...), max(blocks, float64(result.Blocks))
		commands = max(commands, float64(result.Commands))
		cores += (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds() / trialLength.Seconds()
		written += float64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Oublock) * 512
	}
	slices.Sort(waits)
	nodes := float64(len(processes))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[len(waits)/2], "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100], "p99-ms")
	b.ReportMetric(waits[len(waits)-1], "max-ms")
	b.ReportMetric(blocks/trialLength.Seconds(), "blocks/s")
	b.ReportMetric(commands/trialLength.Seconds()*3/2, "commands/s")
	b.ReportMetric(cores/nodes, "cores/node")
	b.ReportMetric(written/nodes/(t.PerSecond*float64(t.MeanSize)*trialLength.Seconds()), "written/byte")
}

// layWires returns where each node dials each other. Liars have uplinks with no limit.
func (t trial) layWires(b *testing.B, port int) (dial [trialNodes][]string) {
	var uplinks [trialNodes]*link.Uplink
	for i := range uplinks {
		if !(trialNode{trial: t, Index: i}).lies() {
			uplinks[i] = link.NewUplink(t.Mbits)
		}
	}
	for from := range trialNodes {
		for to := range trialNodes {
			address := fmt.Sprint("127.0.0.1:", port+to)
			if t.Mbits > 0 || t.OneWay > 0 {
				address = layWire(b, address, 2*t.OneWay, uplinks[from], uplinks[to])
			}
			dial[from] = append(dial[from], address)
		}
	}
	return dial
}

func (n trialNode) lies() bool { return n.Lies != "" && n.Index >= trialNodes-2 }

// trialKeys are in the order in which their nodes propose.
func trialKeys() []ed25519.PrivateKey {
	keys := make([]ed25519.PrivateKey, trialNodes)
	for i := range keys {
		keys[i] = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, ed25519.SeedSize))
	}
	slices.SortFunc(keys, func(a, b ed25519.PrivateKey) int {
		return bytes.Compare(committee.CometAddress(a), committee.CometAddress(b))
	})
	return keys
}

func (n trialNode) config() (consensus.Config, error) {
	config := consensus.Config{Dir: n.Dir, Key: trialKeys()[n.Index], Heartbeat: 10 * time.Second, Chain: consensus.Chain{First: 1, Start: n.Start}}
	addresses := map[peer.ID]string{}
	for i, key := range trialKeys() {
		id := peer.ID(key.Public().(ed25519.PublicKey))
		config.Chain.Nodes, addresses[id] = append(config.Chain.Nodes, id), n.Dial[i]
	}
	links := peer.Config{Key: config.Key, Listen: fmt.Sprint("127.0.0.1:", n.FirstPort+n.Index)}
	if n.Index == trialNodes-1 && n.SlowBy > 0 {
		links.Intercept = func(_ peer.ID, _ peer.Topic, message []byte) ([]byte, time.Duration) { return message, n.SlowBy }
	}
	if n.lies() {
		links.Intercept = lie(n.Lies, &config)
	}
	mesh, err := peer.Listen(links)
	if err != nil {
		return config, err
	}
	mesh.SetPeers(addresses)
	config.Mesh = mesh
	if n.lies() && strings.Contains(n.Lies, "greedy") {
		go fetchGreedily(context.Background(), mesh)
	}
	serveArchive(mesh)
	return config, consensus.Begin(n.Dir, mesh.Self(), 0)
}

func (n trialNode) run() error {
	config, err := n.config()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(context.Background(), n.Start.Add(trialWarmUp+trialLength+trialDrain))
	defer cancel()
	engine, due := consensus.New(config), n.schedule()
	result := trialResult{Waits: slices.Repeat([]float64{unfinished}, len(due))}
	go n.submit(ctx, engine, due)
	err = engine.Run(ctx, 0, func(block consensus.Block) error {
		for _, command := range block.Commands {
			if since := time.Since(n.Start) - trialWarmUp; command[0] < trialNodes && since > trialLength/3 && since < trialLength {
				result.Commands++
			}
			if i := binary.BigEndian.Uint32(command[1:]); int(command[0]) == n.Index {
				result.Waits[i] = min(result.Waits[i], time.Since(due[i]).Seconds()*1000)
			}
		}
		result.Blocks++
		engine.Release(block.Height)
		return nil
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		fmt.Fprintf(os.Stderr, "node %d stopped early: %v\n", n.Index, err)
	}
	if n.Again {
		result.Waits = result.Waits[slices.IndexFunc(due, n.Start.Add(trialWarmUp+restUntil).Before):]
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

// schedule draws when each of this node's commands falls due. Nobody submits through the slow node.
func (n trialNode) schedule() (due []time.Time) {
	sources := trialNodes - n.Dead
	if n.SlowBy > 0 {
		if sources--; n.Index == trialNodes-1 {
			return nil
		}
	}
	if n.Lies != "" {
		if sources -= 2; n.lies() {
			return nil
		}
	}
	meanGap := float64(time.Second) * float64(sources) / n.PerSecond
	for at := time.Duration(0); at < trialLength; at += time.Duration(rand.ExpFloat64() * meanGap) {
		if !n.Again || at < restFrom || at > restUntil {
			due = append(due, n.Start.Add(trialWarmUp+at))
		}
	}
	return due
}

func (n trialNode) submit(ctx context.Context, engine *consensus.Engine, due []time.Time) {
	noise := rand.NewChaCha8([32]byte{byte(n.Index)})
	for i, at := range due {
		command := make([]byte, 200+rand.N(2*(n.MeanSize-200)))
		noise.Read(command)
		command[0] = byte(n.Index)
		binary.BigEndian.PutUint32(command[1:], uint32(i))
		time.Sleep(time.Until(at))
		for engine.Submit(command) != nil && wake.Sleep(ctx, time.Millisecond) {
		}
	}
}
