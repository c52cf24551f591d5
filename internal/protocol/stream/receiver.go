package stream

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// A ReceiverConfig is what a [Receiver] needs of its witness.
type ReceiverConfig struct {
	Budget *budget.Budget // in which forgers are fined
	// Locate looks up addresses now, and Seek in time. Known reports whether one has been found.
	Locate, Seek func(...core.Peer)
	Known        func(core.Peer) bool
	// Keep is called for a batch that the leader has offered, whenever there is news of
	// it. It reports whether the witness has the bytes from elsewhere than the stream,
	// and whether it has stored and applied them.
	Keep func(d cosign.Digest, leader core.Peer) (held, kept bool)
	// Limit returns the log's. No larger batch is taken in.
	Limit func() snapshot.Limit
}

// A Receiver is a witness's side of the stream.
type Receiver struct {
	env    core.Env
	config ReceiverConfig
	roster *cosign.Roster
	cache  cache

	group []core.Peer // the other members; none unless the roster lists this witness
	helpers
	greeter

	lookAt time.Time // when to look for gaps; zero while no segment has one
}

// An assembly is a witness's progress with one segment.
type assembly struct {
	missing int          // blocks that have fewer than k symbols
	aided   int          // of the other blocks, those for which it had to ask
	joiner  *core.Joiner // has their bytes; nil before the first and after the last
	arena   bulk.Arena   // has their symbols, if they are stowed
	data    []byte       // the whole, checked against the digest, or nil
	heard   time.Time    // when it was first wanted, or last gained a symbol
	begun   bool         // a symbol of it has come
	named   bool         // a proposal is waiting for it

	leader  core.Peer // the replica that has spoken of it, if any
	sampled bool      // that replica wants to hear when it is whole
	batch   bool      // it has been offered
	held    bool      // the witness has the batch from elsewhere
	kept    bool      // the leader has been told that it is stored and applied
}

// NewReceiver returns a Receiver, which needs [Receiver.SetRoster] before anything else.
func NewReceiver(env core.Env, config ReceiverConfig) *Receiver {
	return &Receiver{env: env, config: config, cache: newCache(witnessAnswers)}
}

// SetRoster moves the witness to its group in the roster that signs from now on. known says
// that it has been in that group before, and so that the others have its address.
func (r *Receiver) SetRoster(roster *cosign.Roster, known bool) {
	r.roster = roster
	r.group = nil
	r.helpers = newHelpers()
	if self, listed := roster.Index(string(r.env.Self)); listed {
		for _, i := range groupOf(self, len(roster.Witnesses)) {
			r.group = append(r.group, core.Witness(roster, i))
		}
		for _, i := range neighboursOf(self, len(roster.Witnesses)) {
			r.neighbours = append(r.neighbours, core.Witness(roster, i))
		}
	}
	r.beginGreeting(known)
}

// Get returns the segment d, or nil if it is not all here.
func (r *Receiver) Get(d cosign.Digest) []byte {
	if s := r.cache.find(d); s != nil {
		return s.data
	}
	return nil
}

// Receive reports whether it has dealt with a message.
func (r *Receiver) Receive(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Symbol:
		r.onSymbol(from, m)
	case *wire.Offer:
		if from.IsReplica() && r.fits(m.Batch) {
			r.onOffer(from, m)
		}
	case *wire.AskWhole:
		r.onAskWhole(from, m)
	case *wire.Repair:
		r.onRepair(from, m)
	default:
		return false
	}
	return true
}

func (r *Receiver) fits(d cosign.Digest) bool {
	return d.Size > 0 && (d.Size <= cosign.MaxBatch || d.Size <= r.config.Limit().Batch())
}

func (r *Receiver) onSymbol(from core.Peer, m *wire.Symbol) {
	if !r.fits(m.Segment) || !wellFormed(m) {
		return
	}
	s, b := r.cache.find(m.Segment), new(block)
	if s != nil {
		b = &s.blocks[m.Block]
	}
	if b.asks > 0 {
		r.answered(from)
	}
	// An old symbol that is sent again must not bring back a segment that has expired.
	wanted := s == nil && r.env.Clock.Wall().Sub(time.UnixMilli(m.Sent)).Abs() < Retention ||
		s != nil && !s.held && b.count() < s.shape(m.Block).k && (b.have&(1<<m.Index) == 0 || m.Sent > b.symbols[0].Sent)
	pass := m.Pass && from.IsReplica()
	if !wanted && !pass {
		return
	}
	root, genuine := r.authenticate(from, m, b)
	if !genuine {
		return
	}
	if m.Pass {
		passed := *m
		passed.Pass, m = false, &passed
	}
	if pass {
		// A thin link drops the end of such a burst, which must not always be the same members.
		first := r.env.Rand.IntN(len(r.group) + 1)
		r.env.Net.Send(m, slices.Concat(r.group[first:], r.group[:first])...)
		r.dealt(m)
		r.config.Budget.ExpectSymbols(len(r.group))
	}
	if wanted && from.IsReplica() && !pass && b.asks > leaderAfter {
		r.neededLeader()
	}
	if wanted {
		r.store(m, root)
	}
}

// authenticate reports whether the authority made m, and returns its block's root. Of a
// block's signatures only the first is verified.
func (r *Receiver) authenticate(from core.Peer, m *wire.Symbol, b *block) (wire.Node, bool) {
	r.env.Work.Charge(core.Hashing, len(m.Data))
	root := core.Once(r.env.Work, m, func() wire.Node { return rootOf(m) })
	if b.coding(m, root) && m.Sent == b.symbols[0].Sent && m.Signature == b.symbols[0].Signature {
		return root, true
	}
	if !r.env.Work.Verify(r.roster.AuthorityKey(), signed(r.roster.Origin, m, root), m.Signature[:]) {
		r.config.Budget.Fine(from, budget.StampCheck)
		return root, false
	}
	return root, true
}

// store adds a symbol to a block that is short of some.
func (r *Receiver) store(m *wire.Symbol, root wire.Node) {
	now, shape := r.env.Clock.Now(), shapeIn(m)
	s := r.cache.open(m.Segment, now)
	b := &s.blocks[m.Block]
	if len(b.symbols) == 0 {
		r.cache.grow(s, shape.to-shape.from)
	}
	// A new leader signs the same block again, and may have packed it otherwise. The later coding wins.
	if len(b.symbols) > 0 && !b.coding(m, root) {
		if m.Sent <= b.symbols[0].Sent {
			return
		}
		b.symbols, b.have = nil, 0
	}
	if b.have&(1<<m.Index) != 0 {
		return
	}
	b.add(m, root)
	s.heard, s.begun = now, true
	if len(b.symbols) < shape.k {
		r.expectBy(b, now.Add(askEvery))
		return
	}
	r.env.Work.Charge(core.Coding, shape.coded()*(shape.n-shape.k)*shape.k/shape.n)
	r.env.Work.Charge(core.Hashing, unpackingCost*shape.packed)
	type decoding struct {
		root             wire.Node
		from, to, packed int
	}
	if s.joiner == nil {
		s.joiner = r.env.Work.NewJoiner(s.digest.Size)
	}
	if data := core.Once(r.env.Work, decoding{root, shape.from, shape.to, shape.packed}, func() []byte { return shape.decode(b.symbols) }); data != nil {
		s.joiner.Put(shape.from, data)
		s.joiner.Hash()
	}
	s.aided += min(b.asks, 1)
	r.spill(s, b)
	s.missing--
	if s.missing == 0 {
		r.assemble(s)
	}
}

// spillAbove bytes, a segment's symbols are kept in [bulk] memory. They take about as much as it does, and few are ever asked for.
const spillAbove = 16 << 20

// spill does that with a block that has become whole. Simulated nodes share their symbols instead.
func (r *Receiver) spill(s *segment, b *block) {
	if s.digest.Size > spillAbove && r.env.Work.Meter == nil {
		first := *b.symbols[0]
		first.Data, first.Path = nil, nil
		b.spilled, b.symbols = new(s.arena.Keep(wire.Marshal(new(b.all())))), []*wire.Symbol{&first}
	}
}

// assemble joins a segment's blocks. If the authority has signed blocks that do not make
// the digest, the segment stays without data until it expires.
func (r *Receiver) assemble(s *segment) {
	s.data, s.joiner = s.joiner.Checked(s.digest), nil
	if !slices.ContainsFunc(r.cache.segments, (*segment).hasGaps) {
		r.lookAt = time.Time{}
	}
	r.sayWhole(s)
	r.Confirm()
}

func (s *segment) hasGaps() bool { return s.missing > 0 && !s.held }

// onOffer notes how much of a batch should have arrived, and says how much has.
func (r *Receiver) onOffer(leader core.Peer, m *wire.Offer) {
	s := r.expect(m.Batch, m.Sent)
	s.batch, s.leader = true, leader
	if !s.kept {
		s.held, s.kept = r.config.Keep(s.digest, leader)
	}
	r.report(s)
}

// Confirm tells the leader of each offered batch that has now been stored and applied.
func (r *Receiver) Confirm() {
	for _, s := range slices.Clone(r.cache.segments) { // Keep may open others
		if s.batch && !s.kept && !s.expired(r.env.Clock.Now()) {
			s.held, s.kept = r.config.Keep(s.digest, s.leader)
			if s.kept {
				r.report(s)
			}
		}
	}
}

func (r *Receiver) report(s *segment) {
	have := &wire.Have{Batch: s.digest, Blocks: len(s.blocks), Kept: s.kept}
	if !s.held {
		have.Blocks -= s.missing
	}
	have.Unaided = have.Blocks - s.aided
	r.env.Net.Send(have, s.leader)
}

// Wake does what is due, and returns when there will be more.
func (r *Receiver) Wake() time.Time {
	now := r.env.Clock.Now()
	r.greet(now)
	return r.look(now)
}

// Tidy frees the segments that have expired. It is for the witness's own timer.
func (r *Receiver) Tidy() { r.cache.expire(r.env.Clock.Now()) }
