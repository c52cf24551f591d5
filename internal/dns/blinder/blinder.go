// Package blinder keeps a private log equal to the registry's zone, which goes no further than this process.
//
// It takes each version from a hidden primary or a file, applies the gate's policy to it, and submits the entries that differ.
// It compares with the log itself, so it needs nothing from its disk, and several can run at once without knowing of each other.
//
// Begin with the rules in editor.go. blinder.go runs them, source.go brings the versions, mirror.go the
// log, book.go and passes.go make the entries, and details.go keeps the zone's names out of the log lines.
package blinder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/snapshot"
)

// A Config names a zone, its source and its log.
type Config struct {
	Zone    snapshot.Name
	Primary primary.Config // with only the servers, their keys and the port for NOTIFY
	File    string         // if not "", the zone comes from this file instead
	Policy  gate.Policy
	Secrets func() []*private.Secret // at least one

	Roster  *cosign.Roster
	Servers []string // from which the log is read
	Writer  *writeapi.Client

	Data string
	Log  *slog.Logger
}

// A Blinder writes one private log.
type Blinder struct {
	Config
	folder *disk.Folder
	pages  *pages.Store
	client *client.Client
	log    *slog.Logger // discreet

	offers    chan offer
	startOver chan struct{} // has the source forget which versions it has offered
	follower  atomic.Pointer[primary.Follower]
	fileFails atomic.Bool // the last reading of the file
	logFailed atomic.Bool // some reading of the log has
	status    atomic.Pointer[progress]
}

// An offer is a version that waits for its verdict.
type offer struct {
	version *snapshot.Snapshot
	verdict chan verdict // with room for one
}

// A verdict comes when the log shows a version or a later one, or when the version is refused.
type verdict struct {
	refusal error
	zone    *snapshot.Snapshot // the version, in the memory that the blinder keeps anyway
	number  uint64             // of a statement that shows it, or a later one
}

// Open takes the data folder. It makes no request.
func Open(c Config) (_ *Blinder, err error) {
	b := &Blinder{Config: c, log: newDiscreetLog(c.Log, c.Data), offers: make(chan offer), startOver: make(chan struct{}, 1)}
	if b.folder, err = disk.OpenFolder(c.Data); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			b.folder.Close()
		}
	}()
	if err := disk.Claim(b.folder, c.Roster.Origin, "blinder"); err != nil {
		return nil, err
	}
	names, err := b.folder.List()
	if err != nil {
		return nil, err
	}
	bulk.Use(c.Data)
	b.pages = pages.Open(b.folder, names, pages.Config{Name: "pages", Damaged: pages.Exit(c.Log)})
	b.pages.Clear()
	b.status.Store(&progress{behindSince: time.Now()})
	b.client, err = client.New(client.Config{Roster: c.Roster, Servers: c.Servers, Pager: b.pages.Pager})
	return b, err
}

// Run works until ctx ends, and then gives up the data folder.
func (b *Blinder) Run(ctx context.Context) error {
	defer b.folder.Close()
	defer b.pages.Close()
	group, ctx := errgroup.WithContext(ctx)
	positions := make(chan position, 1)
	group.Go(func() error { b.mirror(ctx, positions); return nil })
	group.Go(func() error { return b.superviseSource(ctx) })
	group.Go(func() error {
		r := &run{Blinder: b, editor: newEditor(b.Zone, b.Policy, b.folder, b.log), sent: make(chan outcome, 1), progress: *b.status.Load()}
		return r.loop(ctx, positions)
	})
	return group.Wait()
}

func (b *Blinder) superviseSource(ctx context.Context) error {
	for ctx.Err() == nil {
		following, stop := context.WithCancel(ctx)
		go func() {
			select {
			case <-b.startOver:
				stop()
			case <-following.Done():
			}
		}()
		err := b.followSource(following)
		wasStopped := following.Err() != nil
		stop()
		if !wasStopped {
			return err
		}
	}
	return nil
}

// offer waits for a version's verdict. It fails only if ctx ends.
func (b *Blinder) offer(ctx context.Context, version *snapshot.Snapshot) (verdict, error) {
	o := offer{version, make(chan verdict, 1)}
	select {
	case b.offers <- o:
	case <-ctx.Done():
		return verdict{}, ctx.Err()
	}
	select {
	case v := <-o.verdict:
		return v, nil
	case <-ctx.Done():
		return verdict{}, ctx.Err()
	}
}

// A run is the state of the one goroutine that has the editor.
type run struct {
	*Blinder
	editor     *editor
	acceptance Acceptance

	judge   gate.Judge   // after the last version that was not refused
	pending gate.Judge   // after the one that waits
	waiter  chan verdict // for that one, or nil

	sending  bool
	sent     chan outcome
	awaited  uint64    // no change is planned before this statement
	retryAt  time.Time // nor before this time
	progress progress
}

// An outcome is the authority's answer to a change.
type outcome struct {
	number uint64
	err    error
}

func (r *run) loop(ctx context.Context, positions <-chan position) error {
	always := make(chan time.Time)
	close(always)
	var offers chan offer // nil until the log has been read
	var wake <-chan time.Time
	for {
		var err error
		select {
		case <-ctx.Done():
			return nil
		case at := <-positions:
			offers, err = r.offers, r.see(at)
		case o := <-offers:
			r.take(o)
		case o := <-r.sent:
			r.hear(o)
		case <-wake:
		}
		if err != nil {
			return err
		}
		wake = time.After(time.Second)
		if r.editor.fill() {
			wake = always
		}
		if !r.sending && r.editor.at.number >= r.awaited && !time.Now().Before(r.retryAt) {
			r.send(ctx)
		}
		r.report()
	}
}

func (r *run) see(at position) error {
	e, was := r.editor, r.editor.head
	if err := e.see(at, r.Secrets()); err != nil {
		return err
	}
	if !e.head.Key.IsZero() && e.head.Key.Key != was.Key.Key {
		r.log.Info("the log uses a key for passes", "key", e.head.Key.Key.ID())
	}
	if !e.head.Next.IsZero() && e.head.Next.Key != was.Next.Key {
		r.log.Info("the log announces a key for passes", "key", e.head.Next.Key.ID(), "takes_over", e.switchTime())
	}
	// The source knows only the serials that it has offered, and would not offer a lower one, or the same one again.
	acceptance := readAcceptance(r.folder)
	isPutBack := !was.Key.IsZero() && !e.head.Key.IsZero() && zone.Newer(was.Serial, e.head.Serial) && e.head.Serial != e.serial
	if isPutBack || acceptance.given && acceptance != r.acceptance {
		select {
		case r.startOver <- struct{}{}:
		default:
		}
	}
	r.acceptance = acceptance
	return nil
}

// take puts a version to the policy, and hands it to the editor if it passes.
func (r *run) take(o offer) {
	e, now := r.editor, time.Now()
	serial, _ := zone.SerialOf(o.version)
	r.acceptance = readAcceptance(r.folder)
	policy, forced := r.Policy, r.acceptance.covers(serial)
	policy.Off = policy.Off || forced
	r.progress.offeredSerial, r.progress.behindSince = serial, zone.Sooner(r.progress.behindSince, now)
	r.report()
	next, err := r.judge.Next(policy, o.version, now)
	if last := r.judge.Zone(); err != nil && last != nil {
		if lastSerial, _ := zone.SerialOf(last); lastSerial != e.head.Serial {
			// Another blinder has gone on, as after an acceptance there. So this step is not the one that the log would take.
			e.trusted = false
			next, err = gate.Judge{}.Next(policy, o.version, now)
		}
	}
	if err != nil {
		r.refuse(o.verdict, serial, err)
		return
	}
	r.pending, r.waiter = next, o.verdict
	e.offer(next.Zone(), forced)
}

func (r *run) refuse(to chan verdict, serial uint32, reason error) {
	reason = withOwnAdvice(reason, serial)
	r.log.Error("a version of the zone is refused", "serial", serial, "reason", reason)
	r.progress.refused = true
	if to != nil {
		to <- verdict{refusal: reason}
	}
}

// changeTimeout bounds one change. It may be published all the same, which the log then shows.
const changeTimeout = 10 * time.Minute

// send begins to submit the next change, if there is one, and gives the verdict that is due.
func (r *run) send(ctx context.Context) {
	e := r.editor
	edits, err := e.plan()
	switch {
	case err != nil:
		r.refuse(r.waiter, e.serial, err)
		r.waiter = nil
	case e.stand != offered && r.waiter != nil:
		r.waiter <- verdict{zone: r.pending.Zone(), number: e.at.number}
		r.judge, r.waiter, r.progress.refused = r.pending, nil, false
		if e.forced {
			_ = r.folder.Remove(AcceptFile) // or else it stays in force, and the status shows that
		}
	}
	if len(edits) == 0 {
		r.progress.authorityRefuses = false
		return
	}
	r.sending, r.awaited = true, e.at.number+1
	key := fmt.Sprintf("%s%v after %d", writeapi.ZoneKey, e.at.snapshot.Root(), e.at.number)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		receipt, err := r.Writer.Submit(ctx, key, edits)
		r.sent <- outcome{receipt.Number, err}
	}()
}

const retryRefusedAfter = 5 * time.Second

func (r *run) hear(o outcome) {
	r.sending = false
	refusal, isRefused := errors.AsType[*writeapi.Refusal](o.err)
	switch {
	case o.err == nil:
		r.awaited, r.progress.authorityRefuses = max(r.awaited, o.number), false
		r.progress.changes++
	case isRefused && (refusal.Status == http.StatusConflict || refusal.Status == http.StatusPreconditionFailed): // another blinder came first
	default:
		r.Log.Error("the authority has not taken a change", "reason", o.err) // it has seen nothing of the zone
		r.retryAt, r.progress.authorityRefuses = time.Now().Add(retryRefusedAfter), isRefused
	}
}
