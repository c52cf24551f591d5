package directory

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// SetHistory says up to which number the witness has the whole log, and whether it will keep that.
func (c *Client) SetHistory(wholeTo uint64, keepsAll bool) {
	c.hello.WholeTo, c.hello.KeepsAll = wholeTo, keepsAll
}

// Heirs counts the witnesses of roster that say they keep the whole log up to a number, and how many must before it
// takes office. A quarter may lie. So over a quarter must have it, but none unless over a quarter are fetching it.
func (s *Server) Heirs(roster *cosign.Roster, upTo uint64) (have, needed int) {
	fetching, liars := 0, len(roster.Witnesses)/4
	for i := range roster.Witnesses {
		switch e := s.byPeer[core.Witness(roster, i)]; {
		case e == nil || !e.keepsAll:
		case e.wholeTo >= upTo:
			have++
		default:
			fetching++
		}
	}
	if fetching <= liars {
		return have, 0
	}
	return have, liars + 1
}
