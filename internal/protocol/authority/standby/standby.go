// Package standby is a replica's side of following a leader, who may be the replica itself.
//
//	standby.go    its promise, and whom it follows
//	plans.go      the newest plan, with the small changes that it names
//	report.go     how far it tells the leader that it has come
//	records.go    what it has package journal keep of that
//	leftovers.go  the changes that an earlier release has acknowledged
//
// The replica brings its chain into line with each plan, and ends any claim or lead that a promise forbids.
package standby

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/blobs"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/journal"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/ballot"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// startFor is how long a process listens before it counts itself as without a leader.
	startFor = 300 * time.Millisecond
	// maxBusy is the longest that a leader may say it computes.
	maxBusy = time.Minute
)

// Config is what a [Standby] needs of its replica.
type Config struct {
	Env     core.Env
	Peers   *peers.Peers
	Journal *journal.Journal
	Blobs   *blobs.Store
	Fetcher *fetch.Fetcher
	Backlog *intake.Backlog

	// Written reports whether the writes of the files that the plan names have ended.
	Written func() bool
}

// A Standby is a deterministic part of a [core.Machine]. Others only read its exported fields.
type Standby struct {
	// Promise is in memory only. A process that restarts is of no set, so no leader counts on what the last one promised.
	ballot.Promise

	Leader   core.Peer // whom it last followed, or ""
	Beat     wire.Beat // that leader's last
	LedUntil time.Time // when the leader counts as silent

	Plan      *wire.Plan     // the newest that it has with all it names; zero if there is none
	Orders    *orders.Orders // those that Plan names
	Followed  bool           // it has taken a plan since its start
	Coming    *wire.Plan     // a newer one, whose parts are being fetched; or nil
	Leftovers *wire.Taken    // see leftovers.go; or nil

	config    Config
	putOff    *wire.Summons // the last hand-down that it has left unanswered for its leader's sake; or nil
	payloads  map[cosign.Digest]*payload
	struck    []uint64      // rule 10: what any plan has listed as revoked, until safe orders lack it
	journaled cosign.Digest // the orders of the last plan, if they are among the journal's records
	planAt    time.Time     // when the oldest plan came that the leader has not been told of; or zero
	told      wire.Copied   // the last report
}

// New returns the standby of a process that starts now. The replica replays the journal into it, and then calls [Standby.Resume].
func New(c Config, now time.Time) *Standby {
	return &Standby{config: c, Plan: new(wire.Plan), Orders: new(orders.Orders), payloads: map[cosign.Digest]*payload{}, LedUntil: now.Add(startFor)}
}

// IsLed reports whether it hears a leader.
func (s *Standby) IsLed(now time.Time) bool { return s.Leader != "" && now.Before(s.LedUntil) }

// Raise makes a promise, gives up a leader whom that forbids, and reports whether the promise is new.
func (s *Standby) Raise(now time.Time, next ballot.Promise) bool {
	if s.Promised.Above(next.Promised) {
		panic("standby: a promise never falls")
	}
	if next == s.Promise {
		return false
	}
	s.Promise = next
	if !s.Admits(s.Beat.Ballot) {
		s.Leader = ""
		s.GiveUp(now)
	}
	return true
}

// Expect readies it for the beats of a ballot. It returns the summons of that ballot which it has put off, or nil.
func (s *Standby) Expect(b wire.Ballot) (putOff *wire.Summons) {
	if !s.Admits(b) {
		panic("standby: it follows only a ballot that it admits")
	}
	if b != s.Beat.Ballot {
		s.Beat = wire.Beat{Ballot: b}
	}
	if s.putOff != nil && s.putOff.Ballot == b {
		putOff, s.putOff = s.putOff, nil
	}
	return putOff
}

// PutOff keeps the summons of a hand-down that the replica does not join while it hears its leader.
func (s *Standby) PutOff(m *wire.Summons) { s.putOff = m }

// Follow takes a word of a leader, who does not count as silent before until.
func (s *Standby) Follow(leader core.Peer, until time.Time) {
	if leader != s.Leader || until.After(s.LedUntil) {
		s.Leader, s.LedUntil = leader, until
	}
}

// HasResigned reports whether the leader of a ballot has.
func (s *Standby) HasResigned(b wire.Ballot) bool { return b == s.Beat.Ballot && s.Beat.Resigns }

// IsOvertaken reports whether a later beat of the same ballot has come. A leader resigns last.
func (s *Standby) IsOvertaken(m *wire.Beat) bool {
	return m.Ballot == s.Beat.Ballot && (m.Sent < s.Beat.Sent || m.Sent == s.Beat.Sent && s.Beat.Resigns)
}

// TakeBeat takes one from the leader that it follows, who may then be silent for wait.
func (s *Standby) TakeBeat(now time.Time, m *wire.Beat, wait time.Duration) {
	s.Beat = *m
	s.LedUntil = now.Add(wait + min(m.Busy, maxBusy))
	if m.Resigns {
		s.LedUntil = now
	}
}

// GiveUp has the leader count as silent.
func (s *Standby) GiveUp(now time.Time) { s.LedUntil = core.Earliest(s.LedUntil, now) }

// BeginLead is for when the replica itself begins to lead.
func (s *Standby) BeginLead() {
	s.Leader = ""
	s.Coming = nil
}

// EndLead is for when it no longer does.
func (s *Standby) EndLead(now time.Time) {
	s.Leader = ""
	s.Beat = wire.Beat{}
	s.WaitFrom(now)
}

// WaitFrom has the replica's turn to stand count from now.
func (s *Standby) WaitFrom(now time.Time) { s.LedUntil = now }
