package witness

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
)

// A roll call gives [knowsAThreshold] its facts: it shows that the authority lets this witness have the
// addresses of a threshold of a roster. Each address is signed by its owner, so no peer has to answer.
//
// To fetch 1,400 would be dear. So the witness draws a few peers at random, and must be given the address of
// every one. The first draw is from the whole roster. If a replica has not located all of that draw, it
// says whom it has located, and the witness draws again from those: the fewer they are, the more it draws.

const (
	// A draw of up to maxBurst is asked for at once. That is enough while 1,490 of 2,000 are located.
	maxBurst = 20 * wire.MaxWhere
	// Otherwise, and for what is lost, each round of [sampleRetry] asks for perRound.
	perRound = 3 * wire.MaxWhere
	// After patience rounds without news, the witness relies on the replica that it drew from no longer.
	patience = 3
)

type rollCall struct {
	roster    *cosign.Roster   // whose addresses are wanted
	addresses map[int32]string // by index; each was signed by that peer
	located   []int32          // the keys of addresses, in the order in which they came

	missing []int32   // those of the present draw whose addresses have yet to come
	draws   int       // how many draws came before that one
	source  core.Peer // the replica from whose list it is, or "" for the first

	next     time.Time // of the next round
	round    int       // counts them
	lastNews int       // the round of the draw, or in which missing last shrank
	lastList int       // the round in which a replica last said whom it has located, or the first address came
	cursor   int       // in the roster: see [rollCall.nextUnknown]
}

// newRollCall makes the first draw from order, which is all the peers, shuffled.
func (w *Witness) newRollCall(roster *cosign.Roster, order []int32) *rollCall {
	r := &rollCall{roster: roster, addresses: map[int32]string{}}
	w.draw(r, order)
	return r
}

func (w *Witness) draw(r *rollCall, order []int32) {
	drawn := order[:drawSize(r.roster, len(order), r.draws)]
	r.missing, r.lastNews = slices.DeleteFunc(slices.Clone(drawn), r.has), r.round
	for _, i := range drawn {
		if address := w.directory.AddressOf(r.peer(i)); address != "" {
			r.note(i, address)
		}
	}
}

func (r *rollCall) peer(i int32) core.Peer { return core.Witness(r.roster, int(i)) }

func (r *rollCall) has(i int32) bool { return r.addresses[i] != "" }

func (r *rollCall) note(i int32, address string) {
	if r.has(i) {
		return
	}
	if len(r.located) == 0 {
		r.lastList = r.round
	}
	r.addresses[i], r.located = address, append(r.located, i)
	if at := slices.Index(r.missing, i); at >= 0 {
		r.missing, r.lastNews = slices.Delete(r.missing, at, at+1), r.round
	}
}

// complete is never false again once it is true. r may be nil.
func (r *rollCall) complete() bool {
	return r != nil && rollCallSuffices(r.roster, len(r.located), len(r.missing))
}

// openRollCalls returns those that are under way: of the roster in office, and of one that is offered.
func (w *Witness) openRollCalls() (open []*rollCall) {
	for _, r := range []*rollCall{w.rollCall, w.nextRollCall} {
		if r != nil && !r.complete() {
			open = append(open, r)
		}
	}
	return open
}

// expectRoster begins the roll call of a roster that has been offered, so that its first statement need not wait.
func (w *Witness) expectRoster(next *cosign.Roster) {
	if _, listed := next.Index(string(w.env.Self)); listed && !w.nextRollCall.isOf(next) {
		w.nextRollCall = w.newRollCall(next, w.sample.redrawn(w.env, next).order())
	}
}

// beginRollCall is for a roster that has taken office, and of which the witness has just drawn a
// sample. The first draw is the start of that, and so costs no lookup of its own.
func (w *Witness) beginRollCall() {
	if w.rollCall = w.nextRollCall; !w.rollCall.isOf(w.roster) {
		w.rollCall = w.newRollCall(w.roster, w.sample.order())
	}
	w.rollCall.roster = w.roster // the same, and so it is in memory only once
}

func (r *rollCall) isOf(roster *cosign.Roster) bool { return r != nil && r.roster.ID() == roster.ID() }

// callRolls asks for what is missing, and returns when it will ask again.
func (w *Witness) callRolls(now time.Time) time.Time {
	next := core.Never
	for _, r := range w.openRollCalls() {
		if !now.Before(r.next) {
			r.next = now.Add(sampleRetry)
			w.callRoll(r)
			r.round++
		}
		next = core.Earliest(next, r.next)
	}
	return next
}

func (w *Witness) callRoll(r *rollCall) {
	replicas, ask := w.directory.Replicas(), &wire.AskLocated{Roster: r.roster.ID()}
	if r.round == 0 {
		w.env.Net.Send(ask, replicas...)
		return
	}
	replica := replicas[w.env.Rand.IntN(len(replicas))]
	w.env.Net.Send(ask, replica)
	if r.source != "" && r.round < r.lastNews+patience {
		replica = r.source
	}
	// In a new order each time, or long addresses could keep those behind them out of every answer.
	shuffle(w.env, r.missing)
	wanted := slices.Clone(r.missing[:min(len(r.missing), perRound)])
	if len(r.located) > 0 && r.round >= r.lastList+patience {
		wanted = append(wanted, r.nextUnknown(perRound)...)
	}
	w.askAddresses(r, replica, wanted)
}

// nextUnknown goes round the roster. Without a list to draw from, only a whole threshold of addresses will do.
func (r *rollCall) nextUnknown(n int) (unknown []int32) {
	size := len(r.roster.Witnesses)
	for end := r.cursor + size; r.cursor < end && len(unknown) < n; r.cursor++ {
		if i := int32(r.cursor % size); !r.has(i) {
			unknown = append(unknown, i)
		}
	}
	return unknown
}

func (w *Witness) askAddresses(r *rollCall, replica core.Peer, peers []int32) {
	for page := range slices.Chunk(peers, wire.MaxWhere) {
		where := new(wire.Where)
		for _, i := range page {
			where.Names = append(where.Names, string(r.peer(i)))
		}
		w.env.Net.Send(where, replica)
	}
}

// receiveLocated draws anew if the present draw cannot be finished, or a new one would be under half the work.
func (w *Witness) receiveLocated(from core.Peer, m *wire.Located) {
	for _, r := range w.openRollCalls() {
		if m.Roster != r.roster.ID() {
			continue
		}
		r.lastList = r.round
		if !m.Witnesses.Fits(len(r.roster.Witnesses)) || m.Witnesses.Count() < r.roster.Threshold {
			continue
		}
		unlisted := func(i int32) bool { return !m.Witnesses.Has(int(i)) }
		hopeless := slices.ContainsFunc(r.missing, unlisted) && (r.source == "" || r.source == from || r.round >= r.lastNews+patience)
		if !hopeless && 2*drawSize(r.roster, m.Witnesses.Count()-1, r.draws+1) >= len(r.missing) {
			continue
		}
		r.draws, r.source = r.draws+1, from
		if w.draw(r, slices.DeleteFunc(shuffledPeers(w.env, r.roster), unlisted)); len(r.missing) <= maxBurst {
			w.askAddresses(r, from, r.missing)
			r.next = w.env.Clock.Now().Add(sampleRetry)
		}
	}
}

// receiveAddresses takes what the directory has just found genuine, and checks the contacts of newcomers itself.
func (w *Witness) receiveAddresses(m *wire.Addresses) {
	for _, r := range w.openRollCalls() {
		for _, c := range m.Contacts {
			peer := core.Peer(c.Name)
			i, listed := r.roster.Index(c.Name)
			if !listed || peer == w.env.Self || c.Address == "" || r.has(int32(i)) {
				continue
			}
			if w.directory.AddressOf(peer) == c.Address || directory.Genuine(w.env.Work, r.roster, &c) {
				r.note(int32(i), c.Address)
			}
		}
	}
}
