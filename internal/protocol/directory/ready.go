package directory

import (
	"bytes"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// There is no way back from a handover. So a witness is ready for one only if it has just shown that
// it would sign under the next roster: by signing, or by a hello in which nothing speaks against it.

const (
	// freshFor is how long either counts. A witness that gets no proposals says hello after every
	// [longSilence], and then each second until it is welcomed.
	freshFor = 2*longSilence + helloRetry

	// maxClockOffset leaves a stamp a second for its way.
	maxClockOffset = cosign.Freshness - time.Second
)

// Ready counts the witnesses of roster that would sign if it took office now.
func (s *Server) Ready(roster *cosign.Roster) (n int) {
	now := s.env.Clock.Now()
	for i := range roster.Witnesses {
		if e := s.byPeer[core.Witness(roster, i)]; e != nil && e.heardLately(now) && s.wouldSign(e, &roster.Witnesses[i], now) {
			n++
		}
	}
	return n
}

func (s *Server) wouldSign(e *Entry, listing *cosign.Witness, now time.Time) bool {
	justSaid := now.Sub(e.heard) < freshFor && !e.clockIsOff
	// A newcomer could not have been heard without its key.
	holdsNewKey := e.Index < 0 || bytes.Equal(e.nextKey, listing.TransportKey)
	switch {
	case !holdsNewKey && !listing.TransportKey.Equal(s.roster.Witnesses[e.Index].TransportKey):
		return false
	case e.Index < 0 || e.keyless: // it cannot be able yet, and names no head if anything else is wrong
		return holdsNewKey && e.caughtUp && justSaid
	case !s.leading: // a standby sees no rounds, and hands nothing over
		return e.Expected(now) && !e.clockIsOff
	}
	return e.Expected(now) && (justSaid || now.Sub(e.answered) < freshFor)
}
