package witness

import (
	"cmp"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness/candidates"
	"halden.example/halden/internal/store/ledger"
)

// This file is the signing rules, in the order and the words of the design. They
// only look, and change nothing. What a witness that has just started must
// observe besides is in startrules.go.

// A request is all that the rules may know about a request to sign.
type request struct {
	stamp *cosign.Stamp // what a piece would sign
	// branch leads from the certified head to the stamp's statement, inclusive. A
	// piece signs the root of the log, and so every statement of the branch.
	branch []*candidates.Candidate

	wall      time.Time   // this witness's clock
	head      *ledger.Tip // the newest certified statement that the witness holds
	published uint64      // the number of the newest certificate that it has verified
	record    *record     // what it has signed so far
}

func (r *request) handsOver() bool {
	return len(r.branch) > 0 && r.branch[len(r.branch)-1].Parsed.Handover != nil
}

// signingRules returns why the witness may not sign, or "". The first half of
// rule 1 is checked before anything else looks at a proposal, and the second
// half of rule 5 by [Witness.sign], which is the only way to a signature.
func signingRules(r *request) Refusal {
	return cmp.Or(
		stampIsFresh(r),
		notPublished(r),
		extendsChain(r),
		changesGiveSnapshot(r),
		wellFormed(r),
		notFarAhead(r),
		notFarBehind(r),
		noOtherStatement(r),
		rosterInOffice(r),
		handoverOnHead(r),
	)
}

// Rule 1: the authority signed statement and stamp...
func authoritySigned(c core.Crypto, roster *cosign.Roster, stamp *cosign.Stamp, statement []byte) bool {
	return cosign.LeafHash(statement) == stamp.Statement && c.CheckStamp(roster, stamp) == nil
}

// ...and the stamp is within 5 s of the witness's own clock.
func stampIsFresh(r *request) Refusal {
	return when(r.wall.Sub(time.UnixMilli(r.stamp.Time)).Abs() > cosign.Freshness, Stale)
}

// Rule 2: the statement extends the witness's chain, or is already on it...
func extendsChain(r *request) Refusal {
	for _, c := range r.branch {
		if c.Fault != nil && !c.HidesChange() && !c.TooManyEdits() {
			return Fork
		}
	}
	return ""
}

// ...and is not known to be published, or an old snapshot could pass as fresh.
func notPublished(r *request) Refusal {
	return when(r.stamp.Number <= r.published, AlreadyPublished)
}

// Rule 3: the changes, applied to the witness's own copy, give the snapshot that
// the statement names...
func changesGiveSnapshot(r *request) Refusal {
	for _, c := range r.branch {
		if c.HidesChange() {
			return HiddenChange
		}
	}
	return ""
}

// ...and that snapshot and those changes keep the form and the bounds of the
// specification. A certified statement is followed whatever it holds, so that one
// which repairs it can be signed.
func wellFormed(r *request) Refusal {
	for _, c := range r.branch {
		if c.TooManyEdits() || c.Tip != nil && c.Tip.Snapshot.CheckWithin(c.Parsed.Limit) != nil {
			return Malformed
		}
	}
	return ""
}

// Rule 4: the number is at most one window past the newest certificate that the
// witness has verified...
func notFarAhead(r *request) Refusal {
	return when(r.stamp.Number > r.published+cosign.Window, FarAhead)
}

// ...and at most that far behind the highest that it has signed.
func notFarBehind(r *request) Refusal {
	return when(r.stamp.Number+cosign.Window < r.record.highest, FarBehind)
}

// Rule 5: the witness has signed no other statement at that number, nor at any
// number that the statement builds on.
func noOtherStatement(r *request) Refusal {
	for _, c := range r.branch {
		if v := r.record.voted[c.Number()]; v != nil && v.Stamp.Statement != c.Stamp.Statement {
			return SignedAnother
		}
	}
	return ""
}

// At a handover, the old roster signs nothing later, and the new one nothing
// before the witness has verified the handover's certificate.
func rosterInOffice(r *request) Refusal {
	return when(r.stamp.Roster != r.head.Roster.ID(), OtherRoster)
}

// A handover is signed only right after the certified head, which [Witness.sign] then
// settles, so that the witness never signs below it. A retired roster can thus give a
// new time to nothing but the handover itself, and clients do not go by that.
func handoverOnHead(r *request) Refusal {
	return when(r.handsOver() && r.stamp.Number > r.head.Number+1, FarAhead)
}

func when(broken bool, r Refusal) Refusal {
	if broken {
		return r
	}
	return ""
}
