// Package witness is the deterministic machine of one witness: it checks each
// statement that the authority proposes against its own copy of the log, and
// signs those that pass.
//
// What it may sign is decided in two short files, rules.go and startrules.go. The
// rest exists to give those rules the facts, and to act on their verdict:
//
//   - candidate.go holds the stamped statements past the certified head, in
//     whatever order they arrived, and applies each to its parent;
//   - sign.go puts requests to the rules, and is the only way to a signature;
//   - record.go and batches.go remember on disk what was signed;
//   - promise.go says which of the authority's leaders it serves, and answers their claims;
//   - lodge.go and drafts.go keep statements for a leader that has yet to stamp them;
//   - pins.go lets a vote leave its changes in a draft;
//   - keeper.go finds out whether any of that is lost, and takes it along in a move;
//   - payload.go puts a statement's changes together from what the stream has brought;
//   - prepare.go does the heavy work on a batch ahead of its statement;
//   - publish.go moves the head when a certificate comes;
//   - handover.go goes from one roster to the next;
//   - startup.go and sample.go ask peers what an old disk may have forgotten;
//   - rollcall.go and book.go get a threshold's addresses, and hearsay.go uses them to bring two views together;
//   - trust.go and owner.go find out whether its files are the newest of its key and its log;
//   - incarnation.go and notices.go have peers remember which of a key's records is the latest;
//   - seat.go and carried.go have the log do that, which also shortens a sit-out;
//   - mirror.go keeps the record a second time, where a restore does not reach;
//   - olddisk.go looks in certificates for proof that the disk is old;
//   - gossip.go, rivals.go and evidence.go find out a cheating authority, and keep the proof.
//
// Relaying, moving changes, catching up and keeping the authority's orders are left to the
// packages tree, stream, fetch, catchup and escrow, which the machine embeds.
package witness

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/catchup"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/deposit"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/stream"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// A Config says who a witness is. Its name is the Self of its [core.Env].
type Config struct {
	// Roster is the one that the operator pinned. The witness follows handovers
	// from there, and need not be a member until a later one.
	Roster *cosign.Roster
	// Later, if not nil, is a roster that may have taken office since. Its nodes
	// are admitted until the witness has caught up with it.
	Later *cosign.Roster
	FS    disk.FS // the data folder
	// Mirror, if not nil, is a folder of this witness's own that no restore of FS reaches. It
	// need not outlast a boot.
	//
	// What it gains, and when to have one, is at MirrorVariable in package config.
	Mirror disk.FS
	// MirrorWasMissing does in memory what [MirrorIsMissing] could not write. The witness signs once that is on disk.
	MirrorWasMissing bool

	Signer       core.Signer        // makes its pieces
	TransportKey ed25519.PrivateKey // the key by which other nodes know it
	// The next keys, if not nil, take over under the first roster that lists them.
	NextSigner       *cosign.SecretKey
	NextTransportKey ed25519.PrivateKey

	Replicas []core.Peer // those that it knows of at its start
	Address  string      // where others can reach this witness

	// Audit, if not nil, is told of every piece before it is made. If it fails,
	// the witness abstains.
	//
	// What it gains, and when to set it, is at Witness.AuditLog in package config.
	Audit func(AuditEntry) error
	// AuditRoom, if not nil, returns an error if Audit would fail for want of room. It is asked only while no roster lists the witness.
	AuditRoom func() error

	// InOffice, if not nil, is told of the roster of the ledger's head: at the start, and after each
	// handover. It must not block.
	InOffice func(*cosign.Roster)

	// DraftsRoom is the bytes that each of the drafts' two files takes from the start. With 0 they grow as
	// needed, which suits a disk in memory. On a real one a draft would wait for that: see journal/what-a-witness-writes.md.
	DraftsRoom int

	// Ledger and Far tune storage and catching up (see [catchup.Config]). The
	// zero values are good.
	Ledger ledger.Config
	Far    int
}

// An AuditEntry describes a piece that is about to leave the witness.
type AuditEntry struct {
	Number    uint64      // of the statement
	Time      int64       // of the stamp, in Unix milliseconds
	Statement cosign.Hash // its leaf hash
	Root      cosign.Hash // of the log
}

// String returns the release as a line of the audit log, without the newline.
func (r AuditEntry) String() string {
	return fmt.Sprintf("%d %d %s %s", r.Number, r.Time, r.Statement, r.Root)
}

// A Witness is a [core.Machine]. Only the methods that say so are safe for
// concurrent use.
type Witness struct {
	env    core.Env
	config Config

	directory *directory.Client // who is where
	member    *tree.Member      // its part in a round
	stream    *stream.Receiver  // takes changes ahead of their statement
	fetcher   *fetch.Fetcher    // moves blobs by digest
	catchup   *catchup.Catchup  // fills the ledger when it lacks statements
	escrow    *escrow.Keeper    // keeps the authority's orders for it

	ledger   *ledger.Ledger // the published log
	record   *record        // what it has signed; never behind a piece that has left
	promise  *promiseStore  // to the authority's leaders
	guards   guards         // against a thief of the key
	drafts   *draftStore    // what leaders have lodged with it
	batches  *batches       // the batches that those two name, and a few spare
	evidence *evidenceStore // against the authority
	suspects suspects       // what may yet become evidence
	deposits *deposit.Box   // nil until a leader of version 7 has asked for it

	head   *ledger.Tip    // the ledger's, when the witness last looked
	roster *cosign.Roster // that signs the statement after head
	signer core.Signer    // nil unless that roster lists this witness

	retired    *cosign.Roster   // the one before, while it may still connect
	retiresAt  time.Time        // when retired is shut out; zero until the new roster has published
	keyHolders []*cosign.Roster // one for each key that the authority has had; nil until evidence needs them
	vetter     ledger.Vetter    // of a roster that has been offered
	rebuilt    rebuiltRoster

	preparing *preparation   // in the background, or nil
	prepared  []*preparation // oldest first
	downloads []download     // oldest first; see [Witness.roomToFetch]
	answers   *budget.Share  // bytes of the answers to [wire.AskPending]

	pool       pool         // the stamped statements past head
	lodgings   []*lodging   // at most a window, oldest first
	tagKey     tagKey       // for its answers to those by way of a relay
	errands    []*errand    // at most [maxErrands], oldest first
	lastStamp  cosign.Stamp // of the last statement signed, or found valid
	eagerUntil time.Time    // missing payloads are fetched until then
	gap        gap          // paces fillGap

	published   uint64                // the number of the newest certificate verified; at least that of head
	early       []*cosign.Certificate // verified, but ahead of their statements; in order
	holds       []hold                // at most maxEarly, oldest first
	settleAt    int                   // the size of the record at which its votes are dropped
	settleAfter time.Time             // and not before this

	started    time.Time         // by the steady clock
	forgotBy   time.Duration     // how long after that it found its disk to be old, or 0
	unownedKey *cosign.PublicKey // see [Witness.reviewNextKey]; or nil
	firstHead  uint64            // the head that was on disk
	sample     *sample           // nil until a roster lists this witness
	nextRound  time.Time         // when the sample is next asked
	reported   reports           // by the sample, at numbers past head

	rollCall     *rollCall // of roster; nil unless that lists this witness
	nextRollCall *rollCall // of a roster that has been offered, or nil
	peerCache    peerCache // whom to ask if no replica answers

	seat         seat          // its request to the leader
	announcement *announcement // of its incarnation; nil unless one is under way
	announcedTo  uint64        // the generation of the last roster that was told, or of the one at the start
	notices      notices       // of its peers' incarnations

	lastSigned lastSigned      // what it can remind a starting peer of
	gossip     gossip          // compares heads and evidence with other witnesses
	hearsay    []*cosign.Stamp // genuine, of roster, past head, and shown only in gossip; one a number at most
	silence    silence         // since when nothing has come
	budget     *budget.Budget  // what each peer may still ask
	counters   counters        // for the status and the log

	serving  atomic.Bool   // see [Witness.Serving]
	stranded atomic.Bool   // see [Witness.Stranded]
	highest  atomic.Uint64 // see [Witness.MayHaveSigned]; never falls

	interval  atomic.Int64             // see [Witness.Interval]
	sureUntil atomic.Pointer[deadline] // see [Witness.Sure]; nil before the first news
}

// New opens a witness's data folder. If that has no signing record, or a damaged
// one, the witness will sit out.
func New(env core.Env, config Config) (*Witness, error) {
	w := &Witness{env: env, config: config, started: env.Clock.Now(), reported: reports{}, budget: budget.New(env.Clock)}
	w.counters.refusals, w.gossip.sharedWith = map[Refusal]uint64{}, map[core.Peer]int{}
	env.Crypto = signersReader{env.Crypto, w}
	w.env = env
	if err := w.open(); err != nil {
		w.Close()
		return nil, err
	}
	w.published, w.firstHead, w.announcedTo = w.head.Number, w.head.Number, w.head.Roster.Generation
	w.silence.movedAt, w.silence.peers = w.started, map[core.Peer]bool{}
	w.silence.heardAt.Store(new(w.started))
	w.highest.Store(w.record.reach())
	w.planSettling()

	noting := env
	noting.Net = addressNoter{env.Net, w}
	w.directory = directory.NewClient(noting, directory.Config{
		Roster: w.head.Roster, Replicas: config.Replicas, Address: config.Address,
		TransportKey: config.TransportKey, NextTransportKey: config.NextTransportKey,
	})
	w.member = tree.NewMember(env, w.directory)
	w.stream = stream.NewReceiver(env, stream.ReceiverConfig{
		Budget: w.budget, Locate: w.directory.Locate, Seek: w.directory.Seek, Known: w.directory.Known, Keep: w.keepOffered, Limit: w.limit,
	})
	w.answers = budget.NewShare(pendingRate, 3*time.Second)
	w.fetcher = fetch.New(env, fetch.Config{Find: w.find, Ledger: w.ledger, FS: config.FS})
	if err := w.openKeeper(); err != nil {
		w.Close()
		return nil, err
	}
	w.catchup = catchup.New(env, catchup.Config{
		Ledger: w.ledger, Fetcher: w.fetcher, Replicas: config.Replicas, Far: config.Far,
		Near: w.sources, Locate: w.directory.Locate, Known: w.known, Trip: w.directory.RoundTrip, Prepare: w.takeBatch,
		Visit: w.directory.Visit, CanVisit: w.directory.CanVisit,
	})
	// It signs nothing until the ledger is back where it once was, and its peers
	// may have lost that certificate too.
	w.catchup.Reach(w.record.Settled, "")
	if w.head.Number >= w.record.Settled { // so its votes follow the head
		w.catchup.Signed(w.record.highest)
	}
	if w.head.Number > 0 && w.head.Statement.Handover != nil {
		w.retired, _ = w.ledger.RosterAt(w.head.Number) // nil if the ledger began with this handover
	}
	w.switchRoster(w.head.Roster)
	if c, err := cosign.ParseCertificate(w.rosterAt(w.head.Number), w.ledger.Certificate()); err == nil {
		w.checkMemory(c) // the record may be older than the ledger
	}
	w.readSeats(w.head.Number - min(w.head.Number, rereadAtStart))
	w.reviewSitOut()
	w.checkAuditRoom()
	for _, v := range w.record.votes {
		if v.Stamp.Number > w.head.Number {
			w.admit("", &wire.Proposal{Stamp: v.Stamp, Statement: v.Statement, Changes: v.Changes})
		} else {
			w.judgePassed(&v.Stamp)
		}
	}
	for _, e := range w.record.conflicts {
		w.keepEvidence(e)
	}
	return w, nil
}

func (w *Witness) open() (err error) {
	fsys, name := w.config.FS, string(w.env.Self)
	// An unmarked folder is as good as a stored duty to sit out, so it is safe to
	// find out first whether this one belongs to someone else.
	if err := disk.Claim(fsys, w.config.Roster.Origin, "witness "+name); err != nil {
		return err
	}
	tuning := w.config.Ledger
	tuning.Rand, tuning.Log, tuning.Work = w.env.Rand, w.env.Log, w.env.Work
	// Enough for a peer to jump to. On a busy log, more would be most of the heap.
	tuning.Recent = cmp.Or(tuning.Recent, cosign.Window*3/2)
	if w.ledger, err = ledger.Open(fsys, w.config.Roster, tuning); err != nil {
		return err
	}
	w.head = w.ledger.Head()
	if err := w.openTrusted(); err != nil {
		return err
	}
	files, err := fsys.List()
	if err != nil {
		return err
	}
	w.batches = openBatches(fsys, w.env.Work, w.needsBatch, files, w.started)
	w.peerCache = readPeerCache(fsys)
	watched := &disk.Watched{FS: fsys}
	failure := watched.Watch()
	w.evidence = openEvidenceStore(watched, w.config.Mirror, files, w.accused, w.env.Log)
	if w.suspects.all, err = readRivals(fsys); err != nil {
		return err
	}
	if err := w.openNotices(); err != nil {
		return err
	}
	return failure()
}

// Close closes the witness's files.
func (w *Witness) Close() error {
	var errs []error
	if w.ledger != nil {
		errs = append(errs, w.ledger.Close())
	}
	if w.record != nil {
		errs = append(errs, w.record.close())
	}
	if w.drafts != nil {
		errs = append(errs, w.drafts.log.Close())
	}
	if w.promise != nil {
		errs = append(errs, w.promise.log.Close())
	}
	if w.escrow != nil {
		errs = append(errs, w.escrow.Close())
	}
	return errors.Join(errs...)
}

// Receive implements [core.Machine].
func (w *Witness) Receive(from core.Peer, m wire.Message) {
	if !w.budget.Admit(from, m) {
		return
	}
	w.hear(from)
	if addresses, ok := m.(*wire.Addresses); ok && w.directory.Receive(from, m) {
		w.receiveAddresses(addresses)
		return
	}
	if w.stream.Receive(from, m) || w.directory.Receive(from, m) || w.member.Receive(from, m) || w.fetcher.Receive(from, m) {
		return
	}
	if w.catchup.Receive(from, m) {
		w.followHead()
		return
	}
	loads := w.ledger.RosterLoads()
	switch m := m.(type) {
	case *wire.Proposal:
		w.receiveProposal(from, m)
	case *wire.Lodge:
		w.receiveLodge(from, m)
	case *wire.RelayDraft:
		w.receiveLodge(from, &m.Lodge)
	case *wire.PassOn:
		w.receivePassOn(from, m)
	case *wire.Kept:
		w.passBack(from, m, m.Keeper, m.Tag)
	case *wire.PassClaim:
		w.receivePassClaim(from, m)
	case *wire.Pledged:
		w.passBack(from, m, m.Witness, m.Nonce)
	case *wire.Published:
		w.receivePublished(from, m)
	case *wire.AskPending:
		w.receiveAskPending(from, m)
	case *wire.Pending:
		w.receivePending(from, m)
	case *wire.Claim:
		w.receiveClaim(from, m)
	case *wire.Deposit:
		w.receiveDeposit(from, m)
	case *wire.Search:
		w.receiveSearch(from, m)
	case *wire.Guard:
		w.receiveGuard(from, m)
	case *wire.AskAdmits:
		w.receiveAskAdmits(from, m)
	case *wire.Escrow:
		w.receiveEscrow(from, m)
	case *wire.Counted:
		w.counters.counted, w.counters.countedAt = m, w.env.Clock.Now()
	case *wire.BookPage:
		w.receiveBookPage(from, m)
	case *wire.Listed:
		w.receiveListed(from, m)
	case *wire.Gossip:
		w.receiveGossip(from, m)
	case *wire.Evidence:
		w.receiveEvidence(from, m)
	case *wire.EvidenceAgainstLater:
		w.receiveEvidence(from, &m.Evidence)
	}
	// A claim about an old number needs that number's roster before even its signature can be checked.
	if w.ledger.RosterLoads() != loads {
		w.budget.Fine(from, budget.OldNews)
	}
}

// Wake implements [core.Machine].
func (w *Witness) Wake() time.Time {
	now := w.env.Clock.Now()
	if w.collect() {
		w.stream.Confirm()
		w.review() // before catching up fetches what a candidate already has
	}
	w.fetcher.Wake()
	w.catchup.Wake()
	w.followHead()
	w.tendLodgings(now) // first, so that a vote can leave its changes in the draft
	w.review()
	w.answerHolds()
	w.tendDeposits()
	w.complain(w.escrow.Failure())
	w.tendErrands(now)
	next := w.tendSeat(now) // first, since it may ask the sample anew
	next = core.Earliest(next, w.fillGap(now), w.startUp(now), w.callRolls(now), w.doChores(now), w.vetter.Wake(), w.escrow.Wake(), w.tendPromise(now))
	next = core.Earliest(next, w.announce(now), w.saveNotices(now))
	w.updateServing()
	w.reviewDoubt()
	w.vetKeeper()
	w.reviewNextKey()
	w.updateReadiness()
	// The lines above may have given the parts new work, with new deadlines.
	next = core.Earliest(next, w.catchup.Wake(), w.stream.Wake(), w.fetcher.Wake(), w.member.Wake(), w.directory.Wake())
	if w.ledger.Head() != w.head {
		w.followHead() // a message may come before the next call
		return now
	}
	return next
}

// Ledger returns the published log. It is safe for concurrent use.
func (w *Witness) Ledger() *ledger.Ledger { return w.ledger }

// Serving reports whether the witness has caught up, and so may answer clients.
// It is safe for concurrent use.
func (w *Witness) Serving() bool { return w.serving.Load() }

// Stranded reports whether the witness has run for 10 s and is not serving. One that has left the
// roster stays so, since no node listens to it any more. It is safe for concurrent use.
func (w *Witness) Stranded() bool { return w.stranded.Load() }

// Interval returns the time between statements, as the replicas have told the witness. It is safe for concurrent use.
func (w *Witness) Interval() time.Duration { return time.Duration(w.interval.Load()) }

// Evidence returns what the witness holds against the authority. It is safe for
// concurrent use.
func (w *Witness) Evidence() []*cosign.Evidence { return w.evidence.all() }

// MayHaveSigned reports whether the witness has signed that number or a later
// one, and so should ask others before it says that there is no such
// certificate. It is safe for concurrent use.
func (w *Witness) MayHaveSigned(number uint64) bool { return number <= w.highest.Load() }

// Want asks others for a certificate, or a statement, that the ledger lacks.
func (w *Witness) Want(number uint64) { w.catchup.Want(number) }
