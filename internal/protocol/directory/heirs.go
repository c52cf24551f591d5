package directory

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// historyAfter is the age at which a statement counts as history. It allows for 25 s between
// two hellos, and for the seconds in which a witness fills a fresh hole.
const historyAfter = time.Minute

// SetHistory says up to which number the witness has the whole log, and whether it will keep that.
func (c *Client) SetHistory(wholeTo uint64, keepsAll bool) {
	c.hello.WholeTo, c.hello.KeepsAll = wholeTo, keepsAll
}

// Heirs counts the witnesses of roster that say they keep the log's whole history, and how many must before it
// takes office. A quarter may lie. So over a quarter must have it, but none unless over a quarter are fetching it.
func (s *Server) Heirs(roster *cosign.Roster) (have, needed int) {
	fetching, liars := 0, len(roster.Witnesses)/4
	for i := range roster.Witnesses {
		switch e := s.byPeer[core.Witness(roster, i)]; {
		case e == nil || !e.keepsAll:
		case e.wholeTo >= s.history:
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
