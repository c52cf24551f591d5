package authority

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
)

// AskInVain makes a request that never enters the replicated state, and counts the looks at it.
func (r *Replica) AskInVain(id [16]byte, looks *int) {
	r.request(&fsm.Change{Fingerprint: fsm.Fingerprint{ID: id}}, cosign.Digest{}, nil, func() error { *looks++; return errWaiting }, func(error) {})
}
