package witness

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
)

// This file is the start-up rules. An old disk looks intact, so at every start
// the witness assumes that it has forgotten signatures, and asks its peers what
// those could have been. Like the signing rules, these only look.

const (
	// firstSample is the least number of peers that a starting witness asks.
	firstSample = 32

	// sitOutMargin is how long after its start the certificate that a witness
	// with an empty disk waits for must be stamped. Half of it is for how far a
	// stamp may be ahead of its signers' clocks, and half for those clocks.
	sitOutMargin = 2 * cosign.Freshness
)

// A recollection is all that the start-up rules may know, besides a request.
type recollection struct {
	sampled  bool // enough of the sample has answered
	reported reports
}

// reports lists, by number, the statements that the authority stamped and a
// sampled peer reported, less those since found to hide a change.
type reports map[uint64][]cosign.Hash

// startRules returns why the witness may not sign yet, or "".
func startRules(r *request, m *recollection) Refusal {
	return cmp.Or(
		caughtUp(r),
		heardFromSample(m),
		notSittingOut(r),
		adoptsReported(r, m),
		noConflictingReports(r, m),
	)
}

// The witness first catches up with every certificate that it has heard of, and
// with what its own ledger once held.
func caughtUp(r *request) Refusal {
	return when(r.head.Number < max(r.published, r.record.Settled), CatchingUp)
}

// It asks a random sample of its peers what they have signed, and waits...
func heardFromSample(m *recollection) Refusal {
	return when(!m.sampled, Starting)
}

// ...until two thirds of the sample have answered, so that quick liars cannot
// fill it. A roster that can publish with fewer of its witnesses than that needs
// only its own share, or a restart could stop a log that has its threshold.
func sampleSuffices(roster *cosign.Roster, size, answered int) bool {
	peers := len(roster.Witnesses) - 1
	return size >= min(firstSample, peers) &&
		(3*answered >= 2*size || answered*peers >= size*(roster.Threshold-1))
}

// It adopts what they report: the statement may be one that it signed itself.
func adoptsReported(r *request, m *recollection) Refusal {
	for _, c := range r.branch {
		if reported := m.reported[c.number()]; len(reported) > 0 && !slices.Contains(reported, c.Stamp.Statement) {
			return AdoptedAnother
		}
	}
	return ""
}

// At a number with conflicting answers it signs nothing.
func noConflictingReports(r *request, m *recollection) Refusal {
	for _, c := range r.branch {
		if len(m.reported[c.number()]) > 1 {
			return Disputed
		}
	}
	return ""
}

// With an empty disk, or a damaged one, the witness also sits out...
func emptyDiskRecord() *record {
	return newRecord(standing{SittingOut: true})
}

// ...until a certificate is stamped well after its start. It takes the later of
// that start by its own clock and by its peers'...
func stampedAfterStart(c *cosign.Certificate, byOwnClock, byPeers time.Time) bool {
	stamped := time.UnixMilli(c.Time)
	return stamped.Sub(byOwnClock) > sitOutMargin && stamped.Sub(byPeers) > sitOutMargin
}

// ...and then signs only numbers more than two windows past it. By rule 4, a
// certificate made after its start is at most one window behind any made before,
// and it cannot have signed more than one window past those.
func barredAfter(c *cosign.Certificate) uint64 {
	return c.Number + 2*cosign.Window
}

// That goes for the whole branch, so it is the head that must have got there.
func notSittingOut(r *request) Refusal {
	return when(r.record.SittingOut || r.head.Number < r.record.Barred, SittingOut)
}
