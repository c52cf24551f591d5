// Package catchup brings a ledger up to the published log, and serves it to the
// peers that do the same. It is a deterministic part of a witness or a replica.
//
// There are three ways to get what is missing:
//
//   - Replay, when the head is near: runs of statements come from several peers at
//     once, with their changes, and are applied in order. One certificate vouches for each run.
//   - A jump, when it is far in statements or in bytes: a recent certificate with a proof
//     that it extends the head, and then its snapshot, in parts from many peers at once.
//   - Filling, for the holes that those two leave behind: slowly in the background,
//     and at once for a number that a reader wants. search.go finds a witness that keeps what the near ones have pruned.
//
// Begin at [Catchup.advance], which chooses between the first two. readback.go fetches what is not to be stored. serve.go and queue.go are
// the side that answers, and shards.go is for paths that are too slow to repeat a packet.
//
// No peer is trusted. Every answer is verified before it is used, none is looked at
// unless it was asked for, and a slow peer is never waited for: the question goes to
// the next as well. Witnesses are asked first. Replicas are the last resort, because
// there are so few of them.
package catchup

import (
	"cmp"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// Config configures a [Catchup].
type Config struct {
	Ledger  *ledger.Ledger
	Fetcher *fetch.Fetcher // moves large payloads; the machine wakes it first
	// Pacer, if not nil, paces the answers to witnesses, as the last of its priorities.
	Pacer *pacer.Pacer

	// Near returns peers that are quick to reach.
	Near func() []core.Peer
	// Locate looks up other witnesses, and Known says when they can be asked. If
	// they are nil, only the peers from Near are used.
	Locate func(...core.Peer)
	Known  func(core.Peer) bool
	// Visit and CanVisit are the like for a witness that is asked only once. If they are nil, any can be asked at once.
	Visit    func(...core.Peer)
	CanVisit func(core.Peer) bool
	// Trip, if not nil, returns the round trip to the nearest replica, or 0 if that is not known yet.
	Trip func() time.Duration
	// Replicas are asked when nobody else helps.
	Replicas []core.Peer

	// Prepare, if not nil, takes over the work on a large batch past the head, which
	// the node may have begun when the batch was offered. It reports false until that is
	// done, and calls obtain if it needs the bytes.
	Prepare func(d cosign.Digest, obtain func() []byte) (ledger.Batch, bool)

	// Unserved, if not nil, returns a statement past the head that has its certificate, and
	// the frontier before it; or a nil tip. A replica serves it only once witnesses hold it,
	// and those that have jumped over it may have nobody else to ask.
	Unserved func(number uint64) (before cosign.Frontier, tip *ledger.Tip, certificate []byte)

	// Premature, if not nil, reports whether a valid certificate must not be published yet. The
	// machine is asked again whenever it wakes.
	Premature func(*cosign.Certificate) bool

	// Far is the number of missed statements above which it jumps, for each [farZone] of the zone. The default,
	// 512, is about where those of a quiet log take longer to fetch.
	Far int
}

const (
	// An unverified claim of a later head is worth this many questions. If it comes
	// to nothing, the next has to wait.
	hintTries = 3
	hintRest  = 300 * time.Millisecond

	// farZone is a little more than the root zone takes.
	farZone = 2 << 20

	// A witness that lacks over farBehind statements has been away, and has not just lost a few packets.
	farBehind = cosign.Window

	// stuckAfter is how long replay may get nowhere before a jump is tried. The
	// peers may all have holes where it needs them.
	stuckAfter = 10 * time.Second

	collectEvery = 5 * time.Second // see [ledger.Ledger.Collect]
)

// A Catchup keeps a ledger up to date. Its machine offers it every message, and
// watches the ledger's head for the result.
type Catchup struct {
	env      core.Env
	config   Config
	ledger   *ledger.Ledger // what it keeps up to date
	server   server         // answers other nodes
	peerPool peerPool       // whom to ask
	calls    []*call        // not yet answered, oldest first; none is older than callLasts
	status   Status         // counts what it has done

	target     uint64        // known to be published
	signed     uint64        // see [Catchup.Signed]
	hint       hint          // an unverified claim beyond target
	head       uint64        // at the last Wake
	back       bool          // a replica has shown this witness that it is [farBehind], and it has not caught up
	backAt     time.Time     // when it was shown that
	quickest   time.Duration // the least time that a replica has taken to answer since then, or 0
	wasBehind  bool          // at the last Wake
	movedAt    time.Time     // when the head last moved, or had no need to
	pauseUntil time.Time     // nothing is fetched before this, because the ledger refused something

	started  time.Time // when it was made
	shardsAt time.Time // no run is asked for in shards before this

	logAt     time.Time // when a transfer is next worth a line in the log; zero if there is none
	collectAt time.Time // when the ledger is next to give back room

	runs     []*run       // of replay, in order of number
	tally    tally        // of what replay has verified; zero unless the ledger is behind
	jump     *jump        // nil unless one is under way
	refusals refusals     // since the head last moved
	fills    []*fill      // of holes below the head
	sweeps   [2]holeSweep // by ledger.Lack
	archives []*source    // that have filled what the pool could not, the latest first; at most maxArchives
	mender   mender       // of the handovers below the floor
	trailer  trailer      // of the hashes below the floor

	readBack *readBack // nil unless a run is being read back
	dated    *readBack // the last such run that came with a certificate, without its payloads; or nil
	askAll   askAll    // for a peer that has it
}

// A hint is a claim that the log is longer than the target.
type hint struct {
	number    uint64    // the head that is claimed
	tries     int       // left
	replica   bool      // a replica may be asked about it
	restUntil time.Time // no new claim is followed up before this
}

// Status is the state of a [Catchup], and what it has done.
type Status struct {
	Target              uint64 `json:"target"`
	Jumping             bool   `json:"jumping"`
	Fetched             int    `json:"fetched_bytes"`  // of the snapshot or the payloads on their way,
	Fetching            int    `json:"fetching_bytes"` // and about how many those take in all
	MissingStatements   uint64 `json:"missing_statements"`
	MissingCertificates uint64 `json:"missing_certificates"`
	Replayed            int    `json:"replayed"`
	Jumps               int    `json:"jumps"`
	Filled              int    `json:"filled"`
	WrongAnswers        int    `json:"wrong_answers"`
	Served              int    `json:"served"`
	Refused             int    `json:"refused"` // for lack of budget
}

// New returns a Catchup that knows of nothing past the ledger's head.
func New(env core.Env, config Config) *Catchup {
	config.Far = cmp.Or(config.Far, 512)
	c := &Catchup{env: env, config: config, ledger: config.Ledger, started: env.Clock.Now(), refusals: refusals{}}
	c.server = newServer(env, config.Ledger, config.Pacer, &c.status)
	c.server.unserved = config.Unserved
	c.peerPool = peerPool{env: env, config: &c.config}
	return c
}

// Reach says that number is published, which the caller has verified. The ledger
// will get there as soon as any peer helps. from, if not empty, is likely to.
func (c *Catchup) Reach(number uint64, from core.Peer) {
	if head := c.ledger.Head().Number; number > head {
		c.target = max(c.target, number)
		if !c.back && number-head > farBehind && from.IsReplica() && !c.env.Self.IsReplica() {
			c.back = true
			c.backAt = c.env.Clock.Now()
			c.quickest = 0
		}
		c.peerPool.heard(from, number)
	}
}

// Signed says that the node has signed up to number. Replay goes that far even beside a jump:
// from the far side of a hole, nothing would show which of those statements were published.
func (c *Catchup) Signed(number uint64) { c.signed = number }

// Greet sends the newest certificate to a witness that has come back with its log at head, if that
// is [farBehind]. It can then ask for all the runs at once, before it has found any peer.
func (c *Catchup) Greet(witness core.Peer, head uint64) {
	if p, own := c.config.Pacer, c.ledger.Head().Number; own > head && own-head > farBehind && p.Ready(pacer.Change) {
		p.Send(&wire.Published{Certificate: c.ledger.Certificate()}, witness)
	}
}

// Offer says that from claims to have the log up to number, should that be needed.
func (c *Catchup) Offer(number uint64, from core.Peer) { c.peerPool.heard(from, number) }

// Hint says that from claims number to be published. It costs a few questions at
// most, however often it is called. A lower claim does not end the questions about a higher one.
func (c *Catchup) Hint(number uint64, from core.Peer) {
	if number <= c.ledger.Head().Number {
		return
	}
	c.peerPool.heard(from, number)
	r := &c.hint
	if r.tries == 0 && !c.env.Clock.Now().Before(r.restUntil) {
		*r = hint{tries: hintTries}
	}
	r.number, r.replica = max(r.number, number), r.replica || from == "" || from.IsReplica()
}

// Want asks peers for what the ledger lacks of statement number, with a few tries.
func (c *Catchup) Want(number uint64) {
	if head := c.ledger.Head().Number; number > head {
		c.Hint(min(number, head+cosign.Window), "")
	} else {
		c.wantOld(number)
	}
}

// Behind reports whether the ledger lacks a statement that is known to be published.
func (c *Catchup) Behind() bool { return c.ledger.Head().Number < c.target }

// Status returns the state and the counters.
func (c *Catchup) Status() Status {
	s := c.status
	s.Target, s.Jumping = max(c.target, c.ledger.Head().Number), c.jump != nil && c.jump.anchor != nil
	s.Fetched, s.Fetching = c.progress()
	s.MissingStatements, s.MissingCertificates = c.ledger.Holes(ledger.Statements), c.ledger.Holes(ledger.Certificates)
	return s
}

// Receive reports whether it has dealt with a message.
func (c *Catchup) Receive(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.AskEntries, *wire.AskCertificates, *wire.AskAnchor, *wire.AskPart:
		c.server.serve(from, m.(message))
	case *wire.Entries, *wire.Certificates, *wire.Anchor, *wire.Part, *wire.Unavailable:
		c.onAnswer(from, m.(message))
	case *wire.Shard:
		c.onShard(from, m)
	case *wire.AskHashes:
		c.onAskHashes(from, m)
	case *wire.Hashes:
		c.onHashes(m)
	default:
		return false
	}
	return true
}

// Wake does what is due, and returns when there will be more.
func (c *Catchup) Wake() time.Time {
	now := c.env.Clock.Now()
	c.expireCalls(now)
	next := c.server.wake(now)
	c.logProgress(now)
	if !now.Before(c.collectAt) {
		c.collectAt = now.Add(collectEvery)
		c.ledger.Collect()
	}
	if now.Before(c.pauseUntil) {
		return core.Earliest(next, c.pauseUntil)
	}
	return core.Earliest(next, c.advance(now), c.wakeFills(now), c.wakeMender(now), c.wakeTrailer(now))
}

func (c *Catchup) progress() (have, all int) {
	if c.jump == nil || c.jump.transfer == nil {
		return c.config.Fetcher.Progress()
	}
	t := c.jump.transfer
	return t.bytes, t.bytes * t.parts / max(t.parts-t.assembler.Missing(), 1)
}

// logProgress logs, every five seconds, how far a long transfer has got.
func (c *Catchup) logProgress(now time.Time) {
	const every = 5 * time.Second
	if now.Before(c.logAt) {
		return
	}
	if c.jump == nil && len(c.runs)+len(c.fills) == 0 {
		c.logAt = time.Time{}
		return
	}
	if have, all := c.progress(); all > ledger.LargeBatch && !c.logAt.IsZero() {
		c.env.Log.Info("fetching the log", "megabytes", have/1e6, "of", all/1e6)
	}
	c.logAt = now.Add(every)
}

// advance chooses between replay and a jump.
func (c *Catchup) advance(now time.Time) time.Time {
	if c.jump != nil {
		c.land(now)
	}
	c.applyRuns(now)
	head := c.ledger.Head()
	if head.Number != c.head || !c.wasBehind {
		c.movedAt = now
	}
	if head.Number != c.head {
		clear(c.refusals)
	}
	c.head, c.wasBehind = head.Number, head.Number < c.target
	if c.hint.number <= head.Number {
		c.hint.tries = 0
	}
	behind, hinted := c.wasBehind, c.hint.tries > 0
	if !behind {
		c.tally, c.back = tally{}, false
	}
	if !behind && !hinted {
		// The last question about a hint may still be answered.
		if len(c.calls) == 0 {
			c.runs, c.jump = nil, nil
		}
		return core.Never
	}

	// A ledger that begins with a later roster cannot verify the first statements.
	far := head.Number == 0 && head.Roster.Generation > 1 || behind && c.isFar(c.target)
	// Asking for an anchor turns a hint of a distant head into a target.
	distant := !behind && c.hint.number-head.Number > runLength
	if far && behind && head.Number < c.signed {
		return core.Earliest(c.wakeReplay(now, head.Number+1, c.signed), c.wakeJump(now, true))
	} else if far || distant {
		return c.wakeJump(now, far)
	}
	next := c.movedAt.Add(c.replayTimeout())
	if !now.Before(next) || c.outweighed(head) || c.jump != nil && c.jump.anchor != nil {
		next = c.wakeJump(now, true) // and whichever of the two ends first wins
	} else if c.back && !c.tally.anchored {
		next = c.wakeJump(now, false) // the anchor shows how busy the log is, and saves a jump a round trip
	} else {
		c.jump = nil
	}
	if c.yields(now, head) {
		return core.Earliest(next, now.Add(lookEvery), c.replayBeyond(now, head.Number))
	}
	return core.Earliest(next, c.wakeReplay(now, head.Number+1, c.target))
}

// isFar reports whether there are so many statements up to a number that the zone is quicker to fetch, however small they are.
func (c *Catchup) isFar(number uint64) bool {
	head := c.ledger.Head()
	return number-head.Number > uint64(c.config.Far*max(1, head.Snapshot.Size()/farZone))
}

// pursue asks about something past the head: for as long as it takes if that is
// known to exist, and otherwise while the hint lasts.
func (c *Catchup) pursue(now time.Time, t *task, q question) time.Time {
	if c.Behind() {
		q.replicas = true
		return c.ask(now, t, q)
	}
	q.replicas = c.hint.replica
	tries := t.tries
	next := c.ask(now, t, q)
	if t.tries > tries || now.Sub(t.since) > callLasts {
		c.hint.tries--
		if c.hint.tries == 0 {
			c.hint.restUntil, t.since = now.Add(hintRest), time.Time{}
		}
	}
	return next
}

func (c *Catchup) premature(e *entries) bool {
	return c.config.Premature != nil && c.config.Premature(e.certificate)
}

// refused notes that the ledger did not take what a threshold has certified.
// Either its disk is full, or the promises are broken.
func (c *Catchup) refused(now time.Time, err error) {
	if now.Sub(c.pauseUntil) > time.Minute {
		c.env.Log.Error("cannot store the published log", "error", err)
	}
	c.pauseUntil = now.Add(time.Second)
}
