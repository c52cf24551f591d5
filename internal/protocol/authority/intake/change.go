// Package intake keeps the changes that are on their way into the log, and the keys of those that have arrived.
//
//   - print.go tells which request a change has come from;
//   - backlog.go has those that a leader has taken, as every replica knows them;
//   - queue.go chooses those of a statement;
//   - keys.go remembers which statement published each, so that none is published twice.
package intake

import (
	"halden.example/halden/internal/protocol/wire"
)

// A Change is taken once it has passed a leader's gate, and confirmed to its sender once it is published.
type Change struct {
	wire.Change
	// RaisesSerial is that of the [wire.Forward] that has brought it.
	RaisesSerial bool
	// Aloof is the word of the gate that has taken it that it is small, and alters nothing signed.
	Aloof bool
	// Reach is that gate's word on which earlier changes its verdict may rest.
	Reach Reach
	// Slack is what it adds to the room that later changes have for their removals.
	Slack Slack
	// Tell answers the copy that has brought it, with an outcome that binds no other. It is nil once the change is taken.
	Tell func(error)
	// Survey is nil until it is needed, unless the gate has made it.
	Survey *Survey

	number  uint64   // of the draft that has it, or 0
	gone    bool     // it is in no backlog any more
	signs   *bool    // see [Queue.Signs]; nil until it is needed
	outline *outline // likewise
}

// A Reach is a set of names. A change overtakes none that edits one within its reach.
type Reach uint8

// The reaches.
const (
	OwnNames   Reach = iota
	NamesAbove       // also those above its own, as far as their NS and DNAME records go
	AllNames
)

// A Slack counts delegations, and those with DS records.
type Slack struct{ Delegated, Secured int }

// Plus returns the sum.
func (s Slack) Plus(o Slack) Slack { return Slack{s.Delegated + o.Delegated, s.Secured + o.Secured} }

// Size returns the length of the encoded change.
func (c *Change) Size() int { return len(c.Data) + c.Stored.Size }

// IsBatch reports whether c goes to the witnesses as a batch, for which no tick waits.
func (c *Change) IsBatch() bool { return c.Stored.Size > 0 }

// Number returns that of the draft that has c, or 0.
func (c *Change) Number() uint64 { return c.number }
