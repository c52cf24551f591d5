package liar

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/lab/strategy"
)

// survey works out who is in the gang, and twice a second who holds which post.
func (s *schemer) survey(now time.Time, roster *cosign.Roster) {
	if s.alliesAsOf != s.obeyed {
		s.alliesAsOf, s.allies, s.allyIndices = s.obeyed, map[core.Peer]bool{s.env.Self: true}, nil
		for _, i := range slices.Sorted(slices.Values(s.obeyed.Accomplices)) {
			if i < len(roster.Witnesses) {
				s.allies[core.Witness(roster, i)], s.allyIndices = true, append(s.allyIndices, i)
			}
		}
	}
	if now.Sub(s.surveyedAt) < time.Second/2 {
		return
	}
	s.surveyedAt, s.postsHeld, s.honestRelays = now, 0, s.honestRelays[:0]
	for _, p := range s.gang.relays {
		switch {
		case !s.gang.isRelay(p, s.date()):
		case s.allies[p]:
			s.postsHeld++
		default:
			s.honestRelays = append(s.honestRelays, p)
		}
	}
}

// has reports whether p has a role. Until the gang has seen a proposal from a
// replica, each is taken for the leader.
func (s *schemer) has(role strategy.Role, p core.Peer) bool {
	switch role {
	case strategy.Replicas:
		return p.IsReplica()
	case strategy.Leader:
		return p.IsReplica() && (p == s.gang.leader || s.gang.leader == "")
	case strategy.Standbys:
		return p.IsReplica() && p != s.gang.leader
	case strategy.Witnesses:
		return !p.IsReplica()
	case strategy.Relays:
		return s.gang.isRelay(p, s.date())
	case strategy.Members:
		return !p.IsReplica() && !s.gang.isRelay(p, s.date())
	case strategy.Victim:
		return len(s.honestRelays) > 0 && p == s.honestRelays[0]
	}
	return true
}

// aim draws an honest node of that role, if the gang knows where one is.
func (s *schemer) aim(role strategy.Role) (core.Peer, bool) {
	from := s.gang.located
	switch role {
	case strategy.Replicas, strategy.Leader, strategy.Standbys:
		from = s.replicas
	case strategy.Relays:
		from = s.honestRelays
	case strategy.Victim:
		from = s.honestRelays[:min(1, len(s.honestRelays))]
	case strategy.All:
		if s.env.Rand.IntN(4) == 0 {
			from = s.replicas
		}
	}
	if len(from) == 0 {
		return "", false
	}
	first := s.env.Rand.IntN(len(from))
	for i := range from {
		p := from[(first+i)%len(from)]
		if s.allies[p] || !s.has(role, p) {
			continue
		}
		if address := s.gang.address[p]; address != "" && !s.introduced[p] && s.located[p] == "" {
			s.introduced[p] = true
			s.env.Net.Locate(p, address)
		}
		return p, true
	}
	return "", false
}
