// Package announce tells the roster of a signing record that has taken the place of another: a new incarnation.
//
//   - seat.go asks the leader to put the record's notice into a statement, which also shortens a sit-out;
//   - peers.go gives the notice to each peer, if the roster is small or the log does not help.
//
// An [Announcer] only looks at the record. It tells the witness when that may change.
package announce

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/notices"
	"halden.example/halden/internal/protocol/witness/rollcall"
	"halden.example/halden/internal/protocol/witness/sample"
)

// Config is what an [Announcer] needs of its witness.
type Config struct {
	Directory *directory.Client
	RollCalls *rollcall.Caller
	Sampler   *sample.Sampler
	Notices   *notices.Store
	Suffices  func(roster *cosign.Roster, keepers int) bool // the start-up rule

	Standing func() Standing
	HeadAge  func() time.Duration
	Notice   func() *wire.AskPending // a question that carries the record's notice, once that is on disk; or nil

	Seated    func(bar uint64) // a certified statement has the request, so a sit-out ends at bar
	Announced func()           // enough peers keep the notice
}

// Standing is what the witness and its record are at present.
type Standing struct {
	Head    uint64
	InTouch bool // it is listed and has caught up; until then its roster may have long retired

	Incarnation wire.Incarnation
	Unannounced bool // too few peers know of that
	Unsaved     bool // the record, or a loss of the acceptor's, is not on disk yet

	SittingOut       bool
	LostAt           time.Time // when it started, or found its disk to be old
	Barred, BarredBy uint64    // as in the record
}

// An Announcer is a deterministic part of a [core.Machine].
type Announcer struct {
	env    core.Env
	config Config
	roster *cosign.Roster // in office

	seat         seat          // the request to the leader
	announcement *announcement // nil unless one is under way
	announcedTo  uint64        // the generation of the last roster that was told, or of the one at the start
}

// New returns an announcer that waits for [Announcer.SetRoster].
func New(env core.Env, config Config) *Announcer { return &Announcer{env: env, config: config} }

// SetRoster is for a roster that has taken office.
func (x *Announcer) SetRoster(roster *cosign.Roster) {
	if x.roster == nil {
		x.announcedTo = roster.Generation
	}
	x.roster = roster
	x.seat = seat{}
}

// BeginAnew is for a record that has become a new incarnation.
func (x *Announcer) BeginAnew() {
	x.announcement = nil
	x.seat = seat{}
}

// owesNotice reports whether the roster in office has yet to be told of the record.
func (x *Announcer) owesNotice(record Standing) bool {
	return record.Unannounced || record.Incarnation.Nonce != 0 && x.announcedTo != x.roster.Generation
}
