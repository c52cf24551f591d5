package authority

import (
	"fmt"
	"slices"

	"halden.example/halden/cosign"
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

var errForged = fmt.Errorf("%w: no witness has signed that approval", ErrInvalid)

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

// checkApproval returns nil if a witness of the present roster has signed an approval, and else errForged.
// With errWaiting that is not known yet, and it calls then, unless that is nil, when it should be asked again.
func (r *Replica) checkApproval(e *orders.Approve, then func()) error {
	c := &r.approvalChecks
	genuine, known := c.genuine[*e]
	switch {
	case e.Witness >= len(r.head.Roster.Witnesses) || known && !genuine:
		return errForged
	// Only these very bytes have been checked. Any others may yet enter the orders, if the proposal is made anew.
	case known || slices.Contains(r.orders().Approvals, *e):
		return nil
	}
	i := slices.IndexFunc(c.waiting, func(w *approvalCheck) bool { return w.Approve == *e })
	if i < 0 && len(c.waiting) >= maxUnchecked {
		return fmt.Errorf("%w: %d approvals are waiting to be checked", ErrBusy, maxUnchecked)
	}
	if i < 0 {
		i, c.waiting = len(c.waiting), append(c.waiting, &approvalCheck{Approve: *e})
	}
	if then != nil {
		c.waiting[i].then = append(c.waiting[i].then, then)
	}
	r.again()
	return errWaiting
}

// tendApprovalChecks ends the job that is done, and begins the next.
func (r *Replica) tendApprovalChecks() {
	c := &r.approvalChecks
	if c.job == nil && len(c.waiting) > 0 {
		r.beginApprovalChecks()
	}
	if c.job == nil || !c.job.Done() {
		return
	}
	if c.genuine == nil || len(c.genuine) > len(r.head.Roster.Witnesses)+maxUnchecked {
		c.genuine = map[orders.Approve]bool{}
	}
	ended := c.waiting[:len(c.checked)]
	for i, w := range ended {
		c.genuine[w.Approve] = c.checked[i]
	}
	c.job, c.waiting = nil, c.waiting[len(ended):]
	resume(ended)
	r.again()
}

func (r *Replica) beginApprovalChecks() {
	c, present, crypto := &r.approvalChecks, r.head.Roster, r.env.Crypto
	batch := slices.Clone(c.waiting[:min(len(c.waiting), checkedAtOnce)])
	checked := make([]bool, len(batch))
	c.checked = checked
	c.job = r.config.FS.Background(func() {
		for i, w := range batch {
			piece := cosign.Aggregate{Signers: cosign.NewSet(len(present.Witnesses)), Signature: w.Signature}
			piece.Signers.Add(w.Witness)
			checked[i] = crypto.Verify(present, cosign.ApprovalMessage(present.ID(), w.Roster), piece)[0]
		}
	})
}

// dropApprovalChecks is for when another roster has taken office.
func (r *Replica) dropApprovalChecks() {
	waiting := r.approvalChecks.waiting
	r.approvalChecks = approvalChecks{}
	resume(waiting)
}

func resume(checks []*approvalCheck) {
	for _, w := range checks {
		for _, then := range w.then {
			then()
		}
	}
}
