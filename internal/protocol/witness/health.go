package witness

import (
	"fmt"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// diskHealth is what the witness has seen of its writes, to the data folder and to the audit log.
type diskHealth struct {
	env    *core.Env // the witness's
	config *Config   // for its audit log

	trouble     error       // the last failure of a write that signing needs, until one succeeds
	unaudited   *AuditEntry // the line that the audit log last refused, until it takes one
	cramped     error       // of [Config.AuditRoom], at the last turn of the chores
	failure     error       // the last of any write; nil once that is over
	lastFailure time.Time   // when that was
}

// noteWrite returns err, the outcome of a write without which the witness cannot sign.
func (h *diskHealth) noteWrite(err error) error {
	if err != nil || h.unaudited == nil {
		h.trouble = err
	}
	h.complain(err)
	return err
}

// complain takes the outcome of any write. It logs a failure, and then no other until none has
// failed for 3 s: on a full disk, some writes work and others do not.
func (h *diskHealth) complain(err error) {
	if err == nil {
		return
	}
	if h.failure == nil {
		h.env.Log.Error("the disk refuses writes, and the witness signs nothing that it cannot store: free some space, or replace it", "because", err)
	}
	h.failure, h.lastFailure = err, h.env.Clock.Now()
}

// audit writes a line of the audit log, if there is one. One that fails is kept for [Witness.retryDisk].
func (h *diskHealth) audit(e AuditEntry) error {
	h.unaudited = nil
	if h.config.Audit == nil {
		return nil
	}
	if err := h.config.Audit(e); err != nil {
		h.unaudited = &e
		return fmt.Errorf("audit log: %w", err)
	}
	return nil
}

// checkAuditRoom is for a newcomer, which writes its first line only when the log depends on it.
func (h *diskHealth) checkAuditRoom(isNewcomer bool) {
	h.cramped = nil
	if isNewcomer && h.config.AuditRoom != nil {
		h.cramped = h.config.AuditRoom()
		h.complain(h.cramped)
	}
}

// retryDisk lets a witness that is not asked to sign find out that it could again.
func (w *Witness) retryDisk(now time.Time) {
	h := w.health
	if w.record.unsaved || h.trouble != nil {
		err := w.record.save()
		if err == nil && h.unaudited != nil {
			err = h.audit(*h.unaudited)
		}
		h.noteWrite(err)
	}
	h.complain(w.ledger.Flush())
	h.checkAuditRoom(w.signer == nil)
	if h.failure != nil && now.Sub(h.lastFailure) > 3*time.Second {
		h.failure = nil
		w.env.Log.Info("the disk takes writes again")
	}
}
