package light

import (
	"sync"

	"halden.example/halden/snapshot"
)

// maxHints bounds [Hints] to about 2 MiB of the longest names.
const maxHints = 4096

// Hints remember, for names in the zone, one name below each that has had records. A proof of that
// name can show that the one above it exists. The zero value is ready, and safe for concurrent use.
type Hints struct {
	mu    sync.RWMutex
	below map[snapshot.Name]snapshot.Name
}

// Below returns a name whose proof may show that another exists, or "".
func (h *Hints) Below(name snapshot.Name) snapshot.Name {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.below[name]
}

// Note takes in the names that a reply shows to have records.
func (h *Hints) Note(r *Reply) {
	if len(r.End.Records) > 0 {
		h.note(r.Apex, r.End.Name)
	}
	for _, set := range r.Answers {
		h.note(r.Apex, set.Owner)
	}
}

func (h *Hints) note(apex, name snapshot.Name) {
	for above := name.Parent(); len(above) > len(apex); above = above.Parent() {
		h.put(above, name)
	}
}

// put makes room by dropping any other hint.
func (h *Hints) put(above, name snapshot.Name) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.below == nil {
		h.below = map[snapshot.Name]snapshot.Name{}
	}
	if h.below[above] == "" && len(h.below) >= maxHints {
		for other := range h.below {
			delete(h.below, other)
			break
		}
	}
	h.below[above] = name
}
