package ledger

import (
	"bytes"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// vetKeys make one step, of about 10 ms. 2,000 new keys take 125 steps.
const vetKeys = 16

// A Vetter checks the next roster ahead of its handover, a few keys at a time.
// Otherwise [Tip.Extend] would check them all at once, while the statement waits.
// The zero value is idle.
type Vetter struct {
	present *cosign.Roster
	file    []byte
	vetting *cosign.Vetting
	every   time.Duration
	stepAt  time.Time

	next *cosign.Roster
	err  error
}

// Vet returns what present.ParseSuccessor(file) would, or nil and no error if that
// is not known yet. It works on the last roster that it was given, taking a step
// every so often.
func (v *Vetter) Vet(present *cosign.Roster, file []byte, every time.Duration, now time.Time) (*cosign.Roster, error) {
	if present != v.present || !bytes.Equal(file, v.file) {
		vetting, err := present.VetSuccessor(file)
		if err != nil {
			return nil, err
		}
		*v = Vetter{present: present, file: file, vetting: vetting, every: every, stepAt: now}
	}
	v.Wake(now)
	return v.next, v.err
}

// Wake takes a step if one is due, and returns when the next will be.
func (v *Vetter) Wake(now time.Time) time.Time {
	if v.vetting != nil && !now.Before(v.stepAt) {
		v.stepAt = now.Add(v.every)
		if v.next, v.err = v.vetting.Continue(vetKeys); v.next != nil || v.err != nil {
			v.vetting = nil
		}
	}
	if v.vetting == nil {
		return core.Never
	}
	return v.stepAt
}
