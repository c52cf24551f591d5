package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

func TestRule3AMalformedSnapshotIsRefusedButFollowedIfCertified(t *testing.T) {
	for name, record := range map[string]snapshot.Record{
		"a compression pointer":   {Type: 2, Data: []byte{0xff, 0xff}},
		"a CNAME beside an older": {Type: 5, Data: []byte{0}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			n.leftOut = 1
			w := n.nodes[0]
			first := must(n.genesis.Next(nil, changes("a"), nil))
			n.wantPiece(w, n.propose(first, w))
			edited := func(tip *ledger.Tip, op snapshot.Op) *ledger.Tip {
				edit := snapshot.Edit{Op: op, Name: "\x01a\x00", Records: []snapshot.Record{record}}
				return must(tip.Next(nil, snapshot.AppendChange(nil, snapshot.Change{Edits: []snapshot.Edit{edit}}), nil))
			}
			bad := edited(first, snapshot.Add)
			repair := edited(bad, snapshot.Remove)
			n.wantRefusal(w, n.proposal(bad, 0), Malformed)
			n.wantRefusal(w, n.proposal(repair, 0), Malformed) // its piece would sign both
			n.send(n.certificate(bad), w)
			n.wantPiece(w, n.propose(repair, w))
		})
	}
}

// The edits have no effect, so nothing but their number is wrong with the statement.
func TestRule3TooManyEditsAreRefused(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, edit := n.nodes[0], []byte{byte(snapshot.Remove), 0, 0, 0}
	batch := append(binary.AppendUvarint(make([]byte, 16), snapshot.MaxEdits+1), bytes.Repeat(edit, snapshot.MaxEdits+1)...)
	d := w.fetcher.Put(batch)
	p := n.propose(altered(n.genesis, must(n.genesis.Next(nil, nil, nil)), func(s *cosign.Statement) { s.Batch = d }), w)
	if c := w.candidates.All().Find(&p.Stamp); n.signed(w, p) || !errors.Is(c.Fault, snapshot.ErrTooManyEdits) {
		t.Errorf("signed is %v, and the fault is %v", n.signed(w, p), c.Fault)
	}
}

func TestOnlyACertificateRaisesWhatAWitnessTakesIn(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, large := n.nodes[0], cosign.Digest{Size: 1500 << 20}
	first := must(n.genesis.Next(nil, changes("a"), nil))
	n.wantPiece(w, n.propose(first, w))
	n.send(n.certificate(first), w)
	raised := must(first.Raised(1<<30).Next(nil, nil, nil))
	n.wantPiece(w, n.propose(raised, w))
	if w.downloads.Admit(cosign.Digest{Size: cosign.MaxBatch + 1}, "") {
		t.Error("a stamp has raised the limit")
	}
	if n.send(n.certificate(raised), w); !w.downloads.Admit(large, "") {
		t.Error("the certificate has not")
	}
}
