package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
	"github.com/syndtr/goleveldb/leveldb/opt"
)

// grace is how long after the load a payment may still be committed.
const grace = 5 * time.Second

func runNode() tally {
	keys := payerKeys()
	payments := signPayments(keys)
	b := &bank{keys: keys, paid: make([]bool, offered())}
	engine := newEngine(b)
	check(engine.Start())

	time.Sleep(time.Until(due(0)))
	before, end := cpuSeconds(), due(offered()).Add(grace)
	for _, p := range payments {
		time.Sleep(time.Until(due(p.field(3))))
		// The mempool is small because the engine slows down as it fills.
		for time.Now().Before(end) && engine.Mempool().CheckTx(types.Tx(p), nil, mempool.TxInfo{}) != nil {
			time.Sleep(time.Millisecond)
		}
	}
	for b.committed() < len(payments) && time.Now().Before(end) {
		time.Sleep(10 * time.Millisecond)
	}
	cpu := cpuSeconds() - before
	time.Sleep(time.Until(end)) // the others still need this node's votes
	b.mu.Lock()
	b.tally.CPU = cpu
	return b.tally
}

func (b *bank) committed() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.tally.WaitsMS)
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

func nodeKey(i int) ed25519.PrivKey { return ed25519.GenPrivKeyFromSecret(fmt.Append(nil, "node ", i)) }

func newEngine(b *bank) *node.Node {
	c := tuned()
	config.EnsureRoot(c.RootDir)
	genesis := &types.GenesisDoc{ChainID: "plain", GenesisTime: time.Unix(1, 0), ConsensusParams: types.DefaultConsensusParams()}
	genesis.ConsensusParams.Block.MaxBytes = 4 << 20
	var peers []string
	for i := range nodes {
		key := nodeKey(i).PubKey()
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: key, Power: 10})
		if i < *index {
			peers = append(peers, fmt.Sprintf("%s@127.0.0.1:%d", p2p.PubKeyToID(key), *port+i))
		}
	}
	check(genesis.ValidateAndComplete())
	c.P2P.PersistentPeers = strings.Join(peers, ",")

	key := nodeKey(*index)
	database := func(ctx *config.DBContext) (dbm.DB, error) {
		return dbm.NewGoLevelDBWithOpts(ctx.ID, ctx.Config.DBDir(), &opt.Options{WriteBuffer: 128 << 20})
	}
	engine, err := node.NewNode(c, privval.NewFilePV(key, c.PrivValidatorKeyFile(), c.PrivValidatorStateFile()),
		&p2p.NodeKey{PrivKey: key}, proxy.NewConnSyncLocalClientCreator(b),
		func() (*types.GenesisDoc, error) { return genesis, nil },
		database, node.DefaultMetricsProvider(c.Instrumentation), log.NewNopLogger())
	check(err)
	return engine
}

func tuned() *config.Config {
	c := config.DefaultConfig().SetRoot(filepath.Join(*dir, fmt.Sprint(*index)))
	c.RPC.ListenAddress, c.TxIndex.Indexer, c.Storage.DiscardABCIResponses = "", "null", true

	c.P2P.ListenAddress = fmt.Sprint("tcp://127.0.0.1:", *port+*index)
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.SendRate, c.P2P.RecvRate, c.P2P.MaxPacketMsgPayloadSize = 1<<30, 1<<30, 64<<10
	c.P2P.FlushThrottleTimeout, c.P2P.PersistentPeersMaxDialPeriod = time.Millisecond, time.Second

	c.Mempool.Recheck, c.Mempool.Size, c.Mempool.CacheSize = false, 20_000, 200_000
	c.Mempool.Broadcast, c.Mempool.ExperimentalMaxGossipConnectionsToPersistentPeers = *gossip > 0, *gossip

	s := c.Consensus
	s.TimeoutCommit, s.SkipTimeoutCommit = 0, true
	s.TimeoutPropose, s.TimeoutPrevote, s.TimeoutPrecommit = time.Second, 50*time.Millisecond, 50*time.Millisecond
	s.PeerGossipSleepDuration = 2 * time.Millisecond
	return c
}
