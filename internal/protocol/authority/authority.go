// Package authority is one replica of the authority: it takes changes, issues a
// statement at every tick, has the witnesses sign it, and publishes it.
//
// The life of a statement, on the leader:
//
//	issue.go     at the tick it is made of the waiting changes, and proposed to the replicas
//	ahead.go     all but the newest few of those have been sent to the witnesses already
//	chain.go     once committed, and only then, it may be shown to a witness
//	lodge.go     it is put where no later leader can miss it; early.go makes time for that, and contest.go orders its rivals
//	publish.go   it is stamped and collected; its certificate is committed and, at the
//	             same time, stored by witnesses that holders.go draws; then it is served
//
// Around that:
//
//	submit.go    changes come in, at any replica (request.go gets them to the leader)
//	memory.go    what became of each is remembered, so that a late copy comes to nothing
//	refusals.go  when a refusal is final, and which requests it binds
//	judge.go     the leader's gate takes or refuses each
//	blobs.go     large ones are replicated beside the log
//	busy.go      when too many wait, their senders are told to; allowance.go sets the pace
//	leader.go    a replica that Raft has elected begins as soon as it knows what it inherits
//	takeover.go  a leader that doubts its log learns from the witnesses what it has issued
//	retrial.go   and judges the waiting changes again after a draft that it finds there
//	hearsay.go   a certificate that only a witness has shown is not served before it is held
//	rival.go     and one whose disk is from before the group grew waits for the rest
//	fitness.go   a leader that another replica would outdo gives way to it, as poll.go helps to judge
//	cramped.go   so does one whose disk has room for the ticks, and not for more
//	signer.go    the key may be in an ssh-agent, and tokens.go says who may submit
//	order.go     an operator's order succeeds once it is in effect, and safe
//	imported.go  a folder of version 5 may have other orders than the escrow
//	escrow.go   it is safe once the witnesses hold it, and a log that has lost it gets it back
//	serving.go   a replica answers clients only while it can show that it is current
//	version.go   the version of the protocol in use follows what the nodes run
//	handover.go  the roster changes, and in replicas.go the replicas do
//	history.go   no replica leaves with the last copy of the log's history, nor, by keeper.go, do witnesses
//	holdback.go  orders wait for the next roster too, so that they cannot hold up its handover
//	strangers.go which other replicas are heard: no longer one that was removed
//	challenge.go one that no current list names must show that it has the authority's key
//
// Package consensus keeps the replicated log, and package fsm says what its
// entries mean. Package full keeps the full certificates. Like them,
// a [Replica] is deterministic: see [core.Machine].
package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/consensus"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/catchup"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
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
	// Replicas lists them all, this one too, in the same order everywhere. Once
	// replicas have been added or removed, it only says whom an old disk may have missed.
	Replicas []core.Peer
	Interval time.Duration // between ticks; at least 1 ms

	// Policy is what the gate refuses beyond what the witnesses would. The leader's counts.
	Policy gate.Policy

	// Zone, if not nil, returns the changes of the first statement. Reading a zone is
	// slow, so it is called only if the ledger is empty.
	Zone func() ([]byte, error)

	// Rebuild lets the authority go on from what the witnesses hold, after a majority
	// of the replicas have lost their disks. Changes that were waiting, and so
	// not confirmed, may then be lost, and a statement that few witnesses had signed
	// may be contradicted, which is why it takes an operator's word, unless a replica that
	// has run all along still has its disk.
	// While a majority of the disks is there, it makes an inquiry wait longer.
	//
	// When to turn it on, and its journal entries, are at Replica.Rebuild in package config.
	Rebuild bool
	// Gone lists the replicas that the operator knows will never run again. A rebuild waits for any other.
	Gone []core.Peer
	// Orders is the operator's answer if an imported folder and the escrow are at odds.
	Orders OrderSource

	// LogSize is the bytes of replicated log between compactions; 0 means 4 MiB.
	LogSize int
	// Ledger and Far tune storage and catching up (see [catchup.Config]). The zero
	// values are good.
	Ledger ledger.Config
	Far    int
}

const (
	// choresEvery paces all that no statement waits for.
	choresEvery = 100 * time.Millisecond
	// Waking costs more than the chores do, so they wait this long for something else to.
	choresMayWait = choresEvery / 2
)

// A Replica is a [core.Machine]. Its methods are for the machine's thread, unless
// they say otherwise.
type Replica struct {
	env    core.Env
	config Config
	zone   []byte    // the changes of the first statement, if they may be needed
	noZone error     // why those are missing, if they are
	now    time.Time // by the steady clock, read at each Receive and step
	wakeAt time.Time // the earliest time that any part has asked for in this step

	log       *consensus.Node   // the replicated log
	state     *fsm.State        // what its committed entries come to
	ledger    *ledger.Ledger    // the published log
	pacer     *pacer.Pacer      // all that goes to witnesses passes it
	directory *directory.Server // who is where
	root      *tree.Root        // the leader's end of the tree
	fetcher   *fetch.Fetcher    // moves blobs by digest, to and from other nodes
	catchup   *catchup.Catchup  // fills the ledger when it lacks statements
	blobs     *blobStore        // large changes and rosters
	full      *full.Keeper      // the last hour's full certificates

	chain
	contest      contest                  // what its log says of drafts
	leading      *leaderState             // nil unless it leads
	removals     removals                 // the replicas that it no longer hears
	challenges   map[core.Peer]*challenge // to other replicas, in the last 10 s
	refusedWrite error                    // see [Replica.noteRefusedWrites]
	leaderless   time.Time                // since when it has known of no leader; zero while it knows one
	inbox
	memory memory
	safety safety
	rosters
	poll      poll                      // of the witnesses, about this replica
	evidence  evidence                  // against this authority; only what has been verified
	keys      []*signer                 // Key, and NextKey if there is one
	dnssec    dnssec                    // the zone's signatures
	version   directory.Switch          // of the protocol
	others    []core.Peer               // the other replicas, as of the last chores
	budget    *budget.Budget            // what each peer may still ask
	commits   commitWatch               // see uncommitted.go
	choresAt  time.Time                 // when they are next due
	caughtUp  atomic.Bool               // see [Replica.CaughtUp]
	serving   tenure                    // see [Replica.Serving]
	current   tenure                    // see [Replica.Current]
	published atomic.Uint64             // known, for other threads
	bearers   atomic.Pointer[bearers]   // the tokens, for other threads; nil until the first chores
	counters  Counters                  // for the status; no decision reads them
	lately    [fallenBehind]publication // oldest first
	waryUntil uint64                    // the statement from which [Replica.outrun] no longer applies
}

// New opens the replica's data, or starts from none.
func New(env core.Env, c Config) (*Replica, error) {
	if err := c.check(env.Self); err != nil {
		return nil, err
	}
	c.Replicas = c.withoutGone(c.Replicas)
	if err := disk.Claim(c.FS, c.Roster.Origin, "authority"); err != nil {
		return nil, err
	}
	if c.LogSize == 0 {
		c.LogSize = 4 << 20
	}
	c.Ledger.Rand, c.Ledger.Log, c.Ledger.Work, c.Ledger.Trail = env.Rand, env.Log, env.Work, true
	c.Ledger.Recall = recall(c.Interval, c.Ledger.Limits)
	paced := pacer.New(env)
	env.Net = paced.Net()
	r := &Replica{env: env, pacer: paced, config: c, now: env.Clock.Now(), budget: budget.New(env.Clock), challenges: map[core.Peer]*challenge{}}
	r.inbox = inbox{byEntry: map[string]*request{}, intake: newIntake()}
	var err error
	if r.ledger, err = ledger.Open(c.FS, c.Roster, c.Ledger); err != nil {
		return nil, err
	}
	r.head, r.keys = r.ledger.Head(), []*signer{{AuthoritySigner: c.Key}}
	if c.NextKey != nil {
		r.keys = append(r.keys, &signer{AuthoritySigner: c.NextKey})
	}
	if r.keyFor(r.head.Roster) == nil && r.keyFor(cmp.Or(c.Later, c.Roster)) == nil {
		return nil, fmt.Errorf("the roster's authority is %s, but this replica's key is %s: if the key was changed, save the output of \"halden roster fetch\" as roster.now",
			r.head.Roster.Authority, c.Key.Verifier())
	}
	r.directory = directory.NewServer(env, r.pacer, r.head.Roster)
	r.root = tree.NewRoot(env, r.directory, r.pacer)
	r.root.RollCall = r.rollCall
	r.fetcher = fetch.New(env, fetch.Config{Find: r.Find, Ledger: r.ledger, FS: c.FS, Pacer: r.pacer})
	r.catchup = catchup.New(env, catchup.Config{Ledger: r.ledger, Fetcher: r.fetcher, Pacer: r.pacer, Near: r.sources, Unserved: r.unserved, Premature: r.premature, Far: c.Far})
	watched := &disk.Watched{FS: c.FS}
	failure := watched.Watch()
	if r.full = full.Open(env, watched, r.ledger, c.Interval); failure() != nil {
		return nil, failure()
	}
	r.full.Keyless = r.directory.MayBeKeyless
	if r.blobs, err = openBlobs(env, c.FS, r.fetcher); err != nil {
		return nil, err
	}
	if err := r.loadZone(); err != nil {
		return nil, err
	}
	if err := r.loadEvidence(); err != nil {
		return nil, err
	}
	if err := r.loadMark(); err != nil {
		return nil, err
	}
	if err := r.loadRemovals(); err != nil {
		return nil, err
	}
	r.log, err = consensus.New(env, consensus.Config{FS: c.FS, LogSize: c.LogSize, App: application{r}, Courier: r.fetcher, Refound: c.Rebuild, Gone: c.Gone, Configured: c.Replicas, Newcomers: r.newcomers})
	if err != nil {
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
	case len(distinct) != len(c.Replicas) || len(distinct) > fsm.MaxReplicas:
		return fmt.Errorf("list each replica once, and at most %d", fsm.MaxReplicas)
	case !slices.Contains([]OrderSource{Undecided, FromFolder, FromWitnesses}, c.Orders):
		return fmt.Errorf("--orders is %s or %s, not %q", FromFolder, FromWitnesses, c.Orders)
	case len(c.Gone) > 0 && !c.Rebuild:
		return errors.New("--gone is only for --rebuild: while the log goes on, use \"halden replica remove\"")
	case slices.Contains(c.Gone, self):
		return fmt.Errorf("--gone names this replica, %s", self[1:])
	}
	return nil
}

func (c *Config) withoutGone(replicas []core.Peer) []core.Peer {
	return slices.DeleteFunc(slices.Clone(replicas), func(p core.Peer) bool { return slices.Contains(c.Gone, p) })
}

// Receive implements [core.Machine].
func (r *Replica) Receive(from core.Peer, m wire.Message) {
	if proof, ok := m.(*wire.Proof); ok {
		r.onProof(from, proof)
		return
	}
	if from.IsReplica() && !r.hears(from, m) {
		return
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
	if r.log.Receive(from, m) || r.fetcher.Receive(from, m) || r.catchup.Receive(from, m) || r.full.Receive(from, m) {
		return
	}
	if r.noteRole(); r.leading != nil && r.sender().Receive(from, m) {
		return
	}
	switch m := m.(type) {
	case *wire.Lodged:
		r.onLodged(from, m)
	case *wire.Kept:
		r.onKept(from, m)
	case *wire.Held:
		r.onHeld(from, m.Number)
	case *wire.Published:
		r.onCertificate(from, m.Certificate)
	case *wire.Pending:
		r.onPending(from, m)
	case *wire.Evidence:
		r.onEvidence(from, m.Text)
	case *wire.Forward:
		r.onForward(m)
	case *wire.Escrowed:
		r.onEscrowed(from, m)
	case *wire.AskSafe:
		r.onAskSafe(from, m)
	case *wire.Safe:
		r.onSafe(m)
	case *wire.Challenge:
		r.onChallenge(from, m.Nonce)
	case *wire.Store:
		r.onStore(from, m.Digest)
	case *wire.Stored:
		r.onStored(from, m.Digest)
	case *wire.NotStored:
		r.onNotStored(from, m.Digest)
	}
}

// Wake implements [core.Machine].
func (r *Replica) Wake() time.Time {
	// One step often makes work for a part that has had its turn, and a statement
	// should not wait for the driver to come round again.
	for range 8 {
		r.wakeAt = core.Never
		if r.step(); r.wakeAt.After(r.now) {
			break
		}
	}
	return r.wakeAt
}

func (r *Replica) step() {
	r.due(r.log.Wake())
	r.due(r.root.Wake())
	r.due(r.directory.Wake())
	r.due(r.fetcher.Wake())
	r.due(r.catchup.Wake())
	r.now = r.env.Clock.Now()
	r.noteRole()
	r.noteLeaderless()
	r.tendSigners()
	r.receiveStored()
	r.receiveReading()
	r.extendChain()
	if r.leading != nil {
		r.publish()
		r.tendHearsay()
	}
	r.tendRequests() // first, so that a new leader's first statement has them
	r.tendEscrow()
	r.judge()
	if r.leading != nil && r.takeOver() {
		r.collect()
		r.tendLodgings()
		r.keepTime()
		r.lodgeEarly()
	}
	if r.leading != nil {
		r.sender().Waiting(r.waitingSince())
		r.due(r.sender().Wake())
	}
	r.due(r.full.Wake(r.now))
	if !r.now.Before(r.choresAt) {
		r.choresAt = r.now.Add(choresEvery - min(r.now.Sub(r.choresAt), choresMayWait))
		r.chores()
	}
	r.due(core.Earliest(r.choresAt.Add(choresMayWait), r.tendAt))
}

func (r *Replica) chores() {
	if others := r.log.Others(); !slices.Equal(others, r.others) {
		r.others = others
		r.directory.SetReplicas(others)
		r.pacer.SetReplicas(others)
	}
	r.noteRemovals()
	r.followNeighbours()
	r.tendLedger()
	r.ledger.Scrub(r.now)
	r.ledger.Settle()
	r.tendMark()
	r.tendBlobs()
	r.tendMemory()
	r.directory.SetHead(r.head.Number, r.config.Interval)
	r.tendRosters()
	r.seekLater()
	r.pollWitnesses()
	r.watchCommits()
	r.saveEvidence()
	r.full.Tend(r.now, r.keepers(), r.CaughtUp(), r.leading != nil)
	r.full.GiveTo(r.now, r.approvedNext(), r.leading != nil)
	r.noteRefusedWrites()
	r.judgeServing()
	r.noteTokens()
	r.askSafe()
	r.tendVersion()
	r.watchDNSSEC()
	if r.leading != nil {
		r.tendOffers()
		r.considerTransfer()
	}
	// Just after a statement is published, the next is furthest away.
	if idle := r.now.Sub(r.movedAt); (idle < 2*choresEvery || idle > 2*time.Second) && r.log.Full() && r.ledger.Presync() {
		r.log.Compact()
	}
	r.again()
}

func (r *Replica) due(t time.Time) { r.wakeAt = core.Earliest(r.wakeAt, t) }

// again asks for another step at once, because a part has been given work.
func (r *Replica) again() { r.due(r.now) }

// sources lists those from whom to fetch what this replica lacks, best first.
func (r *Replica) sources() []core.Peer {
	return append(r.neighbours(), r.root.Nearest(16, nil)...)
}

// keepers lists the others that keep full certificates. A sole voter publishes without
// them, and so does not wait for one that is away.
func (r *Replica) keepers() []core.Peer {
	if r.log.Alone() {
		return r.neighbours()
	}
	return r.others
}

func (r *Replica) neighbours() (peers []core.Peer) {
	for _, n := range r.log.Neighbours() {
		peers = append(peers, n.Peer)
	}
	return peers
}

// Find returns the bytes that d names, if the replica has them. The number is that of
// the statement said to name them, or 0.
func (r *Replica) Find(number uint64, d cosign.Digest) []byte {
	if data := r.blobs.get(d); data != nil {
		return data
	}
	if g := r.leading; g != nil && g.batch != nil && g.batchDigest == d {
		return g.batchData // a bundle of changes is in no blob
	}
	for _, l := range r.pending {
		switch s := l.tip.Statement; d {
		case s.Batch:
			return l.batch()
		case s.Changes:
			return l.changes()
		}
	}
	if data := r.log.Image(d); data != nil {
		return data
	}
	if data := r.findEscrowed(d); data != nil {
		return data
	}
	return r.ledger.Find(number, d)
}

// Ledger returns the published log. It is safe for concurrent use.
func (r *Replica) Ledger() *ledger.Ledger { return r.ledger }

// Full returns the full certificates. It is safe for concurrent use.
func (r *Replica) Full() *full.Store { return r.full.Store }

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
