package status

import (
	"time"

	"halden.example/halden/internal/ops/deputy"
)

// deputy says what a witness's operator is to know of rosters.
func (s *Summary) deputy(r deputy.Report) {
	if c := r.Consent; c != nil && c.Suspended == "" {
		s.line("consent", "standing, since your review of roster %d", c.Reviewed)
	} else if c != nil {
		s.line("consent", "suspended: %s", c.Suspended)
	}
	s.troubleIf(r.Application != "", "The authority does not have this witness's application: %s.", r.Application)
	p := r.Proposal
	if p == nil {
		return
	}
	if p.State == deputy.Unread {
		s.line("proposed", "a roster that the witness has yet to fetch")
		return
	}
	s.line("proposed", "roster %d, with the id %s", p.Generation, p.ID)
	s.line("", "it %s", p.Changes)
	switch p.State {
	case deputy.Wanted:
		s.troubleIf(true, `Your approval of roster %d is wanted, since %s. Read "halden roster proposal", and then approve or object.`, p.Generation, p.Why)
	case deputy.Waiting:
		s.line("", `standing consent approves it in %v, unless you run "halden roster object"`, p.ApprovesIn.Round(time.Second))
		s.troubleIf(p.Why != "", "The witness cannot send its approval: %s.", p.Why)
	case deputy.Objected:
		s.line("", "you have objected to it")
	case deputy.ApprovedByHand:
		s.line("", "you have approved it")
	case deputy.ApprovedByConsent:
		s.line("", "standing consent has approved it")
	}
}
