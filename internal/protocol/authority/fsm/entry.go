package fsm

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// MaxReplicas bounds the authority.
const MaxReplicas = 9

// MaxChanges bounds the changes of one statement, so that an [Adopt] fits in an entry.
const MaxChanges = 5900

// An Entry is one step of the replicated log: a pointer to one of the structs in this file,
// or to a [Refuse], a [SetToken] or a [SetSerial].
type Entry interface {
	wire.Message
	kind() byte
}

// A Change is taken once it is applied, and confirmed to its sender once it is published.
type Change struct {
	Fingerprint
	// Either Data is the encoded change, or Stored names it, and it was on a
	// majority of the replicas' disks before the entry was proposed.
	Data   []byte
	Stored cosign.Digest
	// Token is the [Token.ID] of the one that it was sent with, unless that was the authority's own.
	// The gate checks it, and the log has no use for it: see [Change.Admit].
	Token string
	// Force exempts it from the gate's policy.
	Force bool
	// Average is set by the gate, if the change alters the number of delegations.
	Average Average

	// Base, unless it is zero, is the root of the only zone to which the change may be made. It goes
	// to the gate beside the entry, and is not in the log.
	Base snapshot.Hash
	// AsOf is the last statement that was released when it was sent, or an earlier one. It is not in the log either.
	AsOf uint64

	Seq   uint64   // its place the order of taking; 0 if only witnesses knew of it
	names []uint64 // see [Queue.names]; nil until they are needed
	signs *bool    // see [Queue.Signs]; likewise
}

// anyZone is no token's ID.
const anyZone = "*"

// Admit is for a change that has passed the gate. It puts in the token's place whether there was a Base.
func (c *Change) Admit() {
	if c.Token = ""; c.Base == (snapshot.Hash{}) {
		c.Token = anyZone
	}
}

// FitsAnyZone reports whether a change in the log is known to have had no Base.
func (c *Change) FitsAnyZone() bool { return c.Token == anyZone }

// Size returns the length of the encoded change.
func (c *Change) Size() int { return len(c.Data) + c.Stored.Size }

// IsBatch reports whether c goes to the witnesses as a batch, for which no tick waits.
func (c *Change) IsBatch() bool { return c.Stored.Size > 0 }

// Issue adds the next statement. Its changes are named by Seq, in the order of its
// payload. Those are coded as runs, so that the entry which every statement waits for is short.
type Issue struct {
	Number        uint64          // the entry does nothing unless this is one past [State.Last]
	Tick          int64           // when it was due, in Unix nanoseconds
	Bytes         []byte          // the statement
	Batch, Inline []uint64        // the Seq of each change in the two parts of its payload
	Parts         []cosign.Digest // the segments with which Inline begins
	Released      uint64          // the leader has published this much
}

// Certify records a statement's certificate.
type Certify struct {
	Number      uint64 // of an open statement, or the entry does nothing
	Certificate []byte // only the first is kept
}

// Adopt takes over a statement that the witnesses know and the state has lost,
// in place of any that it has from that number on.
type Adopt struct {
	Number       uint64        // past [State.Released], or the entry does nothing
	Bytes        []byte        // the statement, or none if it only retracts the others
	Fingerprints []Fingerprint // of the changes in it
	Published    bool          // it has a certificate, so all up to it is released
}

// Abandon drops a stored change of which every copy has been lost, or a change that
// is wrong without one that was lost.
type Abandon struct{ Seq uint64 }

// SetReplicas says which replicas there should be.
type SetReplicas struct {
	Revision uint64      // the entry does nothing unless this is [State.Revision]
	Replicas []core.Peer // all of them; never empty
}

// Proposed puts a roster up for approval or, without a file, withdraws it.
type Proposed struct {
	Revision     uint64        // the entry does nothing unless this is [State.Revision]
	From, Roster cosign.Hash   // the ids of the present roster and the next
	File         cosign.Digest // names the next roster's file, in the blob store
}

// Approve records an operator's verified approval.
type Approve struct {
	Roster    cosign.Hash      // the id of the proposed one, or the entry does nothing
	Witness   int              // its index in the present roster
	Signature cosign.Signature // of [cosign.ApprovalMessage]
}

// Barrier returns an entry that does nothing in any release, and that no other equals
// if the numbers are random. Whoever sees it applied has all that came before.
func Barrier(a, b uint64) Entry {
	e := new(Approve)
	binary.BigEndian.PutUint64(e.Roster[:], a)
	binary.BigEndian.PutUint64(e.Roster[8:], b)
	return e
}

func (*Change) kind() byte      { return 1 }
func (*Issue) kind() byte       { return 2 }
func (*Certify) kind() byte     { return 3 }
func (*Adopt) kind() byte       { return 4 }
func (*Abandon) kind() byte     { return 5 }
func (*SetReplicas) kind() byte { return 6 }
func (*Proposed) kind() byte    { return 7 }
func (*Approve) kind() byte     { return 8 }
func (*Refuse) kind() byte      { return 9 }
func (*SetToken) kind() byte    { return 10 }

// Encode returns the bytes of an entry.
func Encode(e Entry) []byte { return append([]byte{e.kind()}, wire.Marshal(e)...) }

// Decode is the inverse of [Encode].
func Decode(data []byte) (Entry, error) {
	if len(data) == 0 {
		return nil, errors.New("an empty entry")
	}
	for _, e := range []Entry{new(Change), new(Issue), new(Certify), new(Adopt), new(Abandon), new(SetReplicas), new(Proposed), new(Approve), new(Refuse), new(SetToken), new(SetSerial), new(AbandonHistory)} {
		if e.kind() == data[0] {
			return e, wire.Unmarshal(data[1:], e)
		}
	}
	return nil, fmt.Errorf("an entry of unknown kind %d", data[0])
}

func (m *Fingerprint) code(c *wire.Codec) {
	c.Fixed(m.ID[:])
	c.Fixed(m.Sum[:])
}

func (e *Change) Code(c *wire.Codec) {
	e.Fingerprint.code(c)
	if c.Bytes(&e.Data, wire.MaxInline); len(e.Data) == 0 {
		c.Digest(&e.Stored)
	}
	c.String(&e.Token, maxTokenID)
	c.Bool(&e.Force)
	e.Average.code(c)
}

func (e *Issue) Code(c *wire.Codec) {
	wire.Number(c, &e.Number)
	wire.Number(c, &e.Tick)
	c.Bytes(&e.Bytes, wire.MaxStatement)
	codeSeqs(c, &e.Batch)
	codeSeqs(c, &e.Inline)
	wire.List(c, &e.Parts, wire.MaxParts, c.Digest)
	wire.Number(c, &e.Released)
}

// codeSeqs codes a list of Seqs as runs of up to 256 that follow one another.
func codeSeqs(c *wire.Codec, seqs *[]uint64) {
	type run struct {
		first uint64
		more  uint8
	}
	var runs []run
	for _, seq := range *seqs {
		if n := len(runs) - 1; n >= 0 && runs[n].more < math.MaxUint8 && seq == runs[n].first+uint64(runs[n].more)+1 {
			runs[n].more++
		} else {
			runs = append(runs, run{first: seq})
		}
	}
	wire.List(c, &runs, MaxChanges, func(r *run) {
		wire.Number(c, &r.first)
		wire.Number(c, &r.more)
	})
	if len(*seqs) == 0 { // it is being decoded
		for _, r := range runs {
			for i := range uint64(r.more) + 1 {
				*seqs = append(*seqs, r.first+i)
			}
		}
	}
}

func (e *Certify) Code(c *wire.Codec) {
	wire.Number(c, &e.Number)
	c.Bytes(&e.Certificate, wire.MaxCertificate)
}

func (e *Adopt) Code(c *wire.Codec) {
	wire.Number(c, &e.Number)
	c.Bytes(&e.Bytes, wire.MaxStatement)
	wire.List(c, &e.Fingerprints, MaxChanges, func(m *Fingerprint) { m.code(c) })
	c.Bool(&e.Published)
}

func (e *Abandon) Code(c *wire.Codec) { wire.Number(c, &e.Seq) }

func (e *SetReplicas) Code(c *wire.Codec) {
	wire.Number(c, &e.Revision)
	codeReplicas(c, &e.Replicas)
}

func codeReplicas(c *wire.Codec, peers *[]core.Peer) {
	wire.List(c, peers, MaxReplicas, func(p *core.Peer) { c.String((*string)(p), wire.MaxName) })
}

func (e *Proposed) Code(c *wire.Codec) {
	wire.Number(c, &e.Revision)
	c.Hash(&e.From)
	c.Hash(&e.Roster)
	c.Digest(&e.File)
}

func (e *Approve) Code(c *wire.Codec) {
	c.Hash(&e.Roster)
	wire.Number(c, &e.Witness)
	c.Fixed(e.Signature[:])
}
