package witness

import (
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

// contradict returns what would be evidence if s is genuine, or nil if s agrees
// with all that the witness has seen. It checks no signature, so agreeing is cheap.
func (w *Witness) contradict(s *cosign.Stamp) *cosign.Evidence {
	if s.Number <= w.head.Number {
		return w.contradictPublished(s)
	}
	for _, seen := range w.stampsAt(s.Number, s.Roster) {
		if !sameClaim(seen, s) {
			return cosign.NewTwoStamps(seen, s)
		}
	}
	return nil
}

func (w *Witness) contradictPublished(s *cosign.Stamp) *cosign.Evidence {
	if root, known := w.rootAt(s.Number); s.Number == 0 || !known || root == s.Root {
		return nil
	}
	certificate, err := w.ledger.CertificateAt(s.Number)
	if err != nil {
		w.catchup.Want(s.Number) // for the next time that the stamp comes by
		return nil
	}
	return cosign.NewStampAgainstCertificate(s, certificate)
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
		if before, ok := w.frontierBefore(parent); ok && w.evidence.wants(cosign.HiddenChange, number) {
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

// keepEvidence checks evidence that is news, keeps it, and passes it on. It reports
// false only if e, which may be nil, is certainly false.
func (w *Witness) keepEvidence(e *cosign.Evidence) bool {
	if e == nil || !w.evidence.wants(e.Kind, e.Number) {
		return true
	}
	if err := w.rosterAt(e.Number).CheckEvidenceAfter(w.rosterAt(e.Number-1), e); err != nil {
		return errors.Is(err, cosign.ErrOtherRoster) // then it may hold for a peer that has that roster
	}
	text := e.Bytes()
	if !w.evidence.add(&storedEvidence{Evidence: e, text: text}) {
		return true
	}
	w.env.Log.Error("the authority has cheated: fetch /evidence and check it with halden verify", "kind", e.Kind.String(), "number", e.Number, "evidence", e.String())
	if len(text) <= wire.MaxEvidence {
		w.env.Net.Send(&wire.Evidence{Text: text}, slices.Concat(w.gossip.peers, w.directory.Replicas())...)
	}
	return true
}

func (w *Witness) receiveEvidence(from core.Peer, m *wire.Evidence) {
	w.budget.Fine(from, budget.Trifle*(1+time.Duration(len(m.Text)>>10)))
	if e, err := cosign.ParseEvidence(m.Text); err != nil || !w.keepEvidence(e) {
		w.budget.Fine(from, budget.Forgery)
	}
}

// shareEvidence sends the newest evidence and one more at random, so that peers
// which keep comparing fingerprints end up with the same. It reports whether
// there was any.
func (w *Witness) shareEvidence(to core.Peer) bool {
	texts := w.evidence.sendable()
	if len(texts) == 0 {
		return false
	}
	newest, other := len(texts)-1, w.env.Rand.IntN(len(texts))
	w.env.Net.Send(&wire.Evidence{Text: texts[newest]}, to)
	if other != newest {
		w.env.Net.Send(&wire.Evidence{Text: texts[other]}, to)
	}
	return true
}
