package witness

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const maxErrands = 2 * cosign.Window

// An errand is a leader's request to pass a draft on to witnesses that it cannot reach.
type errand struct {
	lodge   *wire.Lodge
	leader  core.Peer
	unsent  []core.Peer // those whose addresses are being looked up
	awaited []core.Peer // those whose answers have yet to be passed back; one each
	until   time.Time
}

func (w *Witness) receivePassOn(from core.Peer, m *wire.PassOn) {
	now := w.env.Clock.Now()
	e := &errand{lodge: &m.Lodge, leader: from, until: now.Add(cosign.Freshness)}
	for _, i := range m.To {
		if i >= 0 && i < len(w.roster.Witnesses) {
			e.awaited = append(e.awaited, core.Witness(w.roster, i))
		}
	}
	e.unsent = slices.Clone(e.awaited)
	w.errands = append(slices.Delete(w.errands, 0, max(0, len(w.errands)+1-maxErrands)), e)
	w.tendErrands(now)
	w.directory.Locate(e.unsent...)
}

func (w *Witness) tendErrands(now time.Time) {
	w.errands = slices.DeleteFunc(w.errands, func(e *errand) bool { return len(e.awaited) == 0 || now.After(e.until) })
	for _, e := range w.errands {
		e.unsent = slices.DeleteFunc(e.unsent, func(p core.Peer) bool {
			known := w.directory.Known(p)
			if known {
				w.env.Net.Send(e.lodge, p)
			}
			return known
		})
	}
}

// receiveKept passes an answer back. The leader checks it.
func (w *Witness) receiveKept(from core.Peer, m *wire.Kept) {
	if keeper, listed := w.roster.Index(string(from)); !listed || keeper != m.Keeper {
		return
	}
	for _, e := range w.errands {
		if i := slices.Index(e.awaited, from); i >= 0 && e.lodge.Tag() == m.Tag {
			e.awaited = slices.Delete(e.awaited, i, i+1)
			w.env.Net.Send(m, e.leader)
			return
		}
	}
}
