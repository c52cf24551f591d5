package stream

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// Transit is how long after a segment was sent a stamp may name it. A symbol
// takes two hops of up to 150 ms, and the ask that follows it at least 50.
const Transit = 250 * time.Millisecond

// Detour is the same for a draft. It is over what the quicker half of the symbols lose by going through a forwarder.
// A keeper that still lacks the segment then asks for repairs.
const Detour = 190 * time.Millisecond

// slowTransit is the same on the slowest paths, where the two hops take 1,000 ms or more, and a draft at least 400.
const slowTransit = 600 * time.Millisecond

// slowRepair is how long after its confirmation a lean segment may wait on those paths for most to have it: two repairs.
const slowRepair = 2 * slowestTrip

// slice is how long the sender keeps the replica's thread. A block for 16 groups is a
// thousand packets, or 20 ms, for which plans and a round's reports must not wait.
const slice = 2 * time.Millisecond

// blocksKept is how many of a batch's last blocks the leader keeps for repairs: what [batchRate]
// passes in two of the slowest round trips. For the older ones, see recode.go.
const blocksKept = int(batchRate * 2 * slowestTrip / time.Second / (wire.MaxSymbols * wire.SymbolPacket))

// quickRepair is for how long it keeps a block however fast it deals: three asks between near witnesses.
const quickRepair = 6 * askEvery

// A SenderConfig is what a [Sender] needs of its replica.
type SenderConfig struct {
	Roster *cosign.Roster
	// Sign signs with the key that the roster gives the authority. It returns nil if it
	// cannot yet, and is then called again with the same message.
	Sign func(message []byte) []byte
	// Alive reports whether the witness at that index has been heard from lately.
	Alive func(index int) bool
	// Standbys, unless it is nil, returns the other replicas that are near enough to deal for the leader.
	Standbys func() []core.Peer
	Pacer    *pacer.Pacer
}

// A Sender is the leader's side of the stream. It lasts for one term and one roster.
type Sender struct {
	pack    func(dst, src []byte) []byte // the next leader's may give other bytes
	version int                          // of the protocol

	env    core.Env
	config SenderConfig

	small   []*Transfer // segments of small changes that have not all left, oldest first
	awaited []*Transfer // those that have, and are not yet confirmed
	offers  []*offer    // batches, oldest first
	cache   cache       // the symbols that it has lately sent, for repairs

	recodeAt time.Time // no block is coded again before this

	room      int     // see [Sender.Room]
	undealt   [][]int // in each group, the members whose turn is still to come
	batchPace batchPace
	yield     yield
	dealers   dealers
	shortfall shortfall
}

// A Transfer is the dealing out of one segment.
type Transfer struct {
	Digest  cosign.Digest
	Queued  time.Time // when it was given to the sender
	data    []byte
	isBatch bool
	parity  parity
	coded   int            // how many blocks have been coded
	queue   []*wire.Symbol // of the last of those, the symbols that have not left
	sentAt  time.Time      // when the latest symbol left
	leftAt  []time.Time    // when the last symbol of each block did, in their order
	gone    int            // the symbols of so many of the first have been dropped

	seals   map[int]seal // of the blocks that have been coded
	recoded []int        // the blocks whose symbols have been brought back, oldest first

	order  []int      // the blocks that have been chosen for coding
	chosen cosign.Set // the same; nil before the first
	first  int        // all blocks before this one have been
	known  int        // most witnesses say that they have so many blocks

	ahead map[int]*coding // the blocks that other goroutines are coding

	unsigned []*wire.Symbol // the next block, if it waits for its signature
	root     wire.Node      // of that block's tree

	confirmation *confirmation // nil unless it is lean
}

// sent returns how many blocks have left.
func (t *Transfer) sent() int { return t.coded - min(len(t.queue), 1) }

func (t *Transfer) finished() bool { return t.sent() == blocksIn(t.Digest.Size) }

// choose returns the next block to code. Those that an earlier leader seems to have sent go last, or short terms would never get past them.
// They go backwards, since what is missing among them was on its way when that leader went.
func (t *Transfer) choose() int {
	all := blocksIn(t.Digest.Size)
	if t.chosen == nil {
		t.chosen = cosign.NewSet(all)
	}
	for t.chosen.Has(t.first) {
		t.first++
	}
	block := t.first
	if t.known > t.coded {
		block = t.known % all
	}
	for block < all && t.chosen.Has(block) {
		block++
	}
	for block == all || t.chosen.Has(block) {
		block--
	}
	t.chosen.Add(block)
	t.order = append(t.order, block)
	return block
}

// Delivered reports whether the segment has left, was sent [Detour] ago, and if it is lean has been confirmed.
func (t *Transfer) Delivered(now time.Time) bool {
	return t.finished() && now.Sub(t.Queued) >= Detour && (t.confirmation == nil || t.confirmation.needed == 0)
}

// Arrived reports whether a statement may name the segment: it is delivered, and any stragglers have had their time.
func (t *Transfer) Arrived(now time.Time) bool {
	return t.Delivered(now) && (t.confirmation == nil || now.Sub(t.confirmation.at) >= t.confirmation.grace)
}

// ArrivesIn returns how long it is until a segment has arrived. That is known if it has left, and nobody confirms it.
func (t *Transfer) ArrivesIn(now time.Time) (_ time.Duration, known bool) {
	if !t.finished() || t.confirmation != nil {
		return 0, false
	}
	return max(Detour-now.Sub(t.Queued), 0), true
}

// MayLag reports whether a statement could overtake the segment on the slowest paths. Nobody confirms it,
// and it left under [slowTransit] ago, as when it has waited for a full link. Or half have confirmed it, but too few for a threshold.
func (t *Transfer) MayLag(now time.Time) bool {
	if c := t.confirmation; c != nil {
		return c.short > 0 && now.Sub(c.at) < slowRepair
	}
	return now.Sub(t.sentAt) < slowTransit
}

// Age returns the time since the segment was queued, less what its stragglers get. That must not make it too old to name.
func (t *Transfer) Age(now time.Time) time.Duration {
	if t.confirmation != nil {
		now = now.Add(-t.confirmation.grace)
	}
	return now.Sub(t.Queued)
}

// NewSender returns a Sender with nothing to send.
func NewSender(env core.Env, config SenderConfig) *Sender {
	s := &Sender{pack: packerOf(wire.Oldest), env: env, config: config, cache: newCache(leaderAnswers), room: cosign.MaxBatch, batchPace: newBatchPace()}
	s.dealers = newDealers(env, config.Pacer)
	s.undealt = make([][]int, groupsIn(len(config.Roster.Witnesses)))
	return s
}

// SetVersion says which version of the protocol is in use. At first that is the oldest.
func (s *Sender) SetVersion(version int) { s.version, s.pack = version, packerOf(version) }

// Roster returns the roster that s sends to.
func (s *Sender) Roster() *cosign.Roster { return s.config.Roster }

// Send queues a segment of small changes, which must not be empty or change afterwards. It is
// dealt with every symbol, and no witness has a say in when it may be named.
func (s *Sender) Send(data []byte) *Transfer {
	t := &Transfer{Digest: s.env.Work.Digest(data), Queued: s.env.Clock.Now(), data: data, parity: sure}
	s.small = append(s.small, t)
	return t
}

// Room returns how many bytes would leave within [Transit], at the pace of the last segment
// that filled half a block. It is at least a block.
func (s *Sender) Room() int { return s.room }

// Busy reports whether small changes are still waiting for the link.
func (s *Sender) Busy() bool { return len(s.small) > 0 }

// Receive reports whether it has dealt with a message.
func (s *Sender) Receive(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Have:
		s.onHave(from, m)
	case *wire.Whole:
		s.onWhole(from, m)
	case *wire.Dealt:
		s.dealers.onDealt(from, m, s.env.Clock.Now())
	case *wire.Repair:
		// Repairs get only the room that nothing else wants. Neighbours answer them too.
		if s.config.Pacer.Ready(pacer.Batch) {
			s.recode(m, s.env.Clock.Now())
			s.cache.serve(s.env, from, m, s.config.Pacer.Send)
		}
	default:
		return false
	}
	return true
}

// Wake sends what the link has room for, and returns when there will be more to do.
func (s *Sender) Wake() time.Time {
	return core.Earliest(s.sendOffers(s.env.Clock.Now()), s.dealers.wake(s.env.Clock.Now()), s.deal(), s.askSamples(s.env.Clock.Now()))
}

// deal sends the next symbol to every group, again and again, small changes first.
func (s *Sender) deal() time.Time {
	for began := s.env.Clock.Now(); ; {
		t, priority := s.next()
		if t == nil {
			return core.Never
		}
		if !s.config.Pacer.Ready(priority) {
			return s.config.Pacer.ReadyAt(priority)
		}
		now := s.env.Clock.Now()
		if now.Sub(began) >= slice {
			return now
		}
		if len(t.queue) == 0 && !s.code(t) {
			return now.Add(offerStep)
		}
		standby, count := core.Peer(""), 1
		if priority == pacer.Batch {
			standby = s.dealerFor(now)
			if standby != "" {
				count = min(wire.MaxCards, len(t.queue))
			}
			wait := s.batchPace.take(count, now)
			if wait > 0 {
				return now.Add(wait)
			}
			s.yield.dealtAt = now
		}
		if standby != "" {
			s.handOver(t.queue[:count], standby, now)
		} else {
			dealt := *t.queue[0]
			dealt.Pass = true
			s.config.Pacer.Send(&dealt, witnessesAt(s.config.Roster, s.forwarders())...)
		}
		t.queue, t.sentAt = t.queue[count:], now
		if len(t.queue) == 0 {
			t.leftAt = append(t.leftAt, now)
		}
		if priority == pacer.Change && t.finished() {
			s.left(t)
		}
	}
}

// left follows the last symbol of the oldest small segment.
func (s *Sender) left(t *Transfer) {
	s.small = slices.Delete(s.small, 0, 1)
	if t.Digest.Size > BlockSize/2 {
		s.room = max(BlockSize, int(float64(t.Digest.Size)*Transit.Seconds()/max(t.sentAt.Sub(t.Queued), slice).Seconds()))
	}
	if t.confirmation != nil {
		s.await(t)
	}
}

func (s *Sender) next() (*Transfer, pacer.Priority) {
	if len(s.small) > 0 {
		return s.small[0], pacer.Change
	}
	for _, o := range s.offers {
		if o.hasRoom() && (len(o.queue) > 0 || !s.yield.holds(s.env.Clock.Now())) {
			return &o.Transfer, pacer.Batch
		}
	}
	return nil, 0
}

// code queues the symbols of t's next block, and reports whether it could sign them.
func (s *Sender) code(t *Transfer) bool {
	if t.unsigned == nil {
		block, pack := t.choose(), s.pack
		if t.isBatch {
			pack = packBatch
		}
		t.unsigned, t.root = t.encode(block, pack)
		if s.batchPace.Limit() > batchRate {
			t.encodeAfter(s.env.Work, block, pack)
		}
		s.chargeCoding(t.unsigned[0])
	}
	symbols := t.unsigned
	// Witnesses take a block for as long as Retention after it was signed.
	if wall := s.env.Clock.Wall(); wall.Sub(time.UnixMilli(symbols[0].Sent)).Abs() > Retention/4 {
		symbols[0].Sent = wall.UnixMilli()
	}
	signature := s.config.Sign(signed(s.config.Roster.Origin, symbols[0], t.root))
	if signature == nil {
		return false
	}
	for _, m := range symbols {
		m.Sent = symbols[0].Sent
		copy(m.Signature[:], signature)
	}
	if t.seals == nil {
		t.seals = map[int]seal{}
	}
	t.seals[t.order[t.coded]] = seal{t.root, symbols[0].Sent, symbols[0].Signature}
	blocks := s.cache.open(t.Digest, s.env.Clock.Now()).blocks
	blocks[t.order[t.coded]].symbols = symbols
	for ; t.coded-t.gone >= blocksKept && s.env.Clock.Now().Sub(t.leftAt[t.gone]) > quickRepair; t.gone++ {
		blocks[t.order[t.gone]].symbols = nil
	}
	dealt := min(t.parity(shapeIn(symbols[0]).k), len(symbols))
	t.coded = t.coded + 1
	t.queue = symbols[:dealt]
	t.unsigned = nil
	return true
}

func (s *Sender) chargeCoding(of *wire.Symbol) {
	shape := shapeIn(of)
	s.env.Work.Charge(core.Coding, shape.coded()*(shape.n-shape.k))
	s.env.Work.Charge(core.Hashing, shape.n*shape.size+packingCost*(shape.to-shape.from))
}

// forwarders returns the next live member of each group. They take turns, so that the work
// is spread evenly, in an order that is drawn anew each time. If it could be foreseen, ten
// liars in a row in each group would get all the symbols of a small segment.
func (s *Sender) forwarders() []int {
	n, groups := len(s.config.Roster.Witnesses), len(s.undealt)
	indexes := make([]int, 0, groups)
	for group := range s.undealt {
		for range 2 * groupSize {
			if len(s.undealt[group]) == 0 {
				s.undealt[group] = s.env.Rand.Perm(divideUp(n-group, groups))
			}
			i := group + s.undealt[group][0]*groups
			s.undealt[group] = s.undealt[group][1:]
			if s.config.Alive(i) {
				indexes = append(indexes, i)
				break
			}
		}
	}
	return indexes
}

func witnessesAt(roster *cosign.Roster, indexes []int) []core.Peer {
	peers := make([]core.Peer, len(indexes))
	for at, i := range indexes {
		peers[at] = core.Witness(roster, i)
	}
	return peers
}
