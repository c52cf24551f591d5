package seats

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/halden/internal/protocol/stream"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func request(witness int, number uint64) Request {
	return Request{witness, wire.Notice{Incarnation: wire.Incarnation{Number: number, Nonce: 1}}}
}

func randomRequests(random *rand.Rand, count int) (requests []Request) {
	for _, witness := range random.Perm(wire.MaxWitnesses)[:count] {
		r := request(witness, random.Uint64()|1)
		r.Notice.Nonce = random.Uint64()
		for i := range r.Notice.Signature {
			r.Notice.Signature[i] = byte(random.Uint32())
		}
		requests = append(requests, r)
	}
	return requests
}

// change returns one that adds a record with that data.
func change(id [16]byte, data []byte) []byte {
	return snapshot.AppendChange(nil, snapshot.Change{ID: id, Edits: []snapshot.Edit{{
		Op: snapshot.Add, Name: "\x01a\x00", Records: []snapshot.Record{{Type: 16, TTL: 60, Data: data}},
	}}})
}

func TestRequestsAreReadBackAndAlterNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	before, behind := change(snapshot.ChangeID("a"), []byte("a")), change(snapshot.ChangeID("b"), []byte("b"))
	others := slices.Concat(before, behind)
	for _, count := range []int{1, 2, 3, 7, 8, 9, MaxRequests} {
		requests := randomRequests(random, count)
		changes := append(Append(slices.Clone(before), requests, random.Uint64()), behind...)
		if !slices.Equal(In(changes), requests) {
			t.Errorf("%d requests are not read back", count)
		}
		if !bytes.Equal(Without(changes), others) {
			t.Errorf("without %d requests, the other changes are not left", count)
		}
		if testnet.Must(snapshot.Empty().Apply(changes)).Root() != testnet.Must(snapshot.Empty().Apply(others)).Root() {
			t.Errorf("%d requests alter the snapshot", count)
		}
	}
}

func TestAFullBlockIsASureSegment(t *testing.T) {
	if size := len(Append(nil, make([]Request, MaxRequests), 0)); size > stream.SureSize {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestARequestThatIsEnteredTwiceRepeatsNoID(t *testing.T) {
	requests := randomRequests(rand.New(rand.NewPCG(2, 2)), 20)
	seen := map[[16]byte]bool{}
	for _, id := range testnet.Must(snapshot.ChangeIDs(Append(Append(nil, requests, 1), requests, 2))) {
		if seen[id] {
			t.Fatalf("%x comes twice", id)
		}
		seen[id] = true
	}
}

func TestASubmitterCannotMakeARequest(t *testing.T) {
	changes := change(snapshot.ChangeID(marker), Append(nil, []Request{request(1, 1)}, 0))
	if In(changes) != nil || !bytes.Equal(Without(changes), changes) {
		t.Error("a record's data passes for a request")
	}
}

func TestAHeaderHidesNoEdit(t *testing.T) {
	block := Append(nil, []Request{request(1, 1)}, 0)
	hidden := change([16]byte{}, []byte("x"))
	if got := Without(slices.Concat(block[:idSize+1], hidden, block[2*(idSize+1):])); !bytes.Equal(got, hidden) {
		t.Errorf("what is left is %x", got)
	}
}

func TestOnlyTheFirstRequestsCount(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	requests := randomRequests(random, MaxRequests+1)
	if got := In(Append(Append(nil, requests[:2], 1), requests[2:], 2)); !slices.Equal(got, requests[:MaxRequests]) {
		t.Errorf("%d count", len(got))
	}
	if got := In(Append(nil, []Request{request(1, 5), request(1, 6), request(2, 0)}, 1)); !slices.Equal(got, []Request{request(1, 5)}) {
		t.Errorf("these count: %v", got)
	}
	block := Append(nil, requests[:3], 1)
	if got := In(block[:len(block)-idSize-1]); len(got) > 0 {
		t.Error("a block that is cut short counts")
	}
}

func FuzzIn(f *testing.F) {
	f.Add(Append(change([16]byte{1}, []byte(marker)), []Request{request(1, 1), request(2, 2)}, 3))
	f.Fuzz(func(t *testing.T, changes []byte) {
		requests := In(changes)
		if again := In(Append(nil, requests, 0)); len(requests) > MaxRequests || !slices.Equal(again, requests) {
			t.Errorf("%v come back as %v", requests, again)
		}
		whole, err := snapshot.Empty().Apply(changes)
		if err == nil && testnet.Must(snapshot.Empty().Apply(Without(changes))).Root() != whole.Root() {
			t.Error("an edit is hidden")
		}
	})
}

func TestTheQueueGivesTheOldestFirst(t *testing.T) {
	var q Queue
	for i := range MaxRequests + 1 {
		q.Add(request(i, 1), 0)
	}
	q.Add(request(0, 3), 0)
	q.Add(request(0, 2), 0)
	if first := q.Take(0); len(first) != MaxRequests || first[0] != request(0, 3) {
		t.Errorf("it gives %d, from %v", len(first), first[0])
	}
	if rest := q.Take(1); !slices.Equal(rest, []Request{request(MaxRequests, 1)}) {
		t.Errorf("it then gives %v", rest)
	}
}

func TestARepeatIsEnteredOnlyOnceTheFirstHasBeenMissed(t *testing.T) {
	var q Queue
	var entered []uint64
	for head := range uint64(repeatAfter + 1) {
		q.Add(request(0, 1), head)
		if len(q.Take(head)) > 0 {
			entered = append(entered, head)
		}
	}
	if !slices.Equal(entered, []uint64{0, repeatAfter}) {
		t.Errorf("it is entered at %v", entered)
	}
}

func TestALiarCannotFillTheLog(t *testing.T) {
	const statements = 100 * entryEvery
	var q Queue
	entered := 0
	for head := range uint64(statements) {
		q.Add(request(0, head+1), head)
		entered += len(q.Take(head))
	}
	if want := statements/entryEvery + entryBurst - 1; entered != want {
		t.Errorf("%d of its requests are entered, and not %d", entered, want)
	}
}
