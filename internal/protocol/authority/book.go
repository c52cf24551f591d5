package authority

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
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

// A book is a leader's orders. Each revision has a version, and goes four steps: it is made, most of the set store it,
// a plan names it, and a threshold of witnesses keep it.
type book struct {
	current *orders.Orders // has all that any lower ballot has confirmed or ever will
	version uint64         // of current; it counts from 1 for each leader
	urgent  uint64         // the last version that is written without a rest
	struck  []struck       // what the versions that are not safe have revoked
	// mayLead has the replicas of every version since the last that is safe, since a rival may find any of those. It is nil until one is known to be safe.
	mayLead []core.Peer

	spreading *revision    // is being stored; or nil
	planned   *revision    // the plan names it
	inEffect  uint64       // the last version that most of the listed replicas have had
	edition   wire.Edition // of the last write, or else as it was adopted

	// The rest begins anew with each term.
	writer    *escrow.Writer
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

// orders returns the newest that the replica knows of.
func (r *Replica) orders() *orders.Orders {
	if r.leading != nil {
		return r.leading.book.current
	}
	if r.theft.orders != nil {
		return r.theft.orders
	}
	return r.standby.orders
}

// openBook begins a term's writing.
func (r *Replica) openBook() {
	g := r.leading
	b := &g.book
	b.writer = escrow.NewWriter(r.env, escrow.Config{Directory: r.directory, Pacer: r.pacer, Keys: &r.seals}, g.term.Roster)
	b.written, b.kept, b.safe, b.tendAt, b.forgetful, b.holdBack = nil, 0, 0, time.Time{}, nil, holdBack{}
	b.affirmed = map[uint64][]uint64{}
}

// revise replaces the orders.
func (r *Replica) revise(next *orders.Orders, urgent bool) {
	g := r.leading
	b := &g.book
	if b.version++; urgent {
		b.urgent = b.version
	}
	r.noteStruck(b.current.Lost(next))
	for _, p := range b.current.Replicas {
		if !slices.Contains(next.Replicas, p) && p != r.env.Self {
			g.leaving[p] = r.now.Add(farewellFor)
		}
	}
	if b.mayLead != nil {
		b.mayLead = union(b.mayLead, next.Replicas)
	}
	b.current, b.tendAt = next, time.Time{}
	r.noteOrders()
	r.again()
}

func (b *book) isSafe() bool { return b.safe == b.version }

// confirmed returns the last version whose orders may be confirmed, and refusals told.
func (b *book) confirmed(t *paxos.Term) uint64 {
	if !t.Firm {
		return 0
	}
	return b.safe
}

// waited returns for how long the witnesses have lacked the last write.
func (b *book) waited(now time.Time) time.Duration {
	if w := b.written; w != nil && !w.sentAt.IsZero() && b.kept < b.edition.Serial {
		return now.Sub(w.sentAt)
	}
	return 0
}

// inEffect returns the last version that most of the listed replicas have.
func (r *Replica) inEffect() uint64 {
	g, have := r.leading, 0
	b := &g.book
	for _, p := range r.replicas() {
		c := g.term.Copy(p)
		have += rank(c != nil && b.planned.serial != 0 && c.Has >= b.planned.serial)
	}
	if paxos.IsMost(have, len(r.replicas())) {
		b.inEffect = b.planned.version
	}
	return b.inEffect
}

// fileOrders puts the current orders in the blob store.
func (r *Replica) fileOrders() *revision {
	b := &r.leading.book
	data := b.current.Bytes()
	v := &revision{orders: b.current, version: b.version, digest: cosign.DigestOf(data)}
	r.blobs.put(v.digest, data)
	r.standby.parsed = parsedOrders{v.digest, v.orders}
	r.again()
	return v
}

func (r *Replica) tendBook() {
	g := r.leading
	b := &g.book
	if p := b.current.Proposal; p != nil && p.From != r.head.Roster.ID() { // it has taken office
		o := b.current.Clone()
		o.Propose(nil)
		o.Shelved = nil
		o.Revision = r.env.Rand.Uint64()
		r.revise(o, true)
	}
	if b.spreading == nil && b.planned.version < b.version && (b.planned.version <= r.inEffect() || g.term.Copied(b.planned.serial)) {
		b.spreading = r.fileOrders()
	}
	if v := b.spreading; v != nil {
		if r.spread(r.blobs.name(v.digest)); r.newAnnexIsStored(v) && r.setHas(v.digest) {
			b.planned, b.spreading, b.tendAt, g.dirty = v, nil, time.Time{}, true
		}
	}
	if w := b.written; w != nil && w.sentAt.IsZero() && g.term.Copied(w.plan) {
		r.sendOrders()
	}
	if r.now.Before(b.tendAt) {
		if b.tendAt.Sub(r.now) <= writeEvery {
			r.due(b.tendAt)
		}
		return
	}
	if r.next != nil && r.next != b.next {
		b.writer.Enrol(r.next)
		b.holdBack = holdBack{next: r.next, patience: firstPatience}
	}
	r.noteKept()
	r.considerWriting()
	awaited := b.written != nil && b.kept < b.edition.Serial || b.written != nil && !b.writer.FileIsKept() || r.approvedNext() != nil && !r.ordersInherited()
	if b.tendAt = r.now.Add(choresEvery); b.writer.Send(awaited) || awaited {
		b.tendAt = r.now.Add(writeEvery)
		r.due(b.tendAt)
	}
	if b.current.HasTooManyNames() {
		r.complain(fmt.Sprintf("the tokens have over %d MiB of names, which the witnesses need not keep: revoke some", orders.MaxTokenBytes>>20))
	}
}

// considerWriting begins the next write. Each waits until the last is safe, and orders that come meanwhile share it.
func (r *Replica) considerWriting() {
	g, head := r.leading, r.heldHead()
	b, t := &g.book, g.term
	// Rule 9: behind a handover a ballot writes nothing.
	if !t.MayWrite(head) || r.handingOver() || t.Roster != r.head.Roster || b.written != nil && b.kept < b.edition.Serial || r.now.Before(b.pausedUntil) {
		return
	}
	rested := !r.now.Before(b.restsTo)
	if rested && b.planned.version == b.version {
		r.listRefusals()
	}
	recalls := !r.now.Before(b.recallAt) && slices.ContainsFunc(b.forgetful, func(w *forgetful) bool { return w.serial == 0 && w.behind <= head })
	if w := b.written; w != nil && !recalls && (b.planned.version == w.version || !rested && b.urgent <= w.version) &&
		(r.next == nil || b.writer.OpensFor(r.next) || !r.seals.Ready(r.next)) {
		return
	}
	if b.planned.digest.Size > escrow.MaxBytes*15/16 {
		return // no witness would keep them, and no later write could begin. The rest is room for the pages' seals
	}
	next := wire.Edition{Rank: wire.Rank{Ballot: t.Ballot, Serial: b.kept + 1}, Head: head, Recall: b.edition.Recall}
	if recalls {
		next.Recall, b.recallAt = next.Rank, r.now.Add(recallEvery)
		for _, w := range b.forgetful {
			if w.serial == 0 && w.behind <= head {
				w.serial = next.Serial
			}
		}
	}
	b.edition, b.written, g.dirty = next, &written{revision: b.planned, plan: g.serial + 1}, true
}

// sendOrders is for once the plan with their edition is copied.
func (r *Replica) sendOrders() {
	b := &r.leading.book
	var file cosign.Digest
	if p := b.written.orders.Proposal; p != nil {
		file = p.File
	}
	if b.writer.Write(b.edition, func() [][]byte { return r.sum(b.written.orders).Entries() }, file, r.next) {
		b.written.sentAt, b.tendAt = r.now, time.Time{}
		b.restsTo = r.now.Add(time.Duration(len(r.head.Roster.Witnesses)) * restPerWitness)
	}
}

// noteKept notes that the last write is safe, once it is.
func (r *Replica) noteKept() {
	g := r.leading
	b := &g.book
	if b.written == nil || b.written.sentAt.IsZero() || b.kept == b.edition.Serial || b.writer.Kept(g.term.Roster) < b.edition.Serial {
		return
	}
	b.kept, b.safe, g.verdicts.settleAt = b.edition.Serial, b.written.version, time.Time{}
	b.mayLead = union(b.written.orders.Replicas, b.current.Replicas) // the list changes at most once between two writes
	if len(b.struck) > 0 && g.term.Firm {
		b.struck, g.dirty = slices.DeleteFunc(b.struck, func(s struck) bool { return s.version <= b.safe }), true
	}
	for _, w := range b.forgetful {
		if w.serial == b.kept {
			b.writer.Readmit(w.peer, w.nonce)
		}
	}
}

func (r *Replica) onForgot(from core.Peer, nonce uint64) {
	b := &r.leading.book
	i := slices.IndexFunc(b.forgetful, func(w *forgetful) bool { return w.peer == from })
	switch {
	case nonce == 0 || r.directory.Find(from) == nil:
	case i < 0:
		b.forgetful = append(b.forgetful, &forgetful{peer: from, nonce: nonce, behind: r.top().Number})
	case b.forgetful[i].nonce != nonce:
		b.forgetful[i] = &forgetful{peer: from, nonce: nonce, behind: r.top().Number}
	case b.forgetful[i].serial != 0 && b.forgetful[i].serial <= b.kept:
		b.writer.Readmit(from, nonce)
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

// ordersInherited is rule 9: a leader drafts a handover only once a threshold of the next roster keep its newest orders.
func (r *Replica) ordersInherited() bool {
	b := &r.leading.book
	return b.written != nil && !b.written.sentAt.IsZero() && b.writer.OpensFor(r.next) && b.writer.Kept(r.next) == b.edition.Serial
}

// holdOrdersBack is called whenever the handover waits for the orders alone.
func (r *Replica) holdOrdersBack() {
	b := &r.leading.book
	if b.written == nil || !b.writer.OpensFor(r.next) || r.now.Before(b.pausedUntil) || b.writer.Kept(r.next) < b.owed {
		return
	}
	b.pausedUntil, b.owed, b.patience = r.now.Add(b.patience), b.edition.Serial, 2*b.patience
}
