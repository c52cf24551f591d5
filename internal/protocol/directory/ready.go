package directory

import (
	"bytes"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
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

// keyless is a witness's word that the roster in office lists none of its keys.
type keyless struct {
	boot       uint64    // of the witness, when it said so
	heard      time.Time // when that was
	clockIsOff bool      // by over [maxClockOffset] from this replica's
}

func (s *Server) onKeyless(e *Entry, m *wire.Keyless) {
	offset := s.env.Clock.Wall().Sub(time.UnixMilli(m.Wall))
	e.keyless = keyless{m.Boot, s.env.Clock.Now(), offset.Abs() > maxClockOffset}
}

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
	justSaid, ofThisBoot := now.Sub(e.heard) < freshFor, e.keyless.boot == e.boot
	// One without a key in office cannot be able yet, and names no head if anything else is wrong.
	waits := justSaid && e.caughtUp && !(ofThisBoot && e.keyless.clockIsOff)
	if e.Index < 0 {
		return waits // it could not have been heard without its key
	}
	if !listing.TransportKey.Equal(s.roster.Witnesses[e.Index].TransportKey) {
		if !bytes.Equal(e.nextKey, listing.TransportKey) {
			return false
		}
		if !e.able && ofThisBoot && now.Sub(e.keyless.heard) < freshFor {
			return waits
		}
	}
	if !s.leading {
		return e.Expected(now) // a standby sees no rounds, and hands nothing over
	}
	signedLast := e.Missed == 0 && !e.answered.IsZero() // which may be long ago, if rounds are far apart
	return e.Expected(now) && (now.Sub(e.answered) < freshFor || signedLast && justSaid)
}
