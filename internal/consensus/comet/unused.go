package comet

import (
	"net"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	cmtconn "github.com/cometbft/cometbft/p2p/conn"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// CometBFT's interfaces also serve its network stack, RPC, evidence, vote extensions and pruning, none of which run
// here. Those methods panic, so that an upgrade which starts to call one is noticed and gets no made-up answer.
const unused = "CometBFT called a method that this adapter does not provide"

// notAService is for types that CometBFT could start and stop, and never does.
type notAService struct{}

func (*transport) String() string { return "transport" }

func (notAService) Start() error            { panic(unused) }
func (notAService) OnStart() error          { panic(unused) }
func (notAService) Stop() error             { panic(unused) }
func (notAService) OnStop()                 { panic(unused) }
func (notAService) Reset() error            { panic(unused) }
func (notAService) OnReset() error          { panic(unused) }
func (notAService) IsRunning() bool         { panic(unused) }
func (notAService) Quit() <-chan struct{}   { panic(unused) }
func (notAService) SetLogger(cmtlog.Logger) { panic(unused) }
func (notAService) NodeInfo() p2p.NodeInfo  { panic(unused) }

func (*session) FlushStop()                       { panic(unused) }
func (*session) RemoteIP() net.IP                 { panic(unused) }
func (*session) RemoteAddr() net.Addr             { panic(unused) }
func (*session) IsOutbound() bool                 { panic(unused) }
func (*session) IsPersistent() bool               { panic(unused) }
func (*session) CloseConn() error                 { panic(unused) }
func (*session) Status() cmtconn.ConnectionStatus { panic(unused) }
func (*session) SocketAddr() *p2p.NetAddress      { panic(unused) }
func (*session) SetRemovalFailed()                { panic(unused) }
func (*session) GetRemovalFailed() bool           { panic(unused) }

func (*transport) Log() cmtlog.Logger                              { panic(unused) }
func (*transport) Reactor(string) (p2p.Reactor, bool)              { panic(unused) }
func (*transport) AddReactor(string, p2p.Reactor) p2p.Reactor      { panic(unused) }
func (*transport) RemoveReactor(string, p2p.Reactor)               { panic(unused) }
func (*transport) NumPeers() (int, int, int)                       { panic(unused) }
func (*transport) MaxNumOutboundPeers() int                        { panic(unused) }
func (*transport) AddPersistentPeers([]string) error               { panic(unused) }
func (*transport) AddPrivatePeerIDs([]string) error                { panic(unused) }
func (*transport) AddUnconditionalPeerIDs([]string) error          { panic(unused) }
func (*transport) DialPeerWithAddress(*p2p.NetAddress) error       { panic(unused) }
func (*transport) DialPeersAsync([]string) error                   { panic(unused) }
func (*transport) StopPeerGracefully(p2p.Peer)                     { panic(unused) }
func (*transport) IsDialingOrExistingAddress(*p2p.NetAddress) bool { panic(unused) }
func (*transport) IsPeerPersistent(*p2p.NetAddress) bool           { panic(unused) }
func (*transport) IsPeerUnconditional(p2p.ID) bool                 { panic(unused) }
func (*transport) MarkPeerAsGood(p2p.Peer)                         { panic(unused) }

func (blockStore) Size() int64                                           { panic(unused) }
func (blockStore) LoadBaseMeta() *types.BlockMeta                        { panic(unused) }
func (blockStore) LoadBlock(int64) *types.Block                          { panic(unused) }
func (blockStore) LoadBlockByHash([]byte) *types.Block                   { panic(unused) }
func (blockStore) LoadBlockMetaByHash([]byte) *types.BlockMeta           { panic(unused) }
func (blockStore) LoadBlockExtendedCommit(int64) *types.ExtendedCommit   { panic(unused) }
func (blockStore) PruneBlocks(int64, state.State) (uint64, int64, error) { panic(unused) }
func (blockStore) DeleteLatestBlock() error                              { panic(unused) }
func (blockStore) Close() error                                          { panic(unused) }
func (blockStore) SaveBlockWithExtendedCommit(*types.Block, *types.PartSet, *types.ExtendedCommit) {
	panic(unused)
}

func (noStateStore) Load() (state.State, error)                                    { panic(unused) }
func (noStateStore) LoadFromDBOrGenesisFile(string) (state.State, error)           { panic(unused) }
func (noStateStore) LoadConsensusParams(int64) (types.ConsensusParams, error)      { panic(unused) }
func (noStateStore) Bootstrap(state.State) error                                   { panic(unused) }
func (noStateStore) PruneStates(int64, int64, int64) error                         { panic(unused) }
func (noStateStore) SetOfflineStateSyncHeight(int64) error                         { panic(unused) }
func (noStateStore) GetOfflineStateSyncHeight() (int64, error)                     { panic(unused) }
func (noStateStore) Close() error                                                  { panic(unused) }
func (noStateStore) LoadFromDBOrGenesisDoc(*types.GenesisDoc) (state.State, error) { panic(unused) }
func (noStateStore) LoadFinalizeBlockResponse(int64) (*abci.ResponseFinalizeBlock, error) {
	panic(unused)
}
func (noStateStore) LoadLastFinalizeBlockResponse(int64) (*abci.ResponseFinalizeBlock, error) {
	panic(unused)
}
