// Package followers is a leader's side of keeping the standbys in step. It sends them the feed, the plans, beats and pulses, and makes up for what is lost.
package followers

import (
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/election"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// The feed goes in portions of PortionBytes, at most every feedEvery. What is lost is made up for in up to resendPortions at a time.
	PortionBytes, resendPortions = 7 << 10, 24
	feedEvery                    = 2 * time.Millisecond
	// ResendAfter, and a round trip, is how long an answer may take.
	ResendAfter = 25 * time.Millisecond
	// farewellFor is how long a replica that is removed is still kept in step, so that it learns of that, and can confirm it.
	farewellFor = 2 * timing.Escrow
)

// Config is what [Followers] needs of its replica.
type Config struct {
	Env     core.Env
	Peers   *peers.Peers
	Pacer   *pacer.Pacer
	Backlog *intake.Backlog

	View     func() View
	Describe func(*wire.Beat) // fills in the heads, and says if the leader releases its set
	Pulses   func() bool      // whether the leader sends them: see silence.go in package election
	Due      func(time.Time)  // asks for a step by then
}

// A View is where the leader stands.
type View struct {
	Now    time.Time   // of its present step
	Others []core.Peer // the other listed replicas
	Term   *paxos.Term
	Plan   *wire.Plan // the replica's newest, which may be of an earlier term
	Serial uint64     // of the leader's last plan
}

// Followers is a deterministic part of a leader. Others only read its exported fields.
type Followers struct {
	Audience  []core.Peer      // what [Followers.List] returned in the last step
	BusyUntil time.Time        // the leader computes until then, and has said so
	AwaitedAt time.Time        // since when a plan may not have been copied
	Answers   election.Answers // to its beats; the replica hands it each report

	config Config

	beatAt   time.Time // when the next beat is due
	beatenAt time.Time // when the last was; or zero
	probedAt time.Time // see [Followers.Probe]
	heir     core.Peer // stands first if the leader falls silent; or ""

	fed     uint64    // the feed has been sent up to here
	fedAt   time.Time // when it last was
	awaited uint64    // the serial of the plan that AwaitedAt is about

	owed    map[core.Peer]owed
	leaving map[core.Peer]time.Time // until when each that was removed is kept in step
}

// owed is what a standby should have by some time.
type owed struct {
	serial, fed uint64
	by          time.Time
}

// New is for a replica that begins to lead.
func New(c Config) *Followers {
	return &Followers{config: c, owed: map[core.Peer]owed{}, leaving: map[core.Peer]time.Time{}}
}

// BeginTerm is for each of the leader's ballots. The next beat goes at once.
func (g *Followers) BeginTerm() {
	clear(g.owed)
	g.awaited = 0
	g.beatAt = time.Time{}
}

// NoteRemoved says that the orders no longer list a replica.
func (g *Followers) NoteRemoved(now time.Time, p core.Peer) { g.leaving[p] = now.Add(farewellFor) }

// Tend sends the beats, pulses and repeats that are due. It follows the step's feed and plan.
func (g *Followers) Tend() {
	v := g.config.View()
	if v.Term.Copied(g.awaited) {
		g.awaited, g.AwaitedAt = v.Serial, v.Now
	}
	if g.HasStalled(v.Now) {
		g.BusyUntil = v.Now
	}
	if !v.Now.Before(g.beatAt) {
		g.beat(v, false)
	}
	if len(g.Audience) == 0 {
		return
	}
	g.config.Due(g.beatAt)
	g.tendPulse(v)
	for _, p := range g.Audience {
		g.resend(v, p)
	}
}

// HasStalled reports whether the leader has missed its own beats. The silence of its set then shows nothing.
func (g *Followers) HasStalled(now time.Time) bool {
	return len(g.Audience) > 0 && !g.beatenAt.IsZero() && now.Sub(g.beatenAt) > timing.Silence
}

// List returns those that the leader keeps in step.
func (g *Followers) List() []core.Peer {
	v := g.config.View()
	all := slices.Clip(v.Others)
	for _, m := range v.Term.Set {
		if p := core.Peer(m.Name); p != g.config.Env.Self && !slices.Contains(all, p) {
			all = append(all, p)
		}
	}
	if len(g.leaving) > 0 {
		maps.DeleteFunc(g.leaving, func(_ core.Peer, until time.Time) bool { return v.Now.After(until) })
		all = peers.Union(all, slices.Collect(maps.Keys(g.leaving)))
	}
	return all
}

// SendFeed sends the changes that the leader has taken. They may wait for more, unless a plan is to follow.
func (g *Followers) SendFeed(beforePlan bool) {
	v := g.config.View()
	g.Audience = g.List()
	if g.config.Backlog.Fed > g.fed && !beforePlan && v.Now.Sub(g.fedAt) < feedEvery {
		g.config.Due(g.fedAt.Add(feedEvery))
		return
	}
	for ; g.fed < g.config.Backlog.Fed; g.fedAt = v.Now {
		m := g.config.Backlog.Portion(g.fed+1, PortionBytes)
		g.fed = m.Last
		g.config.Pacer.SendBeside(m, g.Audience...) // a rush on a thin link would otherwise overflow it
		if g.fed == g.config.Backlog.Fed {          // a plan that names a lost piece would wait for a round trip
			g.config.Env.Net.Send(m, slices.DeleteFunc(slices.Clone(g.Audience), func(p core.Peer) bool { return g.config.Peers.Copies(p) == 1 })...)
		}
		g.config.Due(v.Now)
	}
}

// Send sends a plan or a beat to every standby, and twice over a long path.
func (g *Followers) Send(m wire.Message) {
	for _, to := range g.Audience {
		for range g.config.Peers.Copies(to) {
			g.config.Env.Net.Send(m, to)
		}
	}
}

// resend makes up for what a standby has not said it has in time.
func (g *Followers) resend(v View, p core.Peer) {
	c := v.Term.Copy(p)
	if c == nil || v.Now.Sub(c.HeardAt) > time.Second {
		return
	}
	o := g.owed[p]
	if c.Seen >= o.serial && c.Fed >= o.fed {
		o.by = time.Time{}
	} else if v.Now.Before(o.by) {
		g.config.Due(o.by)
		return
	}
	for from, n := c.Fed, 0; !o.by.IsZero() && from < o.fed && n < resendPortions; n++ {
		m := g.config.Backlog.Portion(from+1, PortionBytes)
		g.config.Pacer.SendBeside(m, p)
		from = m.Last
	}
	if c.Seen < o.serial && v.Plan.Ballot == v.Term.Ballot {
		g.config.Env.Net.Send(v.Plan, p)
	}
	n, _ := g.config.Peers.Last(p)
	g.owed[p] = owed{v.Serial, g.fed, v.Now.Add(ResendAfter + n.Trip)}
	if c.Seen < v.Serial || c.Fed < g.fed {
		g.config.Due(g.owed[p].by)
	}
}

func (g *Followers) nextBeat(v View, resigns bool) *wire.Beat {
	m := &wire.Beat{
		Ballot: v.Term.Ballot, Sent: g.config.Peers.Stamp(), Feed: g.config.Backlog.Feed,
		Heir: string(g.heir), Busy: max(0, g.BusyUntil.Sub(v.Now)), Resigns: resigns, Pulses: g.config.Pulses(),
	}
	g.config.Describe(m)
	return m
}

// tendPulse sends one if it is due.
func (g *Followers) tendPulse(v View) {
	at := g.beatenAt.Add(election.PulseEvery)
	switch {
	case !g.config.Pulses() || !g.probedAt.Before(at):
	case v.Now.Before(at):
		g.config.Due(at)
	default:
		g.Probe(at)
	}
}

// Probe asks the standbys whether they still follow, unless they have been asked since some time. It is a beat without a number,
// since readers can call for hundreds a second, and the counts of lost beats would then span too short a time.
func (g *Followers) Probe(since time.Time) {
	if g.beatenAt.Before(since) && g.probedAt.Before(since) {
		v := g.config.View()
		g.probedAt = v.Now
		g.Send(g.nextBeat(v, false))
	}
}

// ExpectWork tells the standbys that the leader is about to be busy, if it would miss a beat.
func (g *Followers) ExpectWork(work time.Duration) {
	if work > timing.Beat {
		v := g.config.View()
		g.BusyUntil = v.Now.Add(work)
		g.beat(v, false)
	}
}

// Heir returns the standby that stands first if the leader goes, or "" if none is able.
func (g *Followers) Heir() core.Peer { return g.heir }

// Resign sends the leader's last beat.
func (g *Followers) Resign(heir core.Peer) {
	g.heir = heir
	g.beat(g.config.View(), true)
}

func (g *Followers) beat(v View, resigns bool) {
	copies := 3
	if !resigns {
		copies = 1
		g.nameHeir(v)
	}
	m := g.nextBeat(v, resigns)
	first := *m
	first.Number = g.Answers.NoteBeat(m.Sent)
	for _, to := range g.Audience {
		g.config.Env.Net.Send(&first, to)
		// Over a long path, to wait and see whether the plan or its changes were lost would cost a tick a round trip.
		if c := v.Term.Copy(to); g.config.Peers.Copies(to) > 1 && c != nil && c.Has < v.Serial && v.Now.Sub(c.HeardAt) < time.Second && v.Plan.Ballot == v.Term.Ballot {
			if c.Fed < g.fed {
				piece := g.config.Backlog.Portion(c.Fed+1, PortionBytes)
				for range g.config.Peers.Copies(to) {
					g.config.Env.Net.Send(piece, to)
				}
			}
			g.config.Env.Net.Send(v.Plan, to)
		}
		for range max(g.config.Peers.Copies(to), copies) - 1 {
			g.config.Env.Net.Send(m, to)
		}
	}
	g.beatenAt, g.beatAt = v.Now, v.Now.Add(timing.Beat)
}

// nameHeir chooses the nearest standby that is able, since it is the first to notice a silence.
func (g *Followers) nameHeir(v View) {
	heir := core.Peer("")
	least := time.Duration(0)
	for _, n := range g.config.Peers.InTouch(v.Others) {
		c, trip := v.Term.Copy(n.Peer), n.Trip
		if !n.Able || !slices.Contains(v.Term.Set, n.Member()) || c == nil || v.Now.Sub(c.HeardAt) > timing.Silence {
			continue
		}
		if n.Peer == g.heir {
			trip = trip*2/3 - timing.Beat/4 // jitter is no reason to change
		}
		if heir == "" || trip < least {
			heir, least = n.Peer, trip
		}
	}
	g.heir = heir
}
