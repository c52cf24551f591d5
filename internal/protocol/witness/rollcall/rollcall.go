// Package rollcall gets a witness the addresses of a threshold of a roster from the replicas, as a start-up
// rule demands. Each address is signed by its owner, so no peer has to answer.
//
// To fetch and check 1,400 signatures would be dear. So the witness first takes a replica's book of bare addresses. Only
// then does it draw a few of those at random, and it must be given the signature of every one. The fewer the
// book has, the more it draws. In a small roster, and while no replica gives a book, it asks for signed addresses.
//
// A [Caller] is told of rosters and messages, and is woken. [Caller.Present] says what it has found.
package rollcall

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
)

// Config is what a [Caller] needs of its witness.
type Config struct {
	Directory *directory.Client
	Retry     time.Duration        // the length of a round
	InSample  func(core.Peer) bool // whether the witness looks that peer up anyway

	// The two start-up rules that say when a call is complete.
	Suffices func(roster *cosign.Roster, known int, drawIsSigned bool) bool
	DrawSize func(roster *cosign.Roster, among, earlierDraws int) int
}

// A Caller makes a witness's roll calls. It is a deterministic part of a [core.Machine].
type Caller struct {
	env      core.Env
	config   Config
	inOffice *cosign.Roster
	present  *Call // of inOffice; nil unless that lists this witness
	next     *Call // of a roster that has been offered, or nil
}

// New returns a caller that waits for [Caller.SetRoster].
func New(env core.Env, config Config) *Caller { return &Caller{env: env, config: config} }

// Present returns the call of the roster in office, or nil if that does not list the witness.
func (k *Caller) Present() *Call { return k.present }

// Next returns the call of a roster that has been offered, or nil.
func (k *Caller) Next() *Call { return k.next }

// Expect begins the call of a roster that has been offered, so that its first statement need not wait.
func (k *Caller) Expect(next *cosign.Roster) {
	if k.isListedIn(next) && !k.next.isOf(next) {
		k.next = k.newCall(next)
	}
}

// SetRoster is for a roster that has taken office.
func (k *Caller) SetRoster(roster *cosign.Roster) {
	k.Expect(roster)
	k.inOffice = roster
	k.present = nil
	if k.isListedIn(roster) {
		k.present = k.next
		k.present.roster = roster // the same, and so it is in memory only once
	}
	k.next = nil
}

// Wake asks for what is missing, and returns when it will ask again.
func (k *Caller) Wake(now time.Time) time.Time {
	core.Assert(k.present == nil || k.present.roster == k.inOffice, "the present call is of the roster in office")
	next := core.Never
	for _, c := range k.open() {
		if !now.Before(c.next) {
			c.next = now.Add(k.config.Retry)
			k.ask(c)
			c.round++
		}
		c.check()
		next = core.Earliest(next, c.next)
	}
	return next
}

func (k *Caller) isListedIn(roster *cosign.Roster) bool {
	_, listed := roster.Index(string(k.env.Self))
	return listed
}

// open returns the calls that are under way.
func (k *Caller) open() (open []*Call) {
	for _, c := range []*Call{k.present, k.next} {
		if c != nil && !c.Complete() {
			open = append(open, c)
		}
	}
	return open
}

// longSilence is the time without news after which the witness no longer relies on the source of its book.
func (k *Caller) longSilence() time.Duration { return 4 * k.config.Retry }
