package tree

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// A Root is a replica's end of the tree. It has nothing to do on a standby.
type Root struct {
	// RollCall, which may be nil, tells whether a witness has been called since the rounds came to a stop,
	// and whether it has answered. That is only shown, and decides nothing.
	RollCall func(index int) (called, answered bool)

	env       core.Env
	directory *directory.Server
	pacer     *pacer.Pacer

	roster    *cosign.Roster
	witnesses []*witness // by index in roster

	groups  []*group  // nearest first; every witness is in one. nil on a standby
	planned time.Time // when the groups were last made
	tendAt  time.Time // when the groups and their relays are next looked at

	rounds         []*round // oldest first
	lossy          bool     // the last round that closed was
	finished, full []Result // until they are fetched
	announcement   announcement
	direct         penalty     // no draft goes by the relays while this holds
	secret         wire.TagKey // see keys.go
	counters       Counters
}

// A witness is what the leader has seen of one for itself. Nothing that the witness says,
// of a restart or anything else, resets it.
type witness struct {
	*directory.Entry
	Index    int     // in the roster that this record was made for, whatever becomes of the entry
	distrust penalty // see [distrustFor]
	state    State
	key      wire.TagKey // see [Root.keyOf]; zero until it is needed
	keyed    bool        // it has been sent that, and has given no wrong tag since
	keyedIn  uint64      // its Boot at that time

	// probation is how many more rounds the relays must report it on time, before it is left to them.
	// It is at least 1 after a plan or a miss, and [trustAfter] after a miss when it was left to them.
	probation int
	// reported says that a relay had its piece in the last round that was judged, however late.
	reported bool
	// bypassed says that none had, in the last round in which the relays did their work, nor since.
	bypassed bool
	// plannedTrip is its round trip when the groups were made.
	plannedTrip time.Duration

	post    *post   // nil unless it is a relay
	benched penalty // it has failed as a relay, and is chosen last
}

// A Result is a verified aggregate of at least a threshold of witnesses.
type Result struct {
	Stamp     cosign.Stamp
	Aggregate cosign.Aggregate
}

// NewRoot returns the root of a standby, for the directory's roster.
func NewRoot(env core.Env, d *directory.Server, p *pacer.Pacer) *Root {
	r := &Root{env: env, directory: d, pacer: p}
	r.FollowRoster()
	return r
}

// FollowRoster goes over to the directory's roster, if a new one signs: see handover.go.
func (r *Root) FollowRoster() {
	roster := r.directory.Roster()
	if r.roster != nil && roster.ID() == r.roster.ID() {
		return
	}
	r.roster = roster
	r.pacer.SetWitnesses(len(roster.Witnesses))
	groups := r.regroup(r.renumber())
	rounds := slices.DeleteFunc(r.rounds, func(o *round) bool { return !o.done() })
	if groups == nil {
		r.Lead(r.groups != nil)
	} else {
		r.groups = groups
		r.finished = nil
		r.staff(r.env.Clock.Now())
	}
	r.rounds = rounds
}

// Lead says whether this replica leads. It ends all rounds.
func (r *Root) Lead(leading bool) {
	r.groups = nil
	r.rounds = nil
	r.finished = nil
	for _, w := range r.witnesses {
		w.post = nil
	}
	if leading {
		now := r.env.Clock.Now()
		r.plan(now)
		r.staff(now)
	}
}

// Collect begins a round. The caller stamps the statement anew and calls again, for as
// long as [Root.Finished] lacks its aggregate. The older rounds then ask no more, but
// go on counting, so a new stamp throws away no progress. The first to finish ends the
// others, so that both of a statement's certificates have one stamp.
func (r *Root) Collect(p *wire.Proposal) { r.begin(p, r.groups) }

// begin returns the new round, or nil if there can be none.
func (r *Root) begin(p *wire.Proposal, groups []*group) *round {
	id := wire.RoundOf(&p.Stamp)
	if r.groups == nil || p.Stamp.Roster != r.roster.ID() || r.find(id) != nil {
		return nil
	}
	for _, o := range r.rounds {
		o.superseded = o.superseded || o.id.Number == id.Number
	}
	o := r.newRound(p, groups)
	r.rounds = append(r.rounds, o)
	r.counters.Rounds++
	if r.pacer.Starved() {
		o.leaveRelaysOut(r.pacer.RepeatGap())
	} else {
		r.askRelays(o)
	}
	return o
}

// CollectAfter is [Root.Collect] for a statement whose stamp has had to wait. If that has taken all the
// time that the relays get, the leader asks everyone itself from the start. A roster of over [mostAtOnce] is too large for that.
func (r *Root) CollectAfter(p *wire.Proposal, waited time.Duration) {
	r.Collect(p)
	if o := r.find(wire.RoundOf(&p.Stamp)); o != nil && waited >= sweepFrom && len(o.witnesses) <= mostAtOnce && !o.starved {
		o.sweepAt = o.began
	}
}

// Finished returns the rounds that have reached the threshold since the last call.
func (r *Root) Finished() []Result { return take(&r.finished) }

// Full returns the rounds that have closed since the last call. Each has been returned
// by [Root.Finished] up to a second before, and now has everyone who answered.
func (r *Root) Full() []Result { return take(&r.full) }

func take[T any](queue *[]T) []T {
	all := *queue
	*queue = nil
	return all
}

// Receive reports whether it has dealt with a message.
func (r *Root) Receive(from core.Peer, m wire.Message) bool {
	r.pacer.Hear(from, m)
	switch m := m.(type) {
	case *wire.Piece:
		if i, listed := r.roster.Index(string(from)); listed {
			r.witnesses[i].ShowedLife()
		}
		if o, w := r.findSender(m.Round, from); w != nil {
			r.onPiece(o, w, m)
		}
	case *wire.Report:
		if o, w := r.findSender(m.Round, from); w != nil {
			r.onReport(o, w, m)
		}
	default:
		return false
	}
	return true
}

func (r *Root) find(id wire.Round) *round {
	for _, o := range slices.Backward(r.rounds) {
		if o.id == id {
			return o
		}
	}
	return nil
}

// findSender returns an open round and a witness of its roster, or nil for both.
func (r *Root) findSender(id wire.Round, p core.Peer) (*round, *witness) {
	if o := r.find(id); o != nil {
		if i, ok := o.roster.Index(string(p)); ok {
			return o, o.witnesses[i]
		}
	}
	return nil, nil
}

// Wake does what is due, and returns when there will be more.
func (r *Root) Wake() time.Time {
	if r.groups == nil {
		return core.Never
	}
	next := core.Never
	for _, o := range slices.Clone(r.rounds) {
		if slices.Contains(r.rounds, o) { // or another stamp of its statement has just won
			next = core.Earliest(next, r.advance(o))
		}
	}
	if now := r.env.Clock.Now(); !now.Before(r.tendAt) {
		r.tend(now)
	}
	return core.Earliest(next, r.tendAt, r.announce())
}
