package sim

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
	"weak"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// checkpointWork is small, so that restarts meet checkpoints.
const checkpointWork = 40

// A machine runs one node.
type machine struct {
	*world
	name    string
	log     *slog.Logger
	home    *home.Home
	card    protocol.Node
	host    *host
	drive   *drive
	skew    time.Duration // of its clock
	process *process      // nil while it is off
	links   []trace       // of all its processes

	liar bool
	busy bool // it is off, or has some other fault
	// forgot is set from when it loses its disk until it votes again with a whole archive. It counts as one of the f meanwhile.
	forgot bool
	// undeclared is set if its operator has not told it of that.
	undeclared bool
	// awaitsOrder is set while its operator keeps it off until a recovery begins.
	awaitsOrder bool
}

// A process is one run of a node.
type process struct {
	stack   *stack
	stop    context.CancelFunc
	exited  chan struct{}
	service api.Service // nil until it has opened its ports
}

// addMachine makes a new node's folder, and starts nothing.
func (w *world) addMachine(r *rand.Rand) *machine {
	m := w.addHardware(r, fmt.Sprint("node", len(w.machines)))
	m.home = must(home.Init(m.drive.dir, home.Config{Listen: home.Listen{Peer: m.name + ":7401"}}))
	m.card = m.home.Card(m.name)
	m.card.API, m.card.Peer = m.name+":7400", m.home.Config.Listen.Peer
	m.card.SealSecret = must(protocol.SecretsOf(w.seal).WrapFor(m.card.BoxKey))
	return m
}

func (w *world) addHardware(r *rand.Rand, name string) *machine {
	m := &machine{
		world: w, name: name, busy: true, log: w.logger(name),
		host: &host{delay: between(r, time.Millisecond, oneOf[time.Duration](r, 5, 20, 60)*time.Millisecond), rate: w.uplink},
		drive: &drive{
			dir: filepath.Join(w.dir, name), inodes: map[uint64]*inode{},
			syncTime: between(r, 100*time.Microsecond, oneOf[time.Duration](r, 2, 15)*time.Millisecond),
		},
	}
	check(os.Mkdir(m.drive.dir, 0o700))
	w.machines, w.drives.all = append(w.machines, m), append(w.drives.all, m.drive)
	return m
}

func (m *machine) start() {
	ctx, stop := context.WithCancel(context.Background())
	p := &process{stack: &stack{network: m.network, host: m.host}, stop: stop, exited: make(chan struct{})}
	parts := node.Parts{
		Network: p.stack, EagerSnapshots: m.takesSnapshots(),
		Service: func(n *node.Node) api.Service { p.service = n; return n },
		Intercept: func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if p.stack.down {
				return nil, 0
			}
			m.judge.sent(m, topic, message)
			if m.gang.overhear(m, topic, message); isOutcomeVote(topic) && m.losesVote(to) || m.losesStance(to, topic, message) {
				return nil, 0
			} else if m.liar {
				return m.gang.distort(m, to, topic, message)
			}
			return message, 0
		},
	}
	parts.Opened = func(l *peer.Link, _ peer.Topic, _ bool) { m.links = append(m.links, trace{weak.Make(l), time.Now()}) }
	if m.liar {
		parts.Engine = m.gang.engine()
		parts.Opened = func(l *peer.Link, topic peer.Topic, inbound bool) { m.gang.opened(link{l, m, topic, inbound}) }
	}
	parts.Engine.Clock = func() time.Time { return time.Now().Add(m.skew) }
	m.process, m.busy = p, false
	m.log.Info("START")
	go func() {
		defer close(p.exited)
		err := node.Run(ctx, node.Config{Home: m.home, Log: m.log, CheckpointWork: checkpointWork, Parts: parts})
		if err != nil && !m.liar && !p.stack.down {
			m.fail(fmt.Errorf("stop: an honest node gave up: %s: %w", m.name, err))
		}
	}()
}

// An ending is a way for a process to end.
type ending string

const (
	orderly  ending = "stops"
	killed   ending = "kills"
	powerCut ending = "power cuts"
)

// powerOff ends the process. Goroutines cannot be killed, so after a crash they run on to an
// orderly stop, unheard, and the drive is then put back to what the crash left.
func (m *machine) powerOff(r *rand.Rand, how ending) {
	p := m.process
	m.log.Info("OFF", "by", how)
	m.process = nil
	var left *inode
	switch how {
	case killed:
		left = m.drive.afterKill()
	case powerCut:
		left = m.drive.survivors(r, oneOf(r, 0, 0, 0.5, 0.9))
	}
	if how != orderly {
		p.stack.shut(how == killed)
	}
	p.stop()
	select {
	case <-p.exited:
	case <-time.After(patience):
		m.fail(fmt.Errorf("hang: a node did not stop when told to: %s", m.name))
	}
	if p.stack.shut(true); left != nil {
		time.Sleep(50 * time.Millisecond) // CometBFT's goroutines end after the node has.
		m.drive.restore(left)
	}
}

// wipe leaves the node its key, its settings and the charter.
func (m *machine) wipe() {
	m.log.Info("WIPE")
	check(os.RemoveAll(m.home.DataDir()))
	m.drive.restore(current(m.drive.dir))
	m.introduce()
}

func (m *machine) rollBack(snapshot *inode) {
	m.log.Info("RESTORE")
	m.drive.restore(snapshot)
	m.introduce()
	m.judge.excuse(m)
}

// introduce gives an empty node the present committee's addresses, as its operator must.
func (m *machine) introduce() {
	m.home.Config.Seeds = map[protocol.PublicKey]string{}
	if roster := m.judge.roster; roster.Epoch() > 0 {
		for _, card := range roster.Committee().Nodes {
			m.home.Config.Seeds[card.Key] = card.Peer
		}
	}
}

func (m *machine) health() api.Health {
	if m.process == nil || m.process.service == nil {
		return api.Health{}
	}
	return m.process.service.Health()
}

func (m *machine) seated() bool { return m.judge.roster.Committee().Index(m.card.Key) >= 0 }

func (w *world) honestMembers() []*machine {
	return those(w.machines, func(m *machine) bool { return !m.liar && m.seated() })
}
