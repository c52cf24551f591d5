package tree

import "halden.example/halden/internal/protocol/wire"

// Every proposal of a round has the same stamp and statement. They differ in form:
//
//	form    changes                            for
//	whole   all                                anyone, as a rule
//	padded  all, and parity for a lossy path   the witnesses of a remote round (remote.go)
//	rest    those that the preview has left,   a group that has had the preview, and
//	        or none if there was no preview    direct asks that would cost too much whole
//	empty   none                               relays, once most have signed an earlier stamp
//
// A witness that is left short of changes fetches them, from other witnesses if it
// can, and at a pace that the leader can keep. So the wrong form costs only time.

// largeProposal is the size from which a second copy to every witness costs more
// time than it saves.
const largeProposal = 6 << 10

func (o *round) large() bool { return len(o.proposal.Changes) >= largeProposal }

// frugal reports whether the proposal costs too much to send to everyone.
func (o *round) frugal() bool { return o.large() && !o.remote }

// A purpose is what a proposal is sent for.
type purpose int

const (
	toCarry     purpose = iota // by a relay, to its group
	toCarryRest                // likewise, to a group that has been sent the preview
	toAsk                      // witnesses, directly
	toAskRest                  // likewise, for the first time since they were sent the preview
	toRepeat                   // an ask, in a volley's later copies
)

// Bytes a second, and at once, that the leader spends on asking directly.
const (
	largeAskRate, largeAskBurst = 4 << 20, 3 << 20   // with large proposals, whole
	repeatRate, repeatBurst     = 12 << 20, 12 << 20 // with the later copies of volleys
)

// formFor returns o's proposal as it is to go to so many witnesses: whole, unless
// there is a reason here.
func (r *Root) formFor(o *round, why purpose, witnesses int) *wire.Proposal {
	p := *o.proposal
	if p.Relay = why == toCarry || why == toCarryRest; p.Relay {
		p.EndsIn = uint16(r.endsIn(o).Milliseconds())
	}
	switch {
	case o.remote && (why == toAsk || why == toAskRest):
		p.Padded = true // there is no time to fetch anything
	case o.remote && why == toRepeat:
		p.Changes = o.rest // the first copy was padded, so most likely it is only the piece that was lost
	case why == toCarryRest || why == toAskRest:
		p.Changes = o.rest
	case (why == toAsk || why == toRepeat) && o.large() && !r.largeAsks.AllowN(r.env.Clock.Now(), len(p.Changes)*witnesses):
		p.Changes = o.rest // more would fill the leader's link, and keep it from Raft
	case why == toCarry && o.mostlyHeld:
		p.Changes = nil
	}
	return &p
}

// askRelays gives relays the round to carry.
func (r *Root) askRelays(o *round, relays ...*witness) {
	previewed := those(relays, func(w *witness) bool { return o.carrierOf[w].tally.previewed })
	others := those(relays, func(w *witness) bool { return !o.carrierOf[w].tally.previewed })
	r.ask(o, toCarryRest, previewed...)
	r.ask(o, toCarry, others...)
}

// ask sends o's proposal to witnesses, in the form that suits its purpose.
func (r *Root) ask(o *round, why purpose, witnesses ...*witness) {
	if len(witnesses) == 0 {
		return
	}
	p := r.formFor(o, why, len(witnesses))
	if why == toRepeat && !r.repeats.AllowN(r.env.Clock.Now(), sizeOf(p)*len(witnesses)) {
		return // the loss may be of the leader's own making, at a full link or a full machine
	}
	if !p.Relay {
		r.counters.AskedDirectly += uint64(len(witnesses))
	}
	r.send(p, witnesses)
}
