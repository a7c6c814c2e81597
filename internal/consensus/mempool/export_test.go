package mempool

import "ferrowmere.coop/tallyline/internal/consensus/bundle"

func (m *Mempool) MayHold(peer int, name bundle.Digest) bool { return m.lanes.mayHold(peer, name) }
