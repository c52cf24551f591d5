package authority

import (
	"cmp"
	"time"

	"halden.example/halden/internal/protocol/authority/followers"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// This file has a leader make its plans, which package followers takes to the standbys.

func (r *Replica) newFollowers(g *leader) *followers.Followers {
	return followers.New(followers.Config{
		Env: r.env, Peers: r.peers, Pacer: r.pacer, Backlog: &r.backlog, Due: r.due,
		View: func() followers.View {
			return followers.View{Now: r.now, Others: r.others, Term: g.term, Plan: r.standby.Plan, Serial: g.serial}
		},
		Describe: func(m *wire.Beat) {
			m.Head = r.safeHead()
			m.Held = m.Head
			m.Resigns = m.Resigns || r.election.IsDeaf()
		},
		Pulses: func() bool { return g.batch == nil && g.admission.gate.Examining() == nil },
	})
}

// sendPlan makes the next plan if one is due, and reports whether the last is up to date. No plan names a head that may not be served.
func (r *Replica) sendPlan() bool {
	g := r.leading
	if !g.dirty || r.headIsUnheldCertificate() {
		return !g.dirty
	}
	g.followers.SendFeed(true)
	g.serial, g.dirty = g.serial+1, false
	p := &wire.Plan{
		Rank: wire.Rank{Ballot: g.term.Ballot, Serial: g.serial}, Set: g.term.Set, Head: r.head.Number, Lodged: g.term.Lodged, Tick: g.tick,
		Sample: r.seals.Sample(g.term.Roster), Feed: r.backlog.Feed, Oldest: r.backlog.Oldest(), Average: g.admission.average,
	}
	g.admission.describeQueue(p)
	for _, l := range r.pending {
		p.Pending = append(p.Pending, l.Planned)
	}
	r.takePlan(p, g.orderBook.Describe(p))
	g.followers.Send(p)
	r.again()
	return true
}

// expectWork tells the standbys that the leader is about to be busy with so many bytes, at 150 ns each.
func (r *Replica) expectWork(size int) {
	work := time.Duration(size) * 150 * time.Nanosecond
	r.env.Work.Expect(work)
	if r.leading != nil {
		r.leading.followers.ExpectWork(work)
	}
}

func (r *Replica) onCopied(from core.Peer, m *wire.Copied) {
	r.sawBallot(m.Promised)
	switch g := r.leading; {
	case g == nil || m.Ballot != g.term.Ballot:
	case m.Refuses && r.claim != nil && !m.Promised.Above(r.claim.Ballot):
		// The renewal outbids whatever that replica has promised. To step down would end the renewal too, and leave nobody to lead.
	case m.Refuses:
		if n, _ := r.peers.Last(from); n.Leads.Above(m.Ballot) || n.Claims && n.Promised.Above(r.standby.Promised) {
			r.stepDown("another replica has a higher ballot")
		} else {
			g.refusedAt = cmp.Or(g.refusedAt, r.now)
			if r.now.Sub(g.refusedAt) > timing.Silence+2*n.Trip {
				g.refused = true // so that claim has died
			}
		}
	default:
		if c := g.term.Copy(from); c == nil || c.Life != m.Life {
			g.dirty = true // a process serves only once it has taken a plan, and its disk may have the last
		}
		g.followers.Answers.Count(from, m.Echo)
		g.term.HearCopied(from, m, r.peers.When(m.Echo, time.Minute))
		g.orderBook.Strike(m.Struck)
	}
}

// tellUnderway tells the standbys of a delivery or a round that the leader begins.
func (r *Replica) tellUnderway(m *wire.Underway) {
	if r.version.InUse() >= wire.FirstResumedRounds {
		r.underway.Tell(r.leading.term.Ballot, m)
	}
}
