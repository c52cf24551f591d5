package witness

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
)

// This file is the start-up rules. An old disk looks intact, so at every start
// the witness assumes that it has forgotten signatures, and asks its peers what
// those could have been. Like the signing rules, these only look.

const (
	// firstSample is the least number of peers that a starting witness asks.
	firstSample = 32

	// sitOutMargin is how long after its start the certificate that a witness
	// with an empty disk waits for must be stamped. A stamp may be 5 s ahead of its
	// signers' clocks, those 5 s ahead of the true time, and the clock that dates the
	// start 5 s behind it.
	sitOutMargin = 3 * cosign.Freshness

	// firstDrawError is the chance that the first draw of a roll call is complete although fewer than a threshold
	// of the book's addresses are true. Each later draw has half the chance of the last, so all have under 1 in 32,768.
	firstDrawError = 1.0 / (1 << 16)
)

// startupFacts is all that the start-up rules may know, besides a request.
type startupFacts struct {
	sampled  *cosign.Roster // of which enough of a sample has answered, or nil
	reported reports        // what the sample has signed past the head
	called   *cosign.Roster // of which the roll call is complete, or nil
}

// reports lists, by number, the statements that the authority stamped and a
// sampled peer reported, less those since found to hide a change.
type reports map[uint64][]cosign.Hash

// startRules returns why the witness may not sign yet, or "".
func startRules(r *request, m *startupFacts) Refusal {
	return cmp.Or(
		caughtUp(r),
		heardFromSample(r, m),
		knowsAThreshold(r, m),
		notSittingOut(r),
		announced(r),
		adoptsReported(r, m),
		noConflictingReports(r, m),
	)
}

// The witness first catches up with every certificate that it has heard of, and
// with what its own ledger once held.
func caughtUp(r *request) Refusal {
	return when(r.head.Number < max(r.published, r.record.Settled), CatchingUp)
}

// It asks a random sample of its peers what they have signed. They must be of the roster
// in office, for one that has retired knows of nothing since. It waits...
func heardFromSample(r *request, m *startupFacts) Refusal {
	return when(m.sampled == nil || m.sampled.ID() != r.head.Roster.ID() || r.record.inDoubt(), Starting)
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
func adoptsReported(r *request, m *startupFacts) Refusal {
	for _, c := range r.branch {
		if reported := m.reported[c.Number()]; len(reported) > 0 && !slices.Contains(reported, c.Stamp.Statement) {
			return AdoptedAnother
		}
	}
	return ""
}

// At a number with conflicting answers it signs nothing.
func noConflictingReports(r *request, m *startupFacts) Refusal {
	for _, c := range r.branch {
		if len(m.reported[c.Number()]) > 1 {
			return Disputed
		}
	}
	return ""
}

// It has the addresses of a threshold of the roster in office, itself included. Any two thresholds share
// an honest witness. So the authority cannot keep those who sign rivals apart by keeping back addresses.
func knowsAThreshold(r *request, m *startupFacts) Refusal {
	return when(m.called == nil || m.called.ID() != r.head.Roster.ID(), Starting)
}

// It believes that once it has so many, each signed by its owner, or a book of them and the signatures of a random draw...
func rollCallSuffices(roster *cosign.Roster, known int, drawIsSigned bool) bool {
	return known >= roster.Threshold-1 || drawIsSigned
}

// ...that is so large that, with even one true address too few in the book, it would hardly be complete.
func drawSize(roster *cosign.Roster, among, earlierDraws int) (size int) {
	tooFew := roster.Threshold - 2
	for chance := 1.0; size <= tooFew && chance >= math.Ldexp(firstDrawError, -earlierDraws); size++ {
		chance *= float64(tooFew-size) / float64(among-size)
	}
	return size
}

// Every piece leaves a vote in the record first. So a certificate that lists the witness, at a
// number that the record has not dealt with, must match a vote. If not, the disk is an old one.
func provesForgetting(c *cosign.Certificate, r *record) bool {
	v := r.voted[c.Number]
	return c.Number > max(r.Settled, r.Barred, r.Excused) && (v == nil || v.Stamp.Root != c.Root)
}

// Files may be old too, though nothing proves it, unless their mark shows that they are no copy. trustrules.go has the details.
func mayBeOld(files disk.Origin) bool {
	return files != disk.Original
}

// A record that takes another's place first tells the roster...
func announced(r *request) Refusal {
	return when(r.record.owner.Unannounced, Starting)
}

// ...until a threshold keep its notice, itself included.
func announcementSuffices(roster *cosign.Roster, keepers int) bool {
	return keepers >= roster.Threshold-1
}

// With a disk that is empty, damaged, or may be old, the witness also sits out...
func emptyDiskRecord() *record {
	return newRecord(recordHeader{SittingOut: true})
}

// ...until a certificate is stamped well after its start. It takes the later of
// that start by its own clock and by its peers'...
func stampedAfterStart(c *cosign.Certificate, byOwnClock, byPeers time.Time) bool {
	stamped := time.UnixMilli(c.Time)
	return stamped.Sub(byOwnClock) > sitOutMargin && stamped.Sub(byPeers) > sitOutMargin
}

// ...and then signs only numbers more than two windows past it. Any two certificates
// of one roster share an honest signer. So by rule 4, one made after the start is at
// most a window behind any made before, and the witness cannot have signed more than
// a window past those.
func barredAfter(c *cosign.Certificate) uint64 {
	return c.Number + 2*cosign.Window
}

// Two rosters need share no honest signer, so a certificate says nothing of how far
// a later roster has gone. If the log is handed over before the head has reached the
// bar, the witness sits out again, for a certificate of the new roster.
func barIsVoid(barredBy uint64, inOffice *cosign.Roster) bool {
	return barredBy != 0 && barredBy != inOffice.Generation
}

// The bar goes for the whole branch, so it is the head that must have reached it.
func notSittingOut(r *request) Refusal {
	s := &r.record.recordHeader
	return when(s.SittingOut || barIsVoid(s.BarredBy, r.head.Roster) || r.head.Number < s.Barred, SittingOut)
}
