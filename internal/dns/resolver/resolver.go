// Package resolver runs beside an ordinary DNS resolver, and is its only source of the cosigned zone.
// It answers the questions that the guard takes from that resolver (questions.go), and gives secondaries a copy.
//
// One half follows the log and verifies it (follow.go). The other answers zone
// transfers (transfer.go) and announces new serials (notify.go). All that passes
// between them is a version: a snapshot that a certified statement names. No
// record is ever made up, altered or left out here, not even the serial: a snapshot
// that could not go out as it is does not go out at all (version.go). What the DNS
// servers hold is in served.go and audit.go, whether they validate it in flaws.go, whether
// their packets pass the guard in guarded.go, and what all that means for /readyz in health.go.
//
// A [Light] holds no zone, and answers the resolver's questions from proofs (light.go).
package resolver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/localsign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
)

// DefaultMaxAge is the [Config.MaxAge] of "halden resolver", unless it is given another.
const DefaultMaxAge = 24 * time.Hour

// A Config says what to follow and where to serve it.
type Config struct {
	Roster  *cosign.Roster
	Policy  *cosign.Policy // may be nil
	Servers []string       // any mix of replicas, caches and witnesses, the preferred first
	Data    string         // the data folder
	Mirror  string         // if not empty, a folder that no restore of that reaches: see mirror.go
	Sockets string         // if not empty, the folder for [DNSSocket]

	Listen netip.AddrPort   // for transfers; on loopback
	Notify []netip.AddrPort // all the DNS servers that take them
	Guard  string           // the address of the guard's /readyz
	Pins   Pins             // may be nil

	// MaxAge is the age of the newest statement at which serving stops. A zone is
	// fresh for a quarter of it, or for a minute if that is less.
	MaxAge time.Duration
	// Every, unless it is 0, is how often a whole copy asks for news, in place of taking each statement as it comes.
	Every time.Duration

	// FallBack has a guard turn to ordinary DNSSEC, once the log has been silent for MaxAge: see stale.go.
	FallBack bool
	// Signer, unless it is nil, signs every answer in place of the zone's keys.
	Signer *localsign.Key

	Log *slog.Logger

	http  *http.Client // nil for the client's own
	store client.Store // for the client, in the data folder; nil for a [Light], which has an overflow
	pages pages.Config // zero but in tests
}

// A Resolver follows one log and serves its zone.
type Resolver struct {
	config Config
	client *client.Client
	folder *disk.Folder
	pages  *pages.Store      // of a large zone
	mark   *client.HeldStore // the client's store; nil in a [Light], which acts on every statement that it sees
	mirror *mirror           // may be nil
	port   *dnsserver.Port

	overflow *overflow // the client's store in a [Light], and otherwise nil

	current atomic.Pointer[version] // nil until there is one
	kept    atomic.Pointer[version] // until then, the one that the last process served, if the mirror vouches for it
	doubt   atomic.Pointer[doubt]   // until then too, if the mirror does not and the policy is unmet
	broken  atomic.Pointer[refusal] // nil unless the newest snapshot is not current, for its own fault
	stopped atomic.Bool             // a lie has been seen
	work    atomic.Pointer[string]  // nil, or what the follower is doing that can take minutes
	sending atomic.Int32            // the transfers that are on their way
	unsafe  atomic.Pointer[trouble] // what the guard was last found to lack, or none; nil until it has been asked
	served  *served
	servers []*dnsServer // one for each of config.Notify

	started    time.Time
	fallenBack atomic.Bool // see stale.go
	closed     atomic.Bool // see closing.go

	desk     desk
	prover   light.Prover
	canaries canaries
}

// CheckEvery returns an error unless [Config.Every] may have that value.
func CheckEvery(every, maxAge time.Duration) error {
	if every != 0 && (every < time.Second || every > maxAge/4) {
		return fmt.Errorf("ask for news every 1s to %v, which is a quarter of the maximum age, not every %v", maxAge/4, every)
	}
	return nil
}

// Open locks and reads the data folder, and opens the port. It fails with a
// [*CheatError] if an earlier process did.
func Open(config Config) (*Resolver, error) {
	if err := CheckEvery(config.Every, config.MaxAge); err != nil {
		return nil, err
	}
	mark := client.Hold(client.Folder(config.Data))
	config.store = mark
	config.http = cmp.Or(config.http, config.Pins.client())
	return open(config, func(r *Resolver) error {
		r.mark = mark
		return r.readServed()
	})
}

// open is what [Open] and [OpenLight] share. It calls prepare last before it opens the port.
func open(config Config, prepare func(*Resolver) error) (_ *Resolver, err error) {
	if !config.Listen.Addr().IsLoopback() {
		return nil, fmt.Errorf("listen on a loopback address, not %v: nothing protects a transfer on its way to another machine", config.Listen)
	}
	if config.MaxAge <= 0 {
		return nil, errors.New("the maximum age must be positive")
	}
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	r := &Resolver{config: config, started: time.Now()}
	r.desk = r.newDesk()
	if r.folder, err = disk.OpenFolder(config.Data); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			r.folder.Close()
			r.mirror.close()
			r.overflow.close()
		}
	}()
	if err := disk.Claim(r.folder, config.Roster.Origin, "resolver"); err != nil {
		return nil, err
	}
	if err := r.checkNotStopped(); err != nil {
		return nil, err
	}
	names, err := r.folder.List()
	if err != nil {
		return nil, err
	}
	if config.pages.Name = "pages"; config.pages.Damaged == nil {
		config.pages.Damaged = pages.Exit(config.Log)
	}
	r.pages = pages.Open(r.folder, names, config.pages)
	if config.store == nil {
		r.overflow, err = openOverflow(r.folder, config)
		config.store = r.overflow
	} else {
		err = drainOverflow(r.folder, names, config)
	}
	if err != nil {
		return nil, err
	}
	if r.client, err = r.openClient(client.Config{
		Roster: config.Roster, Policy: config.Policy, Servers: config.Servers, Store: config.store, MaxAge: config.MaxAge,
		Log: slog.New(&quiet{Handler: config.Log.Handler()}), HTTP: config.http, Pager: r.pages.Pager,
	}); err != nil {
		return nil, err
	}
	if r.mirror, err = openMirror(config); err != nil {
		return nil, err
	}
	if err := prepare(r); err != nil {
		return nil, err
	}
	if err := r.mirror.supersede(config.Mirror); err != nil {
		return nil, err
	}
	if r.port, err = dnsserver.Listen(config.Listen.String()); err != nil {
		return nil, err
	}
	if config.Sockets != "" {
		if r.port.Beside, err = ListenIn(config.Sockets, DNSSocket); err != nil {
			r.port.Close()
			return nil, err
		}
	}
	for _, address := range config.Notify {
		r.servers = append(r.servers, &dnsServer{address: address, changed: make(chan struct{}, 1)})
	}
	return r, nil
}

func (r *Resolver) readServed() error {
	var mark uint64
	if c := r.client.Mark(); c != nil {
		mark = c.Number
	}
	watched := &disk.Watched{FS: r.folder}
	failure := watched.Watch()
	r.served = openServed(watched, len(r.config.Notify), mark, r.config.Log)
	return failure()
}

// Addr returns the address at which transfers are served.
func (r *Resolver) Addr() string { return r.port.Addr().String() }

// Run follows and serves until ctx ends, and then releases all that [Open] took.
// Servers that are down or lie only delay it. It fails with a [*CheatError], or
// if its port does.
func (r *Resolver) Run(ctx context.Context) error {
	defer r.folder.Close()
	defer r.pages.Close()
	defer r.mirror.close()
	r.config.Log.Info("listening for zone transfers", "address", r.Addr())
	f := newFollower(r)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.run(ctx) })
	group.Go(func() error {
		return r.port.ServeQueries(ctx, dnsserver.Handlers{Query: r.answerQuery, Other: r.answer})
	})
	group.Go(func() error { r.watchSilence(ctx); return nil })
	group.Go(func() error { r.watchClosing(ctx); return nil })
	group.Go(func() error { r.watch(ctx); return nil })
	for _, server := range r.servers {
		group.Go(func() error { r.notify(ctx, server); return nil })
		group.Go(func() error { r.audit(ctx, server); return nil })
	}
	return group.Wait()
}

// serving returns the version to serve, or nil if there is none that is fresh.
func (r *Resolver) serving() *version {
	if v := r.current.Load(); v != nil && time.Since(v.time) < r.config.MaxAge && !r.stopped.Load() {
		return v
	}
	return nil
}

// sleep reports whether ctx outlasted a pause.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause):
		return true
	}
}
