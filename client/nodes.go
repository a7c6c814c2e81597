package client

import (
	"slices"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// shunFor is how long a node that has failed, or was slow, is asked last.
const shunFor = 30 * time.Second

func (c *Client) shun(node protocol.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shunned[node.Key] = time.Now().Add(shunFor)
}

// shunDenier has a node that had no room asked after even the slow ones. A liar can make all the others look slow, and would then pass for f+1 nodes.
func (c *Client) shunDenier(node protocol.Node) {
	c.shun(node)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.denied[node.Key] = true
}

// avoidedSince lists the nodes that have been asked last at any time since then.
func (c *Client) avoidedSince(then time.Time) (keys []protocol.PublicKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range c.roster.Committee().Nodes {
		if c.shunned[node.Key].After(then) || c.left[node.Key].After(then) {
			keys = append(keys, node.Key)
		}
	}
	return keys
}

// A stay is how long one node has taken over a client's hand-ins.
type stay struct {
	node  protocol.PublicKey
	took  time.Duration
	until time.Time // when it last answered
}

// A stay lasts for longestStay, even on a line where moving costs much. The node is then asked last for longer than another liar's stay can be.
const longestStay, leftFor = 16 * time.Second, liarsHold

// stayed notes that the node which served last has had a request since a time, which counts for no more than most, and leaves it once its stay is over.
// Otherwise a liar could keep a busy shop for many minutes, by taking a few at a time and answering just in time.
func (c *Client) stayed(since time.Time, most time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stay.node != c.served.Key {
		c.stay.node, c.stay.took = c.served.Key, 0
	}
	c.stay.took += min(time.Since(since), time.Since(c.stay.until), most) // Calls may overlap.
	if c.stay.until = time.Now(); c.stay.took >= longestStay {
		c.left[c.served.Key], c.stay.took = time.Now().Add(leftFor), 0
	}
}

// keepTo has the client ask a node first next time, since it has a connection there.
func (c *Client) keepTo(node protocol.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.served = node
}

// Served returns the last node to give an answer that proved itself, or Options.First if none has.
func (c *Client) Served() protocol.Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.served
}

// rank shuffles a committee's nodes, and puts the one that served last first and those that are shunned or left last.
func (c *Client) rank(committee *protocol.Committee) []int {
	c.mu.Lock()
	defer c.mu.Unlock()
	var first, middle, last, deniers []int
	for i, node := range committee.Nodes {
		list := &middle
		if time.Now().Before(c.shunned[node.Key]) || time.Now().Before(c.left[node.Key]) {
			if list = &last; c.denied[node.Key] {
				list = &deniers
			}
		} else if node.Key == c.served.Key {
			list = &first
		}
		*list = slices.Insert(*list, int(c.options.Random(int64(len(*list)+1))), i)
	}
	return slices.Concat(first, middle, last, deniers)
}
