package steward

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// Nodes that have all lost their disks are level at once. A draft made then would give up all that a mirror has yet to bring them.

// checkMirrorsAnswer refuses while some node has a mirror that only liars may have reached.
func (a Archives) checkMirrorsAnswer() error {
	for _, r := range a.reports {
		if r.Frozen == nil {
			continue
		}
		for address := range r.Frozen.Mirrors {
			reaching := slices.DeleteFunc(slices.Clone(a.reports), func(r report) bool { return r.Frozen == nil || r.Frozen.Mirrors[address] == nil })
			if f := a.Roster.Committee().F(); len(reaching) <= f {
				return protocol.Errorf(protocol.Unavailable, "%s has a mirror at %.80q, and it takes %d nodes that name it so in config.json and reach it, not %d; "+
					"it may have blocks that the nodes lack, so have its keeper start it, or bring its folder to another machine; only if that folder is lost for good, go on with --without-mirrors",
					r.node.Name, address, f+1, len(reaching))
			}
		}
	}
	return nil
}

// checkMirrorsAreLevel refuses while a mirror has blocks above the base. All the nodes must be frozen.
func (a Archives) checkMirrorsAreLevel(base protocol.Base) error {
	for _, r := range a.reports {
		for address, height := range r.Frozen.Mirrors {
			if height != nil && *height > base.Height {
				return protocol.Errorf(protocol.Unavailable, "%s says that the mirror at %.80q has %d blocks, and the nodes have only %d; "+
					"wait until they have fetched the rest; if the mirror's keeper says that it has no such blocks, leave that node out with --without", r.node.Name, address, *height, base.Height)
			}
		}
	}
	return nil
}

// HasMirror reports whether any frozen node names a mirror.
func (a Archives) HasMirror() bool {
	return slices.ContainsFunc(a.reports, func(r report) bool { return r.Frozen != nil && len(r.Frozen.Mirrors) > 0 })
}
