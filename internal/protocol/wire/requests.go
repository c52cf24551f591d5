package wire

import (
	"math"
	"time"

	"halden.example/halden/cosign"
)

func init() {
	register(166, Paced, new(Forward), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
	register(167, Paced, new(Taken), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
	register(168, Paced, new(Order), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
	register(169, Datagram, new(Verdict), Rule{From: Replicas, Size: OnePacket, Work: Lookup})
	register(183, Paced, new(Ended), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
}

// A Fingerprint tells a repeated change from another with the same ID.
type Fingerprint struct {
	ID  [16]byte // from the submitter's key
	Sum [16]byte // the first half of the SHA-256 of the whole change
}

// An Attempt is what a refusal names: a change as it was sent, forced or not.
type Attempt [12]byte

// A Change is one that a replica has been given, with all that any leader needs to judge it.
type Change struct {
	Fingerprint
	Attempt Attempt
	// Either Data is the encoded change, or Stored names it.
	Data   []byte
	Stored cosign.Digest

	Token string      // the ID of the one that it was sent with, unless that was the authority's own
	Force bool        // it is exempt from the gate's policy
	Base  cosign.Hash // unless it is zero, the root of the only zone to which it may be made
	// Promised says that version 5 acknowledged it, after which it could no longer be refused. No gate judges it again.
	Promised bool

	// AsOf was published before this copy was sent, and First before any that may have been taken.
	AsOf, First uint64
	// Seq is its place in a feed. In a [Forward] it names the request.
	Seq uint64
}

func (e *Change) Code(c *Codec) {
	c.Fixed(e.ID[:])
	c.Fixed(e.Sum[:])
	c.Fixed(e.Attempt[:])
	c.Bytes(&e.Data, MaxInline)
	if len(e.Data) == 0 {
		c.Digest(&e.Stored)
	}
	c.String(&e.Token, MaxName)
	hasBase := e.Base != cosign.Hash{}
	c.Bools(&e.Force, &hasBase, &e.Promised)
	if hasBase {
		c.Hash(&e.Base)
		if e.Base == (cosign.Hash{}) {
			c.fail(errNumber)
		}
	}
	Number(c, &e.AsOf)
	Number(c, &e.First)
	Number(c, &e.Seq)
}

// Changes is a list of them.
type Changes []Change

func (l *Changes) Code(c *Codec) {
	List(c, (*[]Change)(l), math.MaxInt32, func(e *Change) { e.Code(c) })
}

// Forward takes changes to the leader's gate. One that passes comes back in [Taken]. Any other gets a [Verdict], or is sent again.
type Forward struct {
	Sent    time.Duration // by the sender's steady clock
	Changes Changes
	// RaisesSerial has the gate refuse them if they set the SOA record and leave no higher serial, even if they have a base.
	RaisesSerial bool
	// Conflicts is the sender's word that other changes were published with their IDs. The leader refuses them. It implies RaisesSerial.
	Conflicts bool
}

func (m *Forward) Code(c *Codec) {
	Number(c, &m.Sent)
	m.Changes.Code(c)
	for _, flag := range []*bool{&m.RaisesSerial, &m.Conflicts} {
		if set := true; c.More(*flag || m.Conflicts) {
			c.Bool(&set)
			c.Require(set)
			if c.decoding {
				*flag = true
			}
		}
	}
}

// MaxEnded bounds the requests in one [Ended].
const MaxEnded = 512

// Ended names requests that a [Forward] has brought, and that have ended before the leader took their changes.
type Ended struct{ Requests []uint64 }

func (m *Ended) Code(c *Codec) {
	List(c, &m.Requests, MaxEnded, func(request *uint64) { Number(c, request) })
}

// Taken is a piece of a leader's feed: those from First to Last of the changes that it has taken, which are not published yet.
type Taken struct {
	Feed        Ballot
	First, Last uint64
	Changes     Changes
}

func (m *Taken) Code(c *Codec) {
	m.Feed.Code(c)
	Number(c, &m.First)
	Number(c, &m.Last)
	m.Changes.Code(c)
}

// An Order takes an operator's request to the leader. Without a body it only asks how far the log is.
type Order struct {
	Request  uint64
	Sent     time.Duration // as in [Forward]
	Revision uint64        // of the orders, when the operator sent it
	Body     []byte        // as package orders encodes it
	// ID, unless it is zero, asks whether that change waits at the gate. The verdict is [Later] if it does.
	ID [16]byte
}

func (m *Order) Code(c *Codec) {
	Number(c, &m.Request)
	Number(c, &m.Sent)
	Number(c, &m.Revision)
	c.Bytes(&m.Body, MaxSize)
	if c.More(m.ID != [16]byte{}) {
		c.Fixed(m.ID[:])
		c.Require(m.ID != [16]byte{})
	}
}

// An Outcome is the kind of a [Verdict].
type Outcome uint8

// The outcomes.
const (
	Done      Outcome = iota
	InEffect          // most replicas have the order, and it is not safe yet; another verdict follows
	Later             // the request may be repeated
	Busy              // likewise, after a pause
	KeyTooOld         // an earlier copy may have been published
	Invalid
	StaleBase
	Conflict
)

// MaxReason bounds the text of a verdict.
const MaxReason = 900

// A Verdict is the leader's answer to a request.
type Verdict struct {
	Request uint64
	Echo    time.Duration // the request's Sent
	Outcome Outcome
	Reason  string

	// How far the log was, at some time after the request came.
	Head       uint64
	Plan, Feed Rank
	Given      uint64 // the last statement of which a certificate may have left the authority; version 7 sends none
}

func (m *Verdict) Code(c *Codec) {
	Number(c, &m.Request)
	Number(c, &m.Echo)
	Number(c, &m.Outcome)
	c.String(&m.Reason, MaxReason)
	Number(c, &m.Head)
	m.Plan.Code(c)
	m.Feed.Code(c)
	c.Optional(&m.Given)
}
