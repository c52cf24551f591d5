package fsm

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func change(key string, size int, names ...string) *Change {
	c := snapshot.Change{ID: snapshot.ChangeID(key)}
	for _, name := range names {
		record := snapshot.Record{Type: 65280, Data: append(make([]byte, size), key...)}
		c.Edits = append(c.Edits, snapshot.Edit{Op: snapshot.Replace, Name: testnet.Must(snapshot.ParseName(name)), Records: []snapshot.Record{record}})
	}
	data := snapshot.AppendChange(nil, c)
	return &Change{Fingerprint: FingerprintOf(data), Data: data}
}

func story() []Entry {
	return []Entry{
		change("a", 1, "a."), change("b", 1, "b."), &Change{Fingerprint: Fingerprint{ID: [16]byte{1}}, Stored: cosign.Digest{Size: 1 << 20}},
		&Issue{Number: 1, Tick: 1, Bytes: []byte("one"), Inline: []uint64{1}},
		&Certify{Number: 1, Certificate: []byte("certificate")},
		&Issue{Number: 2, Tick: 2, Bytes: []byte("two"), Inline: []uint64{2}, Released: 1},
		&SetReplicas{Replicas: []core.Peer{"@r"}},
		&Proposed{Revision: 1, Roster: cosign.Hash{1}, File: cosign.Digest{Size: 1}},
		&Approve{Roster: cosign.Hash{1}, Witness: 3},
		&Adopt{Number: 3, Bytes: []byte("three"), Fingerprints: []Fingerprint{{ID: [16]byte{2}}}},
		&Abandon{Seq: 3},
	}
}

func play(entries ...Entry) *State {
	a := New()
	for _, e := range entries {
		a.Apply(testnet.Must(Decode(Encode(e))))
	}
	return a
}

func numberOf(a *State, key string) uint64 {
	_, number, _ := a.Receipt(snapshot.ChangeID(key))
	return number
}

func TestARepeatedEntryDoesNothing(t *testing.T) {
	var twice []Entry
	for _, e := range story() {
		twice = append(twice, e, e)
	}
	if !bytes.Equal(play(story()...).Bytes(), play(twice...).Bytes()) {
		t.Error("the states differ")
	}
}

func TestADelayedRequestCannotUndoALaterOne(t *testing.T) {
	add := &SetReplicas{Replicas: []core.Peer{"@a", "@b"}}
	if a := play(add, &SetReplicas{Revision: 1, Replicas: []core.Peer{"@a"}}, add); len(a.Replicas) != 1 {
		t.Errorf("the replicas are %v", a.Replicas)
	}
}

func TestAdoptingARivalReturnsOurChangesToTheBacklog(t *testing.T) {
	c := change("c", 1, "c.")
	a := play(change("a", 1, "a."), change("b", 1, "b."), c,
		&Issue{Number: 1, Tick: 1, Bytes: []byte("ours"), Inline: []uint64{1, 2}},
		&Issue{Number: 2, Tick: 2, Bytes: []byte("ours too")},
		&Adopt{Number: 1, Bytes: []byte("theirs"), Fingerprints: []Fingerprint{change("b", 1, "b.").Fingerprint, c.Fingerprint, change("d", 1, "d.").Fingerprint}},
		change("d", 1, "d."))
	if a.Last() != 1 || len(a.Backlog) != 1 || a.Backlog[0].Seq != 1 || a.InlineBytes != len(a.Backlog[0].Data) {
		t.Fatalf("%+v", a)
	}
	for key, want := range map[string]uint64{"a": 0, "b": 1, "c": 1, "d": 1} {
		if got := numberOf(a, key); got != want {
			t.Errorf("change %s is in statement %d, want %d", key, got, want)
		}
	}
}

func TestOnlyRecentChangesAreRemembered(t *testing.T) {
	a := New()
	for n := uint64(1); n <= Retention+10; n++ {
		a.Apply(change(fmt.Sprint(n), 0))
		a.Apply(&Issue{Number: n, Tick: 1, Inline: []uint64{n}, Released: n - 1})
	}
	a = testnet.Must(Parse(a.Bytes()))
	if len(a.receipts) != Retention+1 || numberOf(a, "9") != 0 || numberOf(a, "10") != 10 {
		t.Errorf("%d receipts", len(a.receipts))
	}
}

// issue puts changes of q into a statement, and returns what that makes of a snapshot.
func issue(t *testing.T, seed uint64, a *State, q Queue, number uint64, batch, inline []*Change, before *snapshot.Snapshot) *snapshot.Snapshot {
	t.Helper()
	batchData, _ := q.Join(batch)
	inlineData, _ := q.Join(inline)
	if number > 1000 {
		t.Fatalf("seed %d: changes are still waiting at statement %d", seed, number)
	}
	a.Apply(testnet.Must(Decode(Encode(&Issue{Number: number, Tick: 1, Batch: Seqs(batch), Inline: Seqs(inline), Released: number - 1}))))
	if s := a.Statement(number); !slices.Equal(s.Batch, batch) || !slices.Equal(s.Inline, inline) {
		t.Fatalf("seed %d: the followers would make another payload of statement %d", seed, number)
	}
	return testnet.Must(before.Apply(slices.Concat(batchData, inlineData)))
}

// Batches and segments take random times to reach the witnesses, and stored changes to arrive.
func TestAnyScheduleGivesTheSnapshotOfAcknowledgementOrder(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		a, stored, arrived := New(), map[cosign.Digest][]byte{}, map[cosign.Digest][]byte{}
		want, got := snapshot.Empty(), snapshot.Empty()
		var batch []*Change
		var segments [][]*Change
		for number := uint64(1); number < 30 || len(a.Backlog) > 0; number++ {
			for i := random.IntN(40); i > 0 && number < 30; i-- {
				size := []int{10, 10, 10, 10, 10, 1000, 3000, 9000}[random.IntN(8)]
				c := change(fmt.Sprint(number, "-", i), size, fmt.Sprint(random.IntN(60)), fmt.Sprint(random.IntN(600)))
				if want = testnet.Must(want.Apply(c.Data)); len(c.Data) > Large {
					c.Stored = cosign.DigestOf(c.Data)
					stored[c.Stored], c.Data = c.Data, nil
				}
				a.Apply(c)
			}
			for _, c := range a.Backlog {
				if random.IntN(4) > 0 {
					arrived[c.Stored] = stored[c.Stored]
				}
			}
			q := Queue{Changes: a.Backlog, Load: func(d cosign.Digest) []byte { return arrived[d] }}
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
			got = issue(t, seed, a, q, number, issued, inline, got)
			if q.Changes = a.Backlog; issued != nil || batch == nil {
				batch = q.Batch()
			}
		}
		if got.Root() != want.Root() {
			t.Fatalf("seed %d: another snapshot", seed)
		}
	}
}

// No list of entries may panic, or make a state that does not survive its encoding.
func FuzzEntries(f *testing.F) {
	entries := story()
	for i := range len(entries) - 1 {
		f.Add(uint8(i), Encode(entries[i]), Encode(entries[i+1]))
	}
	f.Fuzz(func(t *testing.T, prefix uint8, first, second []byte) {
		a := play(entries[:int(prefix)%len(entries)]...)
		for _, data := range [][]byte{first, second} {
			if e, err := Decode(data); err == nil {
				a.Apply(e)
			}
		}
		if again, err := Parse(a.Bytes()); err != nil || !bytes.Equal(again.Bytes(), a.Bytes()) {
			t.Fatalf("the state does not survive its encoding: %v", err)
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(testnet.Must(disk.Unseal(format, play(story()...).Bytes())))
	f.Fuzz(func(t *testing.T, data []byte) {
		if a, err := Parse(disk.Seal(format, data)); err == nil {
			a.Apply(&Adopt{Number: a.Released + 1, Published: true})
			a.Bytes()
		}
	})
}

// With a fixed share for old changes, the backlog of a popular name would only grow.
func TestABacklogOnOneNameIsWorkedOff(t *testing.T) {
	a := New()
	arrive := func(count int) {
		for range count {
			a.Apply(change(fmt.Sprint(a.Taken), 300, "popular."))
		}
	}
	arrive(200)
	for number := uint64(1); number <= 20; number++ {
		arrive(40)
		a.Apply(&Issue{Number: number, Tick: 1, Inline: Seqs(Queue{Changes: a.Backlog}.Small(30<<10, MaxChanges)), Released: number - 1})
	}
	if len(a.Backlog) > 0 {
		t.Errorf("%d changes are still waiting", len(a.Backlog))
	}
}

func TestAShortChangePassesABacklogAndABatch(t *testing.T) {
	batch := change("batch", 20<<10, "moved.")
	data := batch.Data
	batch.Stored, batch.Data = cosign.DigestOf(data), nil
	a := play(batch)
	for i := range 1000 {
		a.Apply(change(fmt.Sprint(i), 300, fmt.Sprint("name", i%70)))
	}
	behindBatch, behindBacklog, free := change("a", 1, "moved."), change("b", 1, "name7."), change("c", 1, "free.")
	for _, c := range []*Change{behindBatch, behindBacklog, free} {
		a.Apply(c)
	}
	q := Queue{Changes: a.Backlog, Load: func(cosign.Digest) []byte { return data }}
	for how, chosen := range map[string][]*Change{"segment": q.Small(20<<10, MaxChanges), "proposal": q.Smallest(500, MaxChanges)} {
		if !slices.Contains(chosen, free) || slices.Contains(chosen, behindBatch) || slices.Contains(chosen, behindBacklog) {
			t.Errorf("the %s has the changes %v", how, Seqs(chosen))
		}
	}
}

func TestAdvancingTheSerialWaitsOnlyForOtherEditsOfTheApex(t *testing.T) {
	advance := func(key string) *Change {
		data := snapshot.AppendChange(nil, snapshot.Change{ID: snapshot.ChangeID(key), Edits: []snapshot.Edit{{Op: snapshot.Advance, Name: "\x00"}}})
		return &Change{Fingerprint: FingerprintOf(data), Data: data}
	}
	q := Queue{Changes: play(advance("a"), advance("b"), change("c", 1, "."), advance("d")).Backlog}
	for i, want := range []bool{true, true, false, false} {
		if q.MayGoFirst(q.Changes[i:i+1]) != want {
			t.Errorf("that change %d may go first is %v", i, !want)
		}
	}
}

func TestAnAdoptedStatementDecidesWhichChangeHasAKey(t *testing.T) {
	own, other := change("k", 1, "a."), change("k", 1, "b.")
	st := play(own, &Issue{Number: 1, Tick: 1, Bytes: []byte("own"), Inline: []uint64{1}},
		&Adopt{Number: 1, Bytes: []byte("other"), Fingerprints: []Fingerprint{other.Fingerprint}, Published: true}, &Abandon{Seq: 1})
	if sum, number, _ := st.Receipt(own.ID); sum != other.Sum || number != 1 || len(st.Backlog) > 0 {
		t.Errorf("the key is of statement %d, and of the change that it has: %v; %d wait", number, sum == other.Sum, len(st.Backlog))
	}
}
