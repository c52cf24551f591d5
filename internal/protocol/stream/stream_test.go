package stream

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

func TestAnyKSymbolsGiveTheBlockBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := make([]byte, rapid.OneOf(rapid.IntRange(1, 3000), rapid.IntRange(1, 3*BlockSize)).Draw(t, "size"))
		for i := range data {
			data[i] = byte(i ^ i>>8)
		}
		d := cosign.DigestOf(data)
		var whole []byte
		for block := range blocksIn(d.Size) {
			symbols, root := encode(d, data, block, packers[rapid.Bool().Draw(t, "packed")])
			shape := shapeIn(symbols[0])
			some := rapid.Permutation(symbols).Draw(t, "order")[:shape.k]
			if slices.ContainsFunc(some, func(m *wire.Symbol) bool { return !wellFormed(m) || rootOf(m) != root }) {
				t.Fatal("a symbol does not prove itself")
			}
			whole = append(whole, shape.decode(some)...)
		}
		if !bytes.Equal(whole, data) {
			t.Fatal("other bytes")
		}
	})
}

func TestTheLargestSymbolIsOnePacket(t *testing.T) {
	m := &wire.Symbol{
		Segment: cosign.Digest{Size: snapshot.MaxLimit.Batch()}, Block: blocksIn(snapshot.MaxLimit.Batch()), Index: wire.MaxSymbols - 1,
		Data: make([]byte, wire.SymbolSize), Path: make([]wire.Node, 6), Sent: 1 << 48, Packed: BlockSize,
	}
	if size := len(wire.Encode(m)); size > wire.OnePacket {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestNeighboursAreMutualAndInOtherGroups(t *testing.T) {
	for _, n := range []int{1, 2, 4, 17, 60, 129, 500, 2000, 10000} {
		for i := range n {
			neighbours, outside := neighboursOf(i, n), 0
			for _, j := range neighbours {
				if !slices.Contains(neighboursOf(j, n), i) {
					t.Fatalf("of %d, %d may ask %d, which would not answer", n, i, j)
				}
				if j%groupsIn(n) != i%groupsIn(n) {
					outside++
				}
			}
			if len(neighbours) != min(n-1, 16) || groupsIn(n) > 1 && outside < 4 || len(groupOf(i, n)) >= groupSize {
				t.Fatalf("of %d, %d has the neighbours %v, %d of them outside its group", n, i, neighbours, outside)
			}
		}
	}
}

func TestEachWitnessSendsAboutOneCodedCopy(t *testing.T) {
	n := newNetwork(t, 256)
	data := n.random(4 * BlockSize)
	transfer := n.send(data)
	if n.Run(Detour - time.Millisecond); transfer.Arrived(n.Now()) {
		t.Error("it may be named too soon")
	}
	if n.Run(100 * time.Millisecond); !transfer.Arrived(n.Now()) || len(n.lacking(data, nil)) > 0 {
		t.Fatalf("%v lack it", n.lacking(data, nil))
	}
	n.Run(time.Second)
	for i, sent := range n.symbols {
		if want := 4 * wire.MaxSymbols; i >= 0 && sent > want || i < 0 && sent != 2*want {
			t.Errorf("%d sent %d symbols", i, sent)
		}
	}
}

// The liars are all of one group of four but for five victims, and forge what they send.
func TestLiarsWhoOwnAGroupDelayItsMembersByOneRepair(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	n := newNetwork(t, 400)
	liar := func(i int) bool { return i%4 == 0 && i >= 20 }
	n.tamper = func(from, _ int, m wire.Message) wire.Message {
		if symbol, ok := m.(*wire.Symbol); ok && liar(from) {
			forged := *symbol
			forged.Data = make([]byte, len(symbol.Data))
			return &forged
		}
		return m
	}
	data := n.random(20 << 10)
	d := n.send(data).Digest
	if n.Run(150 * time.Millisecond); len(n.lacking(data, liar)) != 5 {
		t.Fatalf("%v lack it", n.lacking(data, liar))
	}
	n.need(d, n.witnesses[1].peer)
	if n.Run(askEvery + 2*n.delay + time.Millisecond); len(n.lacking(data, liar)) > 0 {
		t.Errorf("%v still lack it", n.lacking(data, liar))
	}
}

func TestNothingForgedIsPassedOnOrStored(t *testing.T) {
	for name, forge := range map[string]func(*wire.Symbol){
		"data":      func(m *wire.Symbol) { m.Data = make([]byte, len(m.Data)) },
		"length":    func(m *wire.Symbol) { m.Data = m.Data[1:] },
		"path":      func(m *wire.Symbol) { m.Path = make([]wire.Node, len(m.Path)) },
		"index":     func(m *wire.Symbol) { m.Index ^= 1 },
		"block":     func(m *wire.Symbol) { m.Block ^= 1 },
		"segment":   func(m *wire.Symbol) { m.Segment.Root[0]++ },
		"size":      func(m *wire.Symbol) { m.Segment.Size-- },
		"time":      func(m *wire.Symbol) { m.Sent++ },
		"packing":   func(m *wire.Symbol) { m.Packed = shapeIn(m).coded() - 1 },
		"signature": func(m *wire.Symbol) { m.Signature[0]++ },
	} {
		n := newNetwork(t, 4)
		n.tamper = func(_, _ int, m wire.Message) wire.Message {
			forged := *m.(*wire.Symbol)
			forge(&forged)
			return &forged
		}
		n.send(n.random(BlockSize + 100))
		n.Run(time.Second)
		for i, w := range n.witnesses {
			if n.symbols[i] > 0 || len(w.cache.segments) > 0 {
				t.Errorf("with a forged %s, %d sent %d symbols, and holds %d segments", name, i, n.symbols[i], len(w.cache.segments))
			}
		}
	}
}

func TestAWitnessCannotHaveASymbolPassedOnOrRevived(t *testing.T) {
	n := newNetwork(t, 4)
	var dealt *wire.Symbol
	n.tamper = func(from, _ int, m wire.Message) wire.Message {
		if from < 0 {
			dealt = m.(*wire.Symbol)
		}
		return m
	}
	n.send(n.random(5000))
	n.Run(Retention + time.Second)
	w, before := n.witnesses[0], n.symbols[0]
	w.Tidy()
	if w.Receive(n.witnesses[1].peer, dealt); n.symbols[0] != before || len(w.cache.segments) > 0 {
		t.Errorf("it sent %d symbols, and holds %d segments", n.symbols[0]-before, len(w.cache.segments))
	}
}

func TestRepairsCostAtMostOneCodedCopy(t *testing.T) {
	n := newNetwork(t, 60)
	d := n.send(n.random(5000)).Digest
	n.Run(time.Second)
	w, greedy := n.witnesses[0], &wire.Repair{Segment: d, Gaps: make([]wire.Gap, wire.MaxGaps)}
	clear(n.symbols)
	for range 50 {
		for _, other := range n.witnesses[1:] {
			w.Receive(other.peer, greedy)
		}
		n.sender.Receive(w.peer, greedy)
		n.Run(100 * time.Millisecond)
	}
	if one := shapeOf(d.Size, 0, 0).n; n.symbols[0] != len(w.neighbours)*one || n.symbols[-1] != one {
		t.Errorf("the witness sent %d symbols and the leader %d, where a copy is %d", n.symbols[0], n.symbols[-1], one)
	}
}

func TestABatchOutlastsLossAndDeaths(t *testing.T) {
	n := newNetwork(t, 40)
	dead := func(i int) bool { return i >= 0 && i%4 == 0 }
	n.tamper = func(from, to int, m wire.Message) wire.Message {
		if dead(from) || dead(to) || n.Rand.IntN(100) < 19 {
			return nil
		}
		return m
	}
	data := n.random(1 << 20)
	if d := n.offer(data); !n.awaitKept(d, 15*time.Second) || len(n.lacking(data, dead)) > 0 {
		t.Errorf("kept is %v, and %v lack it", n.sender.Kept(d), n.lacking(data, dead))
	}
}

// A quarter claim it at once, and just enough of the rest have it to make a threshold.
func TestFalseClaimsDoNotNameABatchEarly(t *testing.T) {
	n := newNetwork(t, 40)
	data := n.random(100 << 10)
	d, began := n.offer(data), n.Now()
	for i, w := range n.witnesses {
		w.has[d], w.full = i < 10, i >= 28
	}
	if !n.awaitKept(d, 10*time.Second) || n.Now().Sub(began) < slowestTrip {
		t.Errorf("kept is %v after %v", n.sender.Kept(d), n.Now().Sub(began))
	}
	n.witnesses[27].full = true
	if n.awaitKept(n.offer(n.random(100<<10)), 10*time.Second) {
		t.Error("a batch is kept by fewer than the threshold")
	}
}

func TestLiarsCannotHoldABatchBack(t *testing.T) {
	n := newNetwork(t, 40)
	n.tamper = func(from, _ int, m wire.Message) wire.Message {
		if have, ok := m.(*wire.Have); ok && from%4 == 0 {
			return &wire.Have{Batch: have.Batch}
		}
		return m
	}
	d := n.offer(n.random(1 << 20))
	for range 2 { // the second leader hears only from the liars, once the rest have said that they have it
		if !n.awaitKept(d, 4*time.Second) {
			t.Fatal("the batch is not kept")
		}
		n.newLeader()
	}
}

func TestABatchThatWitnessesHaveIsNotSent(t *testing.T) {
	n := newNetwork(t, 10)
	d := n.offer(n.random(2 << 20))
	for _, w := range n.witnesses {
		w.has[d], w.full = true, true // as while they apply it
	}
	if n.Run(5 * time.Second); n.symbols[-1] > (minWindow+1)*wire.MaxSymbols {
		t.Errorf("the leader sent %d symbols", n.symbols[-1])
	}
}

func TestABatchWaitsForSlowLinksAndSmallChangesDoNot(t *testing.T) {
	n := newNetwork(t, 10)
	n.delay = 500 * time.Millisecond
	n.offer(n.random(4 << 20))
	if n.Run(time.Second); n.symbols[-1] != minWindow*wire.MaxSymbols {
		t.Errorf("%d symbols were sent before any had arrived", n.symbols[-1])
	}
	data := n.random(3000)
	n.send(data)
	if n.Run(2*n.delay + time.Millisecond); len(n.lacking(data, nil)) > 0 {
		t.Errorf("%v lack the small changes", n.lacking(data, nil))
	}
}

func TestALargeBatchIsLeanUntilWitnessesMustAskForMore(t *testing.T) {
	for liars, want := range map[int]parity{0: lean, 5: ample} {
		n := newNetwork(t, 20)
		liar := func(i int) bool { return i >= 0 && i < liars }
		n.tamper = func(from, _ int, m wire.Message) wire.Message {
			if have, ok := m.(*wire.Have); ok && liar(from) {
				return &wire.Have{Batch: have.Batch, Blocks: have.Blocks, Unaided: have.Blocks}
			} else if liar(from) {
				return nil
			}
			return m
		}
		data := n.random(leanAbove + 1)
		d := n.offer(data)
		if n.Run(10 * time.Second); len(n.lacking(data, liar)) > 0 {
			t.Errorf("with %d liars, %v lack the batch", liars, n.lacking(data, liar))
		}
		const k = BlockSize / wire.SymbolSize
		if got := n.sender.offer(d).parity(k); got != want(k) || liars == 0 && n.symbols[-1] > blocksIn(d.Size)*lean(k) {
			t.Errorf("with %d liars, a block ends with %d symbols, want %d; %d were sent in all", liars, got, want(k), n.symbols[-1])
		}
	}
}

func TestOnlyAReplicaOffers(t *testing.T) {
	n := newNetwork(t, 2)
	w := n.witnesses[0].Receiver
	if w.Receive(core.Witness(n.keys.Roster, 1), &wire.Offer{Batch: cosign.Digest{Size: 1}}); len(w.cache.segments) > 0 {
		t.Error("a witness's offer was taken up")
	}
}

// Ten liars in a row are enough for a whole small segment, if they know whose turn is next.
func TestLiarsCannotForeseeWhoIsDealtASegment(t *testing.T) {
	n := newNetwork(t, 120)
	liar := func(i int) bool { return i >= 0 && i < 30 }
	n.tamper = func(from, _ int, m wire.Message) wire.Message {
		if liar(from) {
			return nil
		}
		return m
	}
	for range 24 {
		data := n.random(1500)
		n.send(data)
		if n.Run(100 * time.Millisecond); len(n.lacking(data, liar)) > 0 {
			t.Fatalf("%v lack it", n.lacking(data, liar))
		}
	}
}

// The leader does not know of the dead, and goes on dealing to them.
func TestABatchOutlastsDeadForwardersAndForgingOnes(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	n := newNetwork(t, 100)
	dead := func(i int) bool { return i >= 0 && i < 12 || i == 50 }
	n.tamper = func(from, to int, m wire.Message) wire.Message {
		if dead(from) || dead(to) {
			return nil
		}
		if symbol, ok := m.(*wire.Symbol); ok && from >= 12 && from < 24 {
			forged := *symbol
			forged.Data = make([]byte, len(symbol.Data))
			return &forged
		}
		return m
	}
	data := n.random(60*cosign.ChunkSize + 1)
	d := n.offer(data)
	n.RunUntil(6*time.Second, func() bool { return n.sender.offer(d).kept.Count() == 87 })
	if kept := n.sender.offer(d).kept.Count(); kept != 87 || len(n.lacking(data, dead)) > 0 {
		t.Errorf("%d have kept it, and %v lack it", kept, n.lacking(data, dead))
	}
}

// A quarter say at once that they have kept the batch. Then each sends every peer one symbol a second.
func TestABatchOutlastsForwardersThatTrickle(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const witnesses = 900
	n := newNetwork(t, witnesses)
	data := n.random(60*cosign.ChunkSize + 1)
	liars, lastAt, honest := map[core.Peer]bool{}, map[[2]core.Peer]time.Time{}, n.Path
	for _, i := range n.Rand.Perm(witnesses)[:witnesses/4] {
		liars[n.witnesses[i].peer], n.witnesses[i].has[cosign.DigestOf(data)] = true, true
	}
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, symbol := m.(*wire.Symbol); symbol && liars[from] && !liars[to] {
			pair := [2]core.Peer{from, to}
			wait := max(0, lastAt[pair].Sub(n.Now())) + time.Second
			lastAt[pair] = n.Now().Add(wait)
			return m, wait
		}
		return honest(from, to, m)
	}
	d := n.offer(data)
	if !n.RunUntil(3*time.Second, func() bool { return n.sender.offer(d).kept.Count() >= len(liars)+witnesses*7/10 }) {
		t.Errorf("only %d have kept the batch, %d liars among them", n.sender.offer(d).kept.Count(), len(liars))
	}
}

// The stamp does not cover a proposal's list of parts, so any witness can name segments that
// were never sent. Here one does with each statement, for ten seconds.
func TestSegmentsThatWereNeverSentKeepNoRealOneFromRepair(t *testing.T) {
	for _, batch := range []bool{false, true} {
		n := newNetwork(t, 20)
		victim, liar := n.witnesses[0], n.witnesses[1]
		invent := func() {
			victim.Need(cosign.DigestOf(n.random(4*BlockSize)), liar.peer)
			n.World.Wake(victim.peer)
		}
		for range 9 {
			invent()
			n.Run(time.Second)
		}
		invent()
		n.tamper = func(_, to int, m wire.Message) wire.Message {
			if _, ok := m.(*wire.Symbol); ok && to == 0 {
				return nil
			}
			return m
		}
		data := n.random(2 * BlockSize)
		d := cosign.DigestOf(data)
		if batch {
			n.offer(data)
		} else {
			n.send(data)
		}
		n.Run(Transit)
		n.tamper = nil
		n.need(d, leader)
		if n.Run(2*askEvery + 2*n.delay); victim.Get(d) == nil {
			t.Errorf("batch %v: it has not been repaired", batch)
		}
	}
}
