// Package receipts remembers which statement has published each recent change, so that none is published twice.
//
// A client sends copies of a request to several replicas, and one may arrive long after another has been answered.
// So every replica indexes the changes of the recent statements, and a leader takes none until it has them all.
//
// The door is [Index.Tend], [Index.Find] and [Index.Remembers]. reading.go fills the index, and ageing.go says what it may forget.
package receipts

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/catchup"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

const (
	// The key of a published change is remembered for KeptFor and for KeptStatements, however many changes those
	// hold. Nodes keep that much, so a replica with an empty disk can read them back.
	KeptStatements = 600
	KeptFor        = 10 * time.Minute
	// A repeat may count on SurelyKeptFor. The rest allows for clocks, and for the time until the change is judged.
	SurelyKeptFor = KeptFor * 5 / 6
	// Beyond KeptFor a key is remembered until keptChanges later ones are published. Of those, a replica that starts reads back the last hour's.
	keptChanges = 1 << 16

	// Nodes may have pruned the rest all the same. A replica concludes that once nothing has come for PrunedAfter
	// while the log went on, or for withheldAfter if some node has the statement. It never gives up on keys that
	// are promised: it takes no change until they have come, or are too old.
	PrunedAfter, withheldAfter = 5 * time.Second, 30 * time.Second
	// readAtOnce statements are read in one job, unless they have over readBytes.
	readAtOnce, readBytes = 64, 1 << 20
	// A statement that has been sent for is looked for again after awaitEvery at the latest, or after pollEvery if it is overdue.
	awaitEvery, pollEvery = 30 * time.Millisecond, 5 * time.Millisecond
)

// Config is what an [Index] needs of its replica.
type Config struct {
	Interval   time.Duration // between ticks
	RetryEvery time.Duration // how often a statement or a certificate that the ledger lacks is asked for

	// These count statements.
	ReadsBack uint64 // how many a replica that starts reads back at most, beyond those that are promised
	LateBy    uint64 // a copy of a change that is no later than this has come in good time
	BindsFor  uint64 // how long a copy may be on its way

	Ledger  *ledger.Ledger
	Catchup *catchup.Catchup
	FS      disk.FS    // runs work in the background
	Clock   core.Clock // only for the date

	View      func() View
	LogGoesOn func() bool                                         // statements are being published
	HeadAt    func(time.Time) (head uint64, known bool)           // a statement that was published by that time
	AgeOf     func(number uint64) (age time.Duration, known bool) // of a statement's certificate
	Indexed   func([]intake.Print)                                // is told each statement's changes, once the index has them
	Complain  func(problem string, args ...any)
}

// A View is where the replica stands.
type View struct {
	Now      time.Time // of its present step
	Head     *ledger.Tip
	SafeHead uint64 // the last statement that may be served
}

// An Index has the keys of a run of published statements, without a gap. It is a deterministic part of a [core.Machine].
type Index struct {
	config Config
	run
	ageing ageing
}

// A run is the keys, and what it takes to keep them in step with the ledger. It begins anew when the ledger jumps.
type run struct {
	keys    intake.Keys
	offered map[uint64][]intake.Print // of statements after To, where they are known without reading
	reading *readJob                  // or nil
	readAt  time.Time                 // no other begins before this

	root     cosign.Hash   // of the log up to From
	waited   time.Duration // for statement From, while the log went on
	lookedAt time.Time     // when that was last added to
	fetched  int           // the most bytes of it that have come
	pruned   bool          // nobody has it
	retryAt  time.Time     // when the ledger is next looked at for it all the same
}

// New returns an empty index that goes on from the replica's head.
func New(c Config) *Index {
	x := &Index{config: c}
	x.restart()
	return x
}

func (x *Index) restart() {
	head := x.view().Head
	x.run = run{root: head.Root, offered: map[uint64][]intake.Print{}}
	x.keys.Restart(head.Number)
}

func (x *Index) view() View { return x.config.View() }

func (x *Index) now() time.Time { return x.view().Now }

func (x *Index) check() {
	core.Assert(x.keys.From <= x.keys.To, "the index ends no earlier than it begins")
	core.Assert(x.offered[x.keys.To] == nil, "only statements that the index lacks are on offer")
}

// From returns the last statement before those that the index has.
func (x *Index) From() uint64 { return x.keys.From }

// To returns the last statement that the index has.
func (x *Index) To() uint64 { return x.keys.To }

// Find returns the print of the change with that ID, and the statement that has published it, or 0.
func (x *Index) Find(id [16]byte) (p intake.Print, number uint64) { return x.keys.Find(id) }

// Has reports whether a statement in the index has a change with that ID.
func (x *Index) Has(id [16]byte) bool {
	_, number := x.keys.Find(id)
	return number != 0
}

// Offer takes the changes of a statement that has come into the ledger, so that they need not be read. Nil means that they are unknown.
func (x *Index) Offer(number uint64, prints []intake.Print) {
	if prints != nil && number > x.keys.To {
		x.offered[number] = prints
	}
}

// Remembers reports whether the index has every statement that it must, as far as anybody keeps them.
func (x *Index) Remembers() bool {
	return x.pruned || x.keys.From <= x.readsBackTo()
}

// HasKeysOf reports whether the index still has all that was promised when a statement was the head.
// For a copy that has come in good time, the leader's index decides: see wire.Change.First.
func (x *Index) HasKeysOf(head uint64) bool {
	safeHead := x.view().SafeHead
	late := safeHead - min(head, safeHead)
	return late <= x.config.LateBy || x.keys.From == 0 || x.keys.From+late <= x.Forgettable()
}

// IsOldKey reports whether the index has an ID, and may forget it while a copy that is sent now is on its way.
func (x *Index) IsOldKey(id [16]byte) bool {
	_, number := x.keys.Find(id)
	return number != 0 && number+x.config.BindsFor <= x.view().Head.Number
}

// readsBackTo returns the last statement that the index need not have.
func (x *Index) readsBackTo() uint64 {
	head := x.view().Head.Number
	if x.keys.Count() >= keptChanges {
		return x.Forgettable()
	}
	return min(x.Forgettable(), head-min(head, x.config.ReadsBack))
}

// Tend indexes what may be served, reads back what is missing, and forgets what is old. It returns when to call it again.
func (x *Index) Tend() (wakeAt time.Time) {
	defer x.check()
	wakeAt = core.Never
	for x.reading == nil || x.reading.job.Done() {
		if x.reading != nil {
			wakeAt = core.Earliest(wakeAt, x.takeReading())
		}
		switch next := x.keys.To + 1; {
		case x.offered[next] != nil && next <= x.view().SafeHead:
			x.indexNext(x.offered[next])
		case x.now().Before(x.readAt):
			return wakeAt
		case x.view().Head.Number > x.keys.To+x.Kept():
			x.restart()
		case next <= x.view().SafeHead:
			x.beginReading(next, x.view().SafeHead, true)
		case x.keys.From > x.readsBackTo() && (!x.pruned || !x.now().Before(x.retryAt)):
			x.beginReading(x.keys.From, x.readsBackTo()+1, false)
		default:
			x.keys.Forget(x.Expired(), keptChanges)
			return wakeAt
		}
	}
	return wakeAt
}

func (x *Index) indexNext(prints []intake.Print) {
	x.keys.Append(prints)
	delete(x.offered, x.keys.To)
	x.config.Indexed(prints)
}
