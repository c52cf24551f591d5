package authority

import (
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/agenda"
)

// ErrBusy means that the change was not taken, because more are waiting than the stream
// can soon carry. It is an [ErrUnavailable], but another replica would say the same.
var ErrBusy = fmt.Errorf("%w: changes are coming faster than they can be published", ErrUnavailable)

const (
	// A change waits for up to 1.4 s even on an idle stream, so the backlog must hold that
	// much of its capacity. It holds two seconds' worth.
	maxBacklogBytes   = 2 * capacity
	maxBacklogChanges = 2 * agenda.MaxMarks
	maxBacklogBatches = 2 * cosign.MaxBatch

	// A short change is taken until the backlog is twice as long. Several can ride in any
	// proposal, so they need not wait for those who have filled the stream.
	shortChange = riderRoom / 4
)

// backlogFull reports whether a change of that size has to wait. Batches and small changes
// are counted apart, so neither keeps the other out.
func (r *Replica) backlogFull(size int) bool {
	if size > agenda.Large {
		return r.agenda.StoredBytes+r.inbox.storing+size > maxBacklogBatches
	}
	times := 1
	if size <= shortChange {
		times = 2
	}
	return len(r.agenda.Backlog) >= times*maxBacklogChanges || r.agenda.InlineBytes >= times*maxBacklogBytes
}
