package witness

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// The last catchup.Wake in Witness.Wake can move the ledger's head, and the driver may deliver
// a message before it wakes the witness again. Here that is a fork right after the ledger's
// head, which must be judged against that head.
//
// Everything here is a message from the authority, so it can arrange the order.
func TestBugAForkJustAfterCatchingUpPanics(t *testing.T) {
	for name, pause := range map[string]time.Duration{"control": time.Millisecond, "at once": 0} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, 1)
			w, tips := n.nodes[0], []*ledger.Tip{n.genesis}
			for len(tips) <= 20 {
				tips = append(tips, after(tips[len(tips)-1], "a"))
			}
			head := tips[20]
			fork := n.proposal(altered(head, after(head, "a"), func(s *cosign.Statement) { s.History[0]++ }), 0)

			// The witness learns of 20 statements, and asks for them in two runs. Only the second is answered.
			n.send(n.certificate(head), w)
			var second *wire.AskEntries
			n.RunUntil(2*time.Second, func() bool {
				for _, m := range received[*wire.AskEntries](n, w) {
					if m.First > 1 {
						second = m
					}
				}
				return second != nil
			})
			if second == nil {
				t.Fatalf("it does not ask for a second run: %+v", w.Status())
			}
			last := tips[second.First-1]
			answer := &wire.Entries{Call: wire.Call{ID: second.ID, Head: head.Number}, Before: last.Frontier.Bytes(), Certificate: n.certificate(head).Certificate}
			for _, tip := range tips[second.First:] {
				answer.List = append(answer.List, wire.Entry{Statement: tip.Bytes, Payload: tip.Payload()})
			}
			n.send(answer, w)

			// The first run comes as proposals, the last of them after its certificate.
			for _, tip := range tips[1:last.Number] {
				n.env.Net.Send(n.proposal(tip, 0), w.name)
			}
			n.send(n.certificate(last), w)

			defer func() {
				if failure := recover(); failure != nil {
					t.Errorf("the witness panics: %v", failure)
				}
			}()
			n.env.Net.Send(n.proposal(last, 0), w.name)
			if pause > 0 {
				n.Run(pause)
			}
			n.send(fork, w)
			if w.Ledger().Head().Number != head.Number {
				t.Fatalf("it has not caught up: %+v", w.Status())
			}
			n.wantEvidence(cosign.Fork, w)
		})
	}
}
