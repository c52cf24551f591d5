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
// takes office. A quarter may lie. So over a quarter must have it, or else all that may keep it: those not yet heard too.
func (s *Server) Heirs(roster *cosign.Roster, upTo uint64) (have, needed int) {
	for i := range roster.Witnesses {
		switch e := s.byPeer[core.Witness(roster, i)]; {
		case e == nil || e.heard.IsZero():
			needed++
		case e.keepsAll:
			if needed++; e.wholeTo >= upTo {
				have++
			}
		}
	}
	if upTo == 0 { // the log has no history yet
		return have, 0
	}
	return have, min(needed, len(roster.Witnesses)/4+1)
}
