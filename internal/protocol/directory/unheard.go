package directory

import (
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A witness in office that was away when a replica was added, or has restarted since, does not know it. So each
// replica, leader or not, tells the others every [introduceEvery] whom it does not hear, and they introduce it to
// those whom they do hear. A dead witness is sent nothing, and a liar one packet each time.

// firstSearchAfter is the longest gap between two hellos. Until then, a replica that has just started
// may not have heard even a witness that knows it.
const firstSearchAfter = helloEvery * 5 / 4

type search struct {
	searchAt    time.Time               // when this replica next looks for witnesses that it does not hear
	searchedFor map[core.Peer]time.Time // when another's list was last acted on
}

// seekUnheard needs no timer of its own, for a replica wakes several times a second.
func (s *Server) seekUnheard() {
	now := s.env.Clock.Now()
	if now.Before(s.searchAt) {
		return
	}
	s.searchAt = now.Add(introduceEvery)
	unheard := cosign.NewSet(len(s.entries))
	for i, e := range s.entries {
		if !e.heardLately(now) {
			unheard.Add(i)
		}
	}
	if len(s.replicas) > 0 && unheard.Count() > 0 {
		s.env.Net.Send(&wire.Unheard{Generation: s.roster.Generation, Witnesses: unheard}, s.replicas...)
	}
}

// onUnheard introduces only a member, and only once for requests that have piled up.
func (s *Server) onUnheard(replica core.Peer, m *wire.Unheard) {
	now := s.env.Clock.Now()
	maps.DeleteFunc(s.searchedFor, func(_ core.Peer, at time.Time) bool { return now.Sub(at) >= introduceEvery/2 })
	if _, lately := s.searchedFor[replica]; lately || m.Generation != s.roster.Generation || !slices.Contains(s.replicas, replica) {
		return
	}
	s.searchedFor[replica] = now
	var to []core.Peer
	for i, e := range s.entries {
		if m.Witnesses.Has(i) && e.heardLately(now) {
			to = append(to, e.Peer)
		}
	}
	s.pacer.Send(&wire.Rally{Replica: string(replica)}, to...)
}
