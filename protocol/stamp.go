package protocol

import "ferrowmere.coop/tallyline/internal/platform/codec"

// A Stamp says where in the ledger's history the committee stated a fact. Heights are used again after an accepted
// loss, so whoever keeps a fact keeps its stamp too, and believes it only while Roster.OnPath does.
// A roster only ever grows, so for its keeper an epoch's number always means the same epoch.
type Stamp struct {
	Epoch  uint32 `json:"epoch"`
	Height uint64 `json:"height"`
}

// Stamp returns the stamp of all that a block's results say.
func (o *Outcome) Stamp() Stamp { return Stamp{o.Epoch, o.Height} }

// After reports whether s is the later.
func (s Stamp) After(t Stamp) bool {
	return s.Epoch > t.Epoch || s.Epoch == t.Epoch && s.Height > t.Height
}

// Walk writes or reads the stamp.
func (s *Stamp) Walk(c *codec.Codec) {
	codec.Number(c, &s.Epoch)
	codec.Number(c, &s.Height)
}

// Stamp returns the stamp of an answer, as of a height, that the roster's newest committee gave.
func (r *Roster) Stamp(height uint64) Stamp { return Stamp{r.Epoch(), height} }

// OnPath reports whether a fact is known to be in the history that the roster leads to.
//
// An accepted loss puts every earlier fact in doubt, whatever its height. Nodes that were rolled back may have made
// new blocks before anybody noticed, so even a height below the handover's may have been used twice.
func (r *Roster) OnPath(s Stamp) bool { return s.Epoch <= r.Epoch() && !r.LossAcceptedSince(s.Epoch) }
