package sim

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/lab/fakebls"
)

// An observer holds every piece that a witness releases against the design's
// rules, knowing only the messages, the clocks and the disks. The promises alone
// would need several misfortunes at once to expose a missing rule, because the
// rules cover for each other.
type observer struct {
	forgot map[uint64][]*node       // the witnesses that were excused at each number
	boots  map[uint64]map[*node]int // of each replica, when each number was first signed

	*world
	stamped   map[stampKey]bool // by the authority, honestly or not
	certified uint64            // the highest number that has a certificate anywhere
	excused   []*node           // see [observer.excuse]
	last      wire.Message
}

type stampKey struct {
	number    uint64
	time      int64
	statement cosign.Hash
}

// past is what the observer knows of one witness.
type past struct {
	memory
	signed     map[uint64]cosign.Hash // ever, on any disk
	rolledBack bool
	unreliable bool // it has lied, or had a wrong clock
	damaged    bool // its disk has failed, or has lost something that was synced

	// Since it last started:
	nonce    uint64
	answered []*node
	clocks   clocks
	reported []stampKey      // by the honest among the first that it had to wait for
	told     uint64          // the newest certificate among those answers
	located  map[string]bool // the peers whose addresses it has been sent, as far as [observer.addressesNeeded]
}

// A memory is the part of a witness's past that goes with its disk.
type memory struct {
	remembers map[uint64]cosign.Hash
	highest   uint64

	wiped   bool          // and it has not signed since
	woke    int64         // when it then started
	slowest time.Duration // the most that its clock has been behind since
	misled  time.Duration // and the median of the clocks in a sample
	asked   []wire.Notice // its requests for a seat since then
}

func (m memory) clone() memory {
	m.remembers = maps.Clone(m.remembers)
	m.asked = slices.Clone(m.asked)
	return m
}

func (o *observer) starting(n *node) {
	p := &n.past
	p.nonce, p.answered, p.reported, p.told, p.clocks = 0, nil, nil, 0, clocks{}
	p.located = map[string]bool{}
	o.custodian.starting(n)
	if p.wiped && p.woke == 0 {
		p.woke, p.slowest, p.misled = unix(o.now), 0, 0
	}
	p.slowest = max(p.slowest, -n.orders.Skew)
}

func (o *observer) sent(from, to *node, m wire.Message) {
	o.traceMessage(from, "sends to", to, m)
	if answer, ok := m.(*wire.Pending); ok && to.past.wiped && answer.Nonce == to.past.nonce {
		to.past.clocks.read(from)
	}
	if m == o.last {
		return
	}
	o.custodian.sent(from, m)
	switch o.last = m; m := m.(type) {
	case *wire.Proposal:
		if from.isReplica() {
			o.stamped[stampKey{m.Stamp.Number, m.Stamp.Time, m.Stamp.Statement}] = true
		}
	case *wire.Published:
		if c, err := cosign.PeekCheckpoint(m.Certificate); err == nil && from.isReplica() {
			o.certified = max(o.certified, c.Number)
		}
	}
}

// A tap is a witness's network before any liar has added to what it sends.
type tap struct {
	core.Net
	past *past
}

// Send notes each new sample. A change of roster can call for a second one.
func (t tap) Send(m wire.Message, to ...core.Peer) {
	if ask, ok := m.(*wire.AskPending); ok && ask.Nonce != 0 && ask.Nonce != t.past.nonce && ask.Notice.Number == 0 {
		t.past.nonce, t.past.answered, t.past.reported, t.past.clocks = ask.Nonce, nil, nil, clocks{}
	}
	if ask, ok := m.(*wire.AskSeat); ok && !slices.Contains(t.past.asked, ask.Notice) {
		t.past.asked = append(t.past.asked, ask.Notice)
	}
	t.Net.Send(m, to...)
}

func (o *observer) delivered(from, to *node, m wire.Message) {
	o.traceMessage(to, "hears from", from, m)
	o.fingerprint = (o.fingerprint ^ uint64(to.time()) ^ uint64(from.id)<<48) * 0x100000001b3
	o.custodian.delivered(to, m)

	p := &to.past
	if addresses, ok := m.(*wire.Addresses); ok && p.located != nil && len(p.located) < o.addressesNeeded() {
		for _, c := range addresses.Contacts {
			p.located[c.Name] = true
		}
	}
	answer, ok := m.(*wire.Pending)
	if !ok || answer.Nonce != p.nonce || from.isReplica() {
		return
	}
	if behind := p.clocks.hear(from); len(behind) >= max(1, o.sampleNeeds()) {
		p.misled = max(p.misled, behind[len(behind)/2])
	}
	if len(p.answered) >= o.sampleNeeds() || slices.Contains(p.answered, from) {
		return
	}
	if p.answered = append(p.answered, from); from.past.unreliable {
		return
	}
	if c, err := cosign.PeekCheckpoint(answer.Certificate); err == nil {
		p.told = max(p.told, c.Number)
	}
	for _, s := range answer.Signed {
		p.reported = append(p.reported, stampKey{number: s.Stamp.Number, statement: s.Stamp.Statement})
	}
}

// sampleNeeds is two thirds of a sample of 32, or the threshold's share if that is less.
func (o *observer) sampleNeeds() int {
	peers := len(o.keys.Roster.Witnesses) - 1
	size := min(32, peers)
	return min((2*size+2)/3, (size*(o.scenario.Threshold-1)+peers-1)/max(peers, 1))
}

// addressesNeeded is the rest of a threshold, or the 8 below which no draw could be proof of a majority.
func (o *observer) addressesNeeded() int { return min(o.scenario.Threshold-1, 8) }

// slowWrite allows for the time between a witness's look at its clock and its piece.
const slowWrite = 100 * time.Millisecond

func (o *observer) released(n *node, r witness.AuditEntry) {
	o.note("%s signs %d %.8s stamped %+.3f s", n, r.Number, r.Statement, float64(r.Time-unix(n.time()))/1000)
	p := &n.past
	require := func(ok bool, what string) {
		if !ok {
			o.fail(Rules, "%s signed statement %d %s", n, r.Number, what)
		}
	}
	age := n.Wall().Add(n.orders.Skew).Sub(time.UnixMilli(r.Time))
	require(o.stamped[stampKey{r.Number, r.Time, r.Statement}], "with a stamp that the authority never made")
	require(age.Abs() <= cosign.Freshness+slowWrite, "with a stamp far from its clock")
	require(r.Number > n.server.Ledger().Head().Number, "after it had seen it published")
	require(r.Number <= o.certified+cosign.Window, "more than a window past any certificate")
	require(r.Number+cosign.Window >= p.highest, "more than a window behind its highest")
	require(!o.chance(o.inspections()) || o.survives(n, r), "before that was safe on its disk")

	require(len(p.answered) >= o.sampleNeeds(), "before enough of its sample had answered")
	require(len(p.located) >= o.addressesNeeded(), "without the addresses of a threshold")
	require(r.Number > p.told, "although its sample had shown it to be published")
	require(!slices.ContainsFunc(p.reported, func(s stampKey) bool { return s.number == r.Number && s.statement != r.Statement }),
		"although its sample had signed another")
	require(!p.wiped || r.Number > o.sitsOutUntil(n) || o.isSeated(n, r.Number), "while it should have sat out")

	if p.signed == nil {
		p.signed = map[uint64]cosign.Hash{}
	}
	if p.remembers == nil {
		p.remembers = map[uint64]cosign.Hash{}
	}
	kept, remembers := p.remembers[r.Number]
	require(!remembers || kept == r.Statement || !slices.Contains(o.excused, n), "although its disk had another") // the history has the others' pieces
	if before, ok := p.signed[r.Number]; ok && before != r.Statement && p.rolledBack && !remembers {
		o.excuse(n, r.Number)
	}
	p.signed[r.Number], p.remembers[r.Number], p.highest, p.wiped = r.Statement, r.Statement, max(p.highest, r.Number), false
	if o.noteBoots(r.Number); !slices.Contains(o.excused, n) {
		o.recorder.Release(n.id, r.Number, r.Time, r.Statement, r.Root)
	}
}

func (o *observer) noteBoots(number uint64) {
	if o.boots == nil {
		o.boots = map[uint64]map[*node]int{}
	}
	if o.boots[number] == nil {
		o.boots[number] = map[*node]int{}
		for _, r := range o.nodes[o.scenario.Witnesses:] {
			o.boots[number][r] = r.boot
		}
	}
}

// excuse applies the design's first known limit: a witness whose disk was
// silently rolled back, and whose sample did not show what it had signed, counts
// among the dishonest. That it took its sample by the rules has been checked. In
// a storm's handful of witnesses this does happen; in a scenario it must not.
//
// The witnesses are also the authority's memory. If over a quarter have forgotten one statement, and every replica
// has stopped since it was first signed, their signatures of it are not held against the authority.
func (o *observer) excuse(n *node, number uint64) {
	if o.storm != nil && !slices.Contains(o.excused, n) {
		o.note("%s has forgotten a signature that its sample never saw, and counts as dishonest", n)
		o.excused = append(o.excused, n)
	}
	if o.forgot == nil {
		o.forgot = map[uint64][]*node{}
	}
	if !slices.Contains(o.forgot[number], n) {
		o.forgot[number] = append(o.forgot[number], n)
	}
	ranThroughout := slices.ContainsFunc(o.nodes, func(r *node) bool { return r.isReplica() && !r.down() && r.boot == o.boots[number][r] })
	isForgotten := 4*len(o.forgot[number]) > o.scenario.Witnesses
	if o.storm != nil && isForgotten && !ranThroughout {
		for _, n := range o.nodes[:o.scenario.Witnesses] {
			if slices.Contains(o.forgot[number], n) || n.past.rolledBack && n.past.remembers[number] == (cosign.Hash{}) { // it need not have signed again
				o.recorder.Unrelease(n.id, number)
			}
		}
	}
}

// sitsOutUntil returns two windows past the first number that was stamped over
// 15 s after a wiped witness started.
func (o *observer) sitsOutUntil(n *node) uint64 {
	// Its start can seem early only by as much as its own clock and most of its
	// sample's were slow. It has no other way to tell the time.
	woke := n.past.woke - min(n.past.slowest, n.past.misled).Milliseconds()
	first := uint64(1 << 62)
	for s := range o.stamped {
		if s.time > woke+3*cosign.Freshness.Milliseconds() {
			first = min(first, s.number)
		}
	}
	return first + 2*cosign.Window
}

// isSeated reports whether a statement that is at least a window before that number has a request which the witness has made since it was wiped.
func (o *observer) isSeated(n *node, number uint64) bool {
	for at := min(n.server.Ledger().Head().Number, number-min(number, cosign.Window)); at > 0; at-- {
		isOwn := func(r seats.Request) bool { return slices.Contains(n.past.asked, r.Notice) }
		if slices.ContainsFunc(seats.In(o.changesAt(n, at)), isOwn) {
			return true
		}
	}
	return false
}

// changesAt returns the changes of a statement that n has passed. It may have read them, and lost its ledger since, so any node's will do.
func (o *observer) changesAt(n *node, number uint64) []byte {
	for _, holder := range append([]*node{n}, o.nodes...) {
		if holder.server == nil {
			continue
		}
		l := holder.server.Ledger()
		if s, err := l.Parsed(number); err == nil {
			if changes := l.Find(number, s.Changes); changes != nil { // a jump gives the statement without its changes
				return changes
			}
		}
	}
	return nil
}

// inspections is the share of pieces after which a copy of the disk is tested:
// about one in every twenty statements, whatever the network's size.
func (o *observer) inspections() float64 { return 0.05 / float64(o.scenario.Witnesses) }

// survives reports whether a witness that lost power now, and every unsynced
// write with it, would still own up to r.
func (o *observer) survives(n *node, r witness.AuditEntry) bool {
	return slices.ContainsFunc(o.recollect(n), func(p wire.Proposal) bool { return p.Stamp.Statement == r.Statement })
}

// recollect returns what a witness would say that it has signed, if it lost power now.
func (o *observer) recollect(n *node) []wire.Proposal {
	copied, ear := n.disk.Clone(), new(ear)
	copied.Crash(nil)
	env := core.Env{Self: n.name, Clock: n, Net: ear, Crypto: &o.crypto, Rand: rand.New(rand.NewPCG(0, 0)), Log: slog.New(slog.DiscardHandler)}
	ghost, err := witness.New(env, n.witnessConfig(copied, fakebls.Signer(1)))
	if err != nil {
		return nil
	}
	ghost.Wake()
	ghost.Receive(o.replicas[0], new(wire.AskPending))
	ghost.Wake()
	return ear.signed
}

// An ear is a network that only listens for what a witness says it has signed.
type ear struct{ signed []wire.Proposal }

func (e *ear) Send(m wire.Message, _ ...core.Peer) {
	if p, ok := m.(*wire.Pending); ok {
		e.signed = p.Signed
	}
}

func (*ear) Locate(core.Peer, string) {}
func (*ear) Keep([]core.Peer)         {}
func (*ear) Probe(core.Peer)          {}
func (*ear) Unpaced() int64           { return 0 }
func (*ear) Written() int64           { return 0 }
func (*ear) Admit(...*cosign.Roster)  {}
