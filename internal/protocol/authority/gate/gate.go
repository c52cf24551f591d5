// Package gate decides which changes the authority takes.
// Begin at rules.go, which says what is refused.
//
// Two changes can each be fine and yet be wrong together, so there is one gate, on the
// leader, and it tries each change on the zone as all that it has taken before will leave it.
//
// A small change that alters nothing signed is decided at once. Others are examined in the
// background, one at a time, while small ones pass them.
package gate

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// A Log is the log, and what waits for it, as its leader sees them.
type Log interface {
	// Ahead returns the snapshot of the last statement, and the changes that are in no
	// statement. The snapshot is nil while that is not known.
	Ahead() (*snapshot.Snapshot, []*intake.Change)
	// Data returns the encoding of a change, or nil if it is not at hand.
	Data(*intake.Change) []byte
	// Take adds a change to those that wait, and reports whether it could. The gate then remembers that average.
	Take(*intake.Change, wire.Average) bool
	// Copying says how far the other replicas are with a batch.
	Copying(*intake.Change) Copying
	// KeepTrial follows Take for a batch, with what the gate has made of it.
	KeepTrial(*intake.Change, *snapshot.Prepared)
	// Refuse records why a change is refused.
	Refuse(*intake.Change, error)
	// PutOff says why a change is neither taken nor refused. Unless that is [ErrNotAllowed], it may pass when it is offered again.
	PutOff(*intake.Change, error)
	// Average returns the last that was given to Take, by any leader.
	Average() wire.Average
	// Token returns the valid token with that ID, or nil.
	Token(id string) *orders.Token
	// Decided reports whether a change with c's ID has been taken, or c refused, or given up by its sender.
	Decided(c *intake.Change) bool
	// Watch returns that of the replica.
	Watch() *Watch
	// Limit returns the limit by which changes are judged.
	Limit() snapshot.Limit
	// StateLimit has the statements state at least that limit.
	StateLimit(snapshot.Limit)
	// MayFollow reports whether a change may make next of old now. If not, it must wait.
	MayFollow(old, next *snapshot.Snapshot) bool
}

// A batch may be examined while it is being copied to the other replicas, and is taken only once it has been.
type Copying int

// The states of a batch's copies.
const (
	Copied Copying = iota
	BeingCopied
	NotCopied // and overdue
)

const (
	// maxWaiting bounds the changes that wait. More are dropped, and will be offered again.
	maxWaiting = wire.MaxChanges
	// quickBytes bounds the changes that one [Gate.Wake] examines, and those that the
	// replica waits for when the gate opens. That is about 10 ms of work.
	quickBytes = 256 << 10
	// perChange is the work of the shortest change, in such bytes.
	perChange = 1 << 10
	// fewPassed is past how many changes a batch is moved while all others wait. That is about 100 ms of work in a large zone.
	fewPassed = 500
	// reopenAfter bounds how long the gate has a trie of its own. That comes to share less
	// and less memory with the statements' trie.
	reopenAfter = time.Minute
)

// A Gate is one leader's, and ends with its term. It is part of a [core.Machine].
type Gate struct {
	env    core.Env
	fs     disk.FS // runs the work in the background
	log    Log     // takes the verdicts
	policy Policy  // what it refuses beyond what witnesses would

	state                               // after all changes in the log; its snapshot is nil until the gate has opened
	opened  time.Time                   // when the snapshot was last made from the log
	good    snapshot.Hash               // the root of the last zone that it has found to verify
	ceiling int                         // no statement made of the changes in the log has a larger snapshot
	slack   intake.Slack                // at least that of the changes in the log that are in no statement
	shares  shares                      // of the tokens
	stated  stated                      // see [Gate.indexOfStatement]
	places  map[string]int              // how many of offered each token has
	waiting turns                       // not looked at yet
	slow    turns                       // to be examined in the background
	offered map[[16]byte]*intake.Change // those, and the one in the background, by ID
	based   map[[16]byte]*intake.Change // those of them that name a base

	job     *disk.Job // nil unless there is work in the background, or its result waits for copies
	finish  func()    // takes over its result
	current *waiter   // the change that it examines, if it does
	halting bool      // no change may pass that work
	passed  int       // how many have

	rebasing *rebasing // nil unless the snapshot is being rebased in the background; nothing is decided meanwhile
	rebaseAt time.Time // that does not begin again before this
}

type waiter struct {
	*intake.Change
	token   *orders.Token // its own, as of its examination; or nil
	allowed bool          // by that token
	stale   bool          // it was examined in vain once, so the next time none may pass it
}

// New returns the gate of a leader. fs runs its work in the background.
func New(env core.Env, fs disk.FS, log Log, policy Policy) *Gate {
	return &Gate{
		env: env, fs: fs, log: log, policy: policy, waiting: turns{letsShortPass: true},
		offered: map[[16]byte]*intake.Change{}, based: map[[16]byte]*intake.Change{}, places: map[string]int{},
	}
}

// Offer asks for a change to be taken or refused. That may come to nothing, so the sender repeats it.
func (g *Gate) Offer(c *intake.Change) {
	if g.offered[c.ID] != nil || g.log.Decided(c) || !g.hasRoomFor(c.Token) {
		return
	}
	g.places[c.Token]++
	g.waiting.add(&waiter{Change: c})
	g.offered[c.ID] = c
	if c.Base != (snapshot.Hash{}) {
		g.based[c.ID] = c
	}
}

// Has reports whether a change with that ID waits for its verdict.
func (g *Gate) Has(id [16]byte) bool { return g.offered[id] != nil }

// Unjudged returns how many changes wait for their verdicts.
func (g *Gate) Unjudged() int { return len(g.offered) }

// Batches returns the digests of the large changes that have been offered, and have no verdict yet.
func (g *Gate) Batches() (digests []cosign.Digest) {
	for _, c := range g.offered {
		if c.IsBatch() {
			digests = append(digests, c.Stored)
		}
	}
	slices.SortFunc(digests, func(a, b cosign.Digest) int { return bytes.Compare(a.Root[:], b.Root[:]) })
	return digests
}

// Examining returns the change that is being examined in the background, or nil.
func (g *Gate) Examining() *intake.Change {
	if g.current == nil {
		return nil
	}
	return g.current.Change
}

// Wake decides what it can, and reports whether it should be called again at once.
func (g *Gate) Wake() (again bool) {
	g.collectRebased()
	slowMoves := g.current != nil && !g.current.IsBatch() // so its queue does not stand still for long
	if g.hasResult() {
		finish := g.finish
		g.job = nil
		g.halting = false
		g.current = nil
		g.finish = nil // or it would hold the pages of a trial
		finish()
	}
	g.rebase()
	if g.rebasing != nil {
		return g.rebasing.job.Done()
	}
	if g.snapshot != nil && g.job == nil && g.env.Clock.Now().Sub(g.opened) > reopenAfter {
		g.opened = g.env.Clock.Now()
		if g.pendingBytes() <= 4*quickBytes {
			g.snapshot = nil
		}
	}
	if g.snapshot == nil && g.job == nil && len(g.offered) > 0 {
		g.open()
	}
	if g.snapshot == nil {
		return g.hasResult()
	}
	g.tendIndex()
	isOutOfTime := g.tryWaiting(slowMoves)
	for !g.slow.isEmpty() && g.job == nil && g.borrowVerified(g.slow.first()) {
		g.trySlowly(g.nextSlow())
	}
	return isOutOfTime || g.hasResult() || g.job == nil && !g.waiting.isEmpty()
}

// hasResult reports whether the work in the background has ended, and can be taken over.
func (g *Gate) hasResult() bool {
	return g.job != nil && g.job.Done() && g.rebasing == nil && !g.awaitsCopies()
}

// awaitsCopies reports whether a batch's verdict should wait for its copies. It holds up no other change for that.
func (g *Gate) awaitsCopies() bool {
	return g.current != nil && !g.halting && g.slow.isEmpty() && g.log.Copying(g.current.Change) == BeingCopied
}

func (g *Gate) pendingBytes() (size int) {
	_, changes := g.log.Ahead()
	for _, c := range changes {
		size += len(c.Data) + c.Stored.Size
	}
	return size
}

// open works out the state from the log, once all of that is at hand.
func (g *Gate) open() {
	base, changes := g.log.Ahead()
	if base == nil {
		return
	}
	g.average = g.log.Average()
	if g.opened.IsZero() {
		a := &g.log.Watch().Past.accounts
		g.shares, a.awaited = a.clone(), nil // it judges those again
	}
	var lists [][]byte
	for _, c := range changes {
		lists = append(lists, g.log.Data(c))
		if lists[len(lists)-1] == nil {
			return
		}
	}
	var ahead *snapshot.Snapshot
	size := g.pendingBytes()
	g.ceiling = base.Size() + size // no change adds more than its own size
	apply := func() {
		g.env.Work.Charge(core.Applying, size)
		ahead, _ = base.Apply(lists...) // each has been applied before
	}
	g.finish = func() { g.snapshot, g.opened = ahead.Fine(), g.env.Clock.Now() }
	if size > quickBytes {
		g.job = g.fs.Background(apply)
		return
	}
	apply()
	g.finish()
}

// brief returns what it takes to examine a change, or no data if there is no need any more.
func (g *Gate) brief(w *waiter) (data []byte, policy Policy) {
	data = g.log.Data(w.Change)
	if data == nil || g.log.Decided(w.Change) {
		g.dismiss(w)
		return nil, policy
	}
	g.restorePast()
	w.token, policy = g.log.Token(w.Token), g.policy.Within(g.log.Limit())
	policy.Off = policy.Off || w.Force
	policy.wholeZone = g.isWholeZone(w.Change)
	policy.token = w.token
	policy.anySerial = policy.wholeZone && !w.RaisesSerial
	return data, policy
}

// tryQuickly decides on a change, or queues it for the background. It returns its work, in bytes.
func (g *Gate) tryQuickly(w *waiter) int {
	data, policy := g.brief(w)
	if data == nil {
		return 0
	}
	x := &examination{err: ErrStaleBase}
	if g.isBase(w.Change) && w.IsBatch() {
		x.err = errSlow
	} else if g.isBase(w.Change) {
		x = g.examine(g.env.Work, policy, data, true)
	}
	if x.err == errSlow || x.aloof && (!g.isGood() || g.hasWholeZone()) {
		g.slow.add(w)
	} else {
		w.allowed = x.err == ErrStaleBase || allows(w.token, data, w.Force) // the first can be large, and is only refused
		g.conclude(w, x)
	}
	return perChange + len(w.Data) + x.weight + x.inquiry.read*quickBytes/quickNames
}

// isWholeZone reports whether c is a difference from a sender who may edit every name. Any sender can name a base.
func (g *Gate) isWholeZone(c *intake.Change) bool {
	return c.Base != snapshot.Hash{} && !isLimited(g.log.Token(c.Token))
}

// hasWholeZone reports whether a difference from a whole zone has no verdict yet. It would be refused if it were passed.
func (g *Gate) hasWholeZone() bool {
	for _, c := range g.based {
		if g.isWholeZone(c) {
			return true
		}
	}
	return false
}

func (g *Gate) trySlowly(w *waiter) {
	data, policy := g.brief(w)
	if data == nil {
		return
	}
	var x *examination
	g.now = g.env.Clock.Wall()
	s := g.state
	var survey *intake.Survey
	large := w.IsBatch()
	g.job = g.fs.Background(func() {
		surveyed := g.env.Work.Beside(func() {
			if large {
				survey = intake.SurveyOf(data) // that takes seconds for a whole zone, which no tick can spare
			}
		})
		x = s.examine(g.env.Work, policy, data, false)
		w.allowed = allows(w.token, data, w.Force)
		<-surveyed
		if large && x.err == nil {
			g.env.Work.Charge(core.Checking, len(data))
		}
	})
	g.halting = w.stale
	g.current = w
	g.passed = 0
	g.finish = func() {
		w.Survey = cmp.Or(w.Survey, survey)
		g.catchUp(w, x, 0)
	}
}

// catchUp moves a change past those that have passed it: in the background, if it is large or they are many.
// More pass it meanwhile, so that is repeated
// until they are few, or no longer get fewer. Then none may pass. last is for how many it was last moved, or 0.
func (g *Gate) catchUp(w *waiter, x *examination, last int) {
	isSmall := w.Size() <= quickBytes && !x.lost.areMany() && g.passed <= fewPassed
	if isSmall || !x.lags(g.snapshot) || !g.isBase(w.Change) {
		g.conclude(w, x)
		return
	}
	s, passed := g.snapshot, g.passed
	g.job = g.fs.Background(func() { x.err = x.moveTo(g.env.Work, s) })
	g.finish = func() { g.catchUp(w, x, passed) }
	g.halting = last > 0 && (passed <= fewPassed || passed > last*3/4)
	g.passed = 0
	g.current = w
}

// conclude gives the verdict, or has the change examined again.
func (g *Gate) conclude(w *waiter, x *examination) {
	x.excused = g.shares.ofOthers(w.Token, g.env.Clock.Wall())
	if !g.isBase(w.Change) {
		x.err = ErrStaleBase
	}
	next, err := x.decide(g.env.Work, g.state, g.env.Clock.Wall())
	if err == nil {
		err = g.shares.checkRoom(g.chargeOf(w, x, next.snapshot), next.snapshot, x.policy.limit)
	}
	allowed := w.Token == "" || w.allowed && w.token != nil
	if err == errStale && allowed || w.token != g.log.Token(w.Token) {
		w.stale = true
		g.slow.putFirst(w)
		return
	}
	g.dismiss(w)
	switch {
	case !allowed:
		g.log.PutOff(w.Change, ErrNotAllowed) // a refusal would hold for the same change under another token
	case err != nil:
		g.log.Refuse(w.Change, err)
	default:
		if err := g.reasonToWait(w, x, next.snapshot); err != nil {
			g.log.PutOff(w.Change, err)
		} else {
			g.take(w, x, next)
		}
	}
}

// Why a change is put off.
var (
	// ErrNotAllowed means that a change's token has been revoked or narrowed since it was sent.
	ErrNotAllowed = errors.New("its token no longer allows it")
	// ErrNotCopied means that a batch has passed, and too few replicas have it.
	ErrNotCopied = errors.New("too few replicas have a copy of it")
	// ErrNoRoomYet means that the zone is too large for it until earlier changes are published.
	ErrNoRoomYet = errors.New("it needs the room that earlier changes will make")

	errPutBack = errors.New("a serial is being put back, and too few witnesses keep the highest so far")
)

// reasonToWait returns why a change that has passed, and makes next, cannot be taken now, if there is a reason.
func (g *Gate) reasonToWait(w *waiter, x *examination, next *snapshot.Snapshot) error {
	if x.oversized || x.policy.limit > snapshot.MaxSize && g.ceiling+next.Size()-g.snapshot.Size() > snapshot.MaxSize {
		g.log.StateLimit(x.policy.limit)
	}
	switch {
	case !g.fitsInAnyOrder(next, x.policy.limit):
		return ErrNoRoomYet
	case !g.log.MayFollow(g.snapshot, next):
		return errPutBack
	case g.log.Copying(w.Change) != Copied:
		return ErrNotCopied
	}
	return nil
}

func (g *Gate) take(w *waiter, x *examination, next state) {
	if x.settled != nil { // a refusal is of the change as it was sent, so that it holds for every copy
		w.Change = new(*w.Change)
		w.Fingerprint = intake.FingerprintOf(x.settled)
		w.Data = x.settled
		w.Stored = cosign.Digest{}
	}
	w.Aloof = x.aloof && !w.IsBatch()
	w.Reach = g.reachOf(w.Change, x, next.snapshot)
	w.Slack = x.slackOf(g.snapshot, next.snapshot)
	w.Tell = nil
	if !g.log.Take(w.Change, next.average) {
		return
	}
	if w.IsBatch() {
		g.log.KeepTrial(w.Change, x.tried)
	}
	g.slack = g.slack.Plus(w.Slack)
	if c := g.chargeOf(w, x, next.snapshot); c.lost != (share{}) || c.grown != 0 {
		a := &g.log.Watch().Past.accounts
		a.awaited = append(a.awaited, c)
		g.shares.add(c, g.env.Clock.Wall())
	}
	if x.policy.Off {
		g.shares.forgetLosses()
	}
	g.ceiling += max(0, next.snapshot.Size()-g.snapshot.Size())
	if x.verified != nil || x.aloof {
		g.good = next.snapshot.Root()
		g.log.Watch().Pass(g.good)
	}
	g.state = next
	g.passed++
}

// ErrStaleBase refuses a difference from another zone. To apply it would give a mixture that nobody made.
var ErrStaleBase = errors.New("the zone has changed since this difference was made from it: make it anew")

func (g *Gate) isBase(c *intake.Change) bool {
	return c.Base == snapshot.Hash{} || c.Base == g.snapshot.Root()
}

// fitsInAnyOrder reports whether the zone stays within its bound even if a change that
// makes room is published after one that needs it. If not, the change must wait.
func (g *Gate) fitsInAnyOrder(next *snapshot.Snapshot, limit snapshot.Limit) bool {
	growth := next.Size() - g.snapshot.Size()
	if growth <= 0 {
		return true
	}
	if g.ceiling+growth > limit.Size() {
		if base, _ := g.log.Ahead(); base != nil {
			g.ceiling = min(g.ceiling, base.Size()+g.pendingBytes())
		}
	}
	return g.ceiling+growth <= limit.Size()
}
