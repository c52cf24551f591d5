// Package succession is what a replica knows of the rosters before and after the one in office.
//
// It checks the proposed roster's keys, checks and adds up its approvals, and says when its witnesses could sign.
// The proposal and the approvals themselves are among the orders. The leader decides when to hand over: see handover.go in package authority.
package succession

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/blobs"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/rosterdiff"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// Config is what a [Succession] needs of its replica.
type Config struct {
	Env       core.Env
	FS        disk.FS // runs the checks of approvals
	Directory *directory.Server
	Blobs     *blobs.Store

	InOffice func() *cosign.Roster
	Wake     func() // asks for another step at once
	Complain func(problem string, args ...any)
}

// A Succession is a deterministic part of a [core.Machine]. Others only read its exported fields.
type Succession struct {
	Next     *cosign.Roster // the proposed one, once its file is here and checked
	Peeked   *cosign.Roster // the same, as soon as its file is here
	Rejected cosign.Hash    // the id of the last proposed one that was invalid

	Retired   *cosign.Roster // the one before, while it may still connect
	RetiredAt time.Time      // when the handover was published

	config Config

	vetter     ledger.Vetter            // checks the keys of the proposed one, a few at a time
	enough     margin                   // whether enough of Next's witnesses can sign
	together   directory.ReadinessCheck // and whether they can at once
	difference difference               // of Next from the present one; zero until it is needed
	summed     *orders.Orders           // the last result of [Succession.Sum]; or nil
	checks     approvalChecks
}

// A difference is what package rosterdiff makes, with its digest.
type difference struct {
	cosign.Digest
	data []byte
}

// marginGrace is how long a bare threshold waits to become a comfortable one.
const marginGrace = time.Second

// A margin decides when enough of the next roster's witnesses are ready. With a bare
// threshold, its first statement would wait for the slowest of them, or on one death.
type margin struct {
	enoughSince time.Time // since when a threshold has been ready; zero while none is
}

func (m *margin) ready(now time.Time, have, threshold, comfortable int) bool {
	if have < threshold {
		m.enoughSince = time.Time{}
		return false
	}
	if m.enoughSince.IsZero() {
		m.enoughSince = now
	}
	return have >= comfortable || now.Sub(m.enoughSince) >= marginGrace
}

// New is for a replica that starts.
func New(c Config) *Succession { return &Succession{config: c} }

// Follow takes the present proposal, or nil, and reports whether Next or Retired has changed.
func (s *Succession) Follow(now time.Time, p *orders.Proposal) (changed bool) {
	isOpen := p != nil && p.From == s.config.InOffice().ID()
	next := s.Next
	if !isOpen || next != nil && next.ID() != p.Roster {
		next = nil
	}
	if p == nil || s.Peeked != nil && s.Peeked.ID() != p.Roster {
		s.Peeked = nil
	}
	if isOpen && next == nil && p.Roster != s.Rejected {
		next = s.vet(p)
	}
	expired := s.Retired != nil && now.Sub(s.RetiredAt) > core.Retirement
	if expired {
		s.Retired = nil
	}
	if next == s.Next && !expired {
		return false
	}
	s.Next = next
	s.enough = margin{}
	s.together = directory.ReadinessCheck{}
	s.difference = difference{}
	return true
}

// vet returns the proposed roster once its file is here, and all its keys are checked.
func (s *Succession) vet(p *orders.Proposal) *cosign.Roster {
	file := s.config.Blobs.Get(p.File)
	if file == nil {
		return nil
	}
	if s.Peeked == nil {
		s.Peeked, _ = cosign.PeekRoster(file) // the vetter reports the error
	}
	next, err := s.vetter.Vet(s.config.InOffice(), file, timing.Chores, s.config.Env.Clock)
	if err != nil {
		s.config.Env.Log.Error("the proposed roster is invalid", "error", err)
		s.Rejected = p.Roster
	}
	return next
}

// HandedOver says that another roster has taken office after old.
func (s *Succession) HandedOver(now time.Time, old *cosign.Roster) {
	*s = Succession{config: s.config, Retired: old, RetiredAt: now, checks: s.checks}
}

// Approved returns Next if the orders have its approvals, or nil.
func (s *Succession) Approved(o *orders.Orders) *cosign.Roster {
	if s.Next == nil || o.Proposal == nil || o.Proposal.Roster != s.Next.ID() || o.Approvers() < s.config.InOffice().Threshold {
		return nil
	}
	return s.Next
}

// WatchReadiness is one of the chores. Only a leader keeps track of the next roster's witnesses.
func (s *Succession) WatchReadiness(now time.Time, o *orders.Orders, leads bool) {
	switch {
	case !leads:
		s.together = directory.ReadinessCheck{}
	case s.Approved(o) != nil:
		s.IsReady(now)
	case s.Next != nil:
		s.config.Directory.RanTogether(&s.together, s.Next)
	}
}

// IsReady looks at the witnesses of Next, which there must be, and reports whether enough of them could sign at once.
func (s *Succession) IsReady(now time.Time) bool {
	next, d := s.Next, s.config.Directory
	enough := s.enough.ready(now, d.Ready(next), next.Threshold, (next.Threshold+len(next.Witnesses)+1)/2)
	return d.RanTogether(&s.together, next) && enough
}

// Offer returns what the witnesses in office are sent of Next, whose file that is: its difference
// from the present roster, unless that saves little or they may not understand it at that version of the protocol.
func (s *Succession) Offer(file cosign.Digest, version int) (cosign.Digest, []byte) {
	d := &s.difference
	if d.data == nil {
		d.data = rosterdiff.Make(s.config.InOffice().Bytes(), s.Next.Bytes())
		d.Digest = cosign.DigestOf(d.data)
	}
	if version < rosterdiff.FirstVersion || d.Size > file.Size/2 {
		return file, s.config.Blobs.Get(file)
	}
	return d.Digest, d.data
}

// Find returns that difference, if d names it.
func (s *Succession) Find(d cosign.Digest) (data []byte, found bool) {
	if d != s.difference.Digest {
		return nil, false
	}
	return s.difference.data, true
}

// Handover adds up the approvals of the proposed roster. It returns nil if that fails.
func (s *Succession) Handover(o *orders.Orders) *cosign.Handover {
	o = s.Sum(o)
	if len(o.Approvals) > 0 {
		return nil
	}
	h := o.Summed
	h.Approvals.Signers = cosign.NewSet(len(s.config.InOffice().Witnesses))
	copy(h.Approvals.Signers, o.Summed.Approvals.Signers)
	return &h
}

// Sum returns o with its approvals added up, unless that fails. Each signature is added only once, since a thousand would hold up a tick.
func (s *Succession) Sum(o *orders.Orders) *orders.Orders {
	if o.Proposal == nil {
		return o
	}
	if s.summed != nil && s.summed.Proposal.Nonce == o.Proposal.Nonce {
		o = o.WithSum(s.summed.Summed)
	}
	o, err := o.Sum(s.config.Env.Crypto.Add)
	s.summed = o
	if err != nil {
		s.config.Complain("cannot add the approvals", "error", err)
	}
	return o
}
