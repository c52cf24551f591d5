package intake

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func encoded(c snapshot.Change) *Change {
	data := snapshot.AppendChange(nil, c)
	return &Change{Change: wire.Change{Fingerprint: FingerprintOf(data), Data: data}}
}

func change(key string, size int, names ...string) *Change {
	c := snapshot.Change{ID: snapshot.ChangeID(key)}
	for _, name := range names {
		record := snapshot.Record{Type: 65280, Data: append(make([]byte, size), key...)}
		c.Edits = append(c.Edits, snapshot.Edit{Op: snapshot.Replace, Name: testnet.Must(snapshot.ParseName(name)), Records: []snapshot.Record{record}})
	}
	return encoded(c)
}

func backlogOf(changes ...*Change) *Backlog {
	b := new(Backlog)
	b.Begin(wire.Ballot{Generation: 1, Count: 1})
	for _, c := range changes {
		b.Take(c)
	}
	return b
}

func publish(b *Backlog, number uint64, changes ...*Change) {
	var prints []Print
	for _, c := range changes {
		prints = append(prints, c.Print())
	}
	b.Draft(number, changes)
	b.Published(prints)
}

// Batches and segments take random times to reach the witnesses, and stored changes to arrive.
func TestAnyScheduleGivesTheSnapshotOfAcknowledgementOrder(t *testing.T) {
	prereq.Long(t)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		b, stored, arrived := backlogOf(), map[cosign.Digest][]byte{}, map[cosign.Digest][]byte{}
		want, got := snapshot.Empty(), snapshot.Empty()
		var batch []*Change
		var segments [][]*Change
		for number := uint64(1); number < 30 || b.Count > 0; number++ {
			if number > 1000 {
				t.Fatalf("seed %d: changes are still waiting at statement %d", seed, number)
			}
			for i := random.IntN(40); i > 0 && number < 30; i-- {
				size := []int{10, 10, 10, 10, 10, 1000, 3000, 9000}[random.IntN(8)]
				c := change(fmt.Sprint(number, "-", i), size, fmt.Sprint(random.IntN(60)), fmt.Sprint(random.IntN(600)))
				if want = testnet.Must(want.Apply(c.Data)); len(c.Data) > Large {
					c.Stored = cosign.DigestOf(c.Data)
					stored[c.Stored], c.Data = c.Data, nil
				}
				b.Take(c)
			}
			for _, c := range b.Waiting() {
				if random.IntN(4) > 0 {
					arrived[c.Stored] = stored[c.Stored]
				}
			}
			q := Queue{Changes: b.Waiting(), Load: func(d cosign.Digest) []byte { return arrived[d] }}
			const budget = 20 << 10
			cut := q.Without(segments...).Small(budget, 30)
			if data, _ := q.Join(cut); len(data) > budget || len(cut) > 30 {
				t.Fatalf("seed %d: a segment of %d changes and %d bytes", seed, len(cut), len(data))
			}
			segments = append(segments, cut)
			var issued []*Change
			if random.IntN(3) == 0 && q.MayGoFirst(batch) {
				issued = batch
			}
			named := random.IntN(len(segments) + 1)
			inline := slices.Concat(segments[:named]...)
			segments = segments[named:]
			inline = append(inline, q.Without(issued, inline).Smallest(600, 30, segments...)...)
			all := slices.Concat(issued, inline)
			if found, _ := b.At(Seqs(all)); !slices.Equal(found, all) {
				t.Fatalf("seed %d: the standbys would make another payload of statement %d", seed, number)
			}
			payload, _ := q.Join(all)
			got = testnet.Must(got.Apply(payload))
			publish(b, number, all...)
			if q.Changes = b.Waiting(); issued != nil || batch == nil {
				batch = q.Batch()
			}
		}
		if got.Root() != want.Root() || b.Load != (Load{}) {
			t.Fatalf("seed %d: another snapshot, or a load of %+v is left", seed, b.Load)
		}
	}
}

// With a fixed share for old changes, the backlog of a popular name would only grow.
func TestABacklogOnOneNameIsWorkedOff(t *testing.T) {
	b := backlogOf()
	arrive := func(count int) {
		for range count {
			b.Take(change(fmt.Sprint(b.Fed), 300, "popular."))
		}
	}
	arrive(200)
	for number := uint64(1); number <= 20; number++ {
		arrive(40)
		publish(b, number, Queue{Changes: b.Waiting()}.Small(30<<10, wire.MaxChanges)...)
	}
	if b.Count > 0 {
		t.Errorf("%d changes are still waiting", b.Count)
	}
}

func TestAShortChangePassesABacklogAndABatch(t *testing.T) {
	batch := change("batch", 20<<10, "moved.")
	data := batch.Data
	batch.Stored, batch.Data = cosign.DigestOf(data), nil
	b := backlogOf(batch)
	for i := range 1000 {
		b.Take(change(fmt.Sprint(i), 300, fmt.Sprint("name", i%70)))
	}
	behindBatch, behindBacklog, free := change("a", 1, "moved."), change("b", 1, "name7."), change("c", 1, "free.")
	for _, c := range []*Change{behindBatch, behindBacklog, free} {
		b.Take(c)
	}
	q := Queue{Changes: b.Waiting(), Load: func(cosign.Digest) []byte { return data }}
	for how, chosen := range map[string][]*Change{"segment": q.Small(20<<10, wire.MaxChanges), "proposal": q.Smallest(500, wire.MaxChanges)} {
		if !slices.Contains(chosen, free) || slices.Contains(chosen, behindBatch) || slices.Contains(chosen, behindBacklog) {
			t.Errorf("the %s has the changes %v", how, Seqs(chosen))
		}
	}
	if q.InOrder = true; q.MayGoFirst([]*Change{free}) {
		t.Error("it passes in a signed zone")
	}
}

func TestAdvancingTheSerialWaitsOnlyForOtherEditsOfTheApex(t *testing.T) {
	advance := func(key string) *Change {
		return encoded(snapshot.Change{ID: snapshot.ChangeID(key), Edits: []snapshot.Edit{{Op: snapshot.Advance, Name: "\x00"}}})
	}
	q := Queue{Changes: backlogOf(advance("a"), advance("b"), change("c", 1, "."), advance("d")).Waiting()}
	for i, want := range []bool{true, true, false, false} {
		if q.MayGoFirst(q.Changes[i:i+1]) != want {
			t.Errorf("that change %d may go first is %v", i, !want)
		}
	}
}
