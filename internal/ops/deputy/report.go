package deputy

import (
	"fmt"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/succession"
)

// A Report is what a deputy tells the operator, as part of the witness's status.
type Report struct {
	Proposal *Proposal `json:"proposal,omitempty"`
	Consent  *Consent  `json:"consent,omitempty"` // nil unless the operator has given standing consent
	// Application says why the authority does not have the witness's newest application, or is empty.
	Application string `json:"application_trouble,omitempty"`
}

// Consent is the state of standing consent.
type Consent struct {
	Reviewed  uint64 `json:"reviewed"`            // the generation of the roster
	Suspended string `json:"suspended,omitempty"` // why, if it is
}

// A State is how far a witness has got with a proposed roster.
type State string

// The states.
const (
	Unread            State = "unread"              // its file has not come yet
	NotAsked          State = "not_asked"           // the roster in office does not list this witness
	Wanted            State = "approval_wanted"     // the operator must decide
	Objected          State = "objected"            // the operator has
	Waiting           State = "consent_waits"       // standing consent covers it
	ApprovedByHand    State = "approved_by_hand"    // and the authority has that
	ApprovedByConsent State = "approved_by_consent" // likewise
)

// A Proposal is a roster that the authority has proposed. All but State is zero while that is [Unread].
type Proposal struct {
	State      State  `json:"state"`
	ID         string `json:"id,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	Changes    string `json:"changes,omitempty"` // in one line
	// Why is the reason why standing consent does not cover it, or has not approved it though the wait is over.
	Why        string        `json:"why,omitempty"`
	ApprovesIn time.Duration `json:"approves_in_ns,omitempty"`
}

// Is reports whether there is a proposal in that state.
func (p *Proposal) Is(state State) bool { return p != nil && p.State == state }

// Describe says in one line what next would change. Each of its lists has at most so many names.
func Describe(present, next *cosign.Roster, namesShown int) string {
	var added, changed, removed, parts []string
	for _, l := range succession.NewLines(present, next) {
		if _, known := present.Index(l.Name); known {
			changed = append(changed, l.Name)
		} else {
			added = append(added, l.Name)
		}
	}
	for _, w := range present.Witnesses {
		if _, stays := next.Index(w.Name); !stays {
			removed = append(removed, w.Name)
		}
	}
	list := func(verb string, names []string) {
		if len(names) > namesShown {
			names = append(names[:namesShown], fmt.Sprint("and ", len(names)-namesShown, " more"))
		}
		if len(names) > 0 {
			parts = append(parts, verb+" "+strings.Join(names, ", "))
		}
	}
	if closing := succession.DescribeClosing(present, next); closing != "" {
		parts = append(parts, closing)
	}
	if next.Authority != present.Authority {
		parts = append(parts, "CHANGES THE AUTHORITY'S KEY")
	}
	list("adds", added)
	list("removes", removed)
	list("has new lines for", changed)
	parts = append(parts, fmt.Sprintf("needs %d of %d signatures (now %d of %d)", next.Threshold, len(next.Witnesses), present.Threshold, len(present.Witnesses)))
	return strings.Join(parts, "; ")
}
