// Package timing has the times by which several parts of a replica go.
package timing

import "time"

const (
	// Chores paces all that no statement waits for.
	Chores = 100 * time.Millisecond

	// Beat parts a leader's beats.
	Beat = 80 * time.Millisecond
	// Silence is the longest that standbys wait for a leader. Its beats come at the same pace however far away it is.
	Silence = 5 * Beat

	// The paths count as slow if a lodging takes SlowPaths, or a statement waits that long for its certificate.
	SlowPaths = 550 * time.Millisecond
	// Overdue is when a leader that waits for the witnesses believes a higher ballot: nobody yields to one witness.
	Overdue = 600 * time.Millisecond

	// Restamp keeps a stamp fresh on a clock that is two seconds ahead.
	// Any sooner, and it would double the work of rounds that are only slow.
	Restamp = 2700 * time.Millisecond

	// Escrow is how long an order waits if only the witnesses lack it. On the worst paths that count, they take up to 8.5 s.
	Escrow = 10 * time.Second
)
