package catchup

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// A transfer that believes "too large" throws away all that it has, starts again with eight times
// as many parts, and never shrinks. Three quick liars repeat it up to MaxParts, and then fall silent.
//
// A node that is over Far behind does not replay meanwhile. docs/on-time.md gives it about 5 s.
func TestBugThreeLiarsHoldAJumpForMinutes(t *testing.T) {
	liars := []core.Peer{"w1", "w2", "w3"}
	for name, lie := range map[string]bool{"control": false, "liars": true} {
		t.Run(name, func(t *testing.T) {
			const head = 110
			w := newWorld(t, 3, head)
			n, path, parts := w.nodes[self], w.Path, 0
			w.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				m, delay := path(from, to, m)
				if !slices.Contains(liars, from) && !slices.Contains(liars, to) {
					return m, delay
				}
				if ask, ok := m.(*wire.AskPart); ok && lie {
					if parts = ask.Parts; parts == snapshot.MaxParts {
						return nil, 0
					}
					// The liar's own machine has a budget, and a liar need not.
					answer := &wire.Part{Call: wire.Call{ID: ask.ID, Head: head}}
					if ask.Index != ask.Parts-1 {
						answer.Data = sample().Tips[ask.Number].Snapshot.Part(ask.Index, ask.Parts)
					}
					w.nodes[to].env.Net.Send(answer, from)
					return nil, 0
				}
				return m, 2 * time.Millisecond
			}
			for _, liar := range liars {
				n.Offer(head, liar) // as any Pending does
			}
			start := w.Now()
			n.Reach(head, "")
			w.Wake(self)
			w.RunUntil(time.Hour, func() bool { return n.number() == head })
			took := w.Now().Sub(start)
			if t.Logf("it took %v", took); took > 10*time.Second {
				t.Errorf("with 3 liars among 12, a snapshot of %d bytes took %v, in %d parts where %d would do",
					sample().Tips[head].Snapshot.Size(), took.Round(time.Second), parts, sample().Tips[head].Snapshot.Parts())
			}
		})
	}
}
