package gate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

func signedZone(plain *snapshot.Snapshot, expiry uint32) *snapshot.Snapshot {
	return testzone.SignWithoutDigest(plain, expiry, []byte{1}, 1)
}

func between(old, next *snapshot.Snapshot) []byte { return encode(snapshot.Diff(old, next)) }

// watchedBench has a watch that has verified the published zone.
func watchedBench(published *snapshot.Snapshot) *bench {
	b := newBench(published)
	b.watch.Tend(b, Policy{}, published, start)
	b.finishAll()
	b.watch.collect()
	return b
}

func (b *bench) finishAll() {
	for len(b.work) > 0 {
		b.finishOne()
	}
}

func TestWhatAltersNothingSignedPassesAReSigning(t *testing.T) {
	plain := testzone.New(10)
	first := signedZone(plain, testzone.Expiry)
	b := watchedBench(first)
	b.offer("re-signing", between(first, signedZone(plain, testzone.Expiry+1)))
	b.offer("glue", parse("add ns.d1.test. 60 A 192.0.2.1"))
	b.offer("servers", parse("replace d2.test. 60 NS ns.other."))
	for i, line := range []string{"add www.test. 60 A 192.0.2.1", "add new.test. 60 NS ns.other.", "replace test. 60 NS ns.other.", "remove d3.test. NS"} {
		b.offer(fmt.Sprint(i), parse(line))
	}
	b.want(t, "glue", "servers")
	b.finishOne()
	b.want(t, "glue", "servers", "re-signing") // which was examined once
	b.finishAll()
	b.want(t, "glue", "servers", "re-signing", "no 0", "no 1", "no 2", "no 3")
}

func TestGlueThatHasPassedIsHeldAgainstTheEndOfItsCut(t *testing.T) {
	first := signedZone(testzone.New(10), testzone.Expiry)
	b := watchedBench(first)
	b.offer("removal", between(first, signedZone(testzone.New(9), testzone.Expiry)))
	b.offer("glue", parse("add ns.d9.test. 60 A 192.0.2.1"))
	b.finishAll()
	b.want(t, "glue", "no removal")
}

func TestNothingPassesAWholeSignedZone(t *testing.T) {
	plain := testzone.New(10)
	first := signedZone(plain, testzone.Expiry)
	b, whole := watchedBench(first), changeOf(between(first, signedZone(plain, testzone.Expiry+1)))
	whole.Base, b.keys[whole.ID] = first.Root(), "whole"
	b.Offer(whole)
	b.offer("glue", parse("add ns.d1.test. 60 A 192.0.2.1"))
	b.finishAll()
	b.want(t, "whole", "glue")
}

// Delegations come and go with their glue, and the zone may gain a digest. The changes
// that were taken are then published in any order that the queue allows, also with some put off.
func TestEveryOrderOfASignedZonesChangesVerifies(t *testing.T) {
	overtaken := 0
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		plain := testzone.New(2)
		b := watchedBench(signedZone(plain, testzone.Expiry))
		current, digested := b.published, false
		for i := range 12 {
			cut, roll := fmt.Sprintf("d%d.test.", random.IntN(4)), random.IntN(20)
			next := current
			switch delegated := plain.Lookup(testnet.Must(snapshot.ParseName(cut))) != nil; {
			case digested:
			case roll == 0 && next.Len() == plain.Len():
				next, digested = testzone.Sign(plain, 1), true
			case !delegated:
				plain = testzone.Edit(plain, "add "+cut+" 60 NS ns.example.")
			case roll < 5:
				plain, next = testzone.Edit(plain, "remove "+cut), testzone.Edit(next, "remove ns."+cut)
			case roll < 9:
				line := fmt.Sprintf("replace %s 60 NS ns%d.example.", cut, i)
				plain, next = testzone.Edit(plain, line), testzone.Edit(next, line)
			case roll < 14:
				next = testzone.Edit(next, "remove ns."+cut)
			default:
				next = testzone.Edit(next, fmt.Sprintf("replace ns.%s 60 A 192.0.2.%d", cut, i))
			}
			if !digested {
				glue := slices.DeleteFunc(snapshot.Diff(snapshot.Empty(), next), func(e snapshot.Edit) bool { return e.Name[:3] != "\x02ns" })
				next = testnet.Must(zone.Apply(signedZone(plain, testzone.Expiry), glue))
			}
			b.offer(fmt.Sprint(i), between(current, next))
			b.finishAll()
			current = b.snapshot
		}
		q, published := intake.Queue{Changes: b.backlog.Waiting(), InOrder: true}, b.published
		for len(q.Changes) > 0 {
			held := []*intake.Change{q.Changes[random.IntN(len(q.Changes))]}
			chosen := q.Smallest(1<<20, 1+random.IntN(len(q.Changes)), held[:random.IntN(2)])
			if random.IntN(3) == 0 { // as the riders are chosen
				back := intake.Queue{Changes: slices.Clone(q.Changes), InOrder: true}
				slices.Reverse(back.Changes)
				chosen = q.Without(back.Smallest(1<<20, len(q.Changes), held)).Changes
			}
			for i, c := range chosen {
				if c != q.Changes[i] {
					overtaken++
				}
				published = testnet.Must(published.Apply(c.Data))
				if err := zone.Verify(published, nil); err != nil {
					t.Fatalf("seed %d, after change %s: %v", seed, b.keys[c.ID], err)
				}
			}
			q = q.Without(chosen)
		}
		if published.Root() != current.Root() {
			t.Fatalf("seed %d ends in another zone", seed)
		}
	}
	if overtaken < 100 {
		t.Errorf("only %d changes overtook another", overtaken)
	}
}
