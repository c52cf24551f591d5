// Package acceptor is all that a witness holds for the authority's leaders: their drafts, their orders, and its promise
// to one ballot. It tells the next leader of all three. No signing rule looks at any of that.
//
// An [Acceptor] has either all that it ever said that it keeps, or is forgetful, and then waits for a leader to readmit it.
//
//   - promise.go says whose ballots it takes, and answers their claims;
//   - lodge.go and drafts.go keep statements for a leader that has yet to stamp them;
//   - pins.go lets a vote leave its changes in a draft;
//   - fence.go shuts out a thief of the authority's key;
//   - couriers.go passes drafts and claims to witnesses that the leader cannot reach;
//   - deposits.go serves a leader of release 0.7.1;
//   - files.go finds out whether anything is lost, and takes all along in a move.
//
// The orders are kept by package escrow.
package acceptor

import (
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/deposit"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// Config is what an [Acceptor] needs of its witness.
type Config struct {
	Ledger    *ledger.Ledger
	Directory *directory.Client
	Fetcher   *fetch.Fetcher
	Gatherer  *payload.Gatherer
	Budget    *budget.Budget
	Answers   *budget.Share // bytes of the answers to other witnesses

	DraftsRoom int  // bytes that each of the drafts' two files takes from the start
	SittingOut bool // the signing record has been lost, and so may the rest

	Standing func() Standing
	Vote     func(number uint64) *cosign.Stamp  // of what the witness has signed there, or nil
	Stamped  func(after uint64) []wire.Proposal // the valid statements past a number, as a claim is told of them
	Changes  func(cosign.Digest) []byte         // if a statement past the head has them

	Hint            func(number uint64, from core.Peer) // has the witness catch up
	SendCertificate func(to core.Peer, number uint64)
	Kept            func(*wire.Draft, *cosign.Statement) // is told of each draft that is on disk
}

// Standing is where the witness stands, in the log and with its peers.
type Standing struct {
	Head        uint64
	Listed      bool // the roster in office has its key
	InDoubt     bool // it has yet to learn if its files are the newest
	Unannounced bool // too few peers know of its incarnation
}

// An Acceptor is a deterministic part of a [core.Machine].
type Acceptor struct {
	env      core.Env
	folder   disk.Mirrored
	complain func(error) // takes the outcome of each write
	config   Config
	roster   *cosign.Roster // in office

	promise  *promiseStore
	drafts   *Drafts       // nil before the start
	orders   *escrow.Store // the same
	deposits *deposit.Box  // nil until a leader of version 7 has asked for it
	fences   fences

	lodgings     []*lodging     // at most a window, oldest first
	tagKey       wire.TagKey    // for its answers to those by way of a relay
	courierTasks []*courierTask // at most [maxCourierTasks], oldest first
}

// Open reads only the promise. So a loss can be on disk before the witness writes anything that would hide it.
func Open(env core.Env, folder disk.Mirrored, complain func(error)) (*Acceptor, error) {
	promise, err := openPromise(folder)
	if err != nil {
		return nil, err
	}
	return &Acceptor{env: env, folder: folder, complain: complain, promise: promise}, nil
}

// Start reads the drafts and the orders, and holds them against the promise. The acceptor then waits for [Acceptor.SetRoster].
func (a *Acceptor) Start(config Config, now time.Time) (err error) {
	core.Assert(a.drafts == nil, "an acceptor starts once")
	a.config = config
	var lostDrafts, lostOrders bool
	a.drafts, lostDrafts, err = openDrafts(a.folder, config.Ledger, now)
	if err != nil {
		return err
	}
	a.drafts.log.SetAside(config.DraftsRoom)
	a.orders, lostOrders, err = escrow.OpenStore(a.env, a.folder, config.Fetcher)
	if err != nil {
		return err
	}
	p := &a.promise.promiseRecord
	unpromised := func(b wire.Ballot) bool { return !b.IsOld() && b.Above(p.Promised) }
	lostPromise := unpromised(a.orders.Saved().Ballot) || slices.ContainsFunc(a.drafts.kept, func(d *draft) bool { return unpromised(d.Ballot) })
	missing := p.hasDrafts && !a.drafts.written || p.hasOrders && a.orders.Held() == nil
	if lostDrafts || lostOrders || lostPromise || missing || p.forgetful || config.SittingOut {
		a.Forget()
	}
	return nil
}

// Close closes the files that are open.
func (a *Acceptor) Close() error {
	var errs []error
	if a.drafts != nil {
		errs = append(errs, a.drafts.log.Close())
	}
	errs = append(errs, a.promise.log.Close())
	if a.orders != nil {
		errs = append(errs, a.orders.Close())
	}
	return errors.Join(errs...)
}

// JoinMirror is for an acceptor that has started apart from its mirror, and so is forgetful. The mirror learns that first.
func (a *Acceptor) JoinMirror() error {
	if !a.folder.Apart {
		return nil
	}
	if err := a.promise.save(a.promise.promiseRecord); err != nil {
		return err
	}
	if err := a.folder.Join(a.promise.log, promiseSize); err != nil {
		return err
	}
	abridging := a.folder
	abridging.Abridge = abridgeDraft
	err := errors.Join(abridging.Join(a.drafts.log, draftsSize), a.orders.JoinMirror(a.folder))
	a.folder.Apart = err != nil
	return err
}

// SetRoster is for a roster that has taken office.
func (a *Acceptor) SetRoster(roster *cosign.Roster) {
	a.roster = roster
	a.fences = fences{}
}

// Receive takes the messages that are for an acceptor, and ignores others.
func (a *Acceptor) Receive(from core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Lodge:
		a.receiveLodge(from, m)
	case *wire.RelayDraft:
		a.receiveLodge(from, &m.Lodge)
	case *wire.PassOn:
		a.beginCourierTask(from, &m.Lodge, m.Tag(), m.To)
	case *wire.Kept:
		a.passBack(from, m, m.Keeper, m.Tag)
	case *wire.PassClaim:
		a.receivePassClaim(from, m)
	case *wire.Pledged:
		a.passBack(from, m, m.Witness, m.Nonce)
	case *wire.Claim:
		a.receiveClaim(from, m)
	case *wire.Deposit:
		a.receiveDeposit(from, m)
	case *wire.Search:
		a.receiveSearch(from, m)
	case *wire.Guard:
		a.receiveFence(from, m)
	case *wire.AskAdmits:
		a.receiveAskAdmits(from, m)
	case *wire.Escrow:
		a.receiveEscrow(from, m)
	}
}

// Tend does what has no deadline. It comes after [Acceptor.KeepDrafts] and the witness's votes.
func (a *Acceptor) Tend(now time.Time) {
	if a.deposits != nil {
		a.complain(a.deposits.Wake())
	}
	a.complain(a.orders.Failure())
	a.tendCourierTasks(now)
}

// Wake does what is due, and returns when there will be more.
func (a *Acceptor) Wake(now time.Time) time.Time {
	next := core.Earliest(a.orders.Wake(), a.tendPromise(now), a.lodgingsDueAt(now))
	a.check()
	return next
}

func (a *Acceptor) check() {
	core.Assert(a.promise.forgetful || !a.promise.unsaved, "only a loss can be ahead of the promise on disk")
	core.Assert(len(a.lodgings) <= cosign.Window, "at most a window of drafts wait for their payloads")
	core.Assert(len(a.courierTasks) <= maxCourierTasks, "a courier has few tasks")
	core.Assert(len(a.fences.all) <= maxFences, "an acceptor has few fences")
}

// Drafts returns those that leaders have lodged.
func (a *Acceptor) Drafts() *Drafts { return a.drafts }

// Orders returns the authority's orders.
func (a *Acceptor) Orders() *escrow.Store { return a.orders }

// Warrant returns that of the ballot which is promised.
func (a *Acceptor) Warrant() wire.Warrant { return a.promise.warrant }

// IsForgetful reports whether a promise, a draft or orders may have been lost.
func (a *Acceptor) IsForgetful() bool { return a.promise.forgetful }

// LossIsUnsaved reports whether the acceptor is forgetful, and its disk may not say so yet.
func (a *Acceptor) LossIsUnsaved() bool { return a.promise.unsaved }

// Overwrite writes the promise anew, and leaves no drafts or orders on disk. It is for tests of the restore markers.
func (a *Acceptor) Overwrite() error {
	return errors.Join(a.promise.log.Rewrite(a.promise.records()...), a.drafts.rewrite(nil), a.orders.Clear())
}

func (a *Acceptor) head() uint64 { return a.config.Standing().Head }
