// Package authority is one replica of the authority: it takes changes, issues a
// statement at every tick, has the witnesses sign it, and publishes it.
//
// Package paxos has the rules by which one replica leads. A replica is in one of three states, and a leader may claim beside leading:
//
//	standby.go    it follows the leader's plans, which package standby keeps, and journal.go reads back at the start
//	candidacy.go  it stands when package election says so, to which fitness.go says how well it could lead
//	claiming.go   it finds out what earlier leaders have done, and package canvass asks for it; unheld.go is for certificates that only a witness has shown
//	leader.go     it leads until package election says otherwise, to which headway.go says what is overdue, and package followers keeps the standbys in step
//
// A change waits in an open request, in the present leader's queue, or in a draft. The queue ends with its leader, and the only yes is a receipt:
//
//	submit.go     any replica has package inbox take it to the leader, or say to wait; package blobs moves a large one, and knows who has it
//	admission.go  the leader's gate takes it while package senders finds its request open, or refusals.go remembers why not; reservation.go gets a whole zone in
//	date.go       the gate waits while the date is in doubt
//	ahead.go      it is sent to the witnesses, at the pace of allowance.go, unless riders.go finds room beside its statement
//	issue.go      it is drafted and lodged; early.go makes time for that before the tick, and answertime.go notes how long it takes
//	publish.go    the statement is stamped and signed, package holders has its certificate stored, and release.go says when that is served
//	chain.go      every replica puts that in its ledger, and package receipts remembers the change's key
//
// The life of an order:
//
//	order.go      any replica takes it to the leader: tokens.go, replicas.go, serial.go and handover.go have the kinds
//	orderbook.go  the leader carries it out, and package orderbook has the witnesses keep the result
//	verdicts.go   it is confirmed once they do
//	theft.go      resets the orders once the operator has declared the key stolen, and fence.go shuts the thief out
//
// serving.go says when a replica may answer clients, head.go when it may call its head the newest, and package access which other replicas it hears. history.go and
// keephistory.go see that the log's history stays. Package full keeps the full certificates.
//
// A [Replica] is deterministic: see [core.Machine].
package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/access"
	"halden.example/halden/internal/protocol/authority/blobs"
	"halden.example/halden/internal/protocol/authority/election"
	"halden.example/halden/internal/protocol/authority/evidence"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/journal"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/receipts"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/authority/standby"
	"halden.example/halden/internal/protocol/authority/succession"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/authority/underway"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/catchup"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/stream"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// Config is what a replica needs.
type Config struct {
	Roster *cosign.Roster // the first, which the operator pinned
	// Later, if not nil, is a roster that has taken office since. Its nodes are
	// admitted until the replica has caught up with it.
	Later *cosign.Roster
	FS    disk.FS                // the data folder
	Key   cosign.AuthoritySigner // the one that the roster in office names
	// Mirror, if not nil, is a folder that outlasts the process. It takes the evidence that FS refuses.
	Mirror disk.FS
	// NextKey, if not nil, is the key that a coming roster names.
	NextKey cosign.AuthoritySigner
	// Theft, if not nil, is the operator's word that Key is stolen, and that this roster is to take office. It names NextKey. See theft.go.
	Theft *cosign.Roster
	// Replicas lists them all, this one too. Once the log has begun, the list among its orders counts instead.
	Replicas []core.Peer
	Interval time.Duration // between ticks; at least 1 ms

	// Policy is what the gate refuses beyond what the witnesses would. The leader's counts.
	Policy gate.Policy
	// Check is for the simulator: see [gate.Watch].
	Check gate.Checker
	// Limit, unless it is 0, is what this replica raises the log's limit to when it leads.
	Limit snapshot.Limit

	// Zone, if not nil, returns the changes of the first statement. Reading a zone is
	// slow, so it is called only if the ledger is empty.
	Zone func() ([]byte, error)
	// NoZone, if not nil, is told if the log cannot begin with that zone. The replica then starts all the same, since the log may have begun.
	NoZone func(error)

	// Rebuild is the operator's word that no replica runs but those in Replicas. If this one is the first to lead,
	// they replace the list among the orders, and it goes on without any orders that it cannot open.
	//
	// When to turn it on, and its journal entries, are at Replica.Rebuild in package config.
	Rebuild bool
	// Converter is needed only if witnesses may hold orders from before the log's first ballot.
	Converter Converter

	// LogSize is the bytes of the journal between compactions; 0 means 4 MiB.
	LogSize int
	// Ledger and Far tune storage and catching up (see [catchup.Config]). The zero
	// values are good.
	Ledger ledger.Config
	Far    int
}

const (
	// Waking costs more than the chores do, so they wait this long for something else to.
	choresMayWait = timing.Chores / 2
	// longWake is when a replica with more to do first looks at what has arrived.
	longWake = 5 * time.Millisecond
)

// A Replica is a [core.Machine]. Its methods are for the machine's thread, unless
// they say otherwise.
type Replica struct {
	env       core.Env
	config    Config
	zone      *Submission // the first statement's change, if that may be needed
	noZone    error       // why those are missing, if they are
	now       time.Time   // by the steady clock, read at each Receive and step
	startedAt time.Time   // likewise
	wakeAt    time.Time   // the earliest time that any part has asked for in this step
	burst     int         // the messages since the last call of Wake

	peers     *peers.Peers      // the other replicas
	ledger    *ledger.Ledger    // the published log
	pacer     *pacer.Pacer      // all that goes to witnesses passes it
	dealer    *stream.Dealer    // sends the symbols that the leader hands to a standby
	directory *directory.Server // who is where
	root      *tree.Root        // the leader's end of the tree
	fetcher   *fetch.Fetcher    // moves blobs by digest, to and from other nodes
	catchup   *catchup.Catchup  // fills the ledger when it lacks statements
	blobs     *blobs.Store      // large changes, rosters and orders
	full      *full.Collector   // the last hour's full certificates

	chain
	standby     *standby.Standby
	wasLed      bool // as of the last step
	parsed      parsedOrders
	underway    *underway.Work
	answerTime  answerTime
	journal     *journal.Journal
	sleepsUntil time.Time // what [Replica.Wake] last returned
	election    *election.Elector
	unlisted    bool // its claim has found that the orders do not list it
	theft       theft
	claim       *claiming // nil unless it is claiming
	dropped     *claiming // the hand-down that it last gave up because it heard the leader again; or nil
	leading     *leader   // nil unless it leads
	complaints  complaints

	backlog  intake.Backlog  // the changes that the present leader has taken, and not published
	receipts *receipts.Index // those that are published
	inbox    *inbox.Inbox    // the requests that have come to this replica
	seals    escrow.Keys     // of the orders at the witnesses

	access       *access.Guard // which other replicas it hears
	refusedWrite error         // see [Replica.noteRefusedWrites]
	lacksBlobs   bool          // a change that waits is still being fetched

	succession    *succession.Succession // the rosters before and after the one in office
	fencing       fencing                // against a thief of the present key
	fileIsLost    bool                   // no replica in touch has that of the proposed roster
	historyNeeded uint64                 // its witnesses are to fetch the log up to here: see keephistory.go

	evidence  *evidence.Store         // against this authority; only what has been verified
	signer    *signer.Signer          // Key, and NextKey if there is one
	dnssec    dnssec                  // the zone's signatures
	dated     dateSources             // see [Replica.knowsDate]
	version   directory.Switch        // of the protocol
	spoken    spoken                  // by the replicas
	others    []core.Peer             // the other replicas, as of the last chores
	budget    *budget.Budget          // what each peer may still ask
	choresAt  time.Time               // when they are next due
	caughtUp  atomic.Bool             // see [Replica.CaughtUp]
	stranded  atomic.Bool             // see [Replica.Stranded]
	held      atomic.Uint64           // see [Replica.Held]
	serving   renewableLease          // see [Replica.Serving]
	current   renewableLease          // see [Replica.Current]
	published atomic.Uint64           // known, for other threads
	bearers   atomic.Pointer[bearers] // the tokens, for other threads; nil until the first chores
	counters  Counters                // for the status; no decision reads them
}

// New opens the replica's data, or starts from none.
func New(env core.Env, c Config) (*Replica, error) {
	if err := c.check(env.Self); err != nil {
		return nil, err
	}
	if err := disk.Claim(c.FS, c.Roster.Origin, "authority"); err != nil {
		return nil, err
	}
	if c.LogSize == 0 {
		c.LogSize = journal.UsualSize
	}
	c.Ledger.Rand = env.Rand
	c.Ledger.Log = env.Log
	c.Ledger.Work = env.Work
	c.Ledger.Trail = true
	c.Ledger.Recall = statementsBehindJump(c.Interval, c.Ledger.Limits)
	paced := pacer.New(env)
	env.Net = paced.Net()
	r := &Replica{env: env, pacer: paced, config: c, now: env.Clock.Now(), budget: budget.New(env.Clock), peers: peers.New(env)}
	r.dnssec.watch.Check, r.dated = c.Check, dateSources{steady: r.now, wall: env.Clock.Wall()}
	r.seals = escrow.Keys{Sign: r.sign, SignNext: r.signNext}
	var err error
	r.ledger, err = ledger.Open(c.FS, c.Roster, c.Ledger)
	if err != nil {
		return nil, err
	}
	r.head = r.ledger.Head()
	r.signer = r.newSigner()
	if !r.signer.Has(r.head.Roster) && !r.signer.Has(cmp.Or(c.Later, c.Roster)) {
		return nil, fmt.Errorf("the roster's authority is %s, but this replica's key is %s: if the key was changed, save the output of \"halden roster fetch\" as roster.now",
			r.head.Roster.Authority, c.Key.Verifier())
	}
	r.access = r.newAccess()
	r.directory = directory.NewServer(env, r.pacer, r.head.Roster)
	r.root = tree.NewRoot(env, r.directory, r.pacer)
	r.underway = underway.New(env, r.root)
	r.dealer = stream.NewDealer(env, r.pacer)
	r.root.RollCall = r.rollCall
	r.fetcher = fetch.New(env, fetch.Config{Find: r.Find, Ledger: r.ledger, FS: c.FS, Pacer: r.pacer})
	r.catchup = catchup.New(env, catchup.Config{Ledger: r.ledger, Fetcher: r.fetcher, Pacer: r.pacer, Near: r.sources, Unserved: r.unserved, Premature: r.premature, Far: c.Far})
	watched := &disk.Watched{FS: c.FS}
	failure := watched.Watch()
	r.full = full.Open(env, watched, r.ledger, c.Interval)
	r.spoken = readSpoken(watched)
	if failure() != nil {
		return nil, failure()
	}
	if err := r.openBlobs(); err != nil {
		return nil, err
	}
	r.succession = r.newSuccession()
	if err := r.loadZone(); err != nil && c.NoZone != nil {
		r.noZone = err
		c.NoZone(err)
	} else if err != nil {
		return nil, err
	}
	r.evidence, err = evidence.Open(evidence.Config{FS: c.FS, Mirror: c.Mirror, Ledger: r.ledger, Budget: r.budget, Log: env.Log})
	if err != nil {
		return nil, err
	}
	openedAt := r.now
	r.now = env.Clock.Now() // reading a zone takes seconds, in which it has heard nobody
	r.startedAt = r.now
	r.receipts = r.newReceipts()
	r.inbox = r.newInbox(openedAt)
	r.election = r.newElector()
	if err := r.openStandby(); err != nil {
		return nil, err
	}
	r.admit()
	return r, nil
}

func (c *Config) check(self core.Peer) error {
	distinct := slices.Compact(slices.Sorted(slices.Values(c.Replicas)))
	switch {
	case c.Interval < time.Millisecond:
		return errors.New("the interval must be at least a millisecond")
	case !slices.Contains(c.Replicas, self):
		return fmt.Errorf("this replica, %s, must be in the list of replicas", self)
	case c.Theft != nil && (c.NextKey == nil || c.NextKey.Verifier() != c.Theft.Authority):
		return errors.New("the roster that was declared after a theft must name the next key")
	case len(distinct) != len(c.Replicas) || len(distinct) > wire.MaxReplicas:
		return fmt.Errorf("list each replica once, and at most %d", wire.MaxReplicas)
	}
	return nil
}

// Receive implements [core.Machine].
func (r *Replica) Receive(from core.Peer, m wire.Message) {
	if r.burst == 0 {
		r.election.NoteWaking(r.env.Clock.Now().Sub(r.sleepsUntil))
	}
	r.burst++
	if proof, ok := m.(*wire.Proof); ok {
		r.access.OnProof(from, proof)
		return
	}
	if from.IsReplica() {
		r.now = r.env.Clock.Now()
		if !r.access.Admit(from, m) {
			return
		}
	}
	if !r.budget.Admit(from, m) || r.root.Receive(from, m) {
		return
	}
	if r.directory.Receive(from, m) {
		if hello, ok := m.(*wire.Hello); ok && hello.Unheard {
			r.catchup.Greet(from, hello.Head)
		}
		return
	}
	if echo, ok := m.(*wire.Echo); ok {
		if from.IsReplica() {
			r.pacer.Echo(echo)
		}
		return
	}
	r.now = r.env.Clock.Now()
	if r.fetcher.Receive(from, m) || r.catchup.Receive(from, m) || r.full.Receive(from, m) || r.leading != nil && r.sender().Receive(from, m) {
		return
	}
	switch m := m.(type) {
	case *wire.Deal:
		if from == r.leader() {
			r.dealer.Take(from, m, r.head.Roster, r.isAlive)
		}
	case *wire.Published:
		r.onCertificate(from, m.Certificate)
	case *wire.EvidenceAgainstLater:
		r.evidence.Receive(from, m.Text, r.head)
	case *wire.Evidence:
		r.evidence.Receive(from, m.Text, r.head)
	default:
		if from.IsReplica() {
			r.fromReplica(from, m)
		} else {
			r.fromWitness(from, m)
		}
	}
}

func (r *Replica) fromReplica(from core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Keepalive:
		r.onKeepalive(from, m)
	case *wire.Challenge:
		r.access.OnChallenge(from, m.Nonce)
	case *wire.Summons:
		r.onSummons(from, m)
	case *wire.Standing:
		r.onStanding(from, m)
	case *wire.Beat:
		r.onBeat(from, m)
	case *wire.Plan:
		r.onPlan(from, m)
	case *wire.Underway:
		if from == r.standby.Leader {
			r.underway.Hear(m)
		}
	case *wire.Taken:
		r.onTaken(from, m)
	case *wire.Copied:
		r.onCopied(from, m)
	case *wire.Forward:
		r.onForward(from, m)
	case *wire.Ended:
		r.onEnded(from, m)
	case *wire.Order:
		r.onOrder(from, m)
	case *wire.Petition:
		r.onPetition(from, m)
	case *wire.Verdict:
		r.onVerdict(m)
	case *wire.Verified:
		r.dnssec.watch.Pass(m.Root)
	case *wire.AskRecent:
		r.onAskRecent(from, m)
	case *wire.Recent:
		r.dnssec.watch.Past.Hear(m)
	case *wire.Store:
		r.onStore(from, m.Digest)
	case *wire.Stored:
		r.blobs.OnStored(from, m)
	case *wire.NotStored:
		r.blobs.OnNotStored(from, m.Digest)
	}
}

func (r *Replica) fromWitness(from core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Held:
		r.onHeld(from, m.Number)
	case *wire.Pending:
		r.onPolled(from, m)
	case *wire.Promise:
		r.onPromise(from, m)
	case *wire.Pledged:
		r.onPledged(from, m)
	case *wire.Outbid:
		r.onOutbid(from, m.Warrant)
	case *wire.Forgot:
		if r.claim != nil {
			r.claim.NoteForgetful(from)
		}
	}
	g := r.leading
	if g == nil {
		return
	}
	switch m := m.(type) {
	case *wire.Lodged:
		if i, listed := g.term.Roster.Index(string(from)); listed {
			g.term.HearLodged(i, m)
		}
	case *wire.KeeperTags:
		g.term.HearTags(from, m)
	case *wire.Kept:
		if i, listed := g.term.Roster.Index(string(from)); listed {
			g.term.HearKept(i, m)
		}
	case *wire.AskSeat:
		if i, listed := g.term.Roster.Index(string(from)); listed {
			r.onAskSeat(i, m)
		}
	case *wire.Escrowed:
		g.orderBook.Writer.Receive(from, m)
	case *wire.Forgot:
		g.orderBook.HearForgetful(from, m.Nonce)
	}
}

// Wake implements [core.Machine].
func (r *Replica) Wake() time.Time {
	// One step often makes work for a part that has had its turn, and a statement
	// should not wait for the driver to come round again. But packets must not wait for long either.
	began := r.env.Clock.Now()
	if r.burst == 0 {
		r.election.NoteWaking(began.Sub(r.sleepsUntil))
	}
	r.pacer.NoteBurst(r.burst)
	r.burst = 0
	for range 8 {
		r.wakeAt = core.Never
		r.step()
		if r.wakeAt.After(r.now) || r.env.Clock.Now().Sub(began) > longWake {
			break
		}
	}
	r.sleepsUntil = r.wakeAt
	return r.wakeAt
}

func (r *Replica) step() {
	r.due(r.root.Wake())
	r.due(r.directory.Wake())
	r.due(r.fetcher.Wake())
	r.due(r.catchup.Wake())
	r.now = r.env.Clock.Now()
	r.signer.Tend()
	r.receiveStored()
	r.tendStandby()
	r.extendChain()
	r.stand()
	r.tendFence()
	r.tendUnheldCertificate()
	if r.leading != nil {
		r.publish()
	}
	r.succession.TendChecks()
	r.due(r.receipts.Tend())
	r.inbox.Tend() // first, so that a new leader's first statement has them
	if r.leading != nil && r.leading.mustEndQueue {
		r.endQueue()
	}
	if r.leading != nil {
		r.lead()
	}
	r.due(r.peers.Wake(r.others, r.keepalive))
	r.due(r.full.Wake(r.now))
	r.due(r.dealer.Wake())
	if !r.now.Before(r.choresAt) {
		r.choresAt = r.now.Add(timing.Chores - min(r.now.Sub(r.choresAt), choresMayWait))
		r.chores()
	}
	r.due(r.choresAt.Add(choresMayWait))
}

func (r *Replica) chores() {
	r.followNeighbours()
	r.tendLedger()
	r.ledger.Scrub(r.now)
	r.ledger.Settle()
	r.tendBlobs()
	r.inbox.SampleHead(r.now, r.safeHead())
	r.directory.SetHead(r.head.Number, r.config.Interval)
	r.tendTheft()
	r.tendRosters()
	r.seekLater()
	r.election.TendPoll(r.seeks())
	r.evidence.Save()
	r.full.Tend(r.now, full.ReplicaState{Others: r.others, Quorum: r.fullQuorum(), CaughtUp: r.CaughtUp(), Leading: r.leading != nil})
	r.noteRefusedWrites()
	r.judgeServing()
	r.tendVersion()
	r.noteDate()
	r.watchDNSSEC()
	if r.leading != nil {
		r.leading.admission.senders.Forget(r.now, r.leading.admission.gate.Has)
		r.tendOffers()
		r.watchOffer()
		r.tendPause()
	}
	r.peers.Alert, r.peers.Begun = r.election.IsStuck(), !r.standby.Plan.Ballot.IsOld()
	r.election.TendPatience(r.movedAt)
	r.considerResigning()
	r.compactJournal()
	r.again()
}

func (r *Replica) due(t time.Time) { r.wakeAt = core.Earliest(r.wakeAt, t) }

// again asks for another step at once, because a part has been given work.
func (r *Replica) again() { r.due(r.now) }

// sources lists those from whom to fetch what this replica lacks, best first.
func (r *Replica) sources() []core.Peer {
	return append(r.neighbours(), r.root.Nearest(16, nil)...)
}

// fullQuorum returns how many replicas must sync a full certificate: most of them. A leader that goes on
// with fewer waits neither for those that are away, nor for those whose disks refuse writes.
func (r *Replica) fullQuorum() int {
	most, inTouch := (len(r.others)+1)/2+1, r.inTouch()
	if r.leading == nil || !r.Current() || !paxos.IsMost(len(inTouch)+1, len(r.leading.term.Set)) {
		return most
	}
	able := slices.DeleteFunc(inTouch, func(n peers.Neighbour) bool { return n.Cramped })
	return min(most, len(able)+1)
}

// inTouch returns the other listed replicas that hear this one, and are heard by it.
func (r *Replica) inTouch() []peers.Neighbour { return r.peers.InTouch(r.others) }

func (r *Replica) neighbours() (names []core.Peer) {
	for _, n := range r.inTouch() {
		names = append(names, n.Peer)
	}
	return names
}

// Find returns the bytes that d names, if the replica has them. The number is that of
// the statement said to name them, or 0.
func (r *Replica) Find(number uint64, d cosign.Digest) []byte {
	if data := r.blobs.Get(d); data != nil {
		return data
	}
	if data := r.standby.Find(d); data != nil {
		return data
	}
	if data, found := r.succession.Find(d); found {
		return data
	}
	for _, l := range r.pending {
		switch s := l.tip.Statement; d {
		case s.Batch:
			return l.batch()
		case s.Changes:
			return l.changes()
		}
	}
	if r.leading != nil {
		if data := r.leading.orderBook.Writer.Find(d); data != nil {
			return data
		}
	}
	return r.ledger.Find(number, d)
}

// Ledger returns the published log. It is safe for concurrent use.
func (r *Replica) Ledger() *ledger.Ledger { return r.ledger }

// Evidence returns the proofs that witnesses have sent. It is safe for concurrent use.
func (r *Replica) Evidence() []*cosign.Evidence { return r.evidence.All() }

// Full returns the full certificates. It is safe for concurrent use.
func (r *Replica) Full() *full.Store { return r.full.Store }

// MissingFulls lists the statements whose full certificates an archive should be asked for, the newest first.
// Only a leader asks, and the others get them from it.
func (r *Replica) MissingFulls() []uint64 {
	if r.leading == nil {
		return nil
	}
	return r.full.Missing()
}

// RefillFull takes a full certificate that an archive serves.
func (r *Replica) RefillFull(certificate []byte) { r.full.Refill(certificate) }

// Published returns the highest number that the replica knows to be published. It
// is safe for concurrent use.
func (r *Replica) Published() uint64 { return r.published.Load() }

// Want fetches a published statement that the ledger lacks.
func (r *Replica) Want(number uint64) { r.catchup.Want(number) }

// Address returns this replica's own. It is safe for concurrent use.
func (r *Replica) Address() string { return string(r.env.Self[1:]) }

// AddressOf returns the address that a witness last announced, or "".
func (r *Replica) AddressOf(witness string) string { return r.directory.AddressOf(core.Peer(witness)) }

// View describes the tree, as this replica sees it.
func (r *Replica) View() tree.View { return r.root.View() }

// rank is 1 for true, and 0 for false.
func rank(b bool) int {
	if b {
		return 1
	}
	return 0
}
