package witness

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
)

// A roll call gives [knowsAThreshold] its facts: it gets the addresses of a threshold of a roster from the
// replicas. Each address is signed by its owner, so no peer has to answer.
//
// To fetch and check 1,400 signatures would be dear. So the witness first takes a replica's [book] of bare addresses. Only
// then does it draw a few of those at random, and it must be given the signature of every one. The fewer the
// book has, the more it draws. In a small roster, and while no replica gives a book, it asks for signed addresses.

const (
	// A roster of up to smallRoster needs no book.
	smallRoster = 10 * wire.MaxWhere
	// A draw of up to maxBurst is asked for at once. That is enough while 1,490 of 2,000 are in the book.
	maxBurst = 20 * wire.MaxWhere
	// Otherwise, and for what is lost, each round of [sampleRetry] asks for perRound.
	perRound = 3 * wire.MaxWhere
	// After so long without news, the witness relies on the source of its book no longer.
	patience = 4 * sampleRetry
	// pageGap is how long it waits for a further page before it draws.
	pageGap = 30 * time.Millisecond
)

type rollCall struct {
	roster    *cosign.Roster   // whose addresses are wanted
	addresses map[int32]string // by index; each was signed by that peer
	located   []int32          // the keys of addresses, in the order in which they came

	book    *book   // nil until a page has come
	drawn   bool    // there is a draw from that book
	missing []int32 // those of the draw whose signatures have yet to come
	draws   int     // how many have been made

	next     time.Time // of the next round
	round    int       // counts them
	turn     int       // modulo the number of replicas, the one that was asked last
	lastNews time.Time // when the roll call began, the book last grew, or missing last shrank
	cursor   int       // in the roster: see [rollCall.nextUnknown]
}

// newRollCall takes over the book of the roster in office, if that has been proved.
func (w *Witness) newRollCall(roster *cosign.Roster) *rollCall {
	r := &rollCall{roster: roster, addresses: map[int32]string{}, lastNews: w.env.Clock.Now()}
	for i := range int32(len(roster.Witnesses)) {
		if address := w.directory.AddressOf(r.peer(i)); address != "" && r.peer(i) != w.env.Self {
			r.note(i, address)
		}
	}
	if r.isSmall() {
		return r
	}
	r.turn = w.env.Rand.IntN(len(w.directory.Replicas()))
	if last := w.rollCall; last.complete() && last.book != nil {
		r.book = last.book.carriedOver(last.roster, roster)
	}
	return r
}

func (r *rollCall) isSmall() bool { return len(r.roster.Witnesses) <= smallRoster }

func (r *rollCall) peer(i int32) core.Peer { return core.Witness(r.roster, int(i)) }

func (r *rollCall) has(i int32) bool { return r.addresses[i] != "" }

// addressOf returns a peer's, from its signature or else from the book, or "".
func (r *rollCall) addressOf(i int32) string {
	if r.has(i) || r.book == nil {
		return r.addresses[i]
	}
	return r.book.address(i)
}

func (r *rollCall) note(i int32, address string) {
	if !r.has(i) {
		r.addresses[i], r.located = address, append(r.located, i)
	}
}

// complete is never false again once it is true. r may be nil.
func (r *rollCall) complete() bool {
	return r != nil && rollCallSuffices(r.roster, len(r.located), r.bookIsProved())
}

func (r *rollCall) bookIsProved() bool { return r.drawn && len(r.missing) == 0 }

// lacking returns how many signed addresses a roll call that is not complete waits for.
func (r *rollCall) lacking() int {
	if r.drawn {
		return len(r.missing)
	}
	return r.roster.Threshold - 1 - len(r.located)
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
		w.nextRollCall = w.newRollCall(next)
	}
}

// beginRollCall is for a roster that has taken office.
func (w *Witness) beginRollCall() {
	if !w.nextRollCall.isOf(w.roster) {
		w.nextRollCall = w.newRollCall(w.roster)
	}
	w.rollCall = w.nextRollCall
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
	replicas, quiet := w.directory.Replicas(), w.env.Clock.Now().Sub(r.lastNews)
	r.turn++
	replica := replicas[r.turn%len(replicas)]
	switch {
	case r.isSmall() && r.round == 0: // the sample's are being looked up
		w.askAddresses(r, replica, slices.DeleteFunc(r.nextUnknown(smallRoster), func(i int32) bool { return r == w.rollCall && w.sample.member(r.peer(i)) != nil }))
		return
	case r.isSmall():
		w.askAddresses(r, replica, r.nextUnknown(smallRoster))
		return
	case r.book == nil || quiet >= patience:
		w.env.Net.Send(&wire.AskBook{Roster: r.roster.ID()}, replica)
	}
	if len(r.located) > 0 && quiet >= patience {
		w.askAddresses(r, replica, r.nextUnknown(perRound))
	}
	if r.book == nil {
		return
	}
	wanted := perRound
	if w.draw(r) && len(r.missing) <= maxBurst {
		wanted = maxBurst
	}
	if !r.drawn || len(r.missing) > maxBurst {
		w.env.Net.Send(&wire.AskBook{Roster: r.roster.ID(), Has: r.book.listed()}, r.book.source)
	}
	// In a new order each time, or long addresses could keep those behind them out of every answer.
	shuffle(w.env, r.missing)
	for _, where := range r.questions(r.missing[:min(len(r.missing), wanted)]) {
		if w.env.Net.Send(&wire.AskListed{Where: *where}, r.book.source); quiet >= sampleRetry && replica != r.book.source {
			w.env.Net.Send(&wire.AskListed{Where: *where}, replica)
		}
	}
}

// draw draws anew, and says so, if the book has a threshold and that would be under half the work.
func (w *Witness) draw(r *rollCall) bool {
	if r.book.count < r.roster.Threshold-1 {
		return false
	}
	size := drawSize(r.roster, r.book.count, r.draws)
	if r.drawn && 2*size >= len(r.missing) {
		return false
	}
	drawn := slices.DeleteFunc(shuffledPeers(w.env, r.roster), r.book.lacks)[:size]
	r.drawn, r.draws, r.missing = true, r.draws+1, slices.DeleteFunc(slices.Clone(drawn), r.has)
	return true
}

// nextUnknown goes round the roster. Without a book to draw from, only a whole threshold of addresses will do.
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
	shuffle(w.env, peers)
	for _, where := range r.questions(peers) {
		w.env.Net.Send(where, replica)
	}
}

func (r *rollCall) questions(peers []int32) (all []*wire.Where) {
	for page := range slices.Chunk(peers, wire.MaxWhere) {
		where := new(wire.Where)
		for _, i := range page {
			where.Names = append(where.Names, string(r.peer(i)))
		}
		all = append(all, where)
	}
	return all
}

// receiveBookPage takes pages from one replica at a time, since liars may give each another address.
func (w *Witness) receiveBookPage(from core.Peer, m *wire.BookPage) {
	now := w.env.Clock.Now()
	for _, r := range w.openRollCalls() {
		if m.Roster != r.roster.ID() || r.isSmall() || m.First+len(m.Addresses) > len(r.roster.Witnesses) {
			continue
		}
		if r.book == nil || now.Sub(r.lastNews) >= patience {
			r.book, r.drawn, r.missing, r.lastNews = newBook(from, r.roster), false, nil, now
		}
		for i, address := range m.Addresses {
			if i += m.First; from == r.book.source && r.peer(int32(i)) != w.env.Self && r.book.add(i, address) {
				r.lastNews, r.next = now, now.Add(pageGap)
			}
		}
	}
}

// receiveListed counts a signature only if it is of the address that the book had before the draw.
// If the book's own source has another, or none, the witness begins again.
func (w *Witness) receiveListed(from core.Peer, m *wire.Listed) {
	for _, r := range w.openRollCalls() {
		for _, c := range m.Contacts {
			i, listed := r.roster.Index(c.Name)
			switch at := slices.Index(r.missing, int32(i)); {
			case !listed || at < 0:
			case c.Address == r.book.address(int32(i)) && (directory.Genuine(w.env.Work, w.roster, &c) || directory.Genuine(w.env.Work, r.roster, &c)):
				r.note(int32(i), c.Address)
				r.missing, r.lastNews = slices.Delete(r.missing, at, at+1), w.env.Clock.Now()
			case from == r.book.source:
				r.book, r.drawn, r.missing = nil, false, nil
			}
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
