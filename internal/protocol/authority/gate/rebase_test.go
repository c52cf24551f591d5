package gate

import (
	"testing"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// A shelf is a [snapshot.Store] in memory, with one page to a file.
type shelf struct{ pages [][]byte }

func (s *shelf) Spill() func() snapshot.Draft          { return func() snapshot.Draft { return s } }
func (s *shelf) Damaged(*snapshot.DamageError)         {}
func (s *shelf) Keeps(snapshot.Shelf, uint32) bool     { return true }
func (s *shelf) Commit(uint32) (snapshot.Shelf, error) { return s, nil }
func (s *shelf) Close()                                {}
func (s *shelf) Prefetch(snapshot.Place)               {}

func (s *shelf) Append(page []byte) (snapshot.Place, error) {
	s.pages = append(s.pages, append([]byte(nil), page...))
	return snapshot.Place{File: uint32(len(s.pages)), Size: uint32(len(page))}, nil
}

func (s *shelf) ReadPage(at snapshot.Place, page []byte) error {
	copy(page, s.pages[at.File-1])
	return nil
}

// F5094. Each time that the ledger saved its zone, the replica's goroutine walked all of a batch that waited for its statement.
func TestTheReplicaDoesNotWaitWhileABatchIsRebased(t *testing.T) {
	store := new(shelf)
	pager := snapshot.NewPager(store, 64<<20)
	head, _, _ := pager.Save(store.Spill(), testzone.New(10))
	b := newBench(testnet.Must(pager.Load(head, store)))
	b.offer("large", parse(numbered(200, blob("b%d", 65280, 60000))...))
	b.finishAll()

	if _, _, err := pager.Save(store.Spill(), b.published); err != nil {
		t.Fatal(err)
	}
	if next := testzone.Edit(b.snapshot, "add s.test. TXT x"); next.IsRebased() {
		t.Error("a change to the gate's zone has waited for the rebasing")
	}
	b.offer("small", parse("add s.test. TXT x"))
	if b.snapshot.IsRebased() {
		t.Fatal("the replica has waited for the rebasing")
	}
	b.finishOne()
	b.want(t, "large", "small")
	if !b.snapshot.IsRebased() {
		t.Error("the gate's zone is never rebased")
	}
}
