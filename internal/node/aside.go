package node

import "ferrowmere.coop/tallyline/internal/api"

var _ api.Shedder = (*Node)(nil)

// IsAside reports whether callers are better served by another node.
func (n *Node) IsAside() bool { return n.pipeline.IsAside() }
