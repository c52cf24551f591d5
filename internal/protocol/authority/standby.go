package authority

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/ballot"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	beatEvery = 80 * time.Millisecond
	// silenceFor is how long standbys wait for a leader. Its beats come at the same pace however far away it is.
	silenceFor = 5 * beatEvery
	// startFor is how long a process listens before it counts itself as without a leader.
	startFor = 300 * time.Millisecond
	maxBusy  = time.Minute
	// diskFor is how long an answer waits for the disk. After that it says that the plan is only in memory.
	diskFor = 200 * time.Millisecond
)

// A standby is a replica's side of following a leader, who may be the replica itself.
type standby struct {
	// Promise is in memory only. A process that restarts is of no set, so no leader counts on what the last one promised.
	ballot.Promise

	plan      *wire.Plan     // the newest that it has with all it names; zero if there is none
	orders    *orders.Orders // those that plan names
	planAt    time.Time      // when the oldest plan came that the leader has not been told of; or zero
	coming    *wire.Plan     // a newer one, whose parts are being fetched; or nil
	payloads  map[cosign.Digest]*payloadBytes
	struck    []uint64 // rule 10: what any plan has listed as revoked, until safe orders lack it
	parsed    parsedOrders
	leftovers *wire.Taken // what an earlier release has left in the journal: see leftovers.go; or nil

	leader   core.Peer     // whom it last followed, or ""
	beat     wire.Beat     // that leader's last
	echo     time.Duration // of that beat
	ledUntil time.Time     // when the leader counts as silent
	wasLed   bool          // as of the last step
	followed bool          // it has taken a plan since its start
	putOff   *wire.Summons // the last hand-down that it has left unanswered for its leader's sake; or nil
	told     wire.Copied
}

// payloadBytes are the small changes of a statement.
type payloadBytes struct {
	data  []byte
	saved bool      // the journal has them
	named time.Time // when anything last needed them
}

type parsedOrders struct {
	digest cosign.Digest
	*orders.Orders
}

// led reports whether this replica leads, or hears one that does.
func (r *Replica) led() bool {
	return r.leading != nil || r.standby.leader != "" && r.now.Before(r.standby.ledUntil)
}

// leader returns the replica that leads, or "".
func (r *Replica) leader() core.Peer {
	switch {
	case r.leading != nil:
		return r.env.Self
	case r.led():
		return r.standby.leader
	}
	return ""
}

// promise raises the promise, and ends the claim and the lead that it then forbids.
func (r *Replica) promise(next ballot.Promise) {
	s := &r.standby
	if next == s.Promise {
		return
	}
	s.Promise = next
	r.peers.Hurry()
	if r.sawBallot(next.Promised); r.claim != nil && !s.Admits(r.claim.Ballot) {
		r.loseClaim()
	}
	if r.leading != nil && !s.Admits(r.leading.term.Ballot) {
		r.stepDown("another replica has a higher ballot")
	}
	if !s.Admits(s.beat.Ballot) {
		s.leader, s.ledUntil = "", core.Earliest(s.ledUntil, r.now)
	}
}

// follow reports whether the replica admits a leader's ballot, and otherwise tells it so.
func (r *Replica) follow(from core.Peer, b wire.Ballot) bool {
	s := &r.standby
	if b.IsOld() || !s.Admits(b) || !ballot.Possible(b, r.env.Clock.Wall()) {
		r.env.Net.Send(&wire.Copied{Ballot: b, Life: r.peers.Life, Refuses: true, Promised: s.Promised}, from)
		return false
	}
	if r.shuns(from) {
		return false
	}
	if r.promise(s.Kept(b)); r.leading != nil {
		return false
	}
	if b != s.beat.Ballot {
		s.beat = wire.Beat{Ballot: b}
	}
	if m := s.putOff; m != nil && m.Ballot == b { // the successor may still need its answer
		s.putOff = nil
		r.onSummons(from, m)
	}
	if r.claim != nil && r.claim.IsHandDown() && len(r.claim.Set()) <= 1 {
		r.claim, r.candidacy.dropped = nil, r.claim // the leader lives, and nobody is known to have given it up
	}
	if until := r.now.Add(silenceFor + r.patience()); from != s.leader || until.After(s.ledUntil) {
		s.leader, s.ledUntil = from, until
	}
	return true
}

func (r *Replica) onBeat(from core.Peer, m *wire.Beat) {
	s := &r.standby
	if from == s.leader {
		r.countBeat(from, m.Number)
	}
	if m.Ballot == s.beat.Ballot && m.Resigns && s.beat.Resigns && s.Admits(m.Ballot) {
		r.env.Net.Send(new(s.told), from) // it may yet hear that, and go on
		return
	}
	overtaken := m.Sent < s.beat.Sent || m.Sent == s.beat.Sent && s.beat.Resigns // a leader resigns last
	if m.Ballot == s.beat.Ballot && overtaken || !r.follow(from, m.Ballot) {
		return
	}
	if s.beat, s.ledUntil = *m, r.now.Add(silenceFor+r.patience()+min(m.Busy, maxBusy)); m.Resigns {
		s.ledUntil = r.now
	}
	r.release(m.Head, m.Feed, from)
	s.echo = m.Sent
	r.tellLeader(true)
	s.echo = max(m.Sent-1, 0) // or later messages would hide the loss of that answer: see [answers]
}

func (r *Replica) onPlan(from core.Peer, m *wire.Plan) {
	s := &r.standby
	if !isWellFormed(m) || m.Ballot == s.beat.Ballot && s.beat.Resigns || !r.follow(from, m.Ballot) {
		return
	}
	if m.Above(s.plan.Rank) && (s.coming == nil || m.Above(s.coming.Rank)) {
		s.coming, s.beat.Feed = m, m.Feed
	}
}

func (r *Replica) onTaken(from core.Peer, m *wire.Taken) {
	if r.leading != nil || from != r.standby.leader {
		return
	}
	before := r.backlog.Position()
	added := r.backlog.Receive(m, r.receipts.has)
	for _, c := range added {
		r.noteTaken(c)
	}
	if len(added) == 0 && r.backlog.Position() == before {
		r.tellLeader(true) // its answer to the first copy was lost
	}
}

// tendStandby takes the coming plan once it is whole, and tells the leader how far the journal is.
func (r *Replica) tendStandby() {
	s := &r.standby
	if p := s.coming; p != nil && (!s.Admits(p.Ballot) || r.leading != nil) {
		s.coming = nil
	} else if p != nil {
		if o := r.gather(p, s.leader); o != nil {
			r.takePlan(p, o)
		}
	}
	r.gatherLeftovers()
	r.journal.advance(r.now)
	r.tellLeader(false)
	if led := r.led(); led != s.wasLed {
		s.wasLed = led
		r.peers.Hurry()
	}
}

// statementsOf yields the statements of a plan, with their numbers.
func statementsOf(p *wire.Plan) iter.Seq2[*wire.Planned, *cosign.Statement] {
	return func(yield func(*wire.Planned, *cosign.Statement) bool) {
		for i := range p.Pending {
			if s, err := cosign.ParseStatement(p.Pending[i].Bytes); err == nil && !yield(&p.Pending[i], s) {
				return
			}
		}
	}
}

// isWellFormed is asked of each plan that comes from a peer or from the disk. Its statements are in order, and their segments are within their changes.
func isWellFormed(p *wire.Plan) bool {
	number := p.Head
	for planned, s := range statementsOf(p) {
		left := s.Changes.Size
		for _, part := range planned.Parts {
			if left -= part.Size; left < 0 {
				return false
			}
		}
		if number++; s.Number != number {
			return false
		}
	}
	return number == p.Top()
}

// gather returns the orders of a plan once they and its payloads are at hand. Until then it asks holder, and the other replicas.
func (r *Replica) gather(p *wire.Plan, holder core.Peer) *orders.Orders {
	o, from := r.ordersOf(p, holder), func() []core.Peer { return r.sourcesFrom(holder) }
	for planned, s := range statementsOf(p) {
		if s.Number <= r.head.Number {
			continue
		}
		if changes, ok := r.backlog.At(planned.Inline); ok && len(changes) > 0 && p.Feed == r.backlog.Feed && r.standby.payloads[s.Changes] == nil {
			data, _ := intake.Queue{}.Join(changes)
			r.keepPayload(s.Changes, data)
		}
		if _, _, whole := r.payloadOf(s, from); !whole {
			o = nil
		}
	}
	return o
}

// sourcesFrom lists holder, and then the other replicas that are in touch.
func (r *Replica) sourcesFrom(holder core.Peer) []core.Peer {
	if holder == "" || holder == r.env.Self {
		return r.sources()
	}
	return append([]core.Peer{holder}, slices.DeleteFunc(r.neighbours(), func(p core.Peer) bool { return p == holder })...)
}

// ordersOf returns the orders that a plan names, or nil while they are fetched.
func (r *Replica) ordersOf(p *wire.Plan, holder core.Peer) *orders.Orders {
	s := &r.standby
	if p.Orders.Size == 0 {
		return new(orders.Orders)
	}
	data := r.blobs.fetch(p.Orders, 0, func() []core.Peer { return r.sourcesFrom(holder) }).data
	if data != nil && s.parsed.digest != p.Orders {
		o, err := orders.Parse(data)
		if err != nil {
			r.complain("another replica has orders that a newer release of halden has written: run that", "error", err)
			return nil
		}
		s.parsed = parsedOrders{p.Orders, o}
	}
	if data == nil {
		return nil
	}
	if r.isOfUndeclaredTheft(s.parsed.Orders) {
		r.complain(`other replicas go by a theft of the key that is not declared here: see "halden roster declare-theft"`)
		return nil
	}
	return s.parsed.Orders
}

func (r *Replica) keepPayload(d cosign.Digest, data []byte) {
	if s := &r.standby; d.Size > 0 && len(data) == d.Size && s.payloads[d] == nil {
		s.payloads[d] = &payloadBytes{data: data, named: r.now}
	}
}

// payloadOf returns the two parts of a statement's payload. It sends for what is missing, unless from is nil.
func (r *Replica) payloadOf(s *cosign.Statement, from func() []core.Peer) (batch, inline []byte, whole bool) {
	if batch = r.blobs.get(s.Batch); s.Batch.Size > 0 && from != nil {
		batch = r.blobs.fetch(s.Batch, s.Number, from).data
	}
	if s.Changes.Size > 0 && r.standby.payloads[s.Changes] == nil {
		r.keepPayload(s.Changes, r.fetcher.Get(s.Changes))
	}
	if p := r.standby.payloads[s.Changes]; p != nil {
		inline, p.named = p.data, r.now
	} else if s.Changes.Size > 0 && from != nil {
		if asked := r.fetcher.AskedAt(s.Changes); asked.IsZero() || r.now.Sub(asked) > refetchAfter {
			r.fetcher.Fetch(s.Changes, s.Number, from())
			r.fetcher.Retry(s.Changes, refetchAfter)
		}
	}
	return batch, inline, len(batch)+len(inline) == s.PayloadSize()
}

// takePlan takes a plan that is whole, in place of the last.
func (r *Replica) takePlan(p *wire.Plan, o *orders.Orders) {
	s, last := &r.standby, r.standby.plan
	r.turnTo(p)
	if s.orders, s.coming, s.followed, s.planAt = o, nil, true, cmp.Or(s.planAt, r.now); p.Safe {
		s.struck = slices.DeleteFunc(s.struck, func(nonce uint64) bool { return !o.Has(nonce) })
	}
	r.candidacy.unlisted = false
	r.forgetLeftovers()
	r.noteOrders()
	r.journal.append(p.Rank, append(r.servedRecords(last), r.planRecords(false)...)...)
}

// turnTo brings the chain and the backlog into line with a plan.
func (r *Replica) turnTo(p *wire.Plan) {
	s := &r.standby
	for _, nonce := range p.Struck {
		if !slices.Contains(s.struck, nonce) && len(s.struck) < wire.MaxStruck {
			s.struck = append(s.struck, nonce)
		}
	}
	if r.leading != nil {
		s.plan = p
		return
	}
	r.extendChain()
	r.release(p.Head, p.Feed, s.leader)
	if s.plan = p; p.Feed != r.backlog.Feed { // a renewal keeps its feed, which may be below that of a rival that it has outbid
		r.backlog.Begin(p.Feed)
	}
	r.backlog.Skip(p.Oldest)
	r.matchChain()
}

// tellLeader says how far the replica follows, if that has changed or is asked for.
func (r *Replica) tellLeader(asked bool) {
	s, j := &r.standby, r.journal
	m := wire.Copied{Ballot: s.beat.Ballot, Life: r.peers.Life, Promised: s.Promised, Echo: min(s.echo, s.beat.Sent)}
	feed := s.beat.Feed
	if g := r.leading; g != nil {
		m.Ballot, feed = g.term.Ballot, r.backlog.Feed
	} else if !r.led() {
		return
	}
	serial := func(at wire.Rank, of wire.Ballot) uint64 {
		if at.Ballot != of {
			return 0
		}
		return at.Serial
	}
	if m.Seen = serial(s.plan.Rank, m.Ballot); s.coming != nil {
		m.Seen = serial(s.coming.Rank, m.Ballot)
	}
	if s.told.Ballot == m.Ballot {
		m.Has, m.Saved = s.told.Has, s.told.Saved
	}
	m.Fed = serial(r.backlog.Position(), feed)
	if own := serial(s.plan.Rank, m.Ballot); m.Saved < own {
		if tried, saved := r.blobsOfPlan(); tried {
			if m.Has = max(m.Has, serial(j.tried, m.Ballot)); saved && r.chainHasPlan() {
				m.Saved = max(m.Saved, serial(j.saved, m.Ballot))
			}
		}
		if m.Has < own && r.now.Sub(s.planAt) >= diskFor {
			m.Has = own
		} else if m.Has < own {
			r.due(s.planAt.Add(diskFor))
		}
		if m.Has == own {
			s.planAt = time.Time{}
		}
	}
	news := m.Ballot != s.told.Ballot || m.Has != s.told.Has || m.Saved != s.told.Saved || m.Fed != s.told.Fed
	if s.told = m; r.leading != nil {
		r.leading.term.HearCopied(r.env.Self, &m, r.now)
	} else if news || asked {
		m.Struck = slices.DeleteFunc(slices.Clone(s.struck), func(nonce uint64) bool { return !s.orders.Has(nonce) })
		for range r.peers.Copies(s.leader) {
			r.env.Net.Send(&m, s.leader)
		}
	}
}

// chainHasPlan is false while the replica lags. It would then let go of the plan's certificates with the next plan, unserved.
func (r *Replica) chainHasPlan() bool {
	return r.head.Number >= r.standby.plan.Head && r.top().Number >= r.standby.plan.Top()
}

// blobsOfPlan reports whether the writes of the files that the plan names have ended, and whether all have worked.
func (r *Replica) blobsOfPlan() (tried, saved bool) {
	tried, saved = true, true
	look := func(d cosign.Digest) {
		if it := r.blobs.find(d); it != nil {
			tried, saved = tried && it.tried(), saved && it.durable
		}
	}
	look(r.standby.plan.Orders)
	for _, l := range r.pending {
		look(l.tip.Statement.Batch)
	}
	return tried, saved
}

// onSummons promises a claimant's ballot, and shows it the plan. A hand-down is only for a leader that this replica has given up too.
func (r *Replica) onSummons(from core.Peer, m *wire.Summons) {
	s := &r.standby
	if m.Ballot.Sub > 0 {
		if r.noteSuccessor(from); r.now.Before(r.resignation.unableUntil) {
			return // the successor would wait for a plan that cannot reach it
		}
	}
	if m.Ballot.IsOld() || r.shuns(from) || !ballot.Possible(m.Ballot, r.env.Clock.Wall()) {
		return
	}
	if m.Ballot.Sub > 0 && m.Ballot != s.Promised && r.led() {
		s.putOff = m
		return
	}
	if s.Promised.Above(m.Ballot) {
		r.env.Net.Send(&wire.Standing{Ballot: m.Ballot, Promised: s.Promised}, from)
		return
	}
	if m.Ballot != s.Promised {
		r.candidacy.promisedAt = r.now
	}
	r.promise(s.Claimed(m.Ballot, m.Renews))
	answer := r.standing(m.Ballot)
	for range r.peers.Copies(from) {
		r.env.Net.Send(answer, from)
	}
}

func (r *Replica) standing(b wire.Ballot) *wire.Standing {
	s := &r.standby
	m := &wire.Standing{Ballot: b, Promised: b, Life: r.peers.Life, Plan: *s.plan, Struck: slices.Clone(s.struck)}
	if s.leftovers != nil {
		m.Feed = wire.Rank{Ballot: s.leftovers.Feed, Serial: s.leftovers.Last}
		m.Backlog = r.fetcher.Put(wire.Marshal(s.leftovers))
	}
	return m
}
