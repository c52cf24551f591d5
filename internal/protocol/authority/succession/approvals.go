package succession

import (
	"fmt"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/store/disk"
)

// Anyone may send an approval, and its check takes a pairing. So one job at a time checks them in the background, and no tick waits for that.
// Each is checked by itself: wrong signatures can cancel in a sum, and would spoil the handover if only some of them were kept.

const (
	// checkedAtOnce take about 30 ms.
	checkedAtOnce = 32
	// maxUnchecked take about 4 s.
	maxUnchecked = 4096
)

// ErrForged is an [orders.ErrInvalid].
var ErrForged = fmt.Errorf("%w: no witness has signed that approval", orders.ErrInvalid)

// approvalChecks are those for the roster in office.
type approvalChecks struct {
	genuine map[orders.Approve]bool // the outcomes of recent checks
	waiting []*approvalCheck        // oldest first
	job     *disk.Job               // nil unless the first of those are being checked
	checked []bool                  // their outcomes; valid once the job is done
}

type approvalCheck struct {
	orders.Approve
	then []func() // are called once its outcome is known, or the roster has changed
}

// CheckApproval returns nil if a witness of the present roster has signed an approval, or the orders have it, and else ErrForged.
// With inbox.ErrWaiting that is not known yet, and it calls then, unless that is nil, when it should be asked again.
func (s *Succession) CheckApproval(o *orders.Orders, e *orders.Approve, then func()) error {
	c := &s.checks
	genuine, known := c.genuine[*e]
	switch {
	case e.Witness >= len(s.config.InOffice().Witnesses) || known && !genuine:
		return ErrForged
	// Only these very bytes have been checked. Any others may yet enter the orders, if the proposal is made anew.
	case known || slices.Contains(o.Approvals, *e):
		return nil
	}
	i := slices.IndexFunc(c.waiting, func(w *approvalCheck) bool { return w.Approve == *e })
	if i < 0 && len(c.waiting) >= maxUnchecked {
		return fmt.Errorf("%w: %d approvals are waiting to be checked", inbox.ErrBusy, maxUnchecked)
	}
	if i < 0 {
		i, c.waiting = len(c.waiting), append(c.waiting, &approvalCheck{Approve: *e})
	}
	if then != nil {
		c.waiting[i].then = append(c.waiting[i].then, then)
	}
	s.config.Wake()
	return inbox.ErrWaiting
}

// TendChecks ends the job that is done, and begins the next.
func (s *Succession) TendChecks() {
	c := &s.checks
	if c.job == nil && len(c.waiting) > 0 {
		s.beginChecks()
	}
	if c.job == nil || !c.job.Done() {
		return
	}
	if c.genuine == nil || len(c.genuine) > len(s.config.InOffice().Witnesses)+maxUnchecked {
		c.genuine = map[orders.Approve]bool{}
	}
	ended := c.waiting[:len(c.checked)]
	for i, w := range ended {
		c.genuine[w.Approve] = c.checked[i]
	}
	c.job, c.waiting = nil, c.waiting[len(ended):]
	resume(ended)
	s.config.Wake()
}

func (s *Succession) beginChecks() {
	c := &s.checks
	present := s.config.InOffice()
	crypto := s.config.Env.Crypto
	batch := slices.Clone(c.waiting[:min(len(c.waiting), checkedAtOnce)])
	checked := make([]bool, len(batch))
	c.checked = checked
	c.job = s.config.FS.Background(func() {
		for i, w := range batch {
			piece := cosign.Aggregate{Signers: cosign.NewSet(len(present.Witnesses)), Signature: w.Signature}
			piece.Signers.Add(w.Witness)
			checked[i] = crypto.Verify(present, cosign.ApprovalMessage(present.ID(), w.Roster), piece)[0]
		}
	})
}

// DropChecks follows [Succession.HandedOver], once the replica is ready for the approvals that waited to be sent again.
func (s *Succession) DropChecks() {
	waiting := s.checks.waiting
	s.checks = approvalChecks{}
	resume(waiting)
}

func resume(checks []*approvalCheck) {
	for _, w := range checks {
		for _, then := range w.then {
			then()
		}
	}
}
