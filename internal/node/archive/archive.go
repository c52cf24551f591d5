// Package archive keeps a copy of the whole log, and serves it as a replica would. It has no key, and is
// on no list: it reads other servers as any client does, and stores only what it has verified.
//
// One goroutine follows the log (follow.go). The others fill the ledger's holes (mend.go), and copy the
// full certificates (full.go) and the evidence (evidence.go), and list the statements that edit each name (index.go, part.go).
// One for each outside witness collects its cosignatures (outside.go).
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/node/archivepage"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/store/pages"
)

// Limits are those on an archive's readers. It has no other work, so they may have every core.
var Limits = readapi.Limits{Requests: 65536, Cores: 1 << 20}

// inMemory is the size up to which an archive keeps the zone in memory. A proof from pages on the disk must read and hash them first.
const inMemory = 256 << 20

// A Config says what to follow and where to keep it.
type Config struct {
	Roster  *cosign.Roster // the log's first
	Servers []string       // the preferred first
	Outside []string       // the URLs of C2SP witnesses
	Data    string         // the data folder
	Log     *slog.Logger
}

// An Archive follows one log.
type Archive struct {
	log    *slog.Logger
	client *client.Client
	folder *disk.Folder

	ledger  *ledger.Ledger
	writing sync.Mutex // its holder is the ledger's writing goroutine

	// An old disk looks intact. So nothing is served until the ledger has reached the newest head that any server had at the start.
	caughtUp atomic.Bool
	stranded atomic.Bool // no server has shown it the log at its last try
	wanted   chan uint64 // numbers that readers have found missing
	full     *fullCertificates
	evidence evidence
	index    *index
}

// CheckRoster returns an error unless an archive can begin with a roster.
func CheckRoster(r *cosign.Roster) error {
	if r.Generation != 1 {
		return fmt.Errorf("an archive verifies the log from its start, so it needs the first roster, and this is generation %d: servers have that at /roster/1", r.Generation)
	}
	return nil
}

// Open locks and reads the data folder.
func Open(config Config) (_ *Archive, err error) {
	if err := CheckRoster(config.Roster); err != nil {
		return nil, err
	}
	if err := CheckOutside(config.Outside); err != nil {
		return nil, err
	}
	a := &Archive{log: cmp.Or(config.Log, slog.New(slog.DiscardHandler)), wanted: make(chan uint64, 16)}
	if a.folder, err = disk.OpenFolder(config.Data); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			a.folder.Close()
		}
	}()
	if err := disk.Claim(a.folder, config.Roster.Origin, "archive"); err != nil {
		return nil, err
	}
	if a.client, err = a.openClient(config); err != nil {
		return nil, err
	}
	if err := a.loadEvidence(); err != nil {
		return nil, err
	}
	if a.ledger, err = ledger.Open(a.folder, config.Roster, ledger.Config{Log: a.log, Rebuilds: true, Large: inMemory, Damaged: pages.Exit(a.log)}); err != nil {
		return nil, err
	}
	a.full = &fullCertificates{Store: full.NewStore(), fuller: full.NewStore(), ledger: a.ledger}
	for _, url := range config.Outside {
		a.full.outside = append(a.full.outside, newOutsideWitness(url))
	}
	a.index, err = openIndex(config.Data, a.ledger)
	if err != nil {
		return nil, errors.Join(err, a.ledger.Close())
	}
	return a, nil
}

// openClient begins afresh if the client's files are damaged. The ledger still holds the archive to one log.
func (a *Archive) openClient(config Config) (*client.Client, error) {
	reading := client.Config{Roster: config.Roster, Servers: config.Servers, Store: client.Folder(config.Data), Log: a.log}
	c, err := client.New(reading)
	if !errors.Is(err, client.ErrDamagedStore) {
		return c, err
	}
	a.log.Warn("the stored mark or a stored handover is damaged, so they are fetched again")
	handovers, err := fs.Glob(os.DirFS(config.Data), "handover-*")
	for _, name := range append([]string{"mark"}, handovers...) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(config.Data, name)))
	}
	if err != nil {
		return nil, err
	}
	return client.New(reading)
}

// Close releases all that [Open] took, once [Archive.Run] has returned.
func (a *Archive) Close() error {
	defer a.folder.Close()
	return errors.Join(a.ledger.Sync(), a.ledger.Close())
}

// Run follows the log until ctx ends. Servers that are down or lie only delay it, and so does a full disk.
// If the authority cheats, it takes nothing that contradicts its ledger, and serves the evidence.
func (a *Archive) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	every := func(pause time.Duration, job func(context.Context) error) {
		jobs.Go(func() { a.repeat(ctx, pause, job) })
	}
	every(time.Second, a.follow)
	every(time.Second, a.mend)
	every(100*time.Millisecond, a.scrub)
	every(time.Second, a.followFull)
	every(2*time.Second, a.mendFull)
	every(100*time.Millisecond, a.index.update)
	every(time.Minute, a.copyEvidence)
	for _, w := range a.full.outside {
		jobs.Go(func() { a.keepOffering(ctx, w) })
	}
	jobs.Wait()
}

// repeat does a job again and again, with a pause between, until ctx ends.
func (a *Archive) repeat(ctx context.Context, pause time.Duration, job func(context.Context) error) {
	complaints := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		err := job(ctx)
		if fork, ok := errors.AsType[*client.ForkError](err); ok && fork.Evidence != nil {
			err = errors.Join(err, a.keepEvidence(fork.Evidence))
		}
		if err != nil && ctx.Err() == nil {
			complaints.Do(func() { a.log.Warn("cannot copy all of the log; still trying", "reason", err) })
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

// write calls change as the ledger's writing goroutine.
func (a *Archive) write(change func() error) error {
	a.writing.Lock()
	defer a.writing.Unlock()
	return change()
}

// Handler serves the read API, the index, the page, and /readyz.
func (a *Archive) Handler() http.Handler {
	mux := http.NewServeMux()
	readapi.Register(mux, readapi.Config{
		Ledger: a.ledger, Serving: a.caughtUp.Load, Stranded: a.stranded.Load, Evidence: a.evidence.all, Full: a.full, Cosignatures: a.full.cosignatures, Want: a.want, Wall: time.Now, Limits: Limits,
		Sure: func() bool { return false }, // all its servers may be hiding statements
	})
	mux.Handle("GET /edited/{first}/{last}/{name...}", a.index)
	(&archivepage.Page{Ledger: a.ledger, Serving: a.caughtUp.Load, Edited: a.index.newest}).Register(mux)
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		if err := a.checkReady(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintf(w, "serving the log up to statement %d; at most %d statements and %d certificates are missing\n",
			a.ledger.Head().Number, a.ledger.Holes(ledger.Statements), a.ledger.Holes(ledger.Certificates))
	})
	return mux
}

func (a *Archive) checkReady() error {
	head, data := a.ledger.Latest()
	if mark := a.client.Mark(); mark == nil {
		return errors.New("no server has shown the log yet")
	} else if !a.caughtUp.Load() {
		return fmt.Errorf("catching up: it has %d of at least %d statements", head.Number, mark.Number)
	}
	roster, err := a.ledger.RosterAt(head.Number)
	if err != nil {
		return err
	}
	c, err := cosign.ParseCertificate(roster, data)
	if err != nil {
		return err
	}
	return a.client.CheckFresh(&client.Entry{Leaf: cosign.Leaf{Checkpoint: c.Checkpoint}, AsOf: time.UnixMilli(c.Time)})
}
