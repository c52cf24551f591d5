package authority

import (
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// followRecent keeps up what a gate must know of the zone's recent changes, and asks the other replicas for what this one has missed.
func (r *Replica) followRecent() {
	past := &r.dnssec.watch.Past
	past.Tend(r.config.FS, followed{r}, r.head.Number, r.head.Snapshot, r.dateOfHead())
	if until := past.OldKeysUntil(r.orders().OldKeysUntil); r.leading != nil && until > max(r.orders().OldKeysUntil, r.env.Clock.Wall().Unix()) {
		o := r.orders().Clone()
		o.OldKeysUntil = until
		r.leading.orderBook.Revise(o, true)
	}
	if m := past.News(r.env.Clock.Wall()); m != nil {
		for _, to := range r.neighbours() {
			r.env.Net.Send(m, to)
		}
	}
	if m := past.Question(r.now); m != nil {
		for _, to := range r.neighbours() {
			r.env.Net.Send(m, to)
		}
	}
}

func (r *Replica) onAskRecent(from core.Peer, m *wire.AskRecent) {
	if answer := r.dnssec.watch.Past.Answer(m); answer != nil {
		r.env.Net.Send(answer, from)
	}
}

// followed is a replica as a [gate.History].
type followed struct{ *Replica }

func (r followed) Receipt(id [16]byte) (uint64, bool) { return r.draftOf(id) }

func (r followed) ZoneAt(number uint64) *snapshot.Snapshot { return r.ledger.SnapshotAt(number) }

func (r followed) NextDue(number uint64) time.Time {
	age, known := r.ageOf(number)
	if !known {
		return time.Time{}
	}
	return r.env.Clock.Wall().Add(r.config.Interval - age)
}
