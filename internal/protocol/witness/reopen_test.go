package witness

import (
	"bytes"
	"encoding/binary"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

// The batch may have MaxEdits, and so may the changes. So a witness that is killed after such a
// statement is published, and before its next save has ended, must not apply them as one list.
func TestBugAValidStatementKeepsTheLedgerFromOpening(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, edits := range map[string]int{"control": snapshot.MaxEdits - 1, "a full batch and one change": snapshot.MaxEdits} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, 1)
			w, edit := n.nodes[0], []byte{byte(snapshot.Remove), 0, 0, 0}
			batch := append(binary.AppendUvarint(make([]byte, 16), uint64(edits)), bytes.Repeat(edit, edits)...)
			w.fetcher.Put(batch)
			tip := must(n.genesis.Next(batch, changes("a"), nil))
			n.wantPiece(w, n.propose(tip, w))
			w.slow = true // the save is in the background, and is not over when the process is killed
			if n.send(n.certificate(tip), w); w.Ledger().Head().Number != 1 {
				t.Fatalf("the statement is not published: %+v", w.Status())
			}
			n.Kill(w.name)

			env, config := n.env, w.Witness.config
			env.Self, config.FS = w.name, w.disk
			again, err := New(env, config)
			if err != nil {
				t.Fatalf("the witness cannot start on its intact disk: %v", err)
			}
			if head := again.Ledger().Head().Number; head != 1 {
				t.Errorf("it starts at %d", head)
			}
		})
	}
}
