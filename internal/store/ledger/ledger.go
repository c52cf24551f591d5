// Package ledger keeps the published log on disk, the same way on witnesses and
// replicas. It holds only what its caller has seen certified.
//
// There are three kinds of file:
//
//	history  every record, checksummed, in the order in which it arrived
//	index    for each number, where its records are in history
//	state    the head with its whole snapshot, as of some place in history
//
// Of a large snapshot, state has only a checkpoint, and the rest is in ledger.pages.N: see package pages.
//
// A batch that the node already has in a file of its own is not copied into history:
// that file gets a second name, archive/batch-N.
//
// Publishing is one write to history, and [Ledger.Sync] one sync of it. The other
// two are saved every few minutes, in the background. Opening loads state
// and reads the history after it, so neither that nor memory grows with the log.
//
// Below the head there can be holes: after a jump, where one certificate vouched
// for a run of statements, or where the disk has damaged a record. The ledger
// lists them, and package catchup fills them. A scrub finds the damage that no reader has (scrub.go).
//
// With [Limits], the oldest history is pruned (prune.go). Without, a witness thins it to its share when the disk fills up (share.go).
//
// One goroutine writes to a ledger. Any number may read.
//
// Begin with [Tip], which is the state after one statement, and then [Ledger.Publish].
package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/snapshot"
)

// Config tunes a ledger. The zero value is good.
type Config struct {
	// SaveEvery is the number of statements between two saves of the snapshot,
	// and so the most that opening has to apply. The default is 600. A snapshot
	// of over 8 MiB is saved less often, in proportion, unless it is over Large.
	SaveEvery int
	// Recent is the most snapshots that are kept in memory: see versions.go. The default is 32.
	Recent int
	// Rand chooses when to save, so that nodes do not all pause together.
	Rand   *rand.Rand
	Limits Limits
	// LeastAge is how long each statement is kept whatever those say, by the times in certificates.
	LeastAge time.Duration
	// Free, if not nil, says how many bytes the disk has left. LeastAge then holds only while that is more than the ledger takes.
	Free func() (int64, error)
	// Witness, if not empty, is the name by which the ledger has a share of the log. Without Limits, it thins down to that as Free runs out.
	Witness string
	// Recall is how many statements a ledger with limits fetches behind a jump, as far as
	// [Limits.Bytes] leaves room. It fetches SaveEvery whatever this says.
	Recall uint64
	// Trail keeps the hashes of what is pruned, for nodes that have been away for longer (trail.go).
	//
	// Without one such a node never catches up; there is no figure for that. It is off because it takes 64 bytes a
	// statement, or 2 GB a year, and a few nodes are enough. Every replica turns it on. See
	// journal/bugs/F125-away-longer-than-anybody-keeps.md.
	Trail bool
	// Rebuilds is for a node that cannot jump. Without a usable state, it replays all of its history (rebuild.go).
	Rebuilds bool
	// Large is the size above which the snapshot is on disk, and not in memory. The default is [pages.Large], but
	// none if Work has a Meter: simulated nodes share their snapshots, and each has a disk of its own.
	Large int
	// Keeper, if not nil, stands in for the pages. With it, simulated nodes share a snapshot of any size.
	Keeper Keeper
	// Damaged hears that a page of the snapshot is lost, and should end the process. If it is nil or returns, whatever
	// needed the page panics. The next Open checks all of the snapshot, and if need be does without, so that it is fetched again.
	// It also hears of a file that cannot be read, if that has twice in a row kept the ledger from pruning or saving.
	Damaged func(error)
	Log     *slog.Logger
	Work    core.Work
}

// largePayload is the most that the head keeps of its payload.
const largePayload = 64 << 10

const ifItKeepsFailing = "if the disk keeps failing on that file, delete the files ledger.*, and the log will be fetched again"

// A Ledger is the published log.
type Ledger struct {
	fsys   *disk.Watched
	config Config
	pinned *cosign.Roster
	store  *store
	pages  *pages.Store
	keeper Keeper // pages, unless [Config.Keeper] stands in for them
	opened atomic.Bool
	// lacksReserve is set while the disk of a witness that thins has less free than its [Reserve].
	lacksReserve atomic.Bool
	// lacksLeastRoom is the same for its [leastRoom].
	lacksLeastRoom atomic.Bool
	// startedOver is set if it was opened without its state, and has not scanned its history.
	startedOver bool

	mu          sync.RWMutex
	head        *Tip
	certificate []byte // of the head
	written     []byte // that of the newest head of which the disk has refused nothing
	time        int64  // in that
	segments    segments
	growth      growth
	recent      []Version
	replaced    int64 // see [Ledger.Replaced]
	copied      int64 // see [Version], for the head
	eras        []era
	holes       [2]spans // by Lack; may include what is no longer missing
	changed     chan struct{}
	retired     *cosign.Roster // the last earlier roster that was asked for

	incoming   *incoming     // for the writing goroutine
	scrub      scrub         // likewise
	cutting    cutting       // likewise
	standstill standstill    // likewise
	emptyTo    [2]uint64     // by Lack: see [Ledger.Extent]; likewise
	filled     place         // the end of the last record that may have filled a hole; likewise
	warned     bool          // it has said that the disk is filling up; likewise
	settling   bool          // [Ledger.Settle] has begun a sync; likewise
	loads      atomic.Uint64 // see [Ledger.RosterLoads]
	damaged    sync.Map      // the numbers whose payloads have been found so since the start

	saving      sync.Mutex     // held while state is written, or history in the background
	saved       place          // the end of the state on disk; under saving
	savedPlaces map[place]bool // of that state's rosters and kept records; under saving
	trailed     uint64         // the floor at the last [Ledger.trailSkipped]; under saving
	unarchived  uint64         // no number below it has a batch in the archive; under saving
	unsavable   bool           // a read has failed the last save; under saving
	unprunable  bool           // or the last pruning; for the writing goroutine
	presync     *disk.Job      // see [Ledger.Presync]; for the writing goroutine
	plan        savePlan       // under mu
}

// Open opens or starts the ledger in a folder. roster is the one that the node
// trusts; the ledger follows handovers from there. If it is not the first
// generation, an empty ledger can only be started by [Ledger.Jump].
//
// It does without what is damaged or missing, but fails if any read does.
func Open(fsys disk.FS, roster *cosign.Roster, config Config) (*Ledger, error) {
	l, err := open(fsys, roster, config)
	if _, lost := errors.AsType[*snapshot.DamageError](err); lost { // which the folder now says
		return open(fsys, roster, config)
	}
	return l, err
}

func open(fsys disk.FS, roster *cosign.Roster, config Config) (*Ledger, error) {
	config.SaveEvery = cmp.Or(config.SaveEvery, 600)
	config.Recent = cmp.Or(config.Recent, 32)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.keepsShare() {
		fsys = shareFS{fsys}
	}
	l := &Ledger{fsys: &disk.Watched{FS: fsys}, config: config, pinned: roster}
	if config.Rand != nil {
		l.plan.phase = config.Rand.Uint64N(uint64(config.SaveEvery))
	}
	l.store = newStore(l.fsys)
	failure := l.fsys.Watch()
	err := snapshot.CatchDamage(l.recover)
	if failed := failure(); errors.Is(failed, fs.ErrPermission) {
		err = fmt.Errorf("%w: give that file to the user who runs this node", failed)
	} else if failed != nil { // what it did without may be there after all
		err = fmt.Errorf("%w: start again; %s", failed, ifItKeepsFailing)
	} else if err == nil && l.store.written == 0 {
		err = disk.RefusedAtStart(l.store.begin(l.segments.newest))
	}
	if err != nil {
		l.store.close()
		return nil, fmt.Errorf("opening the ledger: %w", err)
	}
	l.cutting.opened, l.scrub.next, l.filled = l.head.Number, l.head.Number, l.store.scanned
	l.opened.Store(true)
	return l, nil
}

// Close closes the files. It does not sync them.
func (l *Ledger) Close() error {
	l.fsys.Lock(&l.saving)
	defer l.saving.Unlock()
	l.pages.Close()
	return l.store.close()
}

// Publish moves the head along tips, which follow one another, to the one that c
// certifies. The caller has verified c. Tips up to the head are skipped.
//
// Nothing is durable before [Ledger.Sync]. While the disk refuses writes, a few
// megabytes wait in memory, and only then does Publish fail.
func (l *Ledger) Publish(tips []*Tip, c *cosign.Certificate) error {
	head := l.Head()
	if len(tips) == 0 || tips[len(tips)-1].Checkpoint != c.Checkpoint {
		return fmt.Errorf("certificate %d is not of the statement to be published", c.Number)
	}
	if c.Number <= head.Number {
		return l.AddCertificate(c)
	}
	tips = tips[slices.IndexFunc(tips, func(t *Tip) bool { return t.Number > head.Number }):]

	var records []record
	last, weight := head, l.store.weight
	for _, t := range tips {
		if t.Number != last.Number+1 || t.Statement.History != last.Root {
			return fmt.Errorf("statement %d: %w", t.Number, ErrFork)
		}
		if t.Statement.Roster != head.Roster.ID() || t.payloadSize() != t.Statement.PayloadSize() {
			return fmt.Errorf("statement %d lacks its payload, or follows a handover that lacks its certificate", t.Number)
		}
		records = appendStatement(records, last.Frontier, t.Bytes)
		if last = t; t.payloadSize() > 0 {
			records = append(records, record{kindPayload, t.Number, l.payloadToStore(t)})
		}
	}
	if last.Statement.Handover != nil {
		if err := l.AddRoster(last.Roster, last.Number); err != nil {
			return err
		}
	}
	certificate := c.Bytes()
	if err := l.append(append(records, record{kindCertificate, c.Number, certificate})...); err != nil {
		return err
	}

	l.mu.Lock()
	l.holes[Certificates].add(head.Number+1, last.Number-1)
	l.plan.advance(head.Number, last.Number, l.config.SaveEvery)
	for _, t := range tips {
		l.setHead(t, certificate)
	}
	if l.time != 0 && c.Time > l.time {
		l.growth.add(l.store.weight-weight+int64(len(tips))*indexedKinds*placeSize, c.Time-l.time)
	}
	l.time = c.Time
	l.mu.Unlock()
	l.wrote()
	return nil
}

// setHead needs l.mu.
func (l *Ledger) setHead(t *Tip, certificate []byte) {
	estimate := min(copiedByAnEdit*int64(t.payloadSize()), int64(l.head.Snapshot.Size()))
	l.replaced += estimate
	if t.Snapshot == nil {
		return // it was skimmed, and a later tip follows
	}
	if t.payloadSize() > largePayload {
		light := *t
		light.Batch, light.Changes, t = nil, nil, &light
	}
	copied := int64(l.head.Snapshot.Beside(t.Snapshot, l.mostLoose()))
	l.copied += copied
	l.replaced += max(copied-estimate, 0)
	l.head, l.certificate = t, certificate
	l.keepVersion()
}

// Collect gives back the room on the disk of the snapshots that have been let go, and of history that is beyond the limits.
// A node calls it every few seconds, since a log that stands still for want of that room has no write that would.
func (l *Ledger) Collect() {
	l.pages.Collect()
	l.pruneIfStill()
}

// NewAssembler begins the snapshot for a [Ledger.Jump].
func (l *Ledger) NewAssembler(root snapshot.Hash, parts int) (*snapshot.Assembler, error) {
	return l.keeper.NewAssembler(root, parts)
}

// Jump moves the head straight to a statement, leaving a hole. before is the log
// without that statement, and snap the snapshot after it. The caller has verified
// c, and that it extends the head, and has added the rosters on the way.
func (l *Ledger) Jump(before cosign.Frontier, statement []byte, snap *snapshot.Snapshot, c *cosign.Certificate) error {
	s, err := cosign.ParseStatement(statement)
	if err != nil {
		return err
	}
	roster, err := l.rosterByID(nextRoster(s))
	if err != nil {
		return err
	}
	head, tip := l.Head(), newTip(l.config.Work, s, statement, before.Append(cosign.LeafHash(statement)), l.keeper.Adopt(snap), roster)
	if tip.Checkpoint != c.Checkpoint || s.Number != c.Number || snap.Root() != s.Snapshot || c.Number <= head.Number {
		return fmt.Errorf("certificate %d is not of a later statement with that snapshot", c.Number)
	}
	certificate := c.Bytes()
	records, err := l.frontierRecords(before)
	if err != nil {
		return err
	}
	if err := l.append(append(appendStatement(records, before, statement), record{kindCertificate, c.Number, certificate})...); err != nil {
		return err
	}

	l.mu.Lock()
	l.holes[Statements].add(head.Number+1, tip.Number)
	l.holes[Certificates].add(head.Number+1, tip.Number-1)
	l.recent, l.replaced = nil, l.replaced+int64(head.Snapshot.Size())
	l.setHead(tip, certificate)
	l.plan.require()
	since := l.time
	l.time = c.Time
	l.mu.Unlock()
	l.skip(head, since, c)
	l.wrote()
	return nil
}

// AddCertificate stores a verified certificate of a statement up to the head,
// unless the ledger has one of that number.
func (l *Ledger) AddCertificate(c *cosign.Certificate) error {
	if _, err := l.CertificateAt(c.Number); errors.Is(err, ErrPruned) || err == nil && !l.store.isStray(kindCertificate, c.Number) {
		return nil
	} else if err != nil && !errors.Is(err, ErrMissing) {
		return err
	}
	if root, err := l.RootAt(c.Number); err == nil && root != c.Root {
		return fmt.Errorf("certificate %d: %w", c.Number, ErrFork)
	}
	if err := l.append(record{kindCertificate, c.Number, c.Bytes()}); err != nil {
		return err
	}
	l.filled = l.store.end()
	l.wrote()
	return nil
}

// append adds records to history. If the store refuses them, a save may be what it waits for.
func (l *Ledger) append(records ...record) error {
	l.noteWritten()
	l.noteHeld(records)
	err := l.store.append(records...)
	if err != nil {
		l.saveIfDue()
	}
	return err
}

// wrote wakes the readers that wait, and saves the state if it is time.
func (l *Ledger) wrote() {
	l.mu.Lock()
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
	l.mu.Unlock()
	l.followRoster()
	l.tendSegments()
	l.saveIfDue()
}

// Flush writes what waits in memory, which is nothing unless the disk has refused
// it. It does not sync.
func (l *Ledger) Flush() error { return l.store.flush() }

// Sync makes all that the ledger holds durable. After an error it may be called
// again, and then makes up for the failure.
func (l *Ledger) Sync() error {
	if err := l.store.flush(); err != nil {
		return err
	}
	if l.saveRequired() {
		l.fsys.Lock(&l.saving)
		defer l.saving.Unlock()
		if l.saveRequired() { // still, now that any save in the background has ended
			return l.save(l.capture())
		}
	}
	return l.store.sync()
}

// Presync lets a caller that is in no hurry keep [Ledger.Sync] short. The first call
// syncs in the background, and a later one reports that this is over.
func (l *Ledger) Presync() bool {
	if l.presync != nil && l.presync.Done() {
		l.presync = nil
		return true
	}
	if l.presync == nil {
		l.presync = l.SyncSoon()
	}
	return false
}

// SyncSoon syncs in the background, so that a later [Ledger.Sync] has little to do. It returns nil if such work is under way already.
func (l *Ledger) SyncSoon() *disk.Job {
	if !l.saving.TryLock() {
		return nil
	}
	return l.fsys.Background(func() {
		defer l.saving.Unlock()
		l.store.sync() // a failure is for Sync to make up for, or to report
	})
}
