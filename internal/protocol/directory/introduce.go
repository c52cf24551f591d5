package directory

import (
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A newcomer of the next roster says hello to the replicas that it knows. One that was added later must hear
// it too, or could never hand over. So it asks the others to introduce it, whoever leads.

const introduceEvery = 10 * time.Second

type introductions struct {
	seekAt     time.Time               // when this replica next looks whether it knows enough of the next roster; zero while there is none
	introduced map[core.Peer]time.Time // when another was last introduced
}

// seekNewcomers needs no timer of its own, for a replica wakes several times a second.
func (s *Server) seekNewcomers() {
	now := s.env.Clock.Now()
	switch {
	case s.next == nil:
		s.seekAt = time.Time{}
	case s.seekAt.IsZero():
		s.seekAt = now.Add(introduceEvery)
	case !now.Before(s.seekAt):
		s.seekAt = now.Add(introduceEvery)
		if len(s.replicas) > 0 && (s.Ready(s.next) < s.next.Threshold || s.lacksNewcomer(now)) {
			s.env.Net.Send(new(wire.Rally), s.replicas...)
		}
	}
}

// lacksNewcomer reports whether one has not been heard. Once the replicas that it knows are gone, nobody could reach it.
func (s *Server) lacksNewcomer(now time.Time) bool {
	return slices.ContainsFunc(witnessesOf(s.next), func(p core.Peer) bool {
		e := s.byPeer[p]
		return e.Index < 0 && !e.heardLately(now)
	})
}

func (s *Server) introduce(replica core.Peer) {
	now := s.env.Clock.Now()
	maps.DeleteFunc(s.introduced, func(_ core.Peer, at time.Time) bool { return now.Sub(at) >= introduceEvery/2 })
	if _, lately := s.introduced[replica]; lately || s.next == nil {
		return
	}
	s.introduced[replica] = now
	var to []core.Peer
	for i := range s.next.Witnesses {
		if e := s.byPeer[core.Witness(s.next, i)]; e.Index < 0 && e.heardLately(now) {
			to = append(to, e.Peer)
		}
	}
	s.pacer.Send(&wire.Rally{Replica: string(replica)}, to...)
}
