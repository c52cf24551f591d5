// Package paxos decides who leads the authority, and what a leader must take over. It is one Paxos with
// one ballot, whose acceptors are the witnesses. No replica's disk is needed, and every one is used.
//
//   - claim.go finds out what earlier leaders have done: from the witnesses, or in a hand-down from the last leader's set;
//   - term.go is the life of the ballot that comes of it, and lodging.go puts its drafts where every later claim finds them.
//
// Begin with this file. Its rules only look. They have the numbers of docs/consensus.md, and
// model/consensus checks them under the same names. Package ballot has rules 1 and 2.
package paxos

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// panelSize witnesses are drawn for each check.
	panelSize = 400
	// In a roster of up to smallRoster a check takes a threshold, and every claim is wide.
	smallRoster = 100
	// stragglersFor is five more questions, and the longest round trip of a witness that is able.
	stragglersFor = 1500 * time.Millisecond
	// certificateFor is how long a claim looks for the newest certificate that a replica of 0.8.0 has served.
	certificateFor = 2 * stragglersFor
)

// Rule 3: a claim needs the answers of a threshold of witnesses, with no time-out. An answer counts only once the leader has all that it names.
func claimIsDone(roster *cosign.Roster, counted int) bool { return counted >= roster.Threshold }

// It is wide if the witnesses that it has missed, and all the liars that signing survives, could not pass a check.
// Nor could they lodge a draft for a leader of an earlier release, which took a check's panel for that.
func isWide(roster *cosign.Roster, counted int) bool { return counted >= Wide(roster) }

// Wide returns how many answers make a claim wide: 1,699 of 2,000.
func Wide(roster *cosign.Roster) int {
	if panel, needed := CheckPanel(roster); panel == len(roster.Witnesses) && needed == roster.Threshold {
		return roster.Threshold
	}
	return len(roster.Witnesses) - unfound(roster) + mostLiars(roster)
}

// mostLiars is how many signing survives: 799 of 2,000.
func mostLiars(roster *cosign.Roster) int { return 2*roster.Threshold - len(roster.Witnesses) - 1 }

// unfound is how many may admit a ballot that is outbid: a quarter that lie, and all beyond a threshold, whom a claim may miss.
// Under a high threshold it is more, so that a claim which misses 15% is still wide.
func unfound(roster *cosign.Roster) int {
	n := len(roster.Witnesses)
	return max(n/4+n-roster.Threshold, mostLiars(roster)+n*15/100)
}

// Any other claim gives the rest more time, unless it renews a ballot and has heard most of the replicas.
func needsStragglers(wide, renews, heardMost bool) bool { return !wide && !(renews && heardMost) }

// Rule 4: a leader ignores every draft of a lower ballot than the orders', or than the newest plan's. Whoever wrote those
// had adopted all that may have been stamped, and such a draft could undo a revocation. Those of version 6 hide none.
func hides(writer, draft wire.Ballot) bool { return !writer.IsOld() && writer.Above(draft) }

// Rule 7: a draft is lodged once a threshold keep it. Every claim then hears one of those who is honest, among all the liars that signing survives.
func keepersNeeded(roster *cosign.Roster) int { return roster.Threshold }

// CheckPanel returns how many witnesses are asked whether they admit a ballot, and how many must: more than can be
// among the [unfound], by 4.75 standard deviations. That is 264 of 400, which 1,100 of 2,000 are one time in a million.
//
// A panel must also be able to do with its share of a threshold. If none can do both, a check takes a threshold.
func CheckPanel(roster *cosign.Roster) (panel, needed int) {
	n := len(roster.Witnesses)
	share := min(float64(unfound(roster))/float64(n), 1)
	for n > smallRoster && panel < n {
		panel = min(n, max(panelSize, 2*panel))
		luck := 4.75 * math.Sqrt(float64(panel)*share*(1-share)*float64(n-panel)/float64(n))
		needed = panel*unfound(roster)/n + int(math.Ceil(luck)) + 1
		if needed <= panel*roster.Threshold/n {
			return panel, needed
		}
	}
	return n, roster.Threshold
}

// MayStamp is the rest of rule 7: a draft is stamped once it and all before it are lodged under this very ballot.
// A certificate does not stand in for that.
func (t *Term) MayStamp(number uint64) bool { return number <= t.Lodged }

// Rule 16: a leader tells its standbys of a delivery only when it lacks nothing but the keepers to stamp that draft.
func (t *Term) mayTell(o *lodging) bool { return o.number == t.Lodged+1 && t.Copied(o.serial) }

// MayResume is the rest of rule 16. A successor may count the keepers of its first draft under an earlier ballot of the
// same claim, if that ballot's leader has told of the delivery. That leader could stamp it on the same answers.
func (t *Term) MayResume(earlier wire.Ballot, number uint64) bool {
	return t.Ballot.Sub > 0 && earlier.Claim() == t.Ballot.Claim() && number == t.Lodged+1 && t.Lodging()
}

// MayWrite is rule 8: a leader writes orders only once all that it adopted is published. A successor writes none.
func (t *Term) MayWrite(head uint64) bool { return head >= t.Adopted && t.Ballot.Sub == 0 }

// Copied is rule 11: no draft is stamped, and no orders go to a witness, until half of the set have a plan with them.
// A successor hears most, and so one of those. In a set of two, the leader waits for nobody.
func (t *Term) Copied(serial uint64) bool {
	have := 0
	for _, c := range t.set {
		if c.Has >= serial {
			have++
		}
	}
	return 2*have >= len(t.set)
}

// Rule 12: a successor leads once most of the set have promised, if the newest plan among them is of that claim.
func hasSucceeded(set []wire.Member, promised int, newest, ballot wire.Ballot) bool {
	return IsMost(promised, len(set)) && newest.Claim() == ballot.Claim()
}

// Rule 13: a claim that finds a recall of which it did not know when it asked must ask everybody again.
func askedInTime(knew wire.Rank, found wire.Edition) bool { return !found.Recall.Above(knew) }

// Rule 14: only a firm ballot confirms an order or tells a refusal. No lower one can lodge a draft after its claim, whichever release it runs.
func isFirm(wide, heardMost bool) bool { return wide || heardMost }

// MayCertifyAgain is rule 15's exception. It returns how many served statements the claim may take over without their certificates, if it
// finds them stamped. Replicas of 0.8.0 serve the newest before it is held, so it may have been only on those that are gone.
func (c *Claim) MayCertifyAgain(now time.Time) uint64 {
	if !c.BesideEarlyService || c.IsHandDown() || now.Sub(c.Began) < certificateFor {
		return 0
	}
	return 1
}

// IsMost reports whether some are over half of all.
func IsMost(some, all int) bool { return 2*some > all }

// mostOf returns the highest value that most of the copies have reached.
func mostOf[T cmp.Ordered](copies []*Copy, value func(*Copy) T) T {
	var room [wire.MaxReplicas + 1]T
	values := room[:0]
	for _, c := range copies {
		values = append(values, value(c))
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
