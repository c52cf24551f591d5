package succession

import (
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
)

// A Share is how many of a roster's witnesses must sign.
type Share struct{ Threshold, Witnesses int }

// ShareOf returns a roster's share. It leaves out a closing line, which is no witness, and the signature that the line adds.
func ShareOf(r *cosign.Roster) Share {
	witnesses := 0
	for _, w := range r.Witnesses {
		if !IsClosing(w.Name) {
			witnesses++
		}
	}
	closing := len(r.Witnesses) - witnesses
	return Share{max(r.Threshold-closing, witnesses/2+1), witnesses}
}

// nextThreshold returns what [KeepShare] does, if the way back leads to the present threshold. A smaller
// roster has fewer thresholds, so not every share can be kept, and the choice is then the operator's.
func nextThreshold(s Share, next int) (int, error) {
	threshold, present := s.Threshold, s.Witnesses
	kept := KeepShare(threshold, present, next)
	if next == 0 {
		return kept, nil // the roster is refused
	}
	if back := KeepShare(kept, next, present); back != threshold {
		return 0, fmt.Errorf("the threshold cannot keep its share: %d of %d would become %d of %d, and that %d of %d: give --threshold, now and if the number of witnesses changes back",
			threshold, present, kept, next, back, present)
	}
	return kept, nil
}

// KeepShare returns the threshold for next witnesses, given that for the present number.
//
// A threshold is a share that was rounded up, so to round up its own share again would raise it with every
// roster. The share that counts is the roundest one above half that gives the present threshold: 70% if
// that does, or else a multiple of 10%, of 5%, of 1% and so on, and of those the highest.
func KeepShare(threshold, present, next int) int {
	if threshold == config.DefaultThreshold(present) {
		return config.DefaultThreshold(next)
	}
	const whole = 100_000 // more than any roster has witnesses, so the last step always fits
	of := func(share int64, witnesses int) int { return int((share*int64(witnesses) + whole - 1) / whole) }
	exact := int64(threshold) * whole / int64(present)
	for _, step := range []int64{10_000, 5_000, 1_000, 100, 10} {
		if share := exact - exact%step; share > whole/2 && of(share, present) == threshold {
			return of(share, next)
		}
	}
	return max(of(exact, next), next/2+1)
}
