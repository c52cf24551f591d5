package tree

import (
	"math"
	"time"
)

// A position places a witness in the world by its round trips, in milliseconds,
// to the landmarks. Neighbours have nearly the same position. Zero means not
// measured, which is usual: landmarks die like any other witness.
type position []float32

// placed reports whether enough of a position is measured to go by.
func placed[T uint16 | float32](p []T) bool {
	measured := 0
	for _, trip := range p {
		if trip > 0 {
			measured++
		}
	}
	return 2*measured > len(p)
}

// distance is the root mean square of the differences that both have measured.
// It comes to somewhat over half of the true round trip between the two.
func distance(a, b position) float32 {
	var sum, n float32
	for i, x := range a {
		if y := b[i]; x > 0 && y > 0 {
			sum += float32((x - y) * (x - y)) // the conversion forbids fusing, which would round differently on some processors
			n++
		}
	}
	if n == 0 {
		return unknownDistance
	}
	return float32(math.Sqrt(float64(sum / n)))
}

const unknownDistance = 100

// roundTripBetween estimates the round trip between two positions.
func roundTripBetween(a, b position) time.Duration {
	return time.Duration(distance(a, b) * 1.5 * float32(time.Millisecond))
}

// centreOf returns the mean position of witnesses, of which there is at least one.
func centreOf(witnesses []*witness) position {
	centre := make(position, len(witnesses[0].position))
	measured := make([]float32, len(centre))
	for _, w := range witnesses {
		for i, trip := range w.position {
			if trip > 0 {
				centre[i] += trip
				measured[i]++
			}
		}
	}
	for i, n := range measured {
		centre[i] /= max(n, 1)
	}
	return centre
}
