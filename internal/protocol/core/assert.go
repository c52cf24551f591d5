package core

// Assert stops the machine if one of its own invariants does not hold, so that the simulator fails at the cause.
// It is never for what a peer, a disk or a clock can bring about.
func Assert(holds bool, invariant string) {
	if !holds {
		panic("broken invariant: " + invariant)
	}
}
