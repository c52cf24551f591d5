// Package certificates verifies the certificates that a witness is sent, and moves the ledger's head to each once its
// statements are here. It also answers what the rest of the witness asks about the certified log.
//
//   - take.go takes certificates, and tells a replica when one is safe on this disk;
//   - signers.go remembers the newest that lists each peer, for a peer whose disk may be old.
package certificates

import (
	"math"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/catchup"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/candidates"
	"halden.example/halden/internal/protocol/witness/evidence"
	"halden.example/halden/internal/store/ledger"
)

// Config is what a [Log] needs of its witness.
type Config struct {
	Candidates *candidates.Pool
	Evidence   *evidence.Collector
	Catchup    *catchup.Catchup
	Budget     *budget.Budget

	Arrived  func() // a certificate past the head is verified: the witness reviews its candidates, and calls [Log.Publish]
	Awaited  func() // the head has not reached it, and catching up has begun
	Moved    func() // the ledger's head has moved: the witness calls [Log.SetHead]
	Complain func(error)
}

// A Log is the certified log, as far as a witness knows it. It is a deterministic part of a [core.Machine].
type Log struct {
	env    core.Env
	config Config
	ledger *ledger.Ledger

	head      *ledger.Tip    // the ledger's, when the witness last looked
	firstHead uint64         // the head that was on disk
	roster    *cosign.Roster // that signs the statement after head

	published  uint64                // the number of the newest certificate verified; at least that of head
	early      []*cosign.Certificate // verified, but ahead of their statements; in order
	holds      []hold                // at most maxEarly, oldest first
	verified   uint64                // how many, since the start
	lastSigned lastSigned
}

// New returns a log that can only be looked at until [Log.Start].
func New(env core.Env, stored *ledger.Ledger) *Log {
	head := stored.Head()
	return &Log{env: env, ledger: stored, head: head, firstHead: head.Number, roster: head.Roster, published: head.Number}
}

// Start is for when the witness has its other parts, which look at the log in turn.
func (l *Log) Start(config Config) { l.config = config }

// SetHead is for each new head of the ledger.
func (l *Log) SetHead(head *ledger.Tip) {
	l.head = head
	l.published = max(l.published, head.Number)
}

// SetRoster is for a roster that has taken office. What the last one certified past its handover counts for nothing.
func (l *Log) SetRoster(roster *cosign.Roster) {
	core.Assert(roster == l.head.Roster, "the roster in office is that of the head")
	l.roster = roster
	l.published = l.head.Number
}

// Published returns the number of the newest certificate verified. It is at least that of the head.
func (l *Log) Published() uint64 { return l.published }

// Verified counts the certificates that have been sent and verified since the start.
func (l *Log) Verified() uint64 { return l.verified }

// Newest returns the newest certificate, even if its statement has yet to come; or nil.
func (l *Log) Newest() *cosign.Certificate {
	c := l.OfHead()
	if n := len(l.early); n > 0 {
		return l.early[n-1]
	}
	return c
}

// OfHead returns the certificate of the head, or nil.
func (l *Log) OfHead() *cosign.Certificate {
	c, err := cosign.ParseCertificate(l.RosterAt(l.head.Number), l.ledger.Certificate())
	if err != nil {
		return nil
	}
	return c
}

// CertifiedAt returns the time of the ledger's newest certificate, or the zero time.
func (l *Log) CertifiedAt() time.Time {
	if roster, err := l.ledger.RosterAt(l.ledger.Head().Number); err == nil {
		if c, err := cosign.ParseCertificate(roster, l.ledger.Certificate()); err == nil {
			return time.UnixMilli(c.Time)
		}
	}
	return time.Time{}
}

// HeadIsFresh tells news from the old certificates that wait for a witness which was paused.
func (l *Log) HeadIsFresh() bool { return l.HeadAge() <= cosign.Freshness }

// HeadAge returns the age of the newest certificate in the ledger. That of a handover counts as very old.
func (l *Log) HeadAge() time.Duration {
	_, latest := l.ledger.Latest()
	c, err := cosign.ParseCertificate(l.roster, latest)
	if err != nil {
		return math.MaxInt64
	}
	return l.env.Clock.Wall().Sub(time.UnixMilli(c.Time))
}

// RosterAt returns the roster that signs a number, as far as the witness knows.
func (l *Log) RosterAt(number uint64) *cosign.Roster {
	if number <= l.head.Number {
		if roster, err := l.ledger.RosterAt(number); err == nil {
			return roster
		}
	}
	return l.roster
}

// RootAt returns the root of the published log at a number, if the ledger has it.
func (l *Log) RootAt(number uint64) (cosign.Hash, bool) {
	if number >= l.head.Number {
		return l.head.Root, number == l.head.Number
	}
	root, err := l.ledger.RootAt(number)
	return root, err == nil
}

// Holds reports whether the ledger has a certificate of c.
func (l *Log) Holds(c cosign.Checkpoint) bool {
	if c.Number >= l.head.Number {
		return c == l.head.Checkpoint
	}
	data, err := l.ledger.CertificateAt(c.Number)
	if err != nil {
		return false
	}
	own, err := cosign.PeekCheckpoint(data)
	return err == nil && own == c
}

// Send sends the certificate of a number, or failing that the newest.
func (l *Log) Send(to core.Peer, number uint64) {
	data, err := l.ledger.CertificateAt(number)
	if err != nil {
		data = l.ledger.Certificate()
	}
	if n := len(l.early); n > 0 && number > l.head.Number {
		data = l.early[n-1].Bytes()
	}
	if data != nil && to != "" {
		l.env.Net.Send(&wire.Published{Certificate: data}, to)
	}
}
