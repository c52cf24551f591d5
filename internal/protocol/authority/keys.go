package authority

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// A client sends copies of a request to several replicas, and one may arrive long after another has been answered.
// So every replica indexes the changes of the recent statements, and a leader takes none until it has them all.
const (
	// The key of a published change is remembered for keptFor and for keptStatements, however many changes those
	// hold. Nodes keep that much, so a replica with an empty disk can read them back.
	keptStatements = 600
	keptFor        = 10 * time.Minute
	// After that it is remembered until keptChanges later ones are published. Of those, a replica that starts reads back the last hour's.
	keptChanges = 1 << 16

	// Nodes may have pruned the rest all the same. A replica concludes that once nothing has come for prunedAfter
	// while the log went on, or for withheldAfter if some node has the statement. It never gives up on keys that
	// are promised: it takes no change until they have come, or are too old.
	prunedAfter, withheldAfter = 5 * time.Second, 30 * time.Second
	// readAtOnce statements are read in one job, unless they have over readBytes.
	readAtOnce, readBytes = 64, 1 << 20
)

// ErrKeyTooOld means that a change may have been published, and its key forgotten. It is an [ErrUnavailable].
var ErrKeyTooOld = fmt.Errorf("%w: an earlier copy of the change is too old for this replica to know whether it was published: look at the zone before you send it anew", ErrUnavailable)

// receipts is the index, and what it takes to keep that in step with the ledger. It goes no further than may be served.
type receipts struct {
	intake.Keys
	offered map[uint64][]intake.Print // of statements after To, where they are known without reading
	reading *readJob                  // or nil
	readAt  time.Time                 // no other begins before this

	root     cosign.Hash   // of the log up to From
	waited   time.Duration // for statement From, while the log went on
	lookedAt time.Time     // when that was last added to
	fetched  int           // the most bytes of it that have come
	pruned   bool          // nobody has it
	retryAt  time.Time     // when the ledger is next looked at for it all the same

	ageing ageing
}

// ageing is the state of [Replica.forgettable].
type ageing struct {
	aged              uint64    // this statement is known to be old enough
	reckonedAt        uint64    // the head when the search for a later one last began
	sought            uint64    // the statement whose certificate that search waits for, or 0
	soughtAt, askedAt time.Time // since when, and when it was last sent for
}

// A readJob reads statements from the ledger: those after To, or those from From down.
type readJob struct {
	job     *disk.Job // fills in the rest
	forward bool
	read    []readStatement
}

type readStatement struct {
	history cosign.Hash
	prints  []intake.Print
}

func (k *receipts) restart(head *ledger.Tip) {
	*k = receipts{root: head.Root, ageing: k.ageing, offered: map[uint64][]intake.Print{}}
	k.Restart(head.Number)
}

func (k *receipts) has(id [16]byte) bool {
	_, number := k.Find(id)
	return number != 0
}

func (k *receipts) offer(number uint64, prints []intake.Print) {
	if prints != nil && number > k.To {
		k.offered[number] = prints
	}
}

// remembers reports whether the index has every statement that it must, as far as anybody keeps them.
func (r *Replica) remembers() bool {
	return r.receipts.pruned || r.receipts.From <= r.readsBackTo()
}

// hasKeysOf reports whether the index still has all that was promised when a statement was the head.
// For a copy that has come in good time, the leader's index decides: see [wire.Change.First].
func (r *Replica) hasKeysOf(head uint64) bool {
	late := r.safeHead() - min(head, r.safeHead())
	return late <= r.statementsIn(lateBy) || r.receipts.From == 0 || r.receipts.From+late <= r.forgettable()
}

// isOldKey reports whether the index has an ID, and may forget it while a copy that is sent now is on its way.
func (r *Replica) isOldKey(id [16]byte) bool {
	_, number := r.receipts.Find(id)
	return number != 0 && number+r.statementsIn(bindsFor) <= r.head.Number
}

// readsBackTo returns the last statement that the index need not have.
func (r *Replica) readsBackTo() uint64 {
	head := r.head.Number
	if r.receipts.Count() >= keptChanges {
		return r.forgettable()
	}
	return min(r.forgettable(), head-min(head, recall(r.config.Interval, ledger.Limits{})))
}

func (r *Replica) tendReceipts() {
	k := &r.receipts
	for k.reading == nil || k.reading.job.Done() {
		if k.reading != nil {
			r.takeReading()
		}
		switch next := k.To + 1; {
		case k.offered[next] != nil && next <= r.safeHead():
			r.indexNext(k.offered[next])
		case r.now.Before(k.readAt):
			return
		case r.head.Number > k.To+r.keptStatements():
			k.restart(r.head)
		case next <= r.safeHead():
			r.beginReading(next, r.safeHead(), true)
		case k.From > r.readsBackTo() && (!k.pruned || !r.now.Before(k.retryAt)):
			r.beginReading(k.From, r.readsBackTo()+1, false)
		default:
			k.Forget(r.expired(), keptChanges)
			return
		}
	}
}

func (r *Replica) indexNext(prints []intake.Print) {
	k := &r.receipts
	k.Append(prints)
	delete(k.offered, k.To)
	r.noteReceipts(prints)
}

func (r *Replica) noteReceipts(prints []intake.Print) {
	r.backlog.Published(prints)
	for _, f := range prints {
		r.answerChanges(f.ID)
	}
}

func (r *Replica) beginReading(first, last uint64, forward bool) {
	w := &readJob{forward: forward}
	r.receipts.reading, w.job = w, r.config.FS.Background(func() {
		for n, size := first, 0; len(w.read) < readAtOnce && size < readBytes; {
			s, err := r.ledger.Parsed(n)
			var payload []byte
			if err == nil && s.PayloadSize() > 0 {
				payload, err = r.ledger.Payload(n)
			}
			if err != nil {
				return
			}
			prints, _ := intake.Prints(s, payload[:s.Batch.Size], payload[s.Batch.Size:]) // witnesses have checked their form
			if w.read, size = append(w.read, readStatement{s.History, prints}), size+len(payload); n == last {
				return
			}
			n += uint64(2*rank(forward) - 1)
		}
	})
}

func (r *Replica) takeReading() {
	k, w := &r.receipts, r.receipts.reading
	k.reading = nil
	for _, s := range w.read {
		if w.forward {
			r.indexNext(s.prints)
		} else {
			r.indexPrevious(s)
		}
	}
	switch {
	case len(w.read) > 0:
	case w.forward && !r.headIsHearsay() && r.head.Number > k.To+cosign.Window:
		k.restart(r.head) // the ledger has jumped
	case w.forward:
		r.catchup.Want(k.To + 1)
		k.readAt = r.now.Add(choresEvery)
	case k.pruned:
		k.retryAt = r.now.Add(prunedAfter)
	default:
		r.fetchPrevious()
	}
}

func (r *Replica) indexPrevious(s readStatement) {
	k := &r.receipts
	k.Prepend(s.prints)
	k.root, k.waited, k.fetched = s.history, 0, 0
	r.noteReceipts(s.prints)
}

// fetchPrevious gets the statements that the ledger lacks. Neither its limits nor its disk may shorten
// the memory of keys, so they are fetched apart from it, and their payloads let go.
func (r *Replica) fetchPrevious() {
	k := &r.receipts
	for !r.remembers() {
		lowest := r.readsBackTo() + 1
		if k.ageing.sought < k.From { // a run then ends with that statement, and brings its certificate
			lowest = max(lowest, k.ageing.sought+1)
		}
		entry, next := r.catchup.ReadBack(k.From, k.root, lowest)
		if entry == nil {
			k.readAt = core.Earliest(next, r.now.Add(summonEvery))
			break
		}
		s, err := cosign.ParseStatement(entry.Statement)
		if err != nil {
			break
		}
		prints, _ := intake.Prints(s, entry.Payload[:s.Batch.Size], entry.Payload[s.Batch.Size:])
		r.indexPrevious(readStatement{s.History, prints})
	}
	if !k.readAt.After(r.now) {
		k.readAt = r.now.Add(resolveEvery)
	}
	r.due(k.readAt)
	if r.now.Sub(r.movedAt) < restampEvery || r.config.Interval > restampEvery && r.stalledFor() == 0 && r.Current() {
		k.waited += min(r.now.Sub(k.lookedAt), choresEvery) // the replica's own pauses do not count
	}
	fetched, awaited := r.catchup.ReadBackBytes()
	if k.lookedAt = r.now; fetched > k.fetched {
		k.fetched, k.waited = fetched, 0
	}
	if k.waited > withheldAfter || k.waited > prunedAfter && !awaited {
		if k.pruned = k.From <= r.forgettable() || r.prunedAsOld(k.From); !k.pruned {
			r.complain("no node gives this replica a recent statement, so as leader it takes no change until that comes, or its changes are too old to be repeated", "number", k.From)
		}
	}
}

// prunedAsOld reports whether the oldest statement in the ledger is later than that one, and too old to be repeated.
// The count of statements since then may be less than the present interval would give.
func (r *Replica) prunedAsOld(number uint64) bool {
	floor := r.ledger.Floor()
	age, known := r.ageOf(floor)
	return number < floor && number+keptStatements <= r.head.Number && known && age >= 0 && !isRecent(age)
}

// statementsIn returns how many statements fill a time at the present interval, and at least six.
func (r *Replica) statementsIn(d time.Duration) uint64 { return statementsIn(d, r.config.Interval) }

func statementsIn(d, interval time.Duration) uint64 { return uint64(max(d/interval, 6)) }

// keptStatements returns how many statements fill [keptFor] at the present interval, and at least 600.
func (r *Replica) keptStatements() uint64 {
	return max(keptStatements, uint64(keptFor/r.config.Interval))
}

// forgettable returns the last statement whose keys may be forgotten. The interval may have been shorter before a restart, so no
// count of statements shows that one is [keptFor] old. That takes its certificate, which is sent for if the ledger lacks it.
func (r *Replica) forgettable() uint64 {
	a, head, kept := &r.receipts.ageing, r.head.Number, r.keptStatements()
	latest := head - min(head, kept)
	if a.reckonedAt != head && (a.sought == 0 || r.now.Sub(a.soughtAt) > prunedAfter) {
		a.reckonedAt, a.sought, a.soughtAt = head, latest, r.now
	}
	for a.sought > a.aged {
		age, known := r.ageOf(a.sought)
		switch {
		case known && isRecent(age):
			a.sought, a.soughtAt = a.sought-min(a.sought, kept), r.now
		case known:
			a.aged = a.sought
		default:
			if a.aged = max(a.aged, r.agedBelowTheFloor(a)); r.now.Sub(a.askedAt) >= choresEvery {
				a.askedAt = r.now
				r.catchup.Want(a.sought)
			}
			return min(a.aged, latest)
		}
	}
	a.sought = 0
	return min(a.aged, latest)
}

// isRecent has some slack, which keeps a statement that was a little late from doubling the memory.
func isRecent(age time.Duration) bool { return age >= 0 && age < keptFor-5*time.Second }

// agedBelowTheFloor returns a statement that is old enough by other proof than the ledger's, whose limits may keep none; or 0.
func (r *Replica) agedBelowTheFloor(a *ageing) uint64 {
	seen, _ := r.inbox.headAt(r.now.Add(-keptFor))
	if a.aged > r.receipts.From {
		return seen
	}
	if c := r.catchup.ReadBackCertificate(); c != nil && !isRecent(r.env.Clock.Wall().Sub(time.UnixMilli(c.Time))) {
		return max(seen, c.Number)
	}
	return seen
}

// ageOf returns how long ago a statement was certified, if the ledger has its certificate.
func (r *Replica) ageOf(number uint64) (age time.Duration, known bool) {
	roster, rosterErr := r.ledger.RosterAt(number)
	data, err := r.ledger.CertificateAt(number)
	if rosterErr != nil || err != nil {
		return 0, false
	}
	c, err := cosign.ParseCertificate(roster, data)
	if err != nil {
		return 0, false
	}
	return r.env.Clock.Wall().Sub(time.UnixMilli(c.Time)), true
}

// Receipt reports whether the present leader has queued a change or the log has it, and in which statement it
// was published, or 0 if it has not been yet. A replica that is behind knows less.
func (r *Replica) Receipt(id [16]byte) (number uint64, known bool) {
	_, number, known = r.receipt(id)
	return number, known
}

func (r *Replica) receipt(id [16]byte) (p intake.Print, number uint64, known bool) {
	if p, number = r.receipts.Find(id); number != 0 {
		if number > r.safeHead() {
			number = 0
		}
		return p, number, true
	}
	if c := r.backlog.Find(id); c != nil {
		return c.Print(), 0, true
	}
	return p, 0, false
}

// Supplanted reports whether the ID is that of another change than was sent with that sum. The change that
// was waiting under it may have been dropped, and another been taken in its place.
func (r *Replica) Supplanted(id, sum [16]byte) bool {
	holder, _, known := r.receipt(id)
	return known && !holder.Answers(sum)
}

// Lacks is for after [Replica.CatchUp]. It returns nil if no recent change has that ID.
func (r *Replica) Lacks(id [16]byte) error {
	if _, known := r.Receipt(id); known {
		return errCatchingUp
	}
	return r.KnowsAllKeys()
}

// KnowsAllKeys is for after [Replica.CatchUp]. It returns nil if the replica knows every recent change, and none that was dropped.
func (r *Replica) KnowsAllKeys() error {
	unread := func(p wire.Planned) bool {
		s, err := cosign.ParseStatement(p.Bytes)
		return err != nil || s.Number > r.receipts.To && s.PayloadSize() > 0 && len(p.Batch)+len(p.Inline) == 0 && !r.hasOnlySeats(s)
	}
	plan := r.standby.plan
	if !r.remembers() || r.receipts.To < max(r.head.Number, plan.Head) || plan.Settled == 0 || slices.ContainsFunc(plan.Pending, unread) {
		return errCatchingUp
	}
	return nil
}
