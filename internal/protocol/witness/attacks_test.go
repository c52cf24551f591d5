package witness

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// knownCertify makes a certificate of p from the pieces that the witnesses have really
// sent, and those of the liars. It returns nil if they are too few.
func (n *network) knownCertify(p *wire.Proposal, liars ...int) *cosign.Certificate {
	signers := cosign.NewSet(len(n.keys.Roster.Witnesses))
	var pieces []cosign.Signature
	for i, w := range n.keys.Roster.Witnesses {
		piece, ok := n.pieces[wire.RoundOf(&p.Stamp)][core.Peer(w.Name)]
		if slices.Contains(liars, i) {
			piece, ok = n.keys.Keys[i].Sign(p.Stamp.Message()), true
		}
		if ok {
			signers.Add(i)
			pieces = append(pieces, piece)
		}
	}
	if len(pieces) < n.keys.Roster.Threshold {
		return nil
	}
	c := n.keys.Authority.Certify(n.keys.Roster, &p.Stamp, cosign.Aggregate{Signers: signers, Signature: testnet.Must(cosign.Add(pieces))})
	n.check(new(core.BLS).CheckCertificate(n.keys.Roster, c))
	return c
}

// L1. Of four witnesses one lies, which a threshold of three tolerates. Another comes back
// with an old disk. The certificates with which it catches up list it as a signer of numbers
// that its record has never reached, so it can tell.
func TestBugAnOldDiskSignsASecondStatement(t *testing.T) {
	for _, restore := range []string{"declared", "silent"} {
		t.Run(restore, func(t *testing.T) {
			const liar = 3
			n := newNetwork(t, 4, 3)
			w, x, y := n.nodes[0], n.nodes[1], n.nodes[2]
			backup := w.disk.Clone()
			head := n.advance(n.genesis, 3, n.nodes...)

			n.lose = func(from, to core.Peer, _ wire.Message) bool { return !from.IsReplica() && !to.IsReplica() }
			first := n.knownCertify(n.propose(after(head, "a"), w, x), liar)
			if first == nil {
				t.Fatal("no first certificate")
			}

			if restore == "declared" {
				n.check(DeclareRestore(backup))
			}
			n.isolate(x)
			n.restart(w, backup)
			n.Run(2 * time.Second)
			if c := testnet.Must(cosign.ParseCertificate(n.keys.Roster, w.ledger.Certificate())); !c.Aggregate.Signers.Has(0) || c.Number <= w.record.highest {
				t.Fatal("its newest certificate does not show that it has forgotten a signature")
			}
			if second := n.knownCertify(n.propose(after(head, "b"), w, y), liar); second != nil {
				t.Errorf("two valid certificates of number %d, with one liar of four: %s and %s", second.Number, first.Root, second.Root)
			}
		})
	}
}

// Every honest clock is within 5 s of the true time, as A4 asks, and so two can be 10 s apart. The
// disk is empty, so the witness sits out, and no certificate from before its loss may end that.
func TestBugClocksWithinFiveSecondsOfTheTrueTimeEndASitOutEarly(t *testing.T) {
	for name, off := range map[string]time.Duration{"2.4 s": 2400 * time.Millisecond, "4.9 s": 4900 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			n.outrunASitOut(n.genesis, off, new(disk.Memory))
		})
	}
}

// outrunASitOut goes on from a statement, restarts w0 on another disk, and tries to end its sit-out
// with certificates from before that. Its clock is slow by off, and the others' fast.
func (n *network) outrunASitOut(from *ledger.Tip, off time.Duration, on *disk.Memory) {
	const liar = 3
	t, w, x, y := n.t, n.nodes[0], n.nodes[1], n.nodes[2]
	w.skew, x.skew, y.skew, n.nodes[liar].skew = -off, off, off, -time.Minute
	n.lose = func(from, to core.Peer, _ wire.Message) bool { return !from.IsReplica() && !to.IsReplica() }

	// The first statement is stamped as far ahead as the fast clocks will sign.
	tips := []*ledger.Tip{after(from, "a")}
	p := n.proposal(tips[0], -(off + cosign.Freshness - 50*time.Millisecond))
	n.send(p, n.nodes...)
	certificates := []*wire.Published{{Certificate: n.knownCertify(p, liar).Bytes()}}
	n.send(certificates[0], n.nodes...)

	// Two windows follow at once, of which y and the liar's machine see nothing.
	for len(tips) <= 2*cosign.Window {
		tip := after(tips[len(tips)-1], "a")
		c := &wire.Published{Certificate: n.knownCertify(n.propose(tip, w, x), liar).Bytes()}
		n.send(c, w, x)
		tips, certificates = append(tips, tip), append(certificates, c)
	}
	head := tips[len(tips)-1]
	first := n.knownCertify(n.propose(after(head, "a"), w, x), liar)

	n.isolate(x)
	if from.Number > 0 {
		n.env.Net.Send(n.certificate(from), w.name) // it lists w, and is the first thing that w hears
	}
	n.restart(w, on)
	for i, tip := range tips {
		n.send(n.proposal(tip, time.Minute), w, y)
		n.send(certificates[i], w, y)
	}
	if w.head.Number != head.Number {
		t.Fatalf("it has not caught up: %+v", w.Status())
	}
	if second := n.knownCertify(n.propose(after(head, "b"), w, y), liar); second != nil {
		t.Errorf("two valid certificates of number %d, with one liar of four: %s and %s", second.Number, first.Root, second.Root)
	}
}

// L3. The authority keeps a handover's certificate from the old roster, and has it sign again a
// day later. All the witnesses are honest. A new client must not take that for the present state of the log.
func TestBugARetiredRosterMakesAnOldHeadFresh(t *testing.T) {
	for _, restamped := range []string{"the handover", "the statement before"} {
		t.Run(restamped, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			old, next := n.keys, testnet.Generation(2, 4, 3)
			first := after(n.genesis, "a")
			handover := must(first.Next(next.Roster.Bytes(), nil, old.Approve(next.Roster)))
			for _, w := range n.nodes {
				n.check(w.keepBatch(handover.Statement.Batch, next.Roster.Bytes()))
			}
			// A client goes by this machine's clock, so the witnesses' is set to that, less ago.
			certify := func(tip *ledger.Tip, ago time.Duration) *cosign.Certificate {
				ahead := time.Until(n.Wall()) + ago
				for _, w := range n.nodes {
					w.skew = -ahead
				}
				p := n.proposal(tip, ahead)
				n.send(p, n.nodes...)
				return n.knownCertify(p)
			}
			const later = time.Hour
			before := certify(first, later)
			handedOver := certify(handover, later)
			if handedOver == nil { // the witnesses wait for the certificate before it
				n.send(&wire.Published{Certificate: before.Bytes()}, n.nodes...)
				handedOver = certify(handover, later)
			}

			// The new roster goes on from there.
			real := testlog.New(next)
			real.Ledger = testnet.Must(ledger.Open(new(disk.Memory), old.Roster, ledger.Config{}))
			n.check(real.Ledger.Publish([]*ledger.Tip{first, handover}, handedOver))
			real.Grow(100)
			n.Run(later)

			shown, tip := testlog.New(old), first
			if restamped == "the handover" {
				tip = handover
				n.check(shown.Ledger.Publish([]*ledger.Tip{first}, before))
			}
			again := certify(tip, 0)
			if again == nil {
				return
			}
			n.check(shown.Ledger.Publish([]*ledger.Tip{tip}, again))
			c := testnet.Must(client.New(client.Config{Roster: old.Roster, Servers: []string{shown.Serve(t)}, MaxAge: 30 * time.Second}))
			if head, err := c.Head(t.Context()); err == nil {
				t.Errorf("statement %d is taken as fresh, %v after it was handed over to a roster that is now at %d", head.Number, later, real.Ledger.Head().Number)
			}
		})
	}
}

// Promise 6 says that a fork which is shown to honest witnesses leaves evidence, and names no exception.
func TestBugAForkJustAfterAChangeOfKeyLeavesNoEvidence(t *testing.T) {
	for _, key := range []string{"kept", "changed"} {
		t.Run(key, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			old, w := n.keys, n.nodes[0]
			next := &testnet.Network{Authority: old.Authority, Keys: old.Keys}
			if key == "changed" {
				next.Authority = testnet.Generation(2, 1, 1).Authority
			}
			next.Roster = testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, next.Authority.Verifier(), 3, old.Roster.Listings())))
			head := must(n.advance(n.genesis, 1, n.nodes...).Next(next.Roster.Bytes(), nil, old.Approve(next.Roster)))
			for _, w := range n.nodes {
				n.check(w.keepBatch(head.Statement.Batch, next.Roster.Bytes()))
			}
			n.propose(head, n.nodes...)
			n.send(n.certificate(head), n.nodes...)
			n.keys = next
			fork := n.proposal(altered(head, after(head, "a"), func(s *cosign.Statement) { s.History[0]++ }), 0)
			n.wantRefusal(w, fork, Fork)
			n.send(fork, n.nodes...)
			n.Run(10 * time.Second)
			if !slices.ContainsFunc(n.nodes, func(w *node) bool { return len(w.Evidence()) > 0 }) {
				t.Error("every witness has refused a fork, and none has evidence")
			}
		})
	}
}
