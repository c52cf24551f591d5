package authority

import (
	"halden.example/halden/internal/protocol/authority/fsm"
)

// AskInVain makes a request that never enters the replicated state, and counts the looks at it.
func (r *Replica) AskInVain(id [16]byte, looks *int) {
	r.request(&request{
		entry:   fsm.Encode(&fsm.Change{Fingerprint: fsm.Fingerprint{ID: id}}),
		outcome: func() error { *looks++; return errWaiting }, done: []func(error){func(error) {}},
	})
}

// StateRemembers reports whether the replicated state itself has the receipt of a change.
func (r *Replica) StateRemembers(id [16]byte) bool {
	_, _, known := r.state.Receipt(id)
	return known
}
