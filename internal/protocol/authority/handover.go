package authority

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/rosterdiff"
	"halden.example/halden/internal/store/ledger"
)

// marginGrace is how long a bare threshold waits to become a comfortable one.
const marginGrace = time.Second

const lostFile = "no replica in touch has the file of the proposed roster, and no witness has given it: propose it again, or withdraw it"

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

// rosters is what a replica knows of those before and after the present one.
type rosters struct {
	next      *cosign.Roster   // the proposed one, once its file is here and checked
	peeked    *cosign.Roster   // the same, as soon as its file is here
	vetter    ledger.Vetter    // checks the keys of the proposed one, a few at a time
	rejected  cosign.Hash      // the id of the last proposed one that was invalid
	nextReady margin           // whether enough of next's witnesses can sign
	muster    directory.Muster // and whether they can at once

	difference difference // of next from the present one; zero until it is needed

	summed *orders.Orders // the last result of [Replica.sum]; or nil

	guarding   guarding // against a thief of the present key
	fileIsLost bool     // no replica in touch has that of the proposed one

	heirsNeed uint64 // they are to fetch the log up to here: see keeper.go

	retired   *cosign.Roster // the one before, while it may still connect
	retiredAt time.Time      // when the handover was published
}

// A Handover is the state of a proposed change of roster.
type Handover struct {
	From       cosign.Hash `json:"from"`   // the id of the present roster
	Roster     cosign.Hash `json:"roster"` // the id of the proposed one
	Generation uint64      `json:"generation"`
	Approved   []string    `json:"approved"` // witnesses of the present roster
	Needed     int         `json:"needed"`
	// Ready counts the witnesses of the proposed roster that would sign if it took office now.
	Ready       int `json:"ready"`
	ReadyNeeded int `json:"ready_needed"`
	Obstacles
}

// Handover returns the proposed roster and how far it has got, or nil if there is none.
func (r *Replica) Handover() (*Handover, *cosign.Roster, error) {
	if err := r.knowsProposal(); err != nil || r.next == nil {
		return nil, nil, err
	}
	present := r.head.Roster
	h := &Handover{
		From: present.ID(), Roster: r.next.ID(), Generation: r.next.Generation, Approved: []string{}, Needed: present.Threshold,
		Ready: r.directory.Ready(r.next), ReadyNeeded: r.next.Threshold, Obstacles: r.obstacles(),
	}
	for i, w := range present.Witnesses {
		if r.orders().Summed.Approvals.Signers.Has(i) {
			h.Approved = append(h.Approved, w.Name)
		}
	}
	for _, a := range r.orders().Approvals {
		if a.Witness < len(present.Witnesses) { // orders do not say how large their roster is, so none could be checked as they came
			h.Approved = append(h.Approved, present.Witnesses[a.Witness].Name)
		}
	}
	return h, r.next, nil
}

// knowsProposal returns an error unless r.next is up to date.
func (r *Replica) knowsProposal() error {
	r.tendRosters()
	p := r.orders().Proposal
	if !r.Serving() && !r.TheftIsDeclared() || r.next == nil && p != nil && p.From == r.head.Roster.ID() {
		return errCatchingUp
	}
	return nil
}

// ProposeRoster puts next up for the operators' approval, in place of any other
// proposal. It must come from [cosign.Roster.ParseSuccessor]. With nil, it only
// withdraws the proposal. It is an order.
func (r *Replica) ProposeRoster(next *cosign.Roster, done func(error)) {
	present := r.head.Roster
	switch {
	case r.TheftIsDeclared() && (next == nil || next.ID() != r.config.Theft.ID()):
		done(errTheftIsDeclared)
	case !r.Serving():
		done(errCatchingUp)
	case next == nil:
		r.order(&orders.Withdraw{From: present.ID()}, nil, done)
	case next.ID() == present.ID():
		done(nil)
	case next.Origin != present.Origin || next.Generation != present.Generation+1:
		done(fmt.Errorf("%w: the next roster must be generation %d of %s", ErrInvalid, present.Generation+1, present.Origin))
	case r.keyFor(next) == nil:
		done(fmt.Errorf("%w: the roster names a new key for the authority: first restart each replica with it in authority.key.next", ErrInvalid))
	case len(next.Bytes()) > escrow.MaxBytes:
		done(fmt.Errorf("%w: witnesses keep a proposed roster of up to %d MiB", ErrInvalid, escrow.MaxBytes>>20))
	default:
		file := next.Bytes()
		r.order(&orders.Propose{Proposal: orders.Proposal{From: present.ID(), Roster: next.ID(), File: cosign.DigestOf(file)}}, file, done)
	}
}

// admitsProposal returns why the leader cannot take the proposal of a roster, or with zero a withdrawal. from was in office when that was sent.
// Its chain has either a handover, or orders that take its roster back, never both: whichever comes first keeps the other out.
func (r *Replica) admitsProposal(from, next cosign.Hash) error {
	present := r.head.Roster
	switch {
	case next == present.ID():
	case next == r.top().Roster.ID():
		return errWaiting // a repeat, which succeeds once that is published
	case from != present.ID() || r.handingOver():
		return fmt.Errorf("%w: the handover has been issued, and cannot be taken back", ErrConflict)
	case next == cosign.Hash{} && r.orders().Proposal == nil && r.justHandedOver():
		return fmt.Errorf("%w: no roster is proposed: generation %d has just taken office, and that cannot be taken back", ErrConflict, present.Generation)
	}
	return nil
}

// justHandedOver reports whether the roster took office within the last [keptStatements], and no other is known to have
// been proposed since. A withdrawal names no roster, so it was then meant for that one, and has come too late.
func (r *Replica) justHandedOver() bool {
	present := r.head.Roster
	number, err := r.ledger.Handover(present.Generation)
	return err == nil && number+keptStatements > r.head.Number && r.orders().ProposedTo != present.ID()
}

// handingOver reports whether the chain hands the log over from the roster in office.
func (r *Replica) handingOver() bool { return r.top().Roster.ID() != r.head.Roster.ID() }

// Approve records an operator's signature of [cosign.ApprovalMessage] for the
// proposed roster. It is an order.
func (r *Replica) Approve(witness string, signature cosign.Signature, done func(error)) {
	present := r.head.Roster
	i, listed := present.Index(witness)
	switch unknown := r.knowsProposal(); {
	case unknown != nil:
		done(unknown)
		return
	case r.next == nil:
		done(fmt.Errorf("%w: no roster is proposed", ErrConflict))
		return
	case !listed:
		done(fmt.Errorf("%w: %q is not a witness of the present roster", ErrInvalid, witness))
		return
	}
	e := &orders.Approve{Roster: r.next.ID(), Witness: i, Signature: signature}
	switch err := r.checkApproval(e, func() { r.Approve(witness, signature, done) }); {
	case err == errWaiting:
		return
	case err == errForged:
		done(fmt.Errorf("%w: that is not %s's approval of the roster that is proposed", ErrInvalid, witness))
		return
	case err != nil:
		done(err)
		return
	}
	if r.TheftIsDeclared() {
		r.gatherApprovals(&orders.Orders{Approvals: []orders.Approve{*e}})
		if !r.Serving() {
			done(ErrNotSafe)
			return
		}
	}
	r.order(e, nil, done)
}

// tendProposal forgets a roster that is no longer proposed.
func (r *Replica) tendProposal() {
	if p := r.orders().Proposal; r.next != nil && (p == nil || p.Roster != r.next.ID()) {
		r.tendRosters()
	}
}

// tendRosters follows the proposal, so that new witnesses can connect and catch up.
func (r *Replica) tendRosters() {
	p, next := r.orders().Proposal, r.next
	if p == nil || p.From != r.head.Roster.ID() || next != nil && next.ID() != p.Roster {
		next = nil
	}
	if p == nil || r.peeked != nil && r.peeked.ID() != p.Roster {
		r.peeked = nil
	}
	if p != nil && next == nil && p.From == r.head.Roster.ID() && p.Roster != r.rejected {
		if file := r.blobs.get(p.File); file != nil {
			if r.peeked == nil {
				r.peeked, _ = cosign.PeekRoster(file) // the vetter reports the error
			}
			var err error
			if next, err = r.vetter.Vet(r.head.Roster, file, choresEvery, r.env.Clock); err != nil {
				r.env.Log.Error("the proposed roster is invalid", "error", err)
				r.rejected = p.Roster
			}
		}
	}
	expired := r.retired != nil && r.now.Sub(r.retiredAt) > core.Retirement
	if expired {
		r.retired = nil
	}
	if next != r.next || expired {
		r.next, r.nextReady, r.muster, r.guarding = next, margin{}, directory.Muster{}, guarding{}
		r.difference = difference{}
		r.admit()
	}
	r.tendHeirsNeed()
	if r.fileIsLost = p != nil && r.led() && r.isLost(p.File, prunedAfter); r.fileIsLost {
		r.logProblem(lostFile)
	}
	if r.leading == nil {
		r.muster = directory.Muster{}
	} else if r.next != nil && r.approved() {
		r.nextIsReady()
	} else if r.next != nil {
		r.directory.RanTogether(&r.muster, r.next)
	}
}

// seekLater asks a witness of the later roster for the log. After a loss of disks, all
// those that this replica's own roster lists may be gone.
func (r *Replica) seekLater() {
	if later := core.Awaited(r.config.Later, r.head.Roster); later != nil {
		if p := core.Witness(later, r.env.Rand.IntN(len(later.Witnesses))); r.directory.AddressOf(p) != "" {
			// A distant head leads to the handovers, also if nobody has the next statement any more.
			r.catchup.Hint(max(r.head.Number+1, r.directory.Find(p).Head()), p)
		}
	}
}

func (r *Replica) admit() {
	later := core.Awaited(r.config.Later, r.head.Roster)
	r.directory.SetRoster(r.head.Roster, cmp.Or(later, r.next))
	r.root.FollowRoster()
	r.env.Net.Admit(slices.DeleteFunc([]*cosign.Roster{later, r.head.Roster, r.next, r.retired}, func(o *cosign.Roster) bool { return o == nil })...)
}

// handedOver is called when the ledger has passed from old to another roster. It syncs that, or after
// a power cut the replica would wait for the witnesses of old, which may have been stopped.
func (r *Replica) handedOver(old *cosign.Roster, certificate []byte) {
	r.syncLedger()
	r.env.Log.Info("the roster has changed", "generation", r.head.Roster.Generation, "number", r.head.Number)
	r.rosters = rosters{retired: old, retiredAt: r.now}
	r.noteOrders()
	defer r.dropApprovalChecks()
	if r.admit(); r.leading != nil {
		r.root.Announce(r.head.Number, certificate) // to the newcomers too
	}
}

func (r *Replica) approved() bool {
	p := r.orders().Proposal
	return p != nil && p.Roster == r.next.ID() && r.orders().Approvers() >= r.head.Roster.Threshold
}

// approvedNext returns the proposed roster if it has its approvals, or nil.
func (r *Replica) approvedNext() *cosign.Roster {
	if r.next == nil || !r.approved() {
		return nil
	}
	return r.next
}

// A difference is what package rosterdiff makes, with its digest.
type difference struct {
	cosign.Digest
	data []byte
}

// offeredRoster returns what the witnesses in office are sent of the next roster, which there must be:
// its difference from the present one, unless that saves little or they may not understand it.
func (r *Replica) offeredRoster() (cosign.Digest, []byte) {
	d, file := &r.difference, r.orders().Proposal.File
	if d.data == nil {
		d.data = rosterdiff.Make(r.head.Roster.Bytes(), r.next.Bytes())
		d.Digest = cosign.DigestOf(d.data)
	}
	if r.version.InUse() < rosterdiff.FirstVersion || d.Size > file.Size/2 {
		return file, r.blobs.get(file)
	}
	return d.Digest, d.data
}

// nextIsKept reports whether enough witnesses in office have stored the next roster, and checked its keys.
func (r *Replica) nextIsKept() bool {
	offered, _ := r.offeredRoster()
	return r.sender().Kept(offered)
}

func (r *Replica) nextIsReady() bool {
	enough := r.nextReady.ready(r.now, r.directory.Ready(r.next), r.next.Threshold, (r.next.Threshold+len(r.next.Witnesses)+1)/2)
	return r.directory.RanTogether(&r.muster, r.next) && enough
}

// readyHandover returns the handover and its batch if it can be issued without a
// gap. There is no way back from it, so every replica must have the key that it names, and that must sign.
func (r *Replica) readyHandover() (*cosign.Handover, []byte) {
	if r.head.Number == 0 {
		return nil, nil // a statement has one batch, and the first one's is the zone
	}
	if r.next == nil || !r.approved() || !r.nextIsKept() || !r.nextIsReady() || r.keyFor(r.next) == nil {
		return nil, nil
	}
	if !r.historyMayChangeHands() {
		return nil, nil
	}
	if r.next.Authority != r.head.Roster.Authority && !r.allHaveNextKey() {
		return nil, nil
	}
	if !r.ordersInherited() {
		r.holdOrdersBack()
		return nil, nil
	}
	if h := r.approvals(); h != nil {
		return h, r.next.Bytes()
	}
	return nil, nil
}

// approvals adds up those of the proposed roster. It returns nil if that fails.
func (r *Replica) approvals() *cosign.Handover {
	o := r.sum(r.orders())
	if len(o.Approvals) > 0 {
		return nil
	}
	h := o.Summed
	h.Approvals.Signers = cosign.NewSet(len(r.head.Roster.Witnesses))
	copy(h.Approvals.Signers, o.Summed.Approvals.Signers)
	return &h
}

// sum returns o with its approvals added up, unless that fails. Each signature is added only once, since a thousand would hold up a tick.
func (r *Replica) sum(o *orders.Orders) *orders.Orders {
	if o.Proposal == nil {
		return o
	}
	if r.summed != nil && r.summed.Proposal.Nonce == o.Proposal.Nonce {
		o = o.WithSum(r.summed.Summed)
	}
	o, err := o.Sum(r.env.Crypto.Add)
	if r.summed = o; err != nil {
		r.complain("cannot add the approvals", "error", err)
	}
	return o
}

// allHaveNextKey reports whether every replica is in touch, and signs with the next roster's key. That one
// is able says so only once it has read the proposal.
func (r *Replica) allHaveNextKey() bool {
	have := slices.DeleteFunc(r.inTouch(), func(n peers.Neighbour) bool { return !n.Able || n.Proposal != r.orders().Proposal.Nonce })
	return len(have) >= len(r.others) && r.keyFor(r.next).signs()
}
