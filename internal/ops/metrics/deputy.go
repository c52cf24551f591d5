package metrics

import "halden.example/halden/internal/ops/deputy"

// Deputy writes what a witness's operator is to know of rosters.
func (m Sheet) Deputy(r deputy.Report) {
	flag(m, "witness_approval_wanted", "1 while a roster is proposed, and the operator has neither approved it nor objected.", r.Proposal.Is(deputy.Wanted))
	flag(m, "witness_consent_waiting", "1 while standing consent covers the proposed roster, and has not approved it yet.", r.Proposal.Is(deputy.Waiting))
	flag(m, "witness_consent_in_force", "1 while the operator's standing consent is given, and not suspended.", r.Consent != nil && r.Consent.Suspended == "")
}
