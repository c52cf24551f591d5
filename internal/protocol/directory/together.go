package directory

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// A ReadinessCheck finds out whether a threshold of one roster have been ready at once. [Server.Ready] cannot
// tell, since it counts a witness for seconds after its death. Those that are heard both before and after one moment ran at that moment.
type ReadinessCheck struct {
	at    time.Time
	ready []int // those that were then, and have been ever since
}

// RanTogether goes on with a readiness check, and reports whether it has succeeded. It must be called several times a second.
func (s *Server) RanTogether(m *ReadinessCheck, roster *cosign.Roster) bool {
	now, again := s.env.Clock.Now(), 0
	if len(m.ready) < roster.Threshold {
		m.at, m.ready = now, m.ready[:0]
		for i := range roster.Witnesses {
			m.ready = append(m.ready, i)
		}
	}
	m.ready = slices.DeleteFunc(m.ready, func(i int) bool {
		e := s.byPeer[core.Witness(roster, i)]
		if e == nil || !e.heardLately(now) || !s.wouldSign(e, &roster.Witnesses[i], now) {
			return true
		}
		if e.heard.After(m.at) || e.answered.After(m.at) {
			again++
		}
		return false
	})
	return again >= roster.Threshold
}
