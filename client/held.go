package client

import "sync"

// A HeldStore keeps the mark in memory until [HeldStore.Flush], and passes all else on. So a client that takes a statement
// every second need not write every second. After a crash the mark is the one that was last flushed: flush before acting on
// a new snapshot. No other client may use the store below.
type HeldStore struct {
	below Store

	mu      sync.Mutex
	mark    []byte // nil until one is saved
	flushed bool   // mark is below
}

// Hold returns a [HeldStore] on top of another store.
func Hold(below Store) *HeldStore { return &HeldStore{below: below} }

// Load implements [Store].
func (h *HeldStore) Load(name string) ([]byte, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if name == markName && h.mark != nil {
		return h.mark, nil
	}
	return h.below.Load(name)
}

// Save implements [Store], except that the mark does not yet survive a crash.
func (h *HeldStore) Save(name string, data []byte) error {
	if name != markName {
		return h.below.Save(name, data)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.mark, h.flushed = data, false
	return nil
}

// Flush stores the mark, unless that has been done.
func (h *HeldStore) Flush() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.mark == nil || h.flushed {
		return nil
	}
	err := h.below.Save(markName, h.mark)
	h.flushed = err == nil
	return err
}
