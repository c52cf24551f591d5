package authority

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/receipts"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/authority/succession"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
)

// quickClaim is how long the statement after a handover waits for the leader's claim, on ordinary paths. It usually takes a third of that.
const quickClaim = time.Second

// firstChangesAfterHandover is a version of the protocol: see [Replica.mayFollowWithChanges].
const firstChangesAfterHandover = 9

const lostFile = "no replica in touch has the file of the proposed roster, and no witness has given it: propose it again, or withdraw it"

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
	if err := r.knowsProposal(); err != nil || r.succession.Next == nil {
		return nil, nil, err
	}
	present := r.head.Roster
	h := &Handover{
		From: present.ID(), Roster: r.succession.Next.ID(), Generation: r.succession.Next.Generation, Approved: []string{}, Needed: present.Threshold,
		Ready: r.directory.Ready(r.succession.Next), ReadyNeeded: r.succession.Next.Threshold, Obstacles: r.obstacles(),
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
	return h, r.succession.Next, nil
}

// knowsProposal returns an error unless r.succession.Next is up to date.
func (r *Replica) knowsProposal() error {
	r.tendRosters()
	p := r.orders().Proposal
	if !r.Serving() && !r.TheftIsDeclared() || r.succession.Next == nil && p != nil && p.From == r.head.Roster.ID() {
		return inbox.ErrCatchingUp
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
		done(inbox.ErrCatchingUp)
	case next == nil:
		r.order(&orders.Withdraw{From: present.ID()}, nil, done)
	case next.ID() == present.ID():
		done(nil)
	case next.Origin != present.Origin || next.Generation != present.Generation+1:
		done(fmt.Errorf("%w: the next roster must be generation %d of %s", ErrInvalid, present.Generation+1, present.Origin))
	case !r.signer.Has(next):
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
		return inbox.ErrWaiting // a repeat, which succeeds once that is published
	case from != present.ID() || r.handingOver():
		return fmt.Errorf("%w: the handover has been issued, and cannot be taken back", ErrConflict)
	case next == cosign.Hash{} && r.orders().Proposal == nil && r.justHandedOver():
		return fmt.Errorf("%w: no roster is proposed: generation %d has just taken office, and that cannot be taken back", ErrConflict, present.Generation)
	}
	return nil
}

// justHandedOver reports whether the roster took office within the last [receipts.KeptStatements], and no other is known to have
// been proposed since. A withdrawal names no roster, so it was then meant for that one, and has come too late.
func (r *Replica) justHandedOver() bool {
	present := r.head.Roster
	number, err := r.ledger.Handover(present.Generation)
	return err == nil && number+receipts.KeptStatements > r.head.Number && r.orders().ProposedTo != present.ID()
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
	case r.succession.Next == nil:
		done(fmt.Errorf("%w: no roster is proposed", ErrConflict))
		return
	case !listed:
		done(fmt.Errorf("%w: %q is not a witness of the present roster", ErrInvalid, witness))
		return
	}
	e := &orders.Approve{Roster: r.succession.Next.ID(), Witness: i, Signature: signature}
	switch err := r.succession.CheckApproval(r.orders(), e, func() { r.Approve(witness, signature, done) }); {
	case err == inbox.ErrWaiting:
		return
	case err == succession.ErrForged:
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
	if p := r.orders().Proposal; r.succession.Next != nil && (p == nil || p.Roster != r.succession.Next.ID()) {
		r.tendRosters()
	}
}

// tendRosters follows the proposal, so that new witnesses can connect and catch up.
func (r *Replica) tendRosters() {
	p := r.orders().Proposal
	if r.succession.Follow(r.now, p) {
		r.fencing = fencing{}
		r.admit()
	}
	r.tendHistoryNeeded()
	r.fileIsLost = p != nil && r.led() && r.blobs.IsLost(p.File, receipts.PrunedAfter, len(r.others))
	if r.fileIsLost {
		r.logProblem(lostFile)
	}
	r.succession.WatchReadiness(r.now, r.orders(), r.leading != nil)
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

func (r *Replica) newSuccession() *succession.Succession {
	return succession.New(succession.Config{
		Env: r.env, FS: r.config.FS, Directory: r.directory, Blobs: r.blobs,
		InOffice: func() *cosign.Roster { return r.head.Roster }, Wake: r.again, Complain: r.complain,
	})
}

func (r *Replica) admit() {
	later := core.Awaited(r.config.Later, r.head.Roster)
	r.directory.SetRoster(r.head.Roster, cmp.Or(later, r.succession.Next))
	r.root.FollowRoster()
	r.env.Net.Admit(slices.DeleteFunc([]*cosign.Roster{later, r.head.Roster, r.succession.Next, r.succession.Retired}, func(o *cosign.Roster) bool { return o == nil })...)
}

// handedOver is called when the ledger has passed from old to another roster. It syncs that, or after
// a power cut the replica would wait for the witnesses of old, which may have been stopped.
func (r *Replica) handedOver(old *cosign.Roster, certificate []byte) {
	r.syncLedger()
	r.env.Log.Info("the roster has changed", "generation", r.head.Roster.Generation, "number", r.head.Number)
	r.succession.HandedOver(r.now, old)
	r.fencing = fencing{}
	r.fileIsLost = false
	r.historyNeeded = 0
	r.noteOrders()
	defer r.succession.DropChecks()
	r.admit()
	g := r.leading
	if g == nil {
		return
	}
	r.root.Announce(r.head.Number, certificate) // to the newcomers too
	if g.term.Roster == old && r.head.Number > g.term.Adopted && r.head.Number == g.term.Lodged {
		g.ownHandover = r.head.Number
	}
}

// mayWaive reports whether the leader is to stamp the statement after a handover without a lodging, beside its claim from the new roster.
//
// Only one leader ever may, and only an empty statement, which every other leader must therefore draft there too.
// It is the one that drafted and lodged the handover under one ballot, since every higher ballot adopts it.
// That one may also wait for its claim, and then draft changes as usual. It does, unless that could make the tick late.
func (r *Replica) mayWaive(tick int64) bool {
	isOwn := r.head.Number > 0 && r.top().Number == r.leading.ownHandover
	return isOwn && r.untilTick(tick) == 0 && (r.pathsAreSlow() || r.now.Sub(r.succession.RetiredAt) >= quickClaim)
}

// mayFollowWithChanges reports whether the statement after a handover need not be empty. An older
// release may waive for a handover that it has only drafted, beside the leader that lodged it first.
func (r *Replica) mayFollowWithChanges(handover uint64) bool {
	return handover == r.leading.ownHandover && r.version.InUse() >= firstChangesAfterHandover
}

// approvedNext returns the proposed roster if it has its approvals, or nil.
func (r *Replica) approvedNext() *cosign.Roster { return r.succession.Approved(r.orders()) }

// offeredRoster returns what the witnesses in office are sent of the next roster, which there must be.
func (r *Replica) offeredRoster() (cosign.Digest, []byte) {
	return r.succession.Offer(r.orders().Proposal.File, r.version.InUse())
}

// nextIsKept reports whether enough witnesses in office have stored the next roster, and checked its keys.
func (r *Replica) nextIsKept() bool {
	offered, _ := r.offeredRoster()
	return r.sender().Kept(offered)
}

// readyHandover returns the handover and its batch if it can be issued without a
// gap. There is no way back from it, so every replica must have the key that it names, and that must sign.
func (r *Replica) readyHandover() (*cosign.Handover, []byte) {
	if r.head.Number == 0 {
		return nil, nil // a statement has one batch, and the first one's is the zone
	}
	if r.approvedNext() == nil || !r.nextIsKept() || !r.succession.IsReady(r.now) || !r.signer.Has(r.succession.Next) {
		return nil, nil
	}
	if !r.historyMayChangeHands() {
		return nil, nil
	}
	if r.succession.Next.Authority != r.head.Roster.Authority && !r.allHaveNextKey() {
		return nil, nil
	}
	if !r.leading.orderBook.AreInherited() {
		r.leading.orderBook.HoldBack(r.now)
		return nil, nil
	}
	if h := r.succession.Handover(r.orders()); h != nil {
		return h, r.succession.Next.Bytes()
	}
	return nil, nil
}

// allHaveNextKey reports whether every replica is in touch, and signs with the next roster's key. That one
// is able says so only once it has read the proposal.
func (r *Replica) allHaveNextKey() bool {
	have := slices.DeleteFunc(r.inTouch(), func(n peers.Neighbour) bool { return !n.Able || n.Proposal != r.orders().Proposal.Nonce })
	return len(have) >= len(r.others) && r.signer.State(r.succession.Next) == signer.Sound
}
