package acceptor

import (
	"bytes"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/stream"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/payload"
)

// maxDraftChanges bounds the changes of one draft, at over twice what an honest leader's segments can hold.
const maxDraftChanges = 8 << 20

// A lodging is a leader's request to keep a draft whose payload may still be on its way.
type lodging struct {
	wire.Lodge
	statement *cosign.Statement // parsed; never nil
	payload   payload.Gathering
	until     time.Time // when it is given up, unless it is asked for again
	courier   core.Peer // the last witness that has passed it on, or ""
}

// receiveLodge answers as soon as the draft is on disk. The witness need not be able to sign, nor
// have the statement before: what a leader finds here, it checks for itself.
func (a *Acceptor) receiveLodge(from core.Peer, m *wire.Lodge) {
	s, err := cosign.ParseStatement(m.Statement)
	switch {
	case err != nil || s.Changes.Size > maxDraftChanges:
		return
	case s.Number <= a.head():
		a.lodgePublished(from, m, s.Number)
		return
	case s.Roster != a.roster.ID() || s.Number > a.head()+wire.MaxDrafts:
		if from.IsReplica() {
			a.config.Hint(max(a.head()+1, s.Number-min(s.Number, cosign.Window)), from) // it is far behind, or has missed a handover
		}
		return
	case !a.mayKeep(from, &m.Draft, s.Number):
		return
	}
	if from.IsReplica() && m.Key != (wire.TagKey{}) {
		a.tagKey = m.Key
	}
	if a.drafts.Holds(&m.Draft) {
		a.sayKept(m, s.Number, from)
		return
	}
	now := a.env.Clock.Now()
	i := slices.IndexFunc(a.lodgings, func(l *lodging) bool {
		return l.Signature == m.Signature && l.Ballot == m.Ballot && slices.Equal(l.Statement, m.Statement)
	})
	if i < 0 {
		if !m.SignedBy(a.roster) {
			a.config.Budget.Fine(from, budget.StampCheck)
			return
		}
		l := &lodging{Lodge: *m, statement: s, payload: payload.NewGathering(s, s.Number)}
		l.payload.AskAt = now.Add(min(m.Early, stream.Detour))
		a.lodgings = append(slices.Delete(a.lodgings, 0, max(0, len(a.lodgings)+1-cosign.Window)), l)
		i = len(a.lodgings) - 1
	}
	l := a.lodgings[i]
	if from.IsReplica() || !l.payload.From.IsReplica() {
		l.Nonce, l.payload.From = m.Nonce, from
	}
	l.until = now.Add(cosign.Freshness)
	a.config.Gatherer.NoteDemand(now)
	if !from.IsReplica() {
		l.courier, l.Relayed = from, m.Relayed
	}
	if changes := a.config.Changes(s.Changes); changes != nil {
		l.payload.Changes = changes
	}
	a.config.Gatherer.TakeChanges(&l.payload, from, &wire.Proposal{Parts: m.Parts, Changes: m.Changes})
	a.KeepDrafts(now)
}

func (a *Acceptor) mayKeep(from core.Peer, d *wire.Draft, number uint64) bool {
	return !a.promise.forgetful && a.Admit(from, d.Ballot) && !a.drafts.rivals(d, number)
}

// lodgePublished answers for a number that has a certificate. If that is synced and of this very statement, it stands for the draft.
func (a *Acceptor) lodgePublished(from core.Peer, m *wire.Lodge, number uint64) {
	if !from.IsReplica() {
		return
	}
	a.config.SendCertificate(from, number)
	if own, err := a.config.Ledger.Statement(number); err == nil && bytes.Equal(own, m.Statement) && a.mayKeep(from, &m.Draft, number) &&
		m.SignedBy(a.roster) && a.drafts.settle(number) == nil && a.undertake(a.promise.Kept(m.Ballot), m.Warrant()) {
		a.sayKept(m, number, from)
	}
}

// KeepDrafts keeps the drafts whose payloads have come, and says so.
func (a *Acceptor) KeepDrafts(now time.Time) {
	a.lodgings = slices.DeleteFunc(a.lodgings, func(l *lodging) bool {
		c, number := &l.payload, l.statement.Number
		if number <= a.head() || now.After(l.until) {
			return true
		}
		if !a.config.Gatherer.GatherChanges(c) || !a.config.Gatherer.StoreBatch(c) {
			return false
		}
		if !a.mayKeep(c.From, &l.Draft, number) || !a.undertake(a.promise.Kept(l.Ballot), l.Warrant()) {
			return true
		}
		d := l.Draft
		d.Parts, d.Changes = nil, c.Changes
		if !a.drafts.Holds(&d) {
			if err := a.drafts.Keep(d, l.statement, now); err != nil {
				a.complain(err)
				return true // the leader asks again
			}
		}
		a.sayKept(&l.Lodge, number, c.From)
		if l.courier != "" && l.courier != c.From {
			a.sayKept(&l.Lodge, number, l.courier)
		}
		a.config.Kept(&d, l.statement)
		return true
	})
}

// lodgingsDueAt returns when the witness must next ask for a segment that has not come by itself.
func (a *Acceptor) lodgingsDueAt(now time.Time) time.Time {
	next := core.Never
	for _, l := range a.lodgings {
		if l.payload.AskAt.After(now) {
			next = core.Earliest(next, l.payload.AskAt)
		}
	}
	return next
}

func (a *Acceptor) sayKept(l *wire.Lodge, number uint64, to core.Peer) {
	lodged := wire.Lodged{Number: number, Tag: l.Tag(), Nonce: l.Nonce}
	i, listed := a.roster.Index(string(a.env.Self))
	switch {
	case to.IsReplica():
		a.env.Net.Send(&lodged, to)
	case l.Relayed:
		a.env.Net.Send(&wire.KeeperTag{Nonce: l.Nonce, Tag: a.tagKey.Tag(l)}, to)
	case listed:
		m := &wire.Kept{Lodged: lodged, Keeper: i}
		copy(m.Signature[:], a.config.Directory.Sign(m.Signed(a.roster, &l.Draft)))
		a.env.Net.Send(m, to)
	}
}
