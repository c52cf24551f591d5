package authority

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// The feed goes in pieces of pieceBytes, at most every feedEvery. What is lost is made up for in up to resendPieces at a time.
	pieceBytes, resendPieces = 7 << 10, 24
	feedEvery                = 2 * time.Millisecond
	// resendAfter, and a round trip, is how long an answer may take.
	resendAfter = 25 * time.Millisecond
	// farewellFor is how long a replica that is removed is still kept in step, so that it learns of that, and can confirm it.
	farewellFor = 2 * EscrowTimeout
)

// followers is a leader's state for keeping the standbys in step.
type followers struct {
	beatAt    time.Time // when the next beat is due
	beatenAt  time.Time // when the last was; or zero
	probedAt  time.Time // see [Replica.probe]
	beats     uint64    // how many there have been
	busyUntil time.Time // the leader computes until then, and has said so
	heir      core.Peer // stands first if the leader falls silent; or ""

	fed       uint64    // the feed has been sent up to here
	fedAt     time.Time // when it last was
	awaited   uint64    // the serial of a plan that may not be copied yet
	awaitedAt time.Time // since when

	stamps   []time.Duration // of the last beats
	answers  map[core.Peer]answers
	owed     map[core.Peer]owed
	leaving  map[core.Peer]time.Time // until when each that was removed is kept in step
	audience []core.Peer             // as of the last step
}

// owed is what a standby should have by some time.
type owed struct {
	serial, fed uint64
	by          time.Time
}

func (r *Replica) tendFollowers() {
	g := r.leading
	g.audience = r.followers()
	if r.backlog.Fed > g.fed && !g.dirty && r.now.Sub(g.fedAt) < feedEvery {
		r.due(g.fedAt.Add(feedEvery))
	} else {
		r.sendFeed()
	}
	if r.sendPlan(); g.term.Copied(g.awaited) {
		g.awaited, g.awaitedAt = g.serial, r.now
	}
	if r.hasStalled() {
		g.busyUntil = r.now
	}
	if !r.now.Before(g.beatAt) {
		r.beat(false)
	}
	if len(g.audience) > 0 {
		r.due(g.beatAt)
	}
	for _, p := range g.audience {
		r.resend(p)
	}
}

// hasStalled reports whether the leader has missed its own beats. The silence of its set then shows nothing.
func (r *Replica) hasStalled() bool {
	g := r.leading
	return len(g.audience) > 0 && !g.beatenAt.IsZero() && r.now.Sub(g.beatenAt) > silenceFor
}

// followers lists those that the leader keeps in step.
func (r *Replica) followers() []core.Peer {
	g := r.leading
	all := slices.Clip(r.others)
	for _, m := range g.term.Set {
		if p := core.Peer(m.Name); p != r.env.Self && !slices.Contains(all, p) {
			all = append(all, p)
		}
	}
	if len(g.leaving) > 0 {
		maps.DeleteFunc(g.leaving, func(_ core.Peer, until time.Time) bool { return r.now.After(until) })
		all = union(all, slices.Collect(maps.Keys(g.leaving)))
	}
	return all
}

func (r *Replica) sendFeed() {
	for g := r.leading; g.fed < r.backlog.Fed; g.fedAt = r.now {
		m := r.backlog.Piece(g.fed+1, pieceBytes)
		g.fed = m.Last
		r.env.Net.Send(m, g.audience...)
		if g.fed == r.backlog.Fed { // a plan that names a lost piece would wait for a round trip
			r.env.Net.Send(m, slices.DeleteFunc(slices.Clone(g.audience), func(p core.Peer) bool { return r.peers.Copies(p) == 1 })...)
		}
		r.again()
	}
}

// sendPlan makes the next plan if one is due, and reports whether the last is up to date. No plan names a head that may not be served.
func (r *Replica) sendPlan() bool {
	g := r.leading
	if !g.dirty || r.headIsHearsay() {
		return !g.dirty
	}
	g.audience = r.followers()
	r.sendFeed()
	g.serial, g.dirty = g.serial+1, false
	p := &wire.Plan{
		Rank: wire.Rank{Ballot: g.term.Ballot, Serial: g.serial}, Set: g.term.Set, Head: r.head.Number, Lodged: g.term.Lodged, Tick: g.tick,
		Edition: g.book.edition, Orders: g.book.planned.digest, Struck: g.book.struckNonces(), Safe: g.book.isSafe() && g.term.Firm, Sample: r.seals.Sample(g.term.Roster),
		Feed: r.backlog.Feed, Oldest: r.backlog.Oldest(), Average: g.desk.average,
	}
	g.desk.describeQueue(p)
	for _, l := range r.pending {
		p.Pending = append(p.Pending, l.Planned)
	}
	g.book.planned.serial = cmp.Or(g.book.planned.serial, g.serial)
	r.takePlan(p, g.book.planned.orders)
	for _, to := range g.audience {
		for range r.peers.Copies(to) {
			r.env.Net.Send(p, to)
		}
	}
	r.again()
	return true
}

// resend makes up for what a standby has not said it has in time.
func (r *Replica) resend(p core.Peer) {
	g, c := r.leading, r.leading.term.Copy(p)
	if c == nil || r.now.Sub(c.HeardAt) > time.Second {
		return
	}
	o := g.owed[p]
	if c.Seen >= o.serial && c.Fed >= o.fed {
		o.by = time.Time{}
	} else if r.now.Before(o.by) {
		r.due(o.by)
		return
	}
	for from, n := c.Fed, 0; !o.by.IsZero() && from < o.fed && n < resendPieces; n++ {
		m := r.backlog.Piece(from+1, pieceBytes)
		r.env.Net.Send(m, p)
		from = m.Last
	}
	if c.Seen < o.serial && r.standby.plan.Ballot == g.term.Ballot {
		r.env.Net.Send(r.standby.plan, p)
	}
	if g.owed == nil {
		g.owed = map[core.Peer]owed{}
	}
	n, _ := r.peers.Last(p)
	if g.owed[p] = (owed{g.serial, g.fed, r.now.Add(resendAfter + n.Trip)}); c.Seen < g.serial || c.Fed < g.fed {
		r.due(g.owed[p].by)
	}
}

func (r *Replica) nextBeat(resigns bool) *wire.Beat {
	g := r.leading
	return &wire.Beat{
		Ballot: g.term.Ballot, Sent: r.peers.Stamp(), Head: r.safeHead(), Feed: r.backlog.Feed,
		Heir: string(g.heir), Busy: max(0, g.busyUntil.Sub(r.now)), Resigns: resigns || r.setIsSilent(deafAfter),
	}
}

// probe asks the standbys whether they still follow. It is a beat without a number, since readers can call for
// hundreds a second, and the counts of lost beats would then span too short a time.
func (r *Replica) probe() {
	g := r.leading
	g.probedAt = r.now
	m := r.nextBeat(false)
	for _, to := range g.audience {
		for range r.peers.Copies(to) {
			r.env.Net.Send(m, to)
		}
	}
}

func (r *Replica) beat(resigns bool) {
	g := r.leading
	if !resigns {
		r.nameHeir()
	}
	m := r.nextBeat(resigns)
	first := *m
	g.beats, g.stamps = g.beats+1, append(g.stamps[max(0, len(g.stamps)-63):], m.Sent)
	first.Number = g.beats
	for _, to := range g.audience {
		r.env.Net.Send(&first, to)
		// Over a long path, to wait and see whether the plan or its changes were lost would cost a tick a round trip.
		if c := g.term.Copy(to); r.peers.Copies(to) > 1 && c != nil && c.Has < g.serial && r.now.Sub(c.HeardAt) < time.Second && r.standby.plan.Ballot == g.term.Ballot {
			if c.Fed < g.fed {
				r.env.Net.Send(r.backlog.Piece(c.Fed+1, pieceBytes), to)
			}
			r.env.Net.Send(r.standby.plan, to)
		}
		for range max(r.peers.Copies(to), 3*rank(resigns)) - 1 {
			r.env.Net.Send(m, to)
		}
	}
	g.beatenAt, g.beatAt = r.now, r.now.Add(beatEvery)
}

// nameHeir chooses the nearest standby that is able, since it is the first to notice a silence.
func (r *Replica) nameHeir() {
	g, heir, least := r.leading, core.Peer(""), time.Duration(0)
	for _, n := range r.inTouch() {
		c, trip := g.term.Copy(n.Peer), n.Trip
		if !n.Able || !slices.Contains(g.term.Set, n.Member()) || c == nil || r.now.Sub(c.HeardAt) > silenceFor {
			continue
		}
		if n.Peer == g.heir {
			trip = trip*2/3 - beatEvery/4 // jitter is no reason to change
		}
		if heir == "" || trip < least {
			heir, least = n.Peer, trip
		}
	}
	g.heir = heir
}

// expectWork tells the standbys that the leader is about to be busy with so many bytes, at 150 ns each.
func (r *Replica) expectWork(size int) {
	work := time.Duration(size) * 150 * time.Nanosecond
	r.env.Work.Expect(work)
	if g := r.leading; g != nil && work > beatEvery {
		g.busyUntil = r.now.Add(work)
		r.beat(false)
	}
}

func (r *Replica) onCopied(from core.Peer, m *wire.Copied) {
	r.sawBallot(m.Promised)
	switch g := r.leading; {
	case g == nil || m.Ballot != g.term.Ballot:
	case m.Refuses:
		if n, _ := r.peers.Last(from); n.Leads.Above(m.Ballot) || n.Claims && n.Promised.Above(r.standby.Promised) {
			r.stepDown("another replica has a higher ballot")
		} else if g.refusedAt = cmp.Or(g.refusedAt, r.now); r.now.Sub(g.refusedAt) > silenceFor+2*n.Trip {
			g.refused = true // so that claim has died
		}
	default:
		if c := g.term.Copy(from); c == nil || c.Life != m.Life {
			g.dirty = true // a process serves only once it has taken a plan, and its disk may have the last
		}
		g.countAnswer(from, m.Echo)
		g.term.HearCopied(from, m, r.peers.When(m.Echo, time.Minute))
		r.strike(m.Struck)
	}
}
