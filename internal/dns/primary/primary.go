// Package primary keeps the published zone equal to that of a hidden primary:
// the DNS server at the end of an authority's existing pipeline.
//
// It acts as a secondary, with NOTIFY, IXFR and AXFR, all under TSIG. Only a transfer that is complete and
// authentic is ever submitted, as one change, so every failure leaves the published zone as it was.
// The leader checks and publishes each version. The other replicas keep their copies current by IXFR, and do so only if the leader has not.
//
// Begin at primary.go.
//
//   - server.go asks for the zone, answer.go and tsig.go read the answer, and transfer.go, whole.go, steps.go and moves.go put the zone together;
//   - sum.go checks it against an AXFR, early.go may begin that AXFR beside the IXFR, and standin.go says which replica does;
//   - version.go says whether to publish it, by the rules of serial.go and resigned.go, and publish.go submits it;
//   - compare.go and unchecked.go find an IXFR that was false, standby.go and hung.go choose between two servers, doubt.go says which of them to believe, and status.go says how far the log is behind.
package primary

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

const (
	// The primary is asked this often in any case, since a NOTIFY can be lost.
	pollEvery  = 30 * time.Second
	firstRetry = time.Second
)

// A Config names a primary, and what follows it.
type Config struct {
	Address string // the primary's HOST:PORT
	Standby string // that of another server with the same zone, or empty
	Zone    snapshot.Name
	Keys    []Key
	TLS     *tls.Config // nil for plain TCP
	Listen  string      // for NOTIFY
	// BelieveIXFR has versions published as the steps of an IXFR make them, which may be false. Without it each is first checked by a sum.
	BelieveIXFR bool

	Folder    disk.FS // the replica's data
	Authority Authority
	Orders    Orders
	Changes   func(number uint64) ([]snapshot.Change, snapshot.Hash, error) // those of a published statement, and its zone's root; only their edits of the apex count
	Leads     func(context.Context) bool                                    // whether this replica does
	Limit     func() snapshot.Limit                                         // the log's; nil if it states none
	Log       *slog.Logger

	// Pager is that of the published zone, or nil. With it a large version is written once, where it will be needed.
	Pager *snapshot.Pager
}

// emptyFor returns an empty snapshot that is to grow to about so many bytes.
func (c Config) emptyFor(size int) *snapshot.Snapshot {
	if c.Pager == nil {
		return zone.EmptyFor(size)
	}
	return c.Pager.Empty()
}

func (c Config) limit() snapshot.Limit {
	if c.Limit == nil {
		return 0
	}
	return c.Limit()
}

// A Follower follows a primary.
type Follower struct {
	Config
	servers     []server                // the primary, and its standby if it has one
	followed    atomic.Int32            // an index in servers
	otherSerial atomic.Pointer[probed]  // see [Follower.probe]; nil while that server does not answer
	resets      atomic.Uint64           // of the order, as read before the copy was transferred
	counted     atomic.Pointer[tally]   // at the last look; nil before the first
	looking     atomic.Pointer[attempt] // the transfer that is under way, which [Follower.probe] may end; or nil
	port        *dnsserver.Port
	notified    chan struct{}
	wholes      chan heard[*snapshot.Snapshot] // whole transfers, to be compared with the copy
	loading     atomic.Bool                    // the copy is being transferred whole, or is not published yet after that
	offered     atomic.Pointer[datedCopy]      // nil while there is no copy
	heldBack    atomic.Pointer[HeldBack]       // nil unless the gate has refused the last version
	sums        runningSum
	counter     counter
	health      health
	sighted     sync.Mutex  // guards sightings
	sightings   [2]sighting // of each server

	wholeTook atomic.Int64 // the nanoseconds of the last AXFR: see [Follower.timeWhole]

	// This belongs to [Follower.follow], and to [Follower.readAhead] while that runs.
	vouched snapshot.Hash // the root of the last zone that an AXFR has shown

	// The rest belongs to [Follower.follow].
	copy      *snapshot.Snapshot // the primary's zone, as last transferred; nil if the next transfer is to be whole
	trimmed   *snapshot.Snapshot // an earlier copy as [Follower.trim] left it, which bounds the work for the next; or nil
	stepped   bool               // an IXFR that is believed may have moved the copy on, since it was last known to be true
	believed  *snapshot.Hash     // [recordsOf] a copy that IXFRs have made false, and that may have been published; or nil
	unchecked unchecked          // as on disk
	judged    bool               // a version has been
	settled   bool               // a look has found nothing wrong, or the other server has been tried
	trails    bool               // the followed server has had a serial below the present highest, after that was reached
	wasCut    bool               // the last transfer was cut short, so the next gets all its time
	wasSilent bool               // the last IXFR has timed out
	highest   uint32             // the highest serial taken, at the last look
	refused   bool               // no look has succeeded since a version was refused
	standsIn  bool               // it has published the last version itself
	waitedAt  time.Time          // until when it last left a version to the leader
}

// Open opens the port for NOTIFY.
func Open(config Config) (_ *Follower, err error) {
	f, addresses := newFollower(config), []string{config.Address}
	if config.Standby != "" {
		addresses = append(addresses, config.Standby)
	}
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("the primary's address must be HOST:PORT, not %q", address)
		}
		f.servers = append(f.servers, remote{config, address})
	}
	if f.port, err = dnsserver.Listen(config.Listen); err != nil {
		return nil, err
	}
	return f, nil
}

func newFollower(config Config, servers ...server) *Follower {
	return &Follower{Config: config, servers: servers, counter: counter{Config: config}, notified: make(chan struct{}, 1), wholes: make(chan heard[*snapshot.Snapshot], 1)}
}

// Run follows the primary until ctx ends. It logs failures, and tries again.
func (f *Follower) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.port.Serve(ctx, dns.HandlerFunc(f.onNotify), secrets(f.Keys...)) })
	for _, job := range f.jobs() {
		group.Go(func() error { job(ctx); return nil })
	}
	return group.Wait()
}

func (f *Follower) jobs() []func(context.Context) {
	jobs := []func(context.Context){f.follow, f.takeWholes, f.keepSerial}
	if len(f.servers) > 1 {
		for server := range int32(2) {
			jobs = append(jobs, func(ctx context.Context) { f.probe(ctx, server) }, func(ctx context.Context) { f.inquire(ctx, server) })
		}
	}
	return jobs
}

func (f *Follower) follow(ctx context.Context) {
	f.health.looking()
	order, err := f.Orders.Serial(ctx)
	for err != nil && sleep(ctx, firstRetry/10) { // the replica is starting
		order, err = f.Orders.Serial(ctx)
	}
	f.resets.Store(order.Resets)
	f.recountAlone(ctx)
	for retry := firstRetry; ctx.Err() == nil; {
		pause, other := pollEvery, f.otherSerial.Load()
		err := f.refresh(ctx)
		if err == nil {
			retry = firstRetry
		} else if errors.Is(err, errOvertaken) {
			pause = firstRetry
		} else if ctx.Err() == nil {
			f.Log.Error("cannot follow the primary", "reason", err)
			pause, retry = retry, min(2*retry, pollEvery)
		}
		if f.move(other, err) {
			continue
		}
		select {
		case <-ctx.Done():
		case <-f.notified:
		case <-time.After(pause):
		}
	}
}

// keepSerial needs no word from the primary, and an order that waits for the witnesses holds up no version.
func (f *Follower) keepSerial(ctx context.Context) {
	for sleep(ctx, pollEvery) {
		if err := f.counter.note(ctx); err != nil && ctx.Err() == nil {
			f.Log.Warn("cannot note the highest serial among the orders", "reason", err)
		}
	}
}

var errNoTransfer = errors.New("the published zone stays as it was")

// An inDoubtError is no fault of the primary's: the authority has neither published its version, nor refused it.
type inDoubtError struct{ error }

// refresh brings the copy up to date, and publishes it if that is still to do. Only then is it checked, so one replica's AXFR serves all.
func (f *Follower) refresh(ctx context.Context) error {
	err := f.look(ctx, false)
	if errors.Is(err, errUnchecked) {
		err = f.look(ctx, true)
	}
	f.offerCopy()
	if f.copy != nil {
		f.sums.keepUp(f.copy)
	}
	return err
}

func (f *Follower) look(ctx context.Context, checks bool) error {
	if f.health.looking(); f.copy == nil {
		f.trimmed = nil // its chain may have been broken
		f.loading.Store(true)
		defer f.loading.Store(false)
	}
	doubted := f.doubts(f.followed.Load()) // a zone from before the server was believed may be its old one
	began := time.Now()
	fetch := func(ctx context.Context) (*snapshot.Snapshot, error) { return f.fetchChecked(ctx, checks) }
	version, err := f.unlessHung(ctx, f.wasCut, fetch)
	f.wasCut = err == errHung
	if err == nil {
		f.trimmed, err = f.trim(version)
		if err != nil {
			f.copy = nil // its IXFR may be at fault
		}
	}
	if err != nil {
		f.health.failed("no transfer from the primary succeeds: this replica's log says why")
		f.recountAlone(ctx)
		return fmt.Errorf("%w; %w", err, errNoTransfer)
	}
	if f.stepped {
		f.noteUnchecked(f.trimmed)
	} else if !f.judged && f.copy == nil {
		f.compareWithNote(f.trimmed)
	}
	serial, isNews := serialOf(version, f.Zone), !f.judged || zone.Newer(serialOf(version, f.Zone), f.highest)
	wasBelow := f.judged && zone.Newer(f.highest, serial) // already before the transfer
	f.health.offered(serial)
	f.copy = version
	f.offerCopy()
	defer f.trimmed.Lend()()
	isUnchecked := f.needsCheck(version)
	patience := f.patience(time.Since(began), isUnchecked)
	stopReading := f.readAhead(ctx, version)
	if !checks && (isNews || f.believed != nil) {
		f.leaveToLeader(ctx, serial, patience)
	}
	number, err := f.publish(ctx, f.trimmed, doubted, isUnchecked)
	if ahead := stopReading(); ahead != version && f.copy != nil {
		f.copy, f.stepped = ahead, f.BelieveIXFR
	}
	_, refused := errors.AsType[*writeapi.Refusal](err)
	_, badSerial := errors.AsType[serialError](err)
	switch {
	case errors.Is(err, errUnchecked):
		return err
	case errors.Is(err, errOvertaken) && wasBelow && zone.Newer(f.highest, serial):
		f.health.failed(f.notAbove(serial, f.highest, isSigned(version)).Error())
	case err == nil, errors.Is(err, errOvertaken):
		if number != 0 {
			f.highest, f.trails = serial, false
			f.health.counted(serial)
			f.Log.Info("published the primary's zone", "serial", serial, "statement", number)
			f.repeatOrder(ctx, number)
		}
		f.believed, f.refused = nil, false
		// All replicas load a zone at once, and may share its receipt. That says nothing of the leader.
		f.standsIn = number != 0 && !f.loading.Load() || f.standsIn && !isNews
		if !f.stepped {
			f.noteUnchecked(nil)
		}
		f.health.caughtUp()
		f.heldBack.Store(nil)
		if f.share(ctx); err == nil && !doubted && len(f.servers) > 1 {
			f.counter.lastVersion.Store(&found{f.trimmed, f.resets.Load(), max(number, f.countedTo())})
		}
	case badSerial:
		f.heldBack.Store(nil)
		f.health.failed(err.Error())
	case refused:
		f.heldBack.Store(&HeldBack{serial, err.Error(), time.Now()})
		f.health.failed(fmt.Sprintf("the primary's version %d is refused: this replica's log says why", serial))
	default:
		err = inDoubtError{err}
		f.health.failed(fmt.Sprintf("the primary's version %d is not known to be published: this replica's log says why", serial))
	}
	if f.refused = f.refused || refused || badSerial; f.refused || doubted && errors.Is(err, errOvertaken) {
		f.copy = nil // an IXFR would not show a repair under the same serial
	}
	return err
}

// readAhead answers each NOTIFY with a transfer until stop, which returns the newest version. A primary's journal
// can be shorter than the wait for a statement: Knot's has 20 versions by default, and then it sends the whole zone.
func (f *Follower) readAhead(ctx context.Context, version *snapshot.Snapshot) (stop func() *snapshot.Snapshot) {
	advance := func(ctx context.Context) (*snapshot.Snapshot, error) { return f.advance(ctx, version, nil) }
	stopped, notified := make(chan struct{}), false
	go func() {
		for {
			select {
			case stopped <- struct{}{}:
				return
			case <-f.notified:
				notified = true
				if next, err := f.unlessHung(ctx, false, advance); err == nil {
					version = next
				}
			}
		}
	}()
	return func() *snapshot.Snapshot {
		if <-stopped; notified {
			f.wake()
		}
		return version
	}
}

// share has the copy use the memory of the published zone, where the two agree.
func (f *Follower) share(ctx context.Context) {
	published, number, err := f.Authority.Published(ctx)
	if err != nil || number == 0 || f.copy == nil {
		return
	}
	if f.trimmed.Root() == published.Root() {
		f.trimmed = published
	}
	if edits := snapshot.Diff(published, f.copy); len(edits) == 0 {
		f.copy = published
	} else if shared, err := zone.Apply(published, edits); err == nil && shared.Root() == f.copy.Root() {
		f.copy = shared
	}
}

func (f *Follower) countedTo() uint64 { return cmp.Or(f.counted.Load(), new(tally)).number }

func (f *Follower) wake() {
	select {
	case f.notified <- struct{}{}:
	default:
	}
}

// sleep reports false if ctx has ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// onNotify takes a NOTIFY. It only ever causes a transfer, so its content is ignored.
func (f *Follower) onNotify(w dns.ResponseWriter, request *dns.Msg) {
	reply, t := new(dns.Msg).SetReply(request), request.IsTsig()
	signed := func() *dns.Msg { return reply.SetTsig(t.Hdr.Name, t.Algorithm, fudge, time.Now().Unix()) }
	switch {
	case request.Opcode != dns.OpcodeNotify || len(request.Question) != 1 || t == nil:
		reply.Rcode = dns.RcodeRefused
	case w.TsigStatus() != nil:
		reply.Rcode = dns.RcodeNotAuth
	case dns.CanonicalName(request.Question[0].Name) != f.Zone.String():
		signed().Rcode = dns.RcodeNotAuth
	default:
		signed().Authoritative = true
		f.wake()
	}
	w.WriteMsg(reply)
}
