// Package witness is the deterministic machine of one witness: it checks each
// statement that the authority proposes against its own copy of the log, and
// signs those that pass.
//
// What it may sign is decided in two short files, rules.go and startrules.go. The
// rest exists to give those rules the facts, and to act on their verdict:
//
//   - package candidates holds the stamped statements past the certified head, in
//     whatever order they arrived, and applies each to its parent;
//   - sign.go puts requests to the rules, and is the only way to a signature;
//   - record.go remembers on disk what was signed;
//   - package acceptor keeps drafts and orders for the authority's leaders, and answers their claims;
//   - package payload puts a statement's changes together, and stores and prepares a batch ahead of its statement;
//   - room.go finds a payload wherever the witness holds it;
//   - package certificates moves the head when a certificate comes, and head.go has the rest follow;
//   - handover.go goes from one roster to the next;
//   - startup.go and package sample ask peers what an old disk may have forgotten;
//   - package rollcall gets a threshold's addresses, and package gossip uses them to bring two views together;
//   - trust.go and owner.go find out whether its files are the newest of its key and its log;
//   - incarnation.go and the packages announce and notices have peers remember which of a key's records is the latest;
//   - mirror.go keeps the record a second time, where a restore does not reach;
//   - olddisk.go looks in certificates for proof that the disk is old;
//   - package evidence keeps the proof against a cheating authority;
//   - health.go notes which writes fail, and tries them again;
//   - chores.go does all that is not urgent.
//
// Relaying, moving changes and catching up are left to the packages tree, stream, fetch and catchup, which the machine embeds.
package witness

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/catchup"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/stream"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/acceptor"
	"halden.example/halden/internal/protocol/witness/announce"
	"halden.example/halden/internal/protocol/witness/candidates"
	"halden.example/halden/internal/protocol/witness/certificates"
	"halden.example/halden/internal/protocol/witness/evidence"
	"halden.example/halden/internal/protocol/witness/gossip"
	"halden.example/halden/internal/protocol/witness/notices"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/protocol/witness/rollcall"
	"halden.example/halden/internal/protocol/witness/sample"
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

// DraftsRoom is the [Config.DraftsRoom] of a real disk: ten seconds of 300 changes a second.
const DraftsRoom = 1 << 20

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

	ledger *ledger.Ledger // the published log
	record *record        // what it has signed; never behind a piece that has left

	// Its parts, of which none sees the witness.
	acceptor     *acceptor.Acceptor  // what it holds for the authority's leaders
	candidates   *candidates.Pool    // the stamped statements past head
	certificates *certificates.Log   // those that are verified, also past head
	gatherer     *payload.Gatherer   // completes the payloads of candidates and drafts
	batches      *payload.Batches    // the batches that votes and drafts name, and a few spare
	downloads    *payload.Downloads  // of what no certificate names
	sampler      *sample.Sampler     // asks peers what it may have signed
	rollCalls    *rollcall.Caller    // of roster, and of one that has been offered
	announcer    *announce.Announcer // of its incarnation
	notices      *notices.Store      // of its peers' incarnations
	gossip       *gossip.Gossiper    // compares heads and evidence with other witnesses
	evidence     *evidence.Collector // against the authority

	head      *ledger.Tip    // the ledger's, when the witness last looked
	roster    *cosign.Roster // that signs the statement after head
	signer    core.Signer    // nil unless that roster lists this witness
	retired   *cosign.Roster // the roster before, while it may still connect
	retiresAt time.Time      // when retired is shut out; zero until the new roster has published

	lastStamp   cosign.Stamp // of the last statement signed, or found valid
	gap         gap          // paces fillGap
	settleAt    int          // the size of the record at which its votes are dropped
	settleAfter time.Time    // and not before this

	started    time.Time         // by the steady clock
	forgotBy   time.Duration     // how long after that it found its disk to be old, or 0
	unownedKey *cosign.PublicKey // see [Witness.reviewNextKey]; or nil
	firstHead  uint64            // the head that was on disk
	reported   reports           // by the sample, at numbers past head

	chores   chores         // when it does what is not urgent
	budget   *budget.Budget // what each peer may still ask
	answers  *budget.Share  // bytes of the answers to [wire.AskPending]
	health   *diskHealth    // which writes have failed
	counters counters       // for the status and the log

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
	w.counters.refusals = map[Refusal]uint64{}
	env.Crypto = signersReader{env.Crypto, w}
	w.env = env
	w.health = &diskHealth{env: &w.env, config: &w.config}
	if err := w.open(); err != nil {
		w.Close()
		return nil, err
	}
	w.firstHead = w.head.Number
	w.highest.Store(w.record.reach())
	w.planSettling()

	noting := env
	noting.Net = w.sampler.Overhear(env.Net)
	w.directory = directory.NewClient(noting, directory.Config{
		Roster: w.head.Roster, Replicas: config.Replicas, Address: config.Address,
		TransportKey: config.TransportKey, NextTransportKey: config.NextTransportKey,
	})
	w.sampler.SetDirectory(w.directory)
	w.rollCalls = rollcall.New(env, rollcall.Config{
		Directory: w.directory, Retry: sample.Retry, Suffices: rollCallSuffices, DrawSize: drawSize,
		InSample: func(p core.Peer) bool { return w.sampler.Present().Member(p) != nil },
	})
	w.gossip = gossip.New(env, gossip.Config{
		Directory: w.directory, RollCalls: w.rollCalls, Evidence: w.evidence, Budget: w.budget,
		Votes: w.candidates.VotedStamps, RootAt: w.certificates.RootAt, SendCertificate: w.certificates.Send,
		View: func() gossip.View {
			return gossip.View{Head: w.head, Published: w.certificates.Published(), LastStamp: w.lastStamp}
		},
		Sample: func(i int) (core.Peer, bool) {
			m := w.sampler.Present().Members()[i]
			return m.Peer, m.Answered
		},
	})
	w.announcer = w.newAnnouncer()
	w.member = tree.NewMember(env, w.directory)
	w.stream = stream.NewReceiver(env, stream.ReceiverConfig{
		Budget: w.budget, Locate: w.directory.Locate, Seek: w.directory.Seek, Known: w.directory.Known, Limit: w.limit,
		Keep: func(d cosign.Digest, leader core.Peer) (held, kept bool) { return w.gatherer.KeepOffered(d, leader) },
	})
	w.answers = budget.NewShare(pendingRate, 3*time.Second)
	w.fetcher = fetch.New(env, fetch.Config{Find: w.find, Ledger: w.ledger, FS: config.FS})
	w.downloads = payload.NewDownloads(env.Clock, w.fetcher, w.limit)
	w.gatherer = payload.NewGatherer(env, payload.GathererConfig{
		Stream: w.stream, Fetcher: w.fetcher, Batches: w.batches, Downloads: w.downloads, Budget: w.budget,
		Near: w.near, HasRoom: w.candidates.RoomToHold, Offered: w.rollCalls.Expect,
		Lodged: func(d cosign.Digest) []byte { return w.acceptor.Drafts().Changes(d) },
	})
	err := w.acceptor.Start(acceptor.Config{
		Ledger: w.ledger, Directory: w.directory, Fetcher: w.fetcher, Gatherer: w.gatherer, Budget: w.budget, Answers: w.answers,
		DraftsRoom: config.DraftsRoom, SittingOut: w.record.SittingOut,
		Vote: w.record.stampAt, Changes: w.pendingChanges, SendCertificate: w.certificates.Send, Kept: w.candidates.Rehearse,
		Standing: func() acceptor.Standing {
			return acceptor.Standing{Head: w.head.Number, Listed: w.signer != nil, InDoubt: w.record.inDoubt(), Unannounced: w.record.owner.Unannounced}
		},
		Stamped: func(after uint64) []wire.Proposal { return enclosing(w.candidates.PendingAfter(after, true), false) },
		Hint:    func(number uint64, from core.Peer) { w.catchup.Hint(number, from) },
	}, w.started)
	if err != nil {
		w.Close()
		return nil, err
	}
	w.record.restoreChanges(w.acceptor.Drafts())
	w.catchup = catchup.New(env, catchup.Config{
		Ledger: w.ledger, Fetcher: w.fetcher, Replicas: config.Replicas, Far: config.Far,
		Near: w.sources, Locate: w.directory.Locate, Known: w.sampler.Known, Trip: w.directory.RoundTrip, Prepare: w.batches.Take,
		Visit: w.directory.Visit, CanVisit: w.directory.CanVisit,
	})
	w.candidates.Start(candidates.Config{
		Ledger: w.ledger, Evidence: w.evidence, Gatherer: w.gatherer, Behind: w.catchup.Behind, Examined: w.noteExamined,
		Vote: w.record.stampAt, Votes: func() int { return len(w.record.votes) },
		Refuse: func(held string, s *cosign.Stamp) { w.refuse(Refusal(held), s) },
	})
	w.certificates.Start(certificates.Config{
		Candidates: w.candidates, Evidence: w.evidence, Catchup: w.catchup, Budget: w.budget,
		Arrived: w.review, Awaited: w.reviewSitOut, Moved: w.followHead, Complain: w.health.complain,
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
	if c := w.certificates.OfHead(); c != nil {
		w.checkMemory(c) // the record may be older than the ledger
	}
	w.readSeats(w.head.Number - min(w.head.Number, rereadAtStart))
	w.reviewSitOut()
	w.health.checkAuditRoom(w.signer == nil)
	for _, v := range w.record.votes {
		if v.Stamp.Number > w.head.Number {
			w.candidates.Admit("", &wire.Proposal{Stamp: v.Stamp, Statement: v.Statement, Changes: v.Changes})
		} else {
			w.evidence.JudgePassed(&v.Stamp)
		}
	}
	for _, e := range w.record.conflicts {
		w.evidence.Keep(e)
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
	tuning.Rand = w.env.Rand
	tuning.Log = w.env.Log
	tuning.Work = w.env.Work
	// Enough for a peer to jump to. On a busy log, more would be most of the heap.
	tuning.Recent = cmp.Or(tuning.Recent, cosign.Window*3/2)
	w.ledger, err = ledger.Open(fsys, w.config.Roster, tuning)
	if err != nil {
		return err
	}
	w.head = w.ledger.Head()
	w.certificates = certificates.New(w.env, w.ledger)
	w.candidates = candidates.New(w.env, w.head)
	if err := w.openTrusted(); err != nil {
		return err
	}
	files, err := fsys.List()
	if err != nil {
		return err
	}
	w.batches = payload.OpenBatches(w.env, payload.Config{
		FS: fsys, Needed: w.needsBatch, Awaited: w.awaits, NewestTip: w.candidates.NewestTip, Complain: w.health.complain,
	}, files, w.started)
	w.sampler = sample.Open(w.env, sample.Config{FS: fsys, Rules: sampleRules, Started: w.started, Ask: w.askPending})
	watched := &disk.Watched{FS: fsys}
	failure := watched.Watch()
	w.evidence, err = evidence.Open(w.env, evidence.Config{
		FS: watched, Mirror: w.config.Mirror, Ledger: w.ledger, Budget: w.budget, MaxSuspects: 2 * candidates.Max,
		RootAt: w.certificates.RootAt, RosterAt: w.certificates.RosterAt, Candidates: w.candidates.StampsAt, Vote: w.record.stampAt, Want: w.Want,
		Audience: func() []core.Peer { return slices.Concat(w.gossip.Peers(), w.directory.Replicas()) },
	}, w.head, files)
	if err != nil {
		return err
	}
	w.notices, err = notices.Open(w.env, notices.Config{
		FS: fsys, Mirror: w.config.Mirror, Signed: w.signedRequests, Answer: w.answerAskPending, Complain: w.health.complain,
	})
	if err != nil {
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
	if w.acceptor != nil {
		errs = append(errs, w.acceptor.Close())
	}
	return errors.Join(errs...)
}

// Receive implements [core.Machine].
func (w *Witness) Receive(from core.Peer, m wire.Message) {
	if !w.budget.Admit(from, m) {
		return
	}
	w.sampler.Hear(from)
	if addresses, ok := m.(*wire.Addresses); ok && w.directory.Receive(from, m) {
		w.rollCalls.ReceiveAddresses(addresses)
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
	case *wire.Published:
		w.certificates.Receive(from, m)
	case *wire.AskPending:
		w.receiveAskPending(from, m)
	case *wire.Pending:
		w.receivePending(from, m)
	case *wire.Counted:
		w.counters.counted, w.counters.countedAt = m, w.env.Clock.Now()
	case *wire.BookPage:
		w.rollCalls.ReceiveBookPage(from, m)
	case *wire.Listed:
		w.rollCalls.ReceiveListed(from, m)
	case *wire.Gossip:
		w.gossip.Receive(from, m)
	case *wire.Evidence:
		w.evidence.Receive(from, m)
	case *wire.EvidenceAgainstLater:
		w.evidence.Receive(from, &m.Evidence)
	default:
		w.acceptor.Receive(from, m)
	}
	// A claim about an old number needs that number's roster before even its signature can be checked.
	if w.ledger.RosterLoads() != loads {
		w.budget.Fine(from, budget.OldNews)
	}
}

// Wake implements [core.Machine].
func (w *Witness) Wake() time.Time {
	now := w.env.Clock.Now()
	if w.batches.Collect() {
		w.stream.Confirm()
		w.review() // before catching up fetches what a candidate already has
	}
	w.fetcher.Wake()
	w.catchup.Wake()
	w.followHead()
	w.acceptor.KeepDrafts(now) // first, so that a vote can leave its changes in the draft
	w.review()
	w.certificates.AnswerHolds()
	w.acceptor.Tend(now)
	next := w.announcer.TendSeat(now) // first, since it may ask the sample anew
	next = core.Earliest(next, w.fillGap(now), w.sampler.Wake(now), w.rollCalls.Wake(now), w.doChores(now), w.gatherer.Wake(), w.acceptor.Wake(now))
	next = core.Earliest(next, w.announcer.Wake(now), w.notices.Wake(now))
	w.updateServing()
	w.reviewDoubt()
	// A newcomer needs no sample if it has followed the log up to its own listing, since no claim has counted it before.
	w.acceptor.Vet(w.sampled() || w.signer == nil && w.serving.Load())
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
func (w *Witness) Evidence() []*cosign.Evidence { return w.evidence.All() }

// MayHaveSigned reports whether the witness has signed that number or a later
// one, and so should ask others before it says that there is no such
// certificate. It is safe for concurrent use.
func (w *Witness) MayHaveSigned(number uint64) bool { return number <= w.highest.Load() }

// Want asks others for a certificate, or a statement, that the ledger lacks.
func (w *Witness) Want(number uint64) { w.catchup.Want(number) }
