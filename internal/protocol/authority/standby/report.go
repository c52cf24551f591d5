package standby

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// diskFor is how long an answer waits for the disk. After that it says that the plan is only in memory.
const diskFor = 200 * time.Millisecond

// An Occasion is why a standby reports.
type Occasion int

const (
	IfNews   Occasion = iota // it sends nothing unless it has come further
	OnRepeat                 // the leader has sent something again, so the last report may have been lost
	OnBeat
)

// Report tells the leader how far the replica follows, and returns when to call it again at the latest.
func (s *Standby) Report(now time.Time, why Occasion) (next time.Time) {
	echo := s.Beat.Sent
	if why != OnBeat && echo > 0 {
		echo-- // or later messages would hide the loss of that beat's answer: see Answers in package election
	}
	last := s.told
	m, next := s.progress(now, s.Beat.Ballot, s.Beat.Feed, echo)
	if why != IfNews || m.Ballot != last.Ballot || m.Has != last.Has || m.Fed != last.Fed {
		m.Struck = slices.DeleteFunc(slices.Clone(s.struck), func(nonce uint64) bool { return !s.Orders.Has(nonce) })
		for range s.config.Peers.Copies(s.Leader) {
			s.config.Env.Net.Send(&m, s.Leader)
		}
	}
	return next
}

// ReportToOwn is the same for a replica that leads.
func (s *Standby) ReportToOwn(now time.Time, term *paxos.Term) (next time.Time) {
	m, next := s.progress(now, term.Ballot, s.config.Backlog.Feed, max(s.Beat.Sent-1, 0))
	term.HearCopied(s.config.Env.Self, &m, now)
	return next
}

// RepeatReport sends the last again.
func (s *Standby) RepeatReport(to core.Peer) { s.config.Env.Net.Send(new(s.told), to) }

// progress makes the next report to the leader of a ballot and a feed.
func (s *Standby) progress(now time.Time, b, feed wire.Ballot, echo time.Duration) (m wire.Copied, next time.Time) {
	m = wire.Copied{Ballot: b, Life: s.config.Peers.Life, Promised: s.Promised, Echo: echo, Fed: serial(s.config.Backlog.Position(), feed)}
	next = core.Never
	own := serial(s.Plan.Rank, b)
	m.Seen = own
	if s.Coming != nil {
		m.Seen = serial(s.Coming.Rank, b)
	}
	if s.told.Ballot == b {
		m.Has = s.told.Has
	}
	if m.Has < own {
		if s.config.Written() {
			m.Has = max(m.Has, serial(s.config.Journal.Tried(), b))
		}
		if m.Has < own && now.Sub(s.planAt) >= diskFor {
			m.Has = own
		} else if m.Has < own {
			next = s.planAt.Add(diskFor)
		}
	}
	if m.Has == own {
		s.planAt = time.Time{}
	}
	s.told = m
	return m, next
}

// serial returns that of a rank, or 0 if the rank is of another ballot.
func serial(at wire.Rank, of wire.Ballot) uint64 {
	if at.Ballot != of {
		return 0
	}
	return at.Serial
}

// Standing returns what the replica shows a claimant whose ballot it promises.
func (s *Standby) Standing(b wire.Ballot) *wire.Standing {
	m := &wire.Standing{Ballot: b, Promised: b, Life: s.config.Peers.Life, Plan: *s.Plan, Struck: slices.Clone(s.struck)}
	if s.Leftovers != nil {
		m.Feed = wire.Rank{Ballot: s.Leftovers.Feed, Serial: s.Leftovers.Last}
		m.Backlog = s.config.Fetcher.Put(wire.Marshal(s.Leftovers))
	}
	return m
}
