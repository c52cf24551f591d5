package ledger

import "errors"

// Durable returns nil only if no crash can take back a head that the ledger has had. Unlike [Ledger.Sync]
// it is safe for concurrent use, and so does not try again to write what the disk has refused.
func (l *Ledger) Durable() error {
	if l.saveRequired() {
		l.saving.Lock() // a jump's save may be under way
		defer l.saving.Unlock()
	}
	if l.store.flushFailed.Load() || l.saveRequired() {
		return errors.New("the newest statements are only in memory")
	}
	return l.store.sync()
}
