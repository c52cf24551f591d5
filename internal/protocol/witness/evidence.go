package witness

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
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// contradict holds s against all that the witness has seen, and keeps what conflicts. It reports
// false only if s is certainly forged. It checks a signature only then, so agreeing is cheap.
func (w *Witness) contradict(s *cosign.Stamp) bool {
	seen := w.stampsAt(s.Number, s.Roster)
	if s.Number <= w.head.Number {
		if root, known := w.rootAt(s.Number); s.Number == 0 || !known || root == s.Root {
			return true
		}
		if !stampedBy(w.rosterAt(s.Number), s) {
			return false
		}
		w.judgePassed(s)
		if _, err := w.ledger.CertificateAt(s.Number); err != nil && w.record.voted[s.Number] != nil {
			seen = append(seen, &w.record.voted[s.Number].Stamp)
		}
	}
	for _, other := range seen {
		if !sameClaim(other, s) {
			return w.keepEvidence(cosign.NewTwoStamps(other, s))
		}
	}
	return true
}

// stampedBy reports whether that roster's authority has signed s, whichever roster s names.
func stampedBy(roster *cosign.Roster, s *cosign.Stamp) bool {
	return s.Origin == roster.Origin && ed25519.Verify(roster.AuthorityKey(), s.Signed(), s.Signature[:])
}

func (c *candidate) hidesChange() bool { return errors.Is(c.fault, ledger.ErrHiddenChange) }

func (c *candidate) tooManyEdits() bool { return errors.Is(c.fault, snapshot.ErrTooManyEdits) }

// proveFault makes the evidence against a candidate that does not follow from parent.
func (w *Witness) proveFault(c *candidate, parent *ledger.Tip, payload []byte) {
	number := c.number()
	switch {
	case c.tooManyEdits(): // evidence would cost the work that was refused
	case c.hidesChange():
		// No honest witness can have signed it, whoever says so.
		if reported := w.reported[number]; reported != nil {
			w.reported[number] = slices.DeleteFunc(reported, func(h cosign.Hash) bool { return h == c.Stamp.Statement })
		}
		if before, ok := w.frontierBefore(parent); ok && w.evidence.wants(charge{parent.Roster.Authority, cosign.HiddenChange}, number) {
			w.keepEvidence(cosign.NewHiddenChange(&c.Stamp, c.Statement, payload, parent.Bytes, before, parent.Snapshot))
		}
	case parent.Number == 0:
		w.keepEvidence(cosign.NewFork(&c.Stamp, c.Statement, parent.Frontier, nil, nil))
	case parent.Number == w.head.Number:
		w.keepEvidence(cosign.NewFork(&c.Stamp, c.Statement, parent.Frontier, nil, w.ledger.Certificate()))
	default:
		w.keepEvidence(cosign.NewFork(&c.Stamp, c.Statement, parent.Frontier, &w.pool.valid(parent.Number, parent.Root).Stamp, nil))
	}
}

// frontierBefore returns the frontier of the log without tip's own statement.
func (w *Witness) frontierBefore(tip *ledger.Tip) (cosign.Frontier, bool) {
	if tip.Number <= 1 {
		return cosign.Frontier{}, true
	}
	if c := w.pool.valid(tip.Number-1, tip.Statement.History); c != nil {
		return c.tip.Frontier, true
	}
	frontier, err := w.ledger.FrontierAt(tip.Number - 1)
	return frontier, err == nil
}

// accused returns the roster whose authority e would be evidence against. That is the one of its number,
// unless a key has signed outside its time, as a thief of it goes on doing after it has been changed.
func (w *Witness) accused(e *cosign.Evidence) *cosign.Roster {
	own := w.rosterAt(e.Number)
	if w.keyHolders == nil {
		for g := w.head.Roster.Generation; g > 0; g-- {
			if r, err := w.ledger.RosterOf(g); err == nil && !slices.ContainsFunc(w.keyHolders, func(o *cosign.Roster) bool { return o.Authority == r.Authority }) {
				w.keyHolders = append(w.keyHolders, r)
			}
		}
	}
	for _, r := range w.keyHolders {
		if r.Authority != own.Authority && len(e.Stamps) > 0 && stampedBy(r, &e.Stamps[0]) {
			return r
		}
	}
	return own
}

// keepEvidence checks evidence that is news, keeps it, and passes it on. It reports
// false only if e is certainly false.
func (w *Witness) keepEvidence(e *cosign.Evidence) bool {
	accused := w.accused(e)
	if !w.evidence.wants(charge{accused.Authority, e.Kind}, e.Number) {
		return true
	}
	previous := w.rosterAt(e.Number - 1)
	if err := accused.CheckEvidenceAfter(previous, e); err != nil {
		// It may hold for a peer that has a later roster.
		return errors.Is(err, cosign.ErrOtherRoster) || e.Number > w.head.Number && len(e.Stamps) > 0 && e.Stamps[0].Roster != w.roster.ID() && !stampedBy(accused, &e.Stamps[0])
	}
	e = accused.TrimEvidence(previous, e)
	x := &storedEvidence{Evidence: e, key: accused.Authority, text: e.Bytes()}
	if !w.evidence.add(x) {
		return true
	}
	w.env.Log.Error("the authority has cheated: fetch /evidence and check it with halden verify", "kind", e.Kind.String(), "number", e.Number, "evidence", e.String())
	if !x.saved && !x.reserved && !x.large() {
		w.env.Log.Error("the disk refuses that evidence: keep this copy, which base64 -d turns into its file", "base64", base64.StdEncoding.EncodeToString(x.text))
	}
	if !x.large() {
		w.env.Net.Send(x.message(), slices.Concat(w.gossip.peers, w.directory.Replicas())...)
	}
	return true
}

func (w *Witness) receiveEvidence(from core.Peer, m *wire.Evidence) {
	w.budget.Fine(from, budget.Trifle*(1+time.Duration(len(m.Text)>>10)))
	if e, err := cosign.ParseEvidence(m.Text); err != nil || !w.keepEvidence(e) {
		w.budget.Fine(from, budget.Forgery)
	}
}

// bequeath is for a witness that the roster in office does not list, and with which nobody gossips. For as long as
// that roster listens to it, it sends its evidence to a few of them at each turn, and looks up the next few.
func (w *Witness) bequeath() {
	g := &w.gossip
	if w.signer != nil || w.retired == nil || w.evidence.fingerprint == 0 {
		return
	}
	for _, heir := range g.heirs {
		if w.directory.CanVisit(heir) {
			w.shareEvidence(heir)
		}
	}
	g.heirs = nil
	for peers := shuffledPeers(w.env, w.roster); len(g.heirs) < min(gossipPeers, len(peers)); {
		g.heirs = append(g.heirs, core.Witness(w.roster, int(peers[len(g.heirs)])))
	}
	w.directory.Visit(g.heirs...)
}

// shareEvidence sends the newest evidence and one more, each in its turn, so that peers
// which keep comparing fingerprints end up with the same. It reports whether
// there was any.
func (w *Witness) shareEvidence(to core.Peer) bool {
	all := w.evidence.sendable()
	if len(all) == 0 {
		return false
	}
	turn, begun := w.gossip.sharedWith[to]
	if !begun {
		turn = w.env.Rand.IntN(len(all))
	}
	w.gossip.sharedWith[to] = turn + 1
	newest, other := len(all)-1, turn%len(all)
	w.env.Net.Send(all[newest], to)
	if other != newest {
		w.env.Net.Send(all[other], to)
	}
	return true
}
