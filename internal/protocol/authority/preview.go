package authority

import (
	"crypto/ed25519"
	"time"

	"halden.example/halden/internal/protocol/authority/agenda"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// previewLead is time enough for a second relay to carry a preview. The later it
	// is sent, the less is left for the proposal.
	previewLead = 160 * time.Millisecond
	// Fewer bytes than this are not worth waking every witness for.
	previewFrom = 5 << 10
)

// previewer is a leader's state for sending changes ahead.
type previewer struct {
	previewTick int64    // for which it last looked
	previewed   []uint64 // the Seqs of the changes that it sent for that tick
	previewSeen uint64   // the last Seq that it knew of then
}

// preview sends ahead what the statement of a coming tick would carry if it were made now.
func (r *Replica) preview(tick int64, in time.Duration) {
	g := r.reign
	if g.previewTick == tick || r.config.Interval < 3*previewLead {
		return
	}
	if in > previewLead {
		r.due(r.env.Clock.Now().Add(in - previewLead))
		return
	}
	g.previewer = previewer{previewTick: tick}
	key := r.keyFor(r.head.Roster)
	if key == nil || len(r.links)+len(g.drafts) > 0 || r.agenda.InlineBytes == 0 {
		return
	}
	queue := r.queue(r.agenda.Foresee(g.proposed))
	inline := queue.Inline(g.batch)
	m := wire.Preview{Number: r.head.Number + 1}
	if m.Changes, _ = queue.Join(inline); len(m.Changes) < previewFrom {
		return
	}
	copy(m.Signature[:], ed25519.Sign(key.PrivateKey(), m.Message(r.head.Roster.ID())))
	// The statement goes on from this choice even if the tree declines to send it.
	g.previewed, g.previewSeen = agenda.Seqs(inline), queue.Changes[len(queue.Changes)-1].Seq
	r.again()
}

// inline chooses the changes for the statement of that tick.
func (g *reign) inline(queue agenda.Queue, tick int64) []*agenda.Change {
	if g.previewTick == tick && g.previewed != nil {
		if changes, ok := queue.Continue(g.batch, g.previewed, g.previewSeen); ok {
			return changes
		}
	}
	return queue.Inline(g.batch)
}
