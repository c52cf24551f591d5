package evidence

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Contradict holds s against all that the witness has seen, and keeps what conflicts. It reports
// false only if s is certainly forged. It checks a signature only then, so agreeing is cheap.
func (k *Collector) Contradict(s *cosign.Stamp) bool {
	seen := k.stampsAt(s.Number, s.Roster)
	if s.Number <= k.head.Number {
		if root, known := k.config.RootAt(s.Number); s.Number == 0 || !known || root == s.Root {
			return true
		}
		if !stampedBy(k.config.RosterAt(s.Number), s) {
			return false
		}
		k.JudgePassed(s)
		vote := k.config.Vote(s.Number)
		if _, err := k.config.Ledger.CertificateAt(s.Number); err != nil && vote != nil {
			seen = append(seen, vote)
		}
	}
	for _, other := range seen {
		if !SameClaim(other, s) {
			return k.Keep(cosign.NewTwoStamps(other, s))
		}
	}
	return true
}

// SameClaim reports whether two stamps of one number differ at most in their time.
func SameClaim(a, b *cosign.Stamp) bool {
	return a.Root == b.Root && a.Statement == b.Statement && a.Roster == b.Roster
}

// stampedBy reports whether that roster's authority has signed s, whichever roster s names.
func stampedBy(roster *cosign.Roster, s *cosign.Stamp) bool {
	return s.Origin == roster.Origin && ed25519.Verify(roster.AuthorityKey(), s.Signed(), s.Signature[:])
}

// accused returns the roster whose authority e would be evidence against. That is the one of its number,
// unless a key has signed outside its time, as a thief of it goes on doing after it has been changed.
func (k *Collector) accused(e *cosign.Evidence) *cosign.Roster {
	own := k.config.RosterAt(e.Number)
	if k.keyHolders == nil {
		for g := k.head.Roster.Generation; g > 0; g-- {
			if r, err := k.config.Ledger.RosterOf(g); err == nil && !slices.ContainsFunc(k.keyHolders, func(o *cosign.Roster) bool { return o.Authority == r.Authority }) {
				k.keyHolders = append(k.keyHolders, r)
			}
		}
	}
	for _, r := range k.keyHolders {
		if r.Authority != own.Authority && len(e.Stamps) > 0 && stampedBy(r, &e.Stamps[0]) {
			return r
		}
	}
	return own
}

// Keep checks evidence that is news, keeps it, and passes it on. It reports
// false only if e is certainly false.
func (k *Collector) Keep(e *cosign.Evidence) bool {
	accused := k.accused(e)
	if !k.Wants(accused, e.Kind, e.Number) {
		return true
	}
	previous := k.config.RosterAt(e.Number - 1)
	if err := accused.CheckEvidenceAfter(previous, e); err != nil {
		// It may hold for a peer that has a later roster.
		return errors.Is(err, cosign.ErrOtherRoster) || e.Number > k.head.Number && len(e.Stamps) > 0 && e.Stamps[0].Roster != k.roster.ID() && !stampedBy(accused, &e.Stamps[0])
	}
	e = accused.TrimEvidence(previous, e)
	x := &stored{Evidence: e, key: accused.Authority, text: e.Bytes()}
	if !k.store.add(x) {
		return true
	}
	k.env.Log.Error("the authority has cheated: fetch /evidence and check it with halden verify", "kind", e.Kind.String(), "number", e.Number, "evidence", e.String())
	if !x.saved && !x.reserved && !x.large() {
		k.env.Log.Error("the disk refuses that evidence: keep this copy, which base64 -d turns into its file", "base64", base64.StdEncoding.EncodeToString(x.text))
	}
	if !x.large() {
		k.env.Net.Send(x.message(), k.config.Audience()...)
	}
	return true
}

// Receive takes evidence from a peer, which pays for the check.
func (k *Collector) Receive(from core.Peer, m *wire.Evidence) {
	k.config.Budget.Fine(from, budget.StampCheck*(1+time.Duration(len(m.Text)>>10)))
	if e, err := cosign.ParseEvidence(m.Text); err != nil || !k.Keep(e) {
		k.config.Budget.Fine(from, budget.Forgery)
	}
}

// Share sends the newest evidence and one more, each in its turn, so that peers
// which keep comparing fingerprints end up with the same. It reports whether
// there was any.
func (k *Collector) Share(to core.Peer) bool {
	all := k.store.sendable()
	if len(all) == 0 {
		return false
	}
	turn, begun := k.sharedWith[to]
	if !begun {
		turn = k.env.Rand.IntN(len(all))
	}
	k.sharedWith[to] = turn + 1
	newest, other := len(all)-1, turn%len(all)
	k.env.Net.Send(all[newest], to)
	if other != newest {
		k.env.Net.Send(all[other], to)
	}
	return true
}
