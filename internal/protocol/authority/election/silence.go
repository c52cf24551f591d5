package election

import (
	"time"

	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
)

// The wait for a dead leader is most of what a fail-over costs. So a leader sends a pulse between every two beats, and its
// standbys suspect it once it has been silent for clearly longer than it has lately been. If most do, its heir succeeds it.
// All else waits for [timing.Silence]. A leader with a batch in hand sends no pulses, since that work would end with it.
const (
	// PulseEvery is the time from a beat to its pulse.
	PulseEvery = timing.Beat / 2
	// shortestSilence is just short of four pulses, so that it takes three lost in a row.
	shortestSilence = 150 * time.Millisecond
	// A long gap is forgotten at this rate: the longest that counts in about 10 s.
	forgetsPerSecond = 15 * time.Millisecond
)

// A pulseWatch is a standby's memory of how regularly its leaders have been heard.
type pulseWatch struct {
	heardAt   time.Time     // when a leader last was
	expects   bool          // that leader has promised a pulse, and this replica has not stalled since
	longest   time.Duration // of the gaps that it did not expect, less what has been forgotten since
	waryUntil time.Time     // it suspects nobody until then, since a leader that was given up has turned out to be there
}

// HearLeader notes a word of a leader: whether the last was from the same, and whether it sends pulses.
func (e *Elector) HearLeader(now time.Time, same, pulses bool) {
	w := &e.pulse
	gap := min(now.Sub(w.heardAt), timing.Silence*3/5)
	w.longest = max(w.longest-gap*forgetsPerSecond/time.Second, 0)
	if w.expects && same {
		w.longest = max(w.longest, gap)
	}
	w.heardAt = now
	w.expects = pulses
}

// ExpectPulses says whether the leader's newest beat promises a pulse.
func (e *Elector) ExpectPulses(pulses bool) { e.pulse.expects = pulses }

// NoteWaking is told how late the replica has woken. The leader's words may be waiting, or one machine may have stalled both.
func (e *Elector) NoteWaking(late time.Duration) {
	e.pulse.expects = e.pulse.expects && late < PulseEvery
}

// suspectsAt returns when the standby begins to suspect its leader, unless it hears from it.
func (m moment) suspectsAt() time.Time {
	w := &m.pulse
	if !w.expects || m.Now.Before(w.waryUntil) || m.Patience() > 0 {
		return m.LedUntil
	}
	return core.Earliest(w.heardAt.Add(max(w.longest*3/2+PulseEvery, shortestSilence)), m.LedUntil)
}

// Suspects reports whether the replica would join in a hand-down.
func (e *Elector) Suspects() bool { return e.look().suspects() }

func (m moment) suspects() bool {
	return !m.led() || !m.leads() && !m.Now.Before(m.suspectsAt())
}
