package rollcall

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// A roster of up to smallRoster needs no book.
	smallRoster = 10 * wire.MaxWhere
	// A draw of up to maxBurst is asked for at once. That is enough while 1,490 of 2,000 are in the book.
	maxBurst = 20 * wire.MaxWhere
	// Otherwise, and for what is lost, each round of [Config.Retry] asks for perRound.
	perRound = 3 * wire.MaxWhere
	// pageGap is how long it waits for a further page before it draws.
	pageGap = 30 * time.Millisecond
)

// A Call is the roll call of one roster.
type Call struct {
	config    *Config
	roster    *cosign.Roster   // whose addresses are wanted
	addresses map[int32]string // by index; each was signed by that peer
	located   []int32          // the keys of addresses, in the order in which they came

	addressBook *addressBook // nil until a page has come
	drawn       bool         // there is a draw from that book
	missing     []int32      // those of the draw whose signatures have yet to come
	draws       int          // how many have been made

	next     time.Time // of the next round
	round    int       // counts them
	turn     int       // modulo the number of replicas, the one that was asked last
	lastNews time.Time // when the roll call began, the book last grew, or missing last shrank
	cursor   int       // in the roster: see [Call.nextUnknown]
}

// newCall takes over the book of the roster in office, if that has been proved.
func (k *Caller) newCall(roster *cosign.Roster) *Call {
	c := &Call{config: &k.config, roster: roster, addresses: map[int32]string{}, lastNews: k.env.Clock.Now()}
	for i := range int32(len(roster.Witnesses)) {
		if address := k.config.Directory.AddressOf(c.peer(i)); address != "" && c.peer(i) != k.env.Self {
			c.note(i, address)
		}
	}
	if c.isSmall() {
		return c
	}
	c.turn = k.env.Rand.IntN(len(k.config.Directory.Replicas()))
	if last := k.present; last.Complete() && last.addressBook != nil {
		c.addressBook = last.addressBook.carriedOver(last.roster, roster)
	}
	return c
}

// Roster returns the one whose addresses are wanted.
func (c *Call) Roster() *cosign.Roster { return c.roster }

// Located returns the indices of the peers whose signed addresses have come, oldest first. The caller must not change them.
func (c *Call) Located() []int32 { return c.located }

// check stops the witness if the call is in a state that the code is not made for.
func (c *Call) check() {
	core.Assert(len(c.located) == len(c.addresses), "each signed address counts once")
	core.Assert(!c.drawn || c.addressBook != nil, "a draw is from a book")
	core.Assert(c.drawn || len(c.missing) == 0, "only a draw has missing signatures")
	core.Assert(c.addressBook == nil || !c.isSmall(), "a small roster has no book")
}

func (c *Call) isSmall() bool { return len(c.roster.Witnesses) <= smallRoster }

func (c *Call) peer(i int32) core.Peer { return core.Witness(c.roster, int(i)) }

func (c *Call) has(i int32) bool { return c.addresses[i] != "" }

// AddressOf returns a peer's address, from its signature or else from the book, or "".
func (c *Call) AddressOf(i int32) string {
	if c.has(i) || c.addressBook == nil {
		return c.addresses[i]
	}
	return c.addressBook.address(i)
}

func (c *Call) note(i int32, address string) {
	if !c.has(i) {
		c.addresses[i], c.located = address, append(c.located, i)
	}
}

// Complete reports whether the call has its addresses. That is never false again once it is true. c may be nil.
func (c *Call) Complete() bool {
	return c != nil && c.config.Suffices(c.roster, len(c.located), c.BookIsProved())
}

// BookIsProved reports whether every address of a draw from the book has come with its signature.
func (c *Call) BookIsProved() bool { return c.drawn && len(c.missing) == 0 }

// Lacking returns how many signed addresses a roll call that is not complete waits for.
func (c *Call) Lacking() int {
	if c.drawn {
		return len(c.missing)
	}
	return c.roster.Threshold - 1 - len(c.located)
}

func (c *Call) isOf(roster *cosign.Roster) bool { return c != nil && c.roster.ID() == roster.ID() }

func (k *Caller) ask(c *Call) {
	replicas, quiet := k.config.Directory.Replicas(), k.env.Clock.Now().Sub(c.lastNews)
	c.turn++
	replica := replicas[c.turn%len(replicas)]
	switch {
	case c.isSmall() && c.round == 0: // the sample's are being looked up
		k.askAddresses(c, replica, slices.DeleteFunc(c.nextUnknown(smallRoster), func(i int32) bool { return c == k.present && k.config.InSample(c.peer(i)) }))
		return
	case c.isSmall():
		k.askAddresses(c, replica, c.nextUnknown(smallRoster))
		return
	case c.addressBook == nil || quiet >= k.longSilence():
		k.env.Net.Send(&wire.AskBook{Roster: c.roster.ID()}, replica)
	}
	if len(c.located) > 0 && quiet >= k.longSilence() {
		k.askAddresses(c, replica, c.nextUnknown(perRound))
	}
	if c.addressBook == nil {
		return
	}
	wanted := perRound
	if k.draw(c) && len(c.missing) <= maxBurst {
		wanted = maxBurst
	}
	if !c.drawn || len(c.missing) > maxBurst {
		k.env.Net.Send(&wire.AskBook{Roster: c.roster.ID(), Has: c.addressBook.listed()}, c.addressBook.source)
	}
	// In a new order each time, or long addresses could keep those behind them out of every answer.
	core.Shuffle(k.env, c.missing)
	for _, where := range c.questions(c.missing[:min(len(c.missing), wanted)]) {
		k.env.Net.Send(&wire.AskListed{Where: *where}, c.addressBook.source)
		if quiet >= k.config.Retry && replica != c.addressBook.source {
			k.env.Net.Send(&wire.AskListed{Where: *where}, replica)
		}
	}
}

// draw draws anew, and says so, if the book has a threshold and that would be under half the work.
func (k *Caller) draw(c *Call) bool {
	if c.addressBook.count < c.roster.Threshold-1 {
		return false
	}
	size := k.config.DrawSize(c.roster, c.addressBook.count, c.draws)
	if c.drawn && 2*size >= len(c.missing) {
		return false
	}
	drawn := slices.DeleteFunc(core.ShuffledPeers(k.env, c.roster), c.addressBook.lacks)[:size]
	c.drawn = true
	c.draws = c.draws + 1
	c.missing = slices.DeleteFunc(slices.Clone(drawn), c.has)
	return true
}

// nextUnknown goes round the roster. Without a book to draw from, only a whole threshold of addresses will do.
func (c *Call) nextUnknown(n int) (unknown []int32) {
	size := len(c.roster.Witnesses)
	for end := c.cursor + size; c.cursor < end && len(unknown) < n; c.cursor++ {
		if i := int32(c.cursor % size); !c.has(i) {
			unknown = append(unknown, i)
		}
	}
	return unknown
}

func (k *Caller) askAddresses(c *Call, replica core.Peer, peers []int32) {
	core.Shuffle(k.env, peers)
	for _, where := range c.questions(peers) {
		k.env.Net.Send(where, replica)
	}
}

func (c *Call) questions(peers []int32) (all []*wire.Where) {
	for page := range slices.Chunk(peers, wire.MaxWhere) {
		where := new(wire.Where)
		for _, i := range page {
			where.Names = append(where.Names, string(c.peer(i)))
		}
		all = append(all, where)
	}
	return all
}
