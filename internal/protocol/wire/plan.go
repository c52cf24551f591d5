package wire

import (
	"math"
	"time"

	"halden.example/halden/cosign"
)

func init() {
	register(161, Paced, new(Plan), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
	register(162, Datagram, new(Beat), Rule{From: Replicas, Size: OnePacket, Work: Lookup})
	register(163, Datagram, new(Copied), Rule{From: Replicas, Size: MaxSize, Work: Lookup})
	register(164, Datagram, new(Summons), Rule{From: Replicas, Size: 256, Work: Transfer})
	register(165, Paced, new(Standing), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
}

// Bounds on a plan.
const (
	MaxReplicas = 9
	MaxChanges  = 1 << 14 // of one statement
	MaxStruck   = 1 << 14
)

// A Member is one process of a replica. One that restarts is another.
type Member struct {
	Name string
	Life uint64
}

// A Plan is all that a leader's successor must know. A newer one replaces it whole.
type Plan struct {
	Rank
	Set []Member // of the claim

	Head    uint64    // is published, and may be served
	Lodged  uint64    // up to here, statements may have been stamped
	Pending []Planned // those after Head
	Tick    int64     // of the last that was drafted, in Unix nanoseconds

	Edition Edition       // of the newest orders that the leader has written, or else adopted
	Orders  cosign.Digest // names those, with what has been ordered since
	Struck  []uint64      // the tokens and proposals that are revoked, but not safely yet
	Safe    bool          // a threshold of witnesses keep all of Orders
	Sample  [16]byte      // of the leader's key for escrows: see package escrow
	// Unranked is for a folder of version 5, whose orders were never offered to the witnesses. Edition does not show which are newer.
	// A leader's plans have it until the changes of that folder are published.
	Unranked bool

	Feed    Ballot  // under which the leader began to take changes: see [Taken]
	Since   Ballot  // until the leader takes new changes, the feed whose leftovers a successor may replay; otherwise Feed
	Oldest  uint64  // no change before this one waits any more
	Settled uint64  // 0 until the leader takes new changes
	Average Average // what the gate remembers
}

// A Planned is a statement that is not published yet.
type Planned struct {
	Bytes []byte
	Tick  int64 // 0 if it is not known
	// Batch and Inline are the places in the feed of the changes in its payload, in order.
	// They are empty if it was adopted. The payload can then be fetched by its digests.
	Batch, Inline []uint64
	Parts         []cosign.Digest // the segments with which Inline begins
	Certificate   []byte          // nil until it has one
}

// An Average is the moving average of the number of delegations, at one moment.
type Average struct {
	Millionths int64 // of a delegation
	Time       int64 // in Unix milliseconds
}

func (a *Average) Code(c *Codec) {
	Number(c, &a.Millionths)
	Number(c, &a.Time)
}

// Top returns the number of the last statement.
func (m *Plan) Top() uint64 { return m.Head + uint64(len(m.Pending)) }

func (m *Plan) Code(c *Codec) {
	m.Rank.Code(c)
	List(c, &m.Set, MaxReplicas+1, func(member *Member) {
		c.String(&member.Name, MaxName)
		Number(c, &member.Life)
	})
	Number(c, &m.Head)
	Number(c, &m.Lodged)
	List(c, &m.Pending, MaxPending, func(p *Planned) {
		c.Bytes(&p.Bytes, MaxStatement)
		Number(c, &p.Tick)
		c.Runs(&p.Batch)
		c.Runs(&p.Inline)
		List(c, &p.Parts, MaxParts, c.Digest)
		c.Bytes(&p.Certificate, MaxCertificate)
	})
	Number(c, &m.Tick)
	m.Edition.Code(c)
	c.Digest(&m.Orders)
	c.numbers(&m.Struck, MaxStruck)
	c.Bools(&m.Safe, &m.Unranked)
	c.Fixed(m.Sample[:])
	m.Feed.Code(c)
	m.Since.Code(c)
	Number(c, &m.Oldest)
	Number(c, &m.Settled)
	m.Average.Code(c)
}

func (c *Codec) numbers(v *[]uint64, limit int) { List(c, v, limit, func(n *uint64) { Number(c, n) }) }

// Runs codes up to [MaxChanges] numbers as runs of up to 256 that follow one another.
func (c *Codec) Runs(numbers *[]uint64) {
	type run struct {
		first uint64
		more  uint8
	}
	var runs []run
	for _, n := range *numbers {
		if last := len(runs) - 1; last >= 0 && runs[last].more < math.MaxUint8 && n == runs[last].first+uint64(runs[last].more)+1 {
			runs[last].more++
		} else {
			runs = append(runs, run{first: n})
		}
	}
	before := run{more: math.MaxUint8}
	List(c, &runs, MaxChanges, func(r *run) {
		Number(c, &r.first)
		Number(c, &r.more)
		if c.decoding && before.more < math.MaxUint8 && r.first == before.first+uint64(before.more)+1 {
			c.fail(errNumber) // the two are one run
		}
		before = *r
		for i := uint64(0); c.decoding && i <= uint64(r.more); i++ {
			*numbers = append(*numbers, r.first+i)
		}
		if len(*numbers) > MaxChanges {
			c.fail(errLong)
		}
	})
}

// A Beat tells a standby that the leader lives. The answer is [Copied].
type Beat struct {
	Ballot  Ballot
	Sent    time.Duration // by the leader's steady clock
	Number  uint64        // counts the leader's beats; 0 in a second copy
	Head    uint64        // as in a [Plan]
	Feed    Ballot        // likewise
	Secured uint64        // 0, so that a standby of version 7 acknowledges no change before its receipt
	Heir    string        // the replica that is to stand first
	Busy    time.Duration // how long the leader expects to be silent
	Resigns bool
	Pulses  bool   // a beat without a number comes between every two with one
	Held    uint64 // the same as Head; a successor of 0.8.0 would otherwise have that held again
}

// PromisesPulse reports whether the next word of the leader should come within half a beat.
func (m *Beat) PromisesPulse() bool { return m.Pulses && m.Busy == 0 }

func (m *Beat) Code(c *Codec) {
	m.Ballot.Code(c)
	Number(c, &m.Sent)
	Number(c, &m.Number)
	Number(c, &m.Head)
	m.Feed.Code(c)
	Number(c, &m.Secured)
	c.String(&m.Heir, MaxName)
	Number(c, &m.Busy)
	c.Bool(&m.Resigns)
	if c.More(true) {
		c.Bool(&m.Pulses)
		Number(c, &m.Held)
	}
}

// Copied tells the leader of a ballot how far a process follows it.
type Copied struct {
	Ballot   Ballot
	Life     uint64
	Refuses  bool // it has promised a higher ballot, and the fields after Promised are empty
	Promised Ballot
	Echo     time.Duration // the Sent of the last [Beat]

	// The serials of the newest plan that has come, and of the newest that it has with all it names.
	Seen, Has uint64
	Saved     uint64   // 0, so that a leader of 0.8.0 serves no certificate on its word
	Fed       uint64   // how far it has the feed
	Stored    uint64   // 0, so that a leader of version 7 acknowledges no change on its word
	Struck    []uint64 // what it knows to be revoked, and the plan's orders still have
}

func (m *Copied) Code(c *Codec) {
	m.Ballot.Code(c)
	c.Bool(&m.Refuses)
	m.Promised.Code(c)
	Number(c, &m.Echo)
	for _, v := range []*uint64{&m.Life, &m.Seen, &m.Has, &m.Saved, &m.Fed, &m.Stored} {
		Number(c, v)
	}
	c.numbers(&m.Struck, MaxStruck)
}

// A Summons is a [Claim] for a replica. With a sub-ballot it asks for a hand-down.
type Summons struct {
	Ballot, Renews Ballot
	Feed           Rank // zero, so that a replica of version 7 shows all its waiting changes
}

func (m *Summons) Code(c *Codec) {
	m.Ballot.Code(c)
	m.Renews.Code(c)
	m.Feed.Code(c)
}

// Standing answers a [Summons]. It is a refusal unless Promised is the summons's ballot.
type Standing struct {
	Ballot, Promised Ballot
	Life             uint64
	Plan             Plan          // zero if it has none
	Struck           []uint64      // all that it knows to be revoked, but not safely
	Feed             Rank          // how far its leftovers go in which feed
	Backlog          cosign.Digest // names its leftovers: changes that an earlier release may have acknowledged
}

func (m *Standing) Code(c *Codec) {
	m.Ballot.Code(c)
	m.Promised.Code(c)
	Number(c, &m.Life)
	m.Plan.Code(c)
	c.numbers(&m.Struck, MaxStruck)
	m.Feed.Code(c)
	c.Digest(&m.Backlog)
}
