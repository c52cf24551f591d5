package ledger

import (
	"bytes"
	"math"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

const (
	// vetKeys make one step, of about 10 ms. 2,000 new keys take 125 steps.
	vetKeys = 16
	// The pause between steps shrinks by a quarter each time, down to shortestPause, which leaves nine tenths of a processor.
	// A step that takes crowdedAt times as long as the quickest has waited for one, and makes the pause four times as long.
	shortestPause, crowdedAt = 100 * time.Millisecond, 2
)

// A Vetter checks the next roster ahead of its handover, a few keys at a time.
// Otherwise [Tip.Extend] would check them all at once, while the statement waits.
// The zero value is idle.
type Vetter struct {
	present *cosign.Roster
	file    []byte
	vetting *cosign.Vetting
	clock   core.Clock

	pause, longestPause time.Duration
	quickest            time.Duration // of the steps so far
	stepAt              time.Time

	next *cosign.Roster
	err  error
}

// Vet returns what present.ParseSuccessor(file) would, or nil and no error if that
// is not known yet. It works on the last roster that it was given, a step at a time.
// The first pause is the longest.
func (v *Vetter) Vet(present *cosign.Roster, file []byte, longestPause time.Duration, clock core.Clock) (*cosign.Roster, error) {
	if present != v.present || !bytes.Equal(file, v.file) {
		vetting, err := present.VetSuccessor(file)
		if err != nil {
			return nil, err
		}
		*v = Vetter{present: present, file: file, vetting: vetting, clock: clock, pause: longestPause, longestPause: longestPause, quickest: math.MaxInt64}
	}
	v.Wake()
	return v.next, v.err
}

// Wake takes a step if one is due, and returns when the next will be.
func (v *Vetter) Wake() time.Time {
	if v.vetting != nil && !v.clock.Now().Before(v.stepAt) {
		v.step()
	}
	if v.vetting == nil {
		return core.Never
	}
	return v.stepAt
}

func (v *Vetter) step() {
	began := v.clock.Now()
	v.next, v.err = v.vetting.Continue(vetKeys)
	if v.next != nil || v.err != nil {
		v.vetting = nil
	}
	took := v.clock.Now().Sub(began)
	v.quickest = min(v.quickest, took)
	if took > crowdedAt*v.quickest {
		v.pause = min(4*v.pause, v.longestPause)
	}
	v.stepAt = began.Add(v.pause)
	v.pause = min(max(v.pause*3/4, shortestPause), v.longestPause)
}
