package witness

import (
	"cmp"
	"maps"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/catchup"
	"halden.example/halden/internal/protocol/wire"
)

// A Refusal is a reason not to sign. It is spelled as in metrics and logs.
type Refusal string

// Reasons that are final for the stamp in question.
const (
	Forged           Refusal = "forged"            // rule 1: not the authority's, or tampered with
	Stale            Refusal = "stale"             // rule 1: the stamp's time, or this clock, is off
	Fork             Refusal = "fork"              // rule 2
	AlreadyPublished Refusal = "already_published" // rule 2
	HiddenChange     Refusal = "hidden_change"     // rule 3
	Malformed        Refusal = "malformed"         // rule 3
	FarBehind        Refusal = "far_behind"        // rule 4
	SignedAnother    Refusal = "signed_another"    // rule 5
	DiskFailed       Refusal = "disk_failed"       // rule 5: the record cannot be written
	Unusable         Refusal = "unusable"          // malformed, or one of too many
	NotListed        Refusal = "not_listed"        // the roster lacks this witness, or its key
)

// Reasons that may pass. They count as refusals only if they outlast the stamp.
const (
	Incomplete     Refusal = "incomplete"   // a predecessor or the payload is missing
	FarAhead       Refusal = "far_ahead"    // rule 4, or a handover ahead of the certificate before it
	OtherRoster    Refusal = "other_roster" // the handover is not certified yet
	CatchingUp     Refusal = "catching_up"
	Starting       Refusal = "starting" // too few peers have answered, or addresses are missing
	SittingOut     Refusal = "sitting_out"
	AdoptedAnother Refusal = "adopted_another"
	Disputed       Refusal = "disputed"
)

func (r Refusal) passes() bool {
	switch r {
	case Incomplete, FarAhead, OtherRoster, CatchingUp, Starting, SittingOut, AdoptedAnother, Disputed:
		return true
	}
	return false
}

// A Status is what a witness says of itself. Counts are since it started.
type Status struct {
	// Obstacle is why the witness cannot sign at all just now, or empty.
	Obstacle Refusal `json:"obstacle,omitempty"`
	// Hindrance is what the obstacle would be if a witness that is not listed were, or empty.
	Hindrance Refusal `json:"hindrance,omitempty"`
	Trouble   string  `json:"trouble,omitempty"` // the error behind DiskFailed, or of any write in the last 3 s
	Serving   bool    `json:"serving"`
	// Forgetful says that it may have lost a promise, drafts or orders. It keeps none, and answers no claim, until a leader readmits it.
	Forgetful bool `json:"forgetful,omitempty"`

	Generation    uint64 `json:"generation"`
	Head          uint64 `json:"head"`
	Published     uint64 `json:"published"` // the newest certificate verified
	HighestSigned uint64 `json:"highest_signed"`
	SitsOutUntil  uint64 `json:"sits_out_until,omitempty"` // once that is known

	SampleSize    int `json:"sample_size"`
	SampleAnswers int `json:"sample_answers"`
	// MissingAddresses is how many peers' addresses the replicas must still give before the witness signs.
	MissingAddresses int `json:"missing_addresses,omitempty"`

	// Alarm is raised when a statement has been pending for ten seconds.
	Alarm      bool          `json:"alarm"`
	PendingFor time.Duration `json:"pending_for_ns"`
	// Stopped says that the head has not moved for 20 s, and CutOff that no node has been heard for as long.
	Stopped bool `json:"stopped,omitempty"`
	CutOff  bool `json:"cut_off,omitempty"`
	// ClockOffset is how far the clock is ahead of the peers', plus the way here.
	ClockOffset time.Duration `json:"clock_offset_ns"`

	// Counted is the leader's last word on this witness's place in the full certificates,
	// or nil if there has been none. CountedAge is how long ago that came.
	Counted    *wire.Counted `json:"counted,omitempty"`
	CountedAge time.Duration `json:"counted_age_ns,omitempty"`

	Signed       uint64             `json:"signed"`       // pieces released
	Certificates uint64             `json:"certificates"` // verified
	Refusals     map[Refusal]uint64 `json:"refusals"`
	Ignored      uint64             `json:"ignored"` // messages from peers that had wasted too much
	Evidence     int                `json:"evidence"`

	Syncs       uint64        `json:"syncs"` // of the signing record, before a piece
	SyncTime    time.Duration `json:"sync_time_ns"`
	SlowestSync time.Duration `json:"slowest_sync_ns"`

	Catchup catchup.Status `json:"catchup"`
}

// IsCounted reports whether the witness is in one of the last ten full certificates,
// by a word from the leader that is about three minutes old at most. So neither one lost
// piece nor two lost words make it false.
func (s *Status) IsCounted() bool {
	return s.Counted != nil && s.Counted.Signed > 0 && s.Counted.Missed < 10 && s.CountedAge < 3*time.Minute+10*time.Second
}

type counters struct {
	signed, syncs         uint64             // pieces and syncs since the start
	syncTime, slowestSync time.Duration      // the sum of all syncs, and the longest
	refusals              map[Refusal]uint64 // since the start, by reason

	counted   *wire.Counted // the leader's last, or nil
	countedAt time.Time     // when it came

	alarm      bool      // a statement has been pending for gossip.AlarmAfter
	lastWarned time.Time // of the last warning, which comes once a minute at most
}

func (c *counters) noteSync(took time.Duration) {
	c.syncs++
	c.syncTime += took
	c.slowestSync = max(c.slowestSync, took)
}

// Status returns the witness's state and counters.
func (w *Witness) Status() Status {
	c := &w.counters
	s := Status{
		Obstacle: w.obstacle(), Hindrance: w.hindrance(), Serving: w.Serving(), Forgetful: w.acceptor.IsForgetful(),
		Generation: w.roster.Generation, Head: w.head.Number, Published: w.certificates.Published(), HighestSigned: w.highest.Load(),
		Alarm: c.alarm, PendingFor: w.pendingFor(w.env.Clock.Now()), ClockOffset: w.gossip.ClockOffset(),
		Stopped: w.sampler.LogHasStopped(), CutOff: w.sampler.IsCutOff(),
		Signed: c.signed, Certificates: w.certificates.Verified(), Refusals: maps.Clone(c.refusals), Ignored: w.budget.Refused(),
		Evidence: len(w.evidence.All()),
		Syncs:    c.syncs, SyncTime: c.syncTime, SlowestSync: c.slowestSync,
		SampleSize: len(w.sampler.Present().Members()), SampleAnswers: w.sampler.Present().Answers(),
		Catchup: w.catchup.Status(),
	}
	if r := w.rollCalls.Present(); r != nil && !r.Complete() {
		s.MissingAddresses = r.Lacking()
	}
	if c.counted != nil {
		s.Counted, s.CountedAge = c.counted, w.env.Clock.Now().Sub(c.countedAt)
	}
	if err := cmp.Or(w.health.trouble, w.health.failure); err != nil {
		s.Trouble = err.Error()
	}
	if !w.record.SittingOut && w.record.Barred > w.head.Number {
		s.SitsOutUntil = w.record.Barred
	}
	return s
}

// refuse counts a refusal, and tells the operator, at most once a minute, of
// those that mean a wrong clock or a cheating authority.
func (w *Witness) refuse(reason Refusal, s *cosign.Stamp) {
	c := &w.counters
	c.refusals[reason]++
	switch now := w.env.Clock.Now(); reason {
	case Stale, Fork, HiddenChange, Malformed, FarBehind, SignedAnother, AdoptedAnother, Disputed:
		if c.lastWarned.IsZero() || now.Sub(c.lastWarned) >= time.Minute {
			c.lastWarned = now
			w.env.Log.Warn("refused to sign", "reason", string(reason), "number", s.Number,
				"stamp_age", w.env.Clock.Wall().Sub(time.UnixMilli(s.Time)), "clock_offset", w.gossip.ClockOffset())
		}
	}
}
