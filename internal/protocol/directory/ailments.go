package directory

import (
	"fmt"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// An Ailment is why a witness would not sign now, as far as a replica can tell.
type Ailment struct {
	Witness string `json:"witness"`
	// Proposed says that it is about the witness's line in the proposed roster, and not about one in office.
	Proposed bool   `json:"proposed,omitempty"`
	Why      string `json:"why"`
	Address  string `json:"address,omitempty"` // that it has last announced
}

// Ailments lists the witnesses in office that are not expected to sign, and then the new lines of the next roster that are not ready.
// isAbsent reports whether a witness has left the leader's last question unanswered. While the log stands still, no round ends to show that.
func (s *Server) Ailments(isAbsent func(index int) bool) (all []Ailment) {
	now := s.env.Clock.Now()
	for _, e := range s.entries {
		if !e.Expected(now) || s.leading && isAbsent(e.Index) && e.silence(now, freshFor) != "" {
			all = append(all, Ailment{string(e.Peer), false, e.ailment(now), e.Contact.Address})
		}
	}
	if s.next == nil {
		return all
	}
	for i := range s.next.Witnesses {
		e := s.byPeer[core.Witness(s.next, i)]
		_, isInOffice := s.next.SameLine(i, s.roster)
		isReady := e.heardLately(now) && s.wouldSign(e, &s.next.Witnesses[i], now)
		if !isInOffice && !isReady {
			all = append(all, Ailment{string(e.Peer), true, e.hindrance(now), e.Contact.Address})
		}
	}
	return all
}

// silence says for how long the witness has said nothing, if that is longer than usual.
func (e *Entry) silence(now time.Time, usual time.Duration) string {
	since := min(now.Sub(e.heard), now.Sub(e.answered))
	switch {
	case e.Contact.Address == "":
		return "the leader has not heard from it"
	case since > usual:
		return fmt.Sprint("it has been silent for ", since.Round(time.Second))
	}
	return ""
}

func (e *Entry) ailment(now time.Time) string {
	// One that says that it cannot sign still gets proposals, and so says hello rarely.
	usual := longSilence
	if !e.able {
		usual = forgottenAfter
	}
	switch silence := e.silence(now, usual); {
	case silence != "":
		return silence
	case e.deaf:
		return "the leader's packets do not reach it"
	case !e.able:
		return "it says that it cannot sign"
	}
	return "it says hello, but its signatures do not arrive"
}

// hindrance is for a line that is not in office yet.
func (e *Entry) hindrance(now time.Time) string {
	switch silence := e.silence(now, freshFor); {
	case e.Index >= 0 && e.Expected(now):
		return "it has not been restarted with its new keys"
	case silence != "":
		return silence
	case e.keyless.boot == e.boot && e.keyless.clockIsOff:
		return "its clock is off"
	}
	return "it has not caught up, or could not sign"
}
