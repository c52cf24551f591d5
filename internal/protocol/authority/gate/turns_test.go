package gate

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

func TestEachTokenKeepsItsOrderAndWaitsForOneTurnOfEachOther(t *testing.T) {
	tokens := []string{"", "a", "b", "c"}
	rapid.Check(t, func(r *rapid.T) {
		var q turns
		want, waited := map[string][]*waiter{}, map[string]int{}
		for range 60 {
			token := rapid.SampledFrom(tokens).Draw(r, "token")
			w := &waiter{Change: &intake.Change{Change: wire.Change{Token: token}}}
			switch step := rapid.IntRange(0, 10).Draw(r, "step"); {
			case step == 0:
				q.putFirst(w)
				want[token] = slices.Insert(want[token], 0, w)
				clear(waited)
				if q.first() != w {
					r.Fatal("a change that is put first is not")
				}
			case step < 6 || q.isEmpty():
				q.add(w)
				want[token] = append(want[token], w)
			default:
				w = q.take()
				q.endTurn(w.Token)
				if w != want[w.Token][0] || waited[w.Token] >= len(tokens) {
					r.Fatalf("a change of %q is out of order, or has waited for %d turns", w.Token, waited[w.Token])
				}
				want[w.Token] = want[w.Token][1:]
				for other, own := range want {
					waited[other] += min(len(own), 1)
				}
				waited[w.Token] = 0
			}
		}
	})
}

// queueWith offers a token's change, and does not wake the gate.
func (b *bench) queueWith(token int, key, line string) {
	id, data := snapshot.ChangeID(key), parse(line)
	copy(data, id[:])
	c := changeOf(data)
	c.Token = b.orders.Tokens[token].ID()
	b.keys[id] = key
	b.Offer(c)
}

// F5530
func TestAChangeDoesNotWaitBehindAnotherTokensFlood(t *testing.T) {
	b := benchWithTokens(testzone.New(10))
	for i := range 2000 {
		b.queueWith(0, fmt.Sprint(i), fmt.Sprintf("add n%d.d0.test. A 192.0.2.1", i))
	}
	b.queueWith(1, "other", "add n.d1.test. A 192.0.2.1")
	b.Wake()
	if place := slices.Index(b.verdicts, "other"); place != 1 {
		t.Errorf("the other token's change has place %d among %d verdicts", place, len(b.verdicts))
	}
}

// F5086. Every other change is to a name with so many records that it is examined in the background.
func TestATokensQuickChangesDoNotPassThousandsOfItsSlowOnes(t *testing.T) {
	b := benchWithTokens(testzone.Edit(testzone.New(10), blob("large.d0", 65280, 50000)))
	for i := range 1000 {
		b.queueWith(0, fmt.Sprint("slow", i), fmt.Sprintf("replace large.d0.test. A 192.0.%d.%d", i/250, i%250))
		b.queueWith(0, fmt.Sprint("quick", i), fmt.Sprintf("add n%d.d0.test. A 192.0.2.1", i))
	}
	b.Wake()
	for len(b.work) > 0 {
		if slow := b.slow.countOf(b.orders.Tokens[0].ID()); slow > 2*maxSlow {
			t.Fatalf("%d changes have been passed", slow)
		}
		b.finishOne()
	}
	if len(b.verdicts) != 2000 || len(b.refused) > 0 {
		t.Errorf("%d changes have verdicts, and %d are refused", len(b.verdicts), len(b.refused))
	}
}

// A batch may take minutes, and all that needs the background waits for it.
func TestQuickChangesPassAnyNumberThatWaitForABatch(t *testing.T) {
	b := benchWithTokens(testzone.Edit(testzone.New(10), blob("large.d0", 65280, 50000)))
	data := parse(numbered(2, blob("b%d", 65280, 60000))...)
	batch := changeOf(data)
	batch.Stored.Size = len(data)
	b.Offer(batch)
	b.Wake()
	for i := range 2 * maxSlow {
		b.offerWith(0, snapshot.Hash{}, fmt.Sprint("slow", i), fmt.Sprintf("replace large.d0.test. A 192.0.%d.%d", i/250, i%250))
	}
	b.offerWith(0, snapshot.Hash{}, "quick", "add n.d0.test. A 192.0.2.1")
	b.want(t, "quick")
}
