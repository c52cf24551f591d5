package directory

import (
	"slices"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const maxVisits = 32

// A visit is to a witness whose address is needed for one question.
type visit struct {
	peer    core.Peer
	located bool // the transport has its address
}

// Visit asks a replica, once, where up to [wire.MaxWhere] peers are. Their addresses stay out of the book, and
// the lookup is not urgent. So a witness can go round the whole roster, and lose no address that a round needs.
func (c *Client) Visit(peers ...core.Peer) {
	var names []string
	for _, p := range peers[:min(len(peers), wire.MaxWhere)] {
		names = append(names, string(p))
		if c.visitTo(p) == nil {
			c.visits = append(c.visits[max(0, len(c.visits)+1-maxVisits):], visit{peer: p})
		}
	}
	c.env.Net.Send(&wire.Where{Names: names}, c.nextReplica())
}

// CanVisit reports whether p, who was lately given to [Client.Visit], can be sent to.
func (c *Client) CanVisit(p core.Peer) bool {
	v := c.visitTo(p)
	return c.Known(p) || v != nil && v.located
}

func (c *Client) visitTo(p core.Peer) *visit {
	if i := slices.IndexFunc(c.visits, func(v visit) bool { return v.peer == p }); i >= 0 {
		return &c.visits[i]
	}
	return nil
}
