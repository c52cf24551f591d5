package compare

import (
	"sync"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/snapshot"
)

// oldestProof bounds how far back a check reads the log for the sake of an earlier one's proofs.
const oldestProof = 10 * time.Minute

// earlierProofs are those of two earlier checks, which began at least the lag apart. They show what
// a name was before its latest edits. Without them, any edit could have been of the served records.
type earlierProofs struct {
	mu           sync.Mutex
	newer, older map[snapshot.Name]*client.Proof
	taken        time.Time // the newer ones
}

func (e *earlierProofs) keep(proofs map[snapshot.Name]*client.Proof, lag time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if time.Since(e.taken) >= lag {
		e.older, e.newer, e.taken = e.newer, proofs, time.Now()
	}
}

// before returns a name's proof from shortly before a time, or nil.
func (e *earlierProofs) before(name snapshot.Name, t time.Time) *client.Proof {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, p := range []*client.Proof{e.newer[name], e.older[name]} {
		if p != nil && p.Head.Time().Before(t) && t.Sub(p.Head.Time()) < oldestProof {
			return p
		}
	}
	return nil
}
