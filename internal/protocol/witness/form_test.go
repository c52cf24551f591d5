package witness

import (
	"testing"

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
