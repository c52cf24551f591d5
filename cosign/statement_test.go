package cosign_test

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

var fullStatement = cosign.Statement{
	Origin: testnet.Origin, Number: 7, History: cosign.Hash{1}, Snapshot: cosign.Hash{2}, Roster: cosign.Hash{3},
	Batch: cosign.DigestOf([]byte("batch")), Changes: cosign.DigestOf([]byte("changes")),
	Handover: &cosign.Handover{Roster: cosign.Hash{4}, Approvals: cosign.Aggregate{Signers: cosign.Set{0x7f, 0}}},
}

func TestStatement(t *testing.T) {
	data := fullStatement.Bytes()
	if got := must(cosign.ParseStatement(data)); !reflect.DeepEqual(*got, fullStatement) {
		t.Errorf("got %+v, want %+v", got, fullStatement)
	}
	for _, c := range [][3]string{
		{"number 7", "number 0", "line 3"},
		{"number 7", "number 9223372036854775807", "line 3"},
		{"A=\nsnapshot", "B=\nsnapshot", "base64"},
		{"batch 5", "batch 0", "line 7"},
		{"batch 5", "batch 268435457", "line 7"},
		{"batch 5", "changes 5", "unexpected text"},
		{"handover", "time 5\nhandover", "unexpected text"},
	} {
		_, err := cosign.ParseStatement(replaced(data, c[0], c[1]))
		refused(t, c[1], err, c[2])
	}

	if batch, changes, err := fullStatement.SplitPayload([]byte("batchchanges")); err != nil || string(batch) != "batch" || string(changes) != "changes" {
		t.Errorf("got %q, %q, %v", batch, changes, err)
	}
	for _, payload := range []string{"", "batch", "Batchchanges", "batchchangeS", "batchchanges!"} {
		_, _, err := fullStatement.SplitPayload([]byte(payload))
		refused(t, payload, err, "payload")
	}
}

func TestALimitAllowsALargerBatch(t *testing.T) {
	s := fullStatement
	s.Limit, s.Batch.Size = 512<<20, 1280<<20
	data := s.Bytes()
	if got := must(cosign.ParseStatement(data)); !reflect.DeepEqual(*got, s) {
		t.Errorf("got %+v, want %+v", got, s)
	}
	for _, c := range [][3]string{
		{"limit 536870912\n", "", "line 7"},
		{"limit 536870912", "limit 536870911", "line 7"},
		{"limit 536870912", "limit 68719476737", "line 7"},
		{"batch 1342177280", "batch 1342177281", "line 8"},
		{"changes 7", "changes 268435457", "line 9"},
	} {
		_, err := cosign.ParseStatement(replaced(data, c[0], c[1]))
		refused(t, c[1], err, c[2])
	}
	for statement, want := range map[*cosign.Statement]int64{&fullStatement: cosign.MaxEvidence, &s: cosign.MaxEvidence + 7*512<<20} {
		e := cosign.Evidence{Kind: cosign.HiddenChange, Number: 7, Statements: [][]byte{statement.Bytes()}}
		if got := cosign.EvidenceBound(e.Bytes()); int64(got) != min(want, math.MaxInt) {
			t.Errorf("evidence may take %d bytes, want %d", got, want)
		}
	}
}

func TestFrontierAndDigestAgreeWithTlog(t *testing.T) {
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, i := range indexes {
			hashes = append(hashes, stored[i])
		}
		return hashes, nil
	})
	var log cosign.Frontier
	var data []byte
	for n := range int64(70) {
		leaf := bytes.Repeat([]byte{byte(n)}, cosign.ChunkSize)
		stored, data = append(stored, must(tlog.StoredHashes(n, leaf, reader))...), append(data, leaf...)
		next := log.Append(cosign.LeafHash(leaf))
		log.Append(cosign.Hash{}) // must not disturb next
		log = must(cosign.ParseFrontier(next.Bytes()))
		if want := must(tlog.TreeHash(n+1, reader)); log.Root() != want || cosign.DigestOf(data).Root != want {
			t.Fatalf("wrong root at size %d", n+1)
		}
	}
}

// excerptOf returns an excerpt of consecutive tips, which follow before.
func excerptOf(before *ledger.Tip, tips ...*ledger.Tip) *cosign.Excerpt {
	x := &cosign.Excerpt{Before: before.Frontier, Certificate: small.Certify(tips[len(tips)-1].Checkpoint, now).Bytes()}
	for _, tip := range tips {
		x.Entries = append(x.Entries, cosign.Entry{Statement: tip.Bytes, Attachment: tip.Payload()})
	}
	return x
}

func TestExcerpt(t *testing.T) {
	tips := history(5)
	leaves := func(x *cosign.Excerpt) ([]cosign.Leaf, error) {
		x = must(cosign.ParseExcerpt(x.Bytes()))
		return x.Leaves(must(small.Roster.OpenCertificate(x.Certificate)))
	}
	for i, leaf := range must(leaves(excerptOf(tips[2], tips[3:]...))) {
		if leaf.Checkpoint != tips[3+i].Checkpoint {
			t.Errorf("leaf %d is %v", i, leaf.Checkpoint)
		}
	}
	for name, edit := range map[string]func(x *cosign.Excerpt){
		"a gap":            func(x *cosign.Excerpt) { x.Entries = slices.Delete(x.Entries, 1, 2) },
		"cut short":        func(x *cosign.Excerpt) { x.Entries = x.Entries[:2] },
		"another frontier": func(x *cosign.Excerpt) { x.Before = tips[1].Frontier.Append(cosign.Hash{}) },
		"another last":     func(x *cosign.Excerpt) { x.Entries[2].Statement = must(tips[4].Next(nil, nil, nil)).Bytes },
	} {
		x := excerptOf(tips[2], tips[3:]...)
		edit(x)
		_, err := leaves(x)
		refused(t, name, err, "statement")
	}

	// A retired roster must not vouch for what follows its handover.
	next := testnet.Generation(2, 4, 3).Roster
	handover := must(tips[5].Next(next.Bytes(), nil, small.Approve(next)))
	handover.Roster = small.Roster
	_, err := leaves(excerptOf(tips[5], handover, must(handover.Next(nil, nil, nil))))
	refused(t, "past a handover", err, "not for the roster")
}
