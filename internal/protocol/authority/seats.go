package authority

import (
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
)

// onAskSeat queues a witness's request. Its signature is for those who act on it to check.
func (r *Replica) onAskSeat(witness int, m *wire.AskSeat) {
	r.leading.seats.Add(seats.Request{Witness: witness, Notice: m.Notice}, r.head.Number)
}

// cutSeats sends the waiting requests as a segment of their own, behind the last cut for a tick. So no change of that tick waits for them.
func (r *Replica) cutSeats() {
	g := r.leading
	hasOne := slices.ContainsFunc(g.segments, func(s segment) bool { return s.seats != nil })
	if hasOne || g.seats.Len() == 0 || len(g.segments) == wire.MaxParts || r.triedFor() > timing.Restamp || r.version.InUse() < wire.FirstSeats {
		return
	}
	if top := r.top(); top.Number > 0 && top.Statement.Handover != nil {
		return // the statement after a handover gives no seat
	}
	data := seats.Append(nil, g.seats.Take(r.head.Number), r.env.Rand.Uint64())
	g.segments = append(g.segments, segment{Transfer: r.sender().Send(data), seats: data})
	r.again()
}

// hasOnlySeats reports whether a pending statement is known to carry requests, and no change.
func (r *Replica) hasOnlySeats(s *cosign.Statement) bool {
	data := r.standby.Find(s.Changes)
	return s.Batch.Size == 0 && data != nil && len(seats.Without(data)) == 0
}
