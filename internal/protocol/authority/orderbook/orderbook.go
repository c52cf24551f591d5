// Package orderbook is a leader's orders, on their way to the standbys and the witnesses.
//
// Each revision has a version, and goes four steps: it is made, most of the set store it, a plan names it,
// and a threshold of witnesses keep it. It is then safe. struck.go has a revocation hold before that.
package orderbook

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/blobs"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/succession"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// writeEvery is how often a leader looks at orders that are not safe yet.
	writeEvery = 20 * time.Millisecond
	// restPerWitness parts writes that only add approvals or refusals, which come by the thousand. Each costs
	// every witness a fetch and a sync, so with 2,000 of them there is one in 4 s.
	restPerWitness = 2 * time.Millisecond
	// recallEvery parts the writes that readmit witnesses, since liars can ask for that too.
	recallEvery = 5 * time.Second
	// firstPatience is where the patience of a [holdBack] begins. No handover depends on its value.
	firstPatience = 4 * time.Second
)

// Config is what a [Book] needs of its replica.
type Config struct {
	Env        core.Env
	Escrow     escrow.Config
	Blobs      *blobs.Store
	Succession *succession.Succession

	View     func() View
	Due      func(time.Time) // asks for a step by then
	Complain func(problem string, args ...any)

	Revised    func(before *orders.Orders)         // Current has been replaced
	Filed      func(cosign.Digest, *orders.Orders) // those orders are in the blob store
	Replan     func()                              // the next plan is due
	BecameSafe func()                              // a version has
	Rested     func()                              // all is planned, so this is the time for a revision that can wait
}

// A View is where the leader stands.
type View struct {
	Now         time.Time // of its present step
	Term        *paxos.Term
	Serial      uint64         // of its last plan
	Replicas    []core.Peer    // those that are listed
	InOffice    *cosign.Roster // it differs from the term's after a handover
	HandingOver bool           // the chain hands the log over to another roster
	Held, Top   uint64         // the last statement whose certificate is held, and the last that is drafted
	Protocol    int            // the version in use
}

// A Book is a deterministic part of a leader. Others only read its exported fields.
type Book struct {
	Current *orders.Orders // has all that any lower ballot has confirmed or ever will
	Version uint64         // of Current; it counts from 1 for each leader
	// MayLead has the replicas of every version since the last that is safe, since a rival may find any of those. It is nil until one is known to be safe.
	MayLead []core.Peer
	Writer  *escrow.Writer // of the present term; the replica hands it the witnesses' answers
	// OrderedAt is when a version last became safe that was written without a rest, as an operator's orders are.
	OrderedAt time.Time

	config Config
	urgent uint64   // the last version that is written without a rest
	struck []struck // what the versions that are not safe have revoked

	spreading *revision    // is being stored; or nil
	planned   *revision    // the plan names it
	inEffect  uint64       // the last version that most of the listed replicas have had
	edition   wire.Edition // of the last write, or else as it was adopted

	// The rest begins anew with each term.
	written   *written  // the last write; nil before the first
	kept      uint64    // the last serial that a threshold keep
	safe      uint64    // the version of that
	restsTo   time.Time // before this, only an urgent version is written
	tendAt    time.Time
	forgetful []*forgetful
	recallAt  time.Time           // no other recall is written before this
	affirmed  map[uint64][]uint64 // the nonces that this term has drawn, each with those that it replaces
	holdBack
}

type revision struct {
	orders  *orders.Orders
	version uint64
	urgent  uint64 // the last urgent version that it includes
	digest  cosign.Digest
	serial  uint64 // of the first plan that names it, or 0
}

type written struct {
	*revision
	plan   uint64    // the serial of the first plan with its edition
	sentAt time.Time // zero until its label is signed
}

// A forgetful witness waits for a recall: see rule 13.
type forgetful struct {
	peer   core.Peer
	nonce  uint64
	behind uint64 // the last statement that was drafted when the leader heard of it
	serial uint64 // of the recall, or 0
}

// New takes the orders that a claim has found. [Book.BeginTerm] follows.
func New(c Config, now time.Time, f *paxos.Findings) *Book {
	b := &Book{config: c, Current: f.Orders, Version: 1, urgent: 1, edition: f.Edition}
	if f.OwnOrders && f.Newest.Plan.Safe {
		b.MayLead = f.Orders.Replicas
	}
	b.planned = b.file(now)
	return b
}

// BeginTerm begins the writing under a ballot.
func (b *Book) BeginTerm(term *paxos.Term) {
	b.Writer = escrow.NewWriter(b.config.Env, b.config.Escrow, term.Roster)
	b.written = nil
	b.kept = 0
	b.safe = 0
	b.tendAt = time.Time{}
	b.forgetful = nil
	b.holdBack = holdBack{}
	b.affirmed = map[uint64][]uint64{}
}

// Revise replaces the orders. Unless that is urgent, they may wait for others to share a write.
func (b *Book) Revise(next *orders.Orders, urgent bool) {
	before := b.Current
	if next == before {
		panic("orderbook: a version is never altered, so a revision is a copy")
	}
	b.Version++
	if urgent {
		b.urgent = b.Version
	}
	b.noteStruck(b.Current.Lost(next))
	if b.MayLead != nil {
		b.MayLead = peers.Union(b.MayLead, next.Replicas)
	}
	b.Current, b.tendAt = next, time.Time{}
	b.config.Revised(before)
}

// ShelveApprovals keeps in next those of the current proposal, if next has replaced or withdrawn that.
func (b *Book) ShelveApprovals(next *orders.Orders) {
	was, is := b.Current.Proposal, next.Proposal
	hasEnded := was != nil && (is == nil || is.Roster != was.Roster)
	if hasEnded && was.From == b.config.View().InOffice.ID() {
		next.Shelve(b.config.Succession.Sum(b.Current).Summed)
	}
}

// Describe fills in the orders' part of the leader's next plan, and returns the orders that it names.
func (b *Book) Describe(p *wire.Plan) *orders.Orders {
	p.Edition = b.edition
	p.Orders = b.planned.digest
	p.Safe = b.IsSafe() && b.term().Firm
	for _, s := range b.struck[max(0, len(b.struck)-wire.MaxStruck):] {
		p.Struck = append(p.Struck, s.nonce)
	}
	b.planned.serial = cmp.Or(b.planned.serial, p.Serial)
	return b.planned.orders
}

func (b *Book) term() *paxos.Term { return b.config.View().Term }

func (b *Book) nextRoster() *cosign.Roster { return b.config.Succession.Next }

// Safe returns the last version that a threshold of witnesses keep from this term, or 0.
func (b *Book) Safe() uint64 { return b.safe }

// IsSafe reports whether that is the current one.
func (b *Book) IsSafe() bool { return b.safe == b.Version }

// IsIdle reports whether the witnesses keep the last edition, so that a write could begin at once.
func (b *Book) IsIdle() bool { return b.kept == b.edition.Serial }

// KeepsList reports whether this term's last write is safe, and lists exactly those replicas.
func (b *Book) KeepsList(replicas []core.Peer) bool {
	return b.written != nil && b.IsIdle() && slices.Equal(b.written.orders.Replicas, replicas)
}

// UrgentAreConfirmed reports whether every urgent version may be.
func (b *Book) UrgentAreConfirmed() bool { return b.Confirmed() >= b.urgent }

// Confirmed returns the last version whose orders may be confirmed, and refusals told.
func (b *Book) Confirmed() uint64 {
	if !b.term().Firm {
		return 0
	}
	return b.safe
}

// Waited returns for how long the witnesses have lacked the last write.
func (b *Book) Waited(now time.Time) time.Duration {
	if w := b.written; w != nil && !w.sentAt.IsZero() && b.kept < b.edition.Serial {
		return now.Sub(w.sentAt)
	}
	return 0
}

// InEffect returns the last version that most of the listed replicas have.
func (b *Book) InEffect() uint64 {
	v, have := b.config.View(), 0
	for _, p := range v.Replicas {
		if c := v.Term.Copy(p); c != nil && b.planned.serial != 0 && c.Has >= b.planned.serial {
			have++
		}
	}
	if paxos.IsMost(have, len(v.Replicas)) {
		b.inEffect = b.planned.version
	}
	return b.inEffect
}

// file puts the current orders in the blob store.
func (b *Book) file(now time.Time) *revision {
	data := b.Current.Bytes()
	v := &revision{orders: b.Current, version: b.Version, urgent: b.urgent, digest: cosign.DigestOf(data)}
	b.config.Blobs.Put(v.digest, data)
	b.config.Filed(v.digest, v.orders)
	b.config.Due(now)
	return v
}

// isToBeFiled reports whether the replicas are to store the current orders. That costs each a file and its syncs,
// so approvals wait until they can be written, or are enough.
func (b *Book) isToBeFiled(v View) bool {
	threshold := v.InOffice.Threshold
	areEnough := b.planned.orders.Approvers() < threshold && b.Current.Approvers() >= threshold
	return b.planned.version < b.Version && (b.planned.version < b.urgent || !v.Now.Before(b.restsTo) || areEnough)
}

// Tend takes each revision its next step.
func (b *Book) Tend() {
	v := b.config.View()
	if p := b.Current.Proposal; p != nil && p.From != v.InOffice.ID() { // it has taken office
		o := b.Current.Clone()
		o.Propose(nil)
		o.Shelved = nil
		o.Revision = b.config.Env.Rand.Uint64()
		b.Revise(o, true)
	}
	if b.spreading == nil && b.isToBeFiled(v) && (b.planned.version <= b.InEffect() || v.Term.Copied(b.planned.serial)) {
		b.spreading = b.file(v.Now)
	}
	if b.spreading != nil {
		b.spread()
	}
	if w := b.written; w != nil && w.sentAt.IsZero() && v.Term.Copied(w.plan) {
		b.sendOrders(v)
	}
	if v.Now.Before(b.tendAt) {
		if b.tendAt.Sub(v.Now) <= writeEvery {
			b.config.Due(b.tendAt)
		}
		return
	}
	if next := b.nextRoster(); next != nil && next != b.next {
		b.Writer.Enrol(next)
		b.holdBack = holdBack{next: next, patience: firstPatience}
	}
	b.noteKept(v)
	b.considerWriting(v)
	b.Writer.Version = v.Protocol
	awaited := b.written != nil && b.kept < b.edition.Serial || b.written != nil && !b.Writer.FileIsKept() || b.config.Succession.Approved(b.Current) != nil && !b.AreInherited()
	b.tendAt = v.Now.Add(timing.Chores)
	if b.Writer.Send(awaited) || awaited {
		b.tendAt = v.Now.Add(writeEvery)
		b.config.Due(b.tendAt)
	}
	if b.Current.HasTooManyNames() {
		b.config.Complain(fmt.Sprintf("the tokens have over %d MiB of names, which the witnesses need not keep: revoke some", orders.MaxTokenBytes>>20))
	}
}

// spread has the next plan name a revision, once most of the set have stored it.
func (b *Book) spread() {
	v := b.spreading
	b.config.Blobs.Spread(b.config.Blobs.Name(v.digest))
	if b.newRefusalFileIsStored(v) && b.config.Blobs.SetHas(b.term(), v.digest) {
		b.planned = v
		b.spreading = nil
		b.tendAt = time.Time{}
		b.config.Replan()
	}
}

// newRefusalFileIsStored has most of the set store the refusal file that v adds to the planned orders, if there is one.
func (b *Book) newRefusalFileIsStored(v *revision) bool {
	all := v.orders.RefusalFiles
	if len(all) == 0 || slices.Contains(b.planned.orders.RefusalFiles, all[len(all)-1]) {
		return true
	}
	file := all[len(all)-1].File
	b.config.Blobs.Spread(b.config.Blobs.Name(file))
	return b.config.Blobs.SetHas(b.term(), file)
}

// considerWriting begins the next write. Each waits until the last is safe, and orders that come meanwhile share it.
func (b *Book) considerWriting(v View) {
	t, head := v.Term, v.Held
	// Rule 9: behind a handover a ballot writes nothing.
	if !t.MayWrite(head) || v.HandingOver || t.Roster != v.InOffice || b.written != nil && b.kept < b.edition.Serial || v.Now.Before(b.pausedUntil) {
		return
	}
	rested := !v.Now.Before(b.restsTo)
	if rested && b.planned.version == b.Version {
		b.config.Rested()
	}
	recalls := !v.Now.Before(b.recallAt) && slices.ContainsFunc(b.forgetful, func(w *forgetful) bool { return w.serial == 0 && w.behind <= head })
	if w := b.written; w != nil && !recalls && (b.planned.version == w.version || !rested && b.planned.urgent <= w.version) &&
		(b.nextRoster() == nil || b.Writer.OpensFor(b.nextRoster()) || !b.config.Escrow.Keys.Ready(b.nextRoster())) {
		return
	}
	if b.planned.digest.Size > escrow.MaxBytes*15/16 {
		return // no witness would keep them, and no later write could begin. The rest is room for the pages' seals
	}
	next := wire.Edition{Rank: wire.Rank{Ballot: t.Ballot, Serial: b.kept + 1}, Head: head, Recall: b.edition.Recall}
	if recalls {
		next.Recall, b.recallAt = next.Rank, v.Now.Add(recallEvery)
		for _, w := range b.forgetful {
			if w.serial == 0 && w.behind <= head {
				w.serial = next.Serial
			}
		}
	}
	b.edition = next
	b.written = &written{revision: b.planned, plan: v.Serial + 1}
	b.config.Replan()
	b.restFromWriting(v) // or approvals would be filed meanwhile, and the next write would take only those
}

func (b *Book) restFromWriting(v View) {
	b.restsTo = v.Now.Add(time.Duration(len(v.InOffice.Witnesses)) * restPerWitness)
}

// sendOrders is for once the plan with their edition is copied.
func (b *Book) sendOrders(v View) {
	var file cosign.Digest
	if p := b.written.orders.Proposal; p != nil {
		file = p.File
	}
	if b.Writer.Write(b.edition, func() [][]byte { return b.config.Succession.Sum(b.written.orders).Entries() }, file, b.nextRoster()) {
		b.written.sentAt, b.tendAt = v.Now, time.Time{}
		b.restFromWriting(v)
	}
}

// noteKept notes that the last write is safe, once it is.
func (b *Book) noteKept(v View) {
	if b.written == nil || b.written.sentAt.IsZero() || b.kept == b.edition.Serial || b.Writer.Kept(v.Term.Roster) < b.edition.Serial {
		return
	}
	b.kept = b.edition.Serial
	if b.written.urgent > b.safe {
		b.OrderedAt = v.Now
	}
	b.safe = b.written.version
	b.config.BecameSafe()
	b.MayLead = peers.Union(b.written.orders.Replicas, b.Current.Replicas) // the list changes at most once between two writes
	if len(b.struck) > 0 && v.Term.Firm {
		b.struck = slices.DeleteFunc(b.struck, func(s struck) bool { return s.version <= b.safe })
		b.config.Replan()
	}
	for _, w := range b.forgetful {
		if w.serial == b.kept {
			b.Writer.Readmit(w.peer, w.nonce)
		}
	}
}

// Forgetful returns how many witnesses wait to be readmitted.
func (b *Book) Forgetful() (count int) {
	for _, w := range b.forgetful {
		if w.serial == 0 || w.serial > b.kept {
			count++
		}
	}
	return count
}

// HearForgetful takes a witness's request to be readmitted.
func (b *Book) HearForgetful(from core.Peer, nonce uint64) {
	top := b.config.View().Top
	i := slices.IndexFunc(b.forgetful, func(w *forgetful) bool { return w.peer == from })
	switch {
	case nonce == 0 || b.config.Escrow.Directory.Find(from) == nil:
	case i < 0:
		b.forgetful = append(b.forgetful, &forgetful{peer: from, nonce: nonce, behind: top})
	case b.forgetful[i].nonce != nonce:
		b.forgetful[i] = &forgetful{peer: from, nonce: nonce, behind: top}
	case b.forgetful[i].serial != 0 && b.forgetful[i].serial <= b.kept:
		b.Writer.Readmit(from, nonce)
	}
}

// The next roster may be slower than the present one, and so never keep the newest orders while more are written.
// So once a handover waits for that alone, no more are.
//
// That must not let the next roster hold up a revocation. When it takes longer than the patience, writes go on until it has got what
// it lacked then. That shows that it works, and is slower: the patience doubles, and writes wait again.
// So one that works gets its handover however slow it is, and one that has stopped holds orders up once.
type holdBack struct {
	next        *cosign.Roster // whose witnesses are enrolled; or nil
	patience    time.Duration
	pausedUntil time.Time
	owed        uint64 // the serial that it lacked at the last pause, or 0
}

// AreInherited is rule 9: a leader drafts a handover only once a threshold of the next roster keep its newest orders.
func (b *Book) AreInherited() bool {
	return b.written != nil && !b.written.sentAt.IsZero() && b.Writer.OpensFor(b.nextRoster()) && b.Writer.Kept(b.nextRoster()) == b.edition.Serial
}

// HoldBack is called whenever the handover waits for the orders alone.
func (b *Book) HoldBack(now time.Time) {
	if b.written == nil || !b.Writer.OpensFor(b.nextRoster()) || now.Before(b.pausedUntil) || b.Writer.Kept(b.nextRoster()) < b.owed {
		return
	}
	b.pausedUntil = now.Add(b.patience)
	b.owed = b.edition.Serial
	b.patience = 2 * b.patience
}
