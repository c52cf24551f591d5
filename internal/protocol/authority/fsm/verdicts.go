package fsm

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// This file is what the gate must remember when its leader is gone.

const (
	// A refusal is remembered for RefusalLife by the statements' ticks, or until there are MaxRefusals
	// later ones. That is a minute in which it is told, and ten for a copy that is held up.
	RefusalLife = 11 * time.Minute
	MaxRefusals = 4096

	maxReason = 900
)

// Refuse records that the gate has refused a change. A client sends copies of a change
// to several replicas. Were the refusal not in the log, one of them could pass a moment
// later or under the next leader, after the client had been told that nothing was done.
type Refuse struct {
	Attempt
	Reason string // what the client is told
	tick   int64  // of the last statement, when it was applied
}

// An Attempt is what is refused. The same key with other edits, or forced, is another.
type Attempt struct {
	Fingerprint
	force bool // as in [Change]
}

// Attempt returns what a refusal of c would name.
func (c *Change) Attempt() Attempt { return Attempt{c.Fingerprint, c.Force} }

// NewRefuse returns the entry that refuses c.
func NewRefuse(c *Change, reason error) *Refuse {
	text := reason.Error()
	return &Refuse{Attempt: c.Attempt(), Reason: text[:min(len(text), maxReason)]}
}

func (e *Refuse) Code(c *wire.Codec) {
	e.Fingerprint.code(c)
	c.Bool(&e.force)
	c.String(&e.Reason, maxReason)
}

// refusals are the recent ones, oldest first.
type refusals []*Refuse

func (r *refusals) add(e *Refuse, tick int64) {
	e.tick, *r = tick, append(*r, e)
	for len(*r) > MaxRefusals || (*r)[0].over(tick) {
		*r = (*r)[1:]
	}
}

func (e *Refuse) over(tick int64) bool { return time.Duration(tick-e.tick).Abs() > RefusalLife }

func (r *refusals) code(c *wire.Codec) {
	pointers(c, (*[]*Refuse)(r), MaxRefusals, func(e *Refuse) {
		e.Code(c)
		wire.Number(c, &e.tick)
	})
}

// Refusals returns those of the last [RefusalLife], oldest first.
func (st *State) Refusals() []*Refuse {
	return slices.DeleteFunc(slices.Clone(st.refusals), func(e *Refuse) bool { return e.over(st.Tick) })
}

// Age returns how long ago, by the statements' ticks, a refusal was applied.
func (st *State) Age(e *Refuse) time.Duration { return time.Duration(st.Tick - e.tick).Abs() }

// An Average is the moving average of the number of delegations, at one moment.
type Average struct {
	Millionths int64 // of a delegation
	Time       int64 // in Unix milliseconds
}

func (a *Average) code(c *wire.Codec) {
	wire.Number(c, &a.Millionths)
	wire.Number(c, &a.Time)
}
