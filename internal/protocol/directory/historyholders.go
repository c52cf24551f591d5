package directory

import (
	"cmp"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/share"
)

// SetHistory says up to which number the witness has the whole log, and whether it will keep that.
// One that has thinned has only its share. A replica that knows of no shares takes it to be still fetching, and waits.
func (c *Client) SetHistory(wholeTo uint64, keepsAll, thinned bool) {
	c.hello.WholeTo = wholeTo
	c.hello.ShareTo = 0
	c.hello.KeepsAll = keepsAll
	if keepsAll && thinned {
		c.hello.WholeTo, c.hello.ShareTo = 0, wholeTo
	}
}

// HistoryHolders counts the witnesses of roster that say they keep the whole log up to a number, and how many must before it
// takes office. A quarter may lie. So over a quarter must have it, or else all that may keep it: those not yet heard too.
// Where witnesses have thinned, it is enough that their shares are whole.
func (s *Server) HistoryHolders(roster *cosign.Roster, upTo uint64) (have, needed int) {
	for _, p := range witnessesOf(roster) {
		switch e := s.byPeer[p]; {
		case e == nil || e.heard.IsZero():
			needed++
		case e.keepsAll:
			needed++
			if e.wholeTo >= upTo {
				have++
			}
		}
	}
	if upTo == 0 { // the log has no history yet
		return have, 0
	}
	needed = min(needed, len(roster.Witnesses)/4+1)
	if have < needed && s.sharesAreWhole(roster, upTo) {
		return have, have
	}
	return have, needed
}

// witnessesOf lists a roster without the line that closes the log, behind which no witness runs.
func witnessesOf(roster *cosign.Roster) (all []core.Peer) {
	for _, w := range roster.Witnesses {
		if cosign.ClosingTime(w.Name).IsZero() {
			all = append(all, core.Peer(w.Name))
		}
	}
	return all
}

// sharesAreWhole reports whether some witness of next has thinned, and each class of statements is with over half of those that should have it.
// They go by the roster in office, which is the only one that they know. A class that only retiring witnesses keep is with nobody.
func (s *Server) sharesAreWhole(next *cosign.Roster, upTo uint64) bool {
	var entries []*Entry
	for _, peer := range witnessesOf(next) {
		entries = append(entries, cmp.Or(s.byPeer[peer], &Entry{Peer: peer}))
	}
	if !slices.ContainsFunc(entries, func(e *Entry) bool { return e.shareTo > 0 }) {
		return false
	}
	var lead [share.Classes]int // of the holders that have it over those that lack it
	for _, e := range entries {
		if !e.heard.IsZero() && !e.keepsAll {
			continue
		}
		vote := -1
		if max(e.wholeTo, e.shareTo) >= upTo {
			vote = 1
		}
		for class, held := range s.shares.of(s.roster, e.Peer) {
			if held {
				lead[class] += vote
			}
		}
	}
	return slices.Min(lead[:]) > 0
}

// shares remembers the shares under one roster.
type shares struct {
	roster *cosign.Roster
	table  *share.Table               // of that roster
	byPeer map[core.Peer]*share.Share // those that have been asked for
}

func (s *shares) of(roster *cosign.Roster, witness core.Peer) *share.Share {
	if s.roster != roster {
		*s = shares{roster, share.NewTable(roster), map[core.Peer]*share.Share{}}
	}
	if s.byPeer[witness] == nil {
		s.byPeer[witness] = s.table.Of(string(witness))
	}
	return s.byPeer[witness]
}
