package ledger

import "errors"

// noteWritten reports whether the disk has taken every write of the present head. It must be called before each further one.
func (l *Ledger) noteWritten() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	written := !l.store.flushFailed.Load() && l.plan.jumps <= l.plan.savedJumps
	if written {
		l.written = l.certificate
	}
	return written
}

// Durable returns nil only if no crash can take back a head that the ledger has had. Unlike [Ledger.Sync]
// it is safe for concurrent use, and so does not try again to write what the disk has refused.
func (l *Ledger) Durable() error {
	if l.saveRequired() {
		l.fsys.Lock(&l.saving) // a jump's save may be under way
		defer l.saving.Unlock()
	}
	if !l.noteWritten() {
		return errors.New("the newest statements are only in memory")
	}
	return l.store.sync()
}

// DurableCertificate returns the newest certificate that no crash can take back, or nil.
func (l *Ledger) DurableCertificate() []byte {
	l.mu.RLock()
	certificate := l.written
	l.mu.RUnlock()
	if l.store.sync() != nil {
		return nil
	}
	return certificate
}

// Failing reports whether the disk has refused the last write or sync, and refuses again. It is for the writing goroutine.
func (l *Ledger) Failing() bool {
	return (l.store.flushFailed.Load() || l.store.syncFailed.Load()) && l.Sync() != nil
}
