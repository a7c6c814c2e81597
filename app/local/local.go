// Package local runs a whole committee on this machine, one process a node.
// It links no engine: it only makes folders and starts programs.
//
//	charter.json  steward.key  nodes/0 ... nodes/6
package local

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// A Spec describes a new committee.
type Spec struct {
	Dir string
	// Binary is the path of tallyline-node.
	Binary string
	// Port is the first of 100 ports; 0 picks a free block.
	Port int
	// Nodes is 3f+1; 0 means seven.
	Nodes int
	// GrantLifetime is also the claim window; 0 means the default.
	GrantLifetime time.Duration
	// Amend, if set, may change the charter before the steward signs it.
	Amend func(*protocol.Charter)
}

// A Committee is a folder of nodes and their one steward.
type Committee struct {
	Dir string
	// Port is the first of its block, which the nodes leave free for the wallet.
	Port int
	// Roster holds the founding charter, without any later handovers.
	Roster  *protocol.Roster
	Steward ed25519.PrivateKey
	Nodes   []*Node

	binary       string
	releasePorts func()
}

// Create makes a committee's folders, keys and charter. It starts nothing.
func Create(spec Spec) (c *Committee, err error) {
	size := cmp.Or(spec.Nodes, 7)
	if size < 1 || size%3 != 1 || size > MaxNodes {
		return nil, protocol.Errorf(protocol.BadCommittee, "a local committee has 3f+1 nodes (4, 7, 10, ...), at most %d, not %d", MaxNodes, size)
	}
	c = &Committee{Dir: spec.Dir, Port: spec.Port, binary: spec.Binary, releasePorts: func() {}}
	if c.Port == 0 {
		c.Port, c.releasePorts, err = ReservePorts()
	} else if err = checkFree(c.Port, 1+size*portsPerNode); err == nil { // now, because the charter fixes them for good
		c.releasePorts = keepPorts(c.Port)
	}
	if err != nil {
		return nil, err
	}
	if err := c.found(spec, size); err != nil {
		c.releasePorts()
		return nil, err
	}
	return c, nil
}

// found writes the charter last: a folder with one is complete.
func (c *Committee) found(spec Spec, size int) (err error) {
	unlock, err := c.beginFounding()
	if err != nil {
		return err
	}
	defer unlock()
	if _, c.Steward, err = ed25519.GenerateKey(nil); err != nil {
		return err
	}
	if err := keyfile.Write(c.StewardFile(), keyfile.Steward, c.Steward); err != nil {
		return err
	}
	seal := protocol.NewSealSecret()
	charter := draftCharter(cmp.Or(spec.GrantLifetime, protocol.DefaultGrantLifetime), c.Steward, seal)
	for range size {
		card, err := c.addFolder(protocol.SecretsOf(seal))
		if err != nil {
			return err
		}
		charter.Nodes = append(charter.Nodes, card)
	}
	if spec.Amend != nil {
		spec.Amend(charter)
	}
	charter.Sign(c.Steward)
	if c.Roster, err = protocol.NewRoster(charter); err != nil {
		return err
	}
	for _, node := range c.Nodes {
		if err := home.WriteJSON(node.CharterFile(), charter); err != nil {
			return err
		}
	}
	if err := home.WriteJSON(c.foundingFile(), charter); err != nil {
		return err
	}
	if err := os.Rename(c.foundingFile(), c.CharterFile()); err != nil {
		return err
	}
	return disk.SyncFolder(disk.OS, c.Dir)
}

// foundingFile is written first, and becomes the charter. While it is there, the folder's keys have never been used.
func (c *Committee) foundingFile() string { return c.CharterFile() + ".founding" }

// beginFounding locks the folder, and clears away a founding that was cut off. It removes no other keys.
func (c *Committee) beginFounding() (unlock func() error, err error) {
	if err := disk.MakeFolder(disk.OS, c.Dir); err != nil {
		return nil, err
	}
	folder, err := os.Open(c.Dir)
	if err != nil {
		return nil, err
	}
	nodes := filepath.Dir(c.nodeDir(0))
	switch err = syscall.Flock(int(folder.Fd()), syscall.LOCK_EX); {
	case err != nil:
	case exists(c.foundingFile()) && !exists(c.CharterFile()):
		err = errors.Join(os.RemoveAll(c.StewardFile()), os.RemoveAll(nodes))
	case exists(c.CharterFile()) || exists(c.StewardFile()) || exists(nodes):
		err = protocol.Errorf("file_exists", "%s has a committee's keys already; choose a new folder", c.Dir)
	default:
		err = home.WriteJSON(c.foundingFile(), "this committee is being founded")
	}
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder.Close, nil
}

func draftCharter(lifetime time.Duration, steward ed25519.PrivateKey, seal protocol.SealSecret) *protocol.Charter {
	return &protocol.Charter{
		Version: protocol.Version,
		Name:    "Local committee",
		Founded: protocol.TimeOf(time.Now()),
		Bylaws: protocol.Bylaws{
			Rules:          protocol.NewestRules,
			GrantLifetime:  protocol.PeriodOf(lifetime),
			ClaimWindow:    protocol.PeriodOf(lifetime),
			AdvancePercent: protocol.DefaultAdvancePercent,
			Stewards:       []protocol.Steward{{Name: "steward", Key: protocol.PublicKeyOf(steward)}},
			Threshold:      1,
			SealKey:        seal.Public(),
		},
	}
}

// addFolder makes the next node's folder, and returns its place in a committee.
func (c *Committee) addFolder(secrets protocol.Secrets) (card protocol.Node, err error) {
	index := len(c.Nodes)
	if index == MaxNodes {
		return card, fmt.Errorf("a block of ports has room for only %d nodes", MaxNodes)
	}
	listen := ListenAddresses(c.Port, index)
	folder, err := home.Init(c.nodeDir(index), home.Config{Listen: listen})
	if err != nil {
		return card, err
	}
	c.adopt(folder)
	card = folder.Card("node" + strconv.Itoa(index))
	card.API, card.Peer, card.Web = listen.API, listen.Peer, "http://"+listen.Web
	card.SealSecret, err = secrets.WrapFor(card.BoxKey)
	return card, err
}

// AddNode appends a new node to Nodes, and returns the entry by which a
// steward's order can bring it into the committee. It does not start it.
// The entry has the founding secret only; `tallyline-node vouch` adds any later ones.
func (c *Committee) AddNode() (protocol.Node, error) {
	card, err := c.addFolder(c.Roster.Secrets(c.Nodes[0].BoxSecret()))
	if err != nil {
		return card, err
	}
	return card, home.WriteJSON(c.Nodes[len(c.Nodes)-1].CharterFile(), c.Roster.Charter)
}

// Open reads a committee that Create made. It starts nothing. The error is
// ErrNoCommittee if dir holds no charter.
func Open(dir, binary string) (*Committee, error) {
	c := &Committee{Dir: dir, binary: binary, releasePorts: func() {}}
	text, err := os.ReadFile(c.CharterFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNoCommittee
	} else if err != nil {
		return nil, err
	}
	if c.Roster, err = protocol.ParseCharter(text); err != nil {
		return nil, err
	}
	if c.Steward, err = keyfile.Read(c.StewardFile(), keyfile.Steward); err != nil {
		return nil, err
	}
	for i := 0; i < len(c.Roster.Charter.Nodes) || exists(c.nodeDir(i)); i++ {
		folder, err := home.Open(c.nodeDir(i))
		if err != nil {
			return nil, err
		}
		c.adopt(folder)
	}
	first, err := net.ResolveTCPAddr("tcp", c.Nodes[0].Config.Listen.Web)
	if err != nil {
		return nil, err
	}
	c.Port = first.Port - 1
	c.releasePorts = keepPorts(c.Port)
	return c, nil
}

// ErrNoCommittee means that a folder holds no committee yet.
var ErrNoCommittee = errors.New("the folder holds no charter")

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (c *Committee) adopt(folder *home.Home) {
	c.Nodes = append(c.Nodes, &Node{Home: folder, Command: []string{c.binary, "run"}})
}

func (c *Committee) nodeDir(i int) string { return filepath.Join(c.Dir, "nodes", strconv.Itoa(i)) }

// CharterFile is the path of the charter.
func (c *Committee) CharterFile() string { return filepath.Join(c.Dir, "charter.json") }

// StewardFile is the path of the steward's key.
func (c *Committee) StewardFile() string { return filepath.Join(c.Dir, "steward.key") }

// Start starts every node that is not running, and waits until all are ready.
func (c *Committee) Start(ctx context.Context) error {
	return c.StartSeated(ctx, func(*Node) bool { return true })
}

// StartSeated is Start for a committee that may have changed. A node with no seat is never ready, and need only run.
func (c *Committee) StartSeated(ctx context.Context, seated func(*Node) bool) error {
	for _, node := range c.Nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	// The first to fail ends the wait: the others may need it for a quorum.
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range c.Nodes {
		group.Go(func() error {
			return node.waitUntil(ctx, func() bool { return node.answers(ctx, "/readyz") || !seated(node) && node.answers(ctx, "/healthz") })
		})
	}
	return group.Wait()
}

// Stop stops all nodes in good order. They can be started again.
func (c *Committee) Stop() { c.each((*Node).Stop) }

// Kill ends all nodes at once, as a crash would. They can be started again.
func (c *Committee) Kill() { c.each((*Node).Kill) }

// Close kills whatever still runs and gives up the ports. The folder stays.
func (c *Committee) Close() {
	c.Kill()
	c.releasePorts()
}

func (c *Committee) each(do func(*Node)) {
	var group sync.WaitGroup
	for _, node := range c.Nodes {
		group.Go(func() { do(node) })
	}
	group.Wait()
}
