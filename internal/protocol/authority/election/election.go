// Package election decides when a replica stands for the lead, when it gives its leader up, and when it resigns.
// None of it bears on safety: package paxos has the rules that do.
//
//	candidacy.go  when a replica stands, and when a leader claims anew: [Elector.Decide]
//	resign.go     when another replica would lead better: [Elector.Compare]
//	headway.go    and when a leader's work stands still, whatever the reason
//	silence.go    a standby suspects a leader that misses its pulses
//	lossy.go      and shuns one that loses many beats
//	poll.go       what a sample of the witnesses says of this replica and of the log
//	patience.go   changes of leader that do not help make the next ones rarer
//
// The replica tells the [Elector] what it hears, and carries out each [Decision].
package election

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// Config is what an [Elector] needs of its replica.
type Config struct {
	Env       core.Env
	Peers     *peers.Peers
	Directory *directory.Server
	Interval  time.Duration // between ticks

	View       func() View
	IsAble     func() bool // it could keep time as the leader
	MayClaim   func() bool // no replica is awaited that must be heard first
	LogProblem func(problem string, args ...any)
}

// A View is where the replica stands.
type View struct {
	Now      time.Time   // of its present step
	Replicas []core.Peer // those that are listed
	Others   []core.Peer // the same without this one, as of the last chores
	Unlisted bool        // its claim has found that the orders do not list it

	Head       *ledger.Tip
	Known      uint64        // the highest number known to be certified
	StalledFor time.Duration // how long the oldest statement has waited for its certificate

	Promised    wire.Ballot
	Plan        *wire.Plan // the newest that it has
	HasFollowed bool       // it has taken a plan since its start
	Leader      core.Peer  // who leads, which may be this replica; or ""
	Followed    core.Peer  // whom it last followed, even if that one is silent; or ""
	Beat        *wire.Beat // the last of that replica
	LedUntil    time.Time  // when that replica counts as silent

	Claim *paxos.Claim // nil unless it is claiming
	Lead               // zero unless it leads
}

// A Lead is a leader's part of a [View].
type Lead struct {
	Term         *paxos.Term
	Answers      *Answers
	Refused      bool          // replicas have refused the term's ballot, and no leader has come of that
	HasStalled   bool          // it has missed its own beats, so the silence of its set shows nothing
	BusyUntil    time.Time     // it computes until then, and has said so
	PlanSentAt   time.Time     // since when a plan has not been copied
	HandingOver  bool          // its chain hands the log over to another roster
	SafeOrders   bool          // the witnesses keep its newest orders
	OrdersWaited time.Duration // for how long they have lacked those
}

// A Step is what a replica is to do about the lead.
type Step int

const (
	Stay     Step = iota
	Claim         // it asks the witnesses for a new ballot
	HandDown      // it asks the last leader's set for the next ballot of that claim
	StepDown      // it ends its lead
	GiveWay       // it ends its lead, and promises the highest ballot, so that no standby succeeds it
	Resign        // it leaves its lead or its claim to an heir
)

// A Decision is a step, with what goes with it.
type Decision struct {
	Step   Step
	Reason string    // for the log, if the lead or the claim ends
	Heir   core.Peer // if it resigns
	Defeat bool      // the replica is to call [Elector.NoteDefeat] after the step

	cutOff bool // see [resignation]
}

// An Elector is a deterministic part of a [core.Machine].
type Elector struct {
	Poll Poll

	config Config
	env    core.Env
	peers  *peers.Peers

	candidacy   candidacy
	resignation resignation
	headway     headway
	pulse       pulseWatch
	beats       beatWatch
	churn       churn
}

// New returns the elector of a replica that starts now, with its ledger at head.
func New(c Config, now time.Time, head uint64) *Elector {
	e := &Elector{config: c, env: c.Env, peers: c.Peers}
	e.resignation.onsets = make([]onset, len(criteria))
	e.Poll.highest = head
	e.Poll.movedAt = now.Add(pollEvery) // the others may be starting too
	return e
}

// A moment is an elector with its replica's view. The replica changes nothing while it lasts.
type moment struct {
	*Elector
	View
}

func (e *Elector) look() moment { return moment{e, e.config.View()} }

func (m moment) leads() bool { return m.Term != nil }

// led reports whether this replica leads, or hears one that does.
func (m moment) led() bool { return m.Leader != "" }

func (m moment) isListed() bool { return slices.Contains(m.Replicas, m.env.Self) }

func (m moment) inTouch() []peers.Neighbour { return m.peers.InTouch(m.Others) }

func (m moment) quorumTrip() time.Duration { return m.peers.QuorumTrip(m.Others) }

// check stops the node if a decision is not one that its replica could carry out.
func (m moment) check(d Decision) Decision {
	switch {
	case d.Step == HandDown && (m.leads() || m.Claim != nil || !slices.Contains(m.Plan.Set, m.peers.Member())):
		panic("election: only an idle standby of the set begins a hand-down")
	case (d.Step == StepDown || d.Step == GiveWay) && !m.leads():
		panic("election: only a leader steps down")
	case d.Step == Resign && !m.leads() && m.Claim == nil:
		panic("election: only a leader or a claimant resigns")
	}
	return d
}

func rank(b bool) int {
	if b {
		return 1
	}
	return 0
}
