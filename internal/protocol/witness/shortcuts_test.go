package witness

import (
	"bytes"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// falseCertificate returns one that the authority has signed, and that lists a threshold. Only w0's piece is in its sum.
func (n *network) falseCertificate(tip *ledger.Tip) *wire.Published {
	stamp := n.proposal(tip, 0).Stamp
	sum := n.keys.Sign(stamp.Message(), 0, n.keys.Roster.Threshold)
	sum.Signature = n.keys.Sign(stamp.Message(), 0, 1).Signature
	c := n.keys.Authority.Certify(n.keys.Roster, &stamp, sum)
	n.check(n.keys.Roster.CheckClaim(c)) // so only a pairing shows that it is false
	return &wire.Published{Certificate: c.Bytes(), Hold: true}
}

// Promise 2 needs a window that only a threshold can move. The authority has one witness sign a whole window, and
// claims a certificate for each statement. No storm's authority lies like that.
func TestAFalseCertificateOfItsOwnVoteMovesNoWitness(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	n.isolate(w)
	var signed []*ledger.Tip
	tip := n.genesis
	for range cosign.Window {
		tip = after(tip, "a")
		n.send(n.draft(tip, 1), w)
		n.wantPiece(w, n.propose(tip, w))
		signed = append(signed, tip)
	}
	for _, s := range signed {
		n.send(n.falseCertificate(s), w)
	}
	if head := w.Status().Head; head != 0 {
		t.Errorf("its head moved to %d without a threshold", head)
	}
	if len(received[*wire.Held](n, w)) > 0 {
		t.Error("it says that it holds a false certificate")
	}
	n.wantRefusal(w, n.proposal(after(tip, "a"), 0), FarAhead)

	// A true certificate vouches for the earlier statements, but not for their certificates.
	n.send(n.certificate(tip), w)
	if head := w.Status().Head; head != tip.Number {
		t.Fatalf("after a true certificate of %d its head is %d", tip.Number, head)
	}
	for _, s := range signed[:len(signed)-1] {
		if _, err := w.Ledger().CertificateAt(s.Number); err == nil {
			t.Errorf("it serves the false certificate of %d", s.Number)
		}
	}
}

// Promise 3: a signer has the changes on disk, whatever becomes of its drafts. The authority withholds the certificate
// until the power has failed, and nobody else has the changes.
func TestASignerKeepsTheChangesWhateverIsLodged(t *testing.T) {
	for _, c := range []struct {
		name    string
		drafted bool     // the statement is lodged before it is signed
		rivals  []string // are lodged afterwards at its number, under rising ballots
	}{
		{name: "no draft"},
		{name: "its draft", drafted: true},
		{name: "rivals of its draft", drafted: true, rivals: []string{"b", "c", "d"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newNetwork(t, 1, 1)
			w, tip := n.nodes[0], after(n.genesis, "a")
			if c.drafted {
				n.send(n.draft(tip, 1), w)
			}
			n.wantPiece(w, n.propose(tip, w))
			for i, label := range c.rivals {
				n.send(n.draft(after(n.genesis, label), uint64(2+i)), w)
			}
			n.restart(w, w.disk)
			n.send(n.certificate(tip), w)
			payload, err := w.Ledger().Payload(tip.Number)
			if err != nil || !bytes.Equal(payload, tip.Changes) {
				t.Errorf("with %s it has lost the changes that it signed: %v", c.name, err)
			}
		})
	}
}
