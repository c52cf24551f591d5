// Package archivepage serves an archive's page, on which people look up a name and its past, and a feed for each name.
//
// The page takes nothing on the archive's word. It reads the same API as any client, and verifies it in the browser. The feed proves nothing.
//
// The browser begins at static/main.js, and the checks are in static/log.js. static/noble.js is the cryptographic
// library, bundled from noble.entry.js so that building halden needs only Go. ".ci/javascript -w" makes it again.
package archivepage

import (
	"embed"
	"fmt"
	"net/http"
	"strconv"
	"sync"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

//go:embed static
var static embed.FS

// A Page is one archive's.
type Page struct {
	Ledger *ledger.Ledger
	// Serving reports false while the archive is catching up.
	Serving func() bool
	// Edited returns, in order, the newest statements that edit a name.
	Edited func(snapshot.Name) ([]uint64, error)

	mu      sync.Mutex
	rosters []cosign.Hash // the ids, from generation 1, as far as they have been asked for

	feeding  chan struct{}                     // has a value while a feed is being made
	signings map[uint64]map[snapshot.Name]bool // by statement, for whoever makes that: see [Page.noteSigning]
}

// Register adds the page's URLs to mux.
func (p *Page) Register(mux *http.ServeMux) {
	p.feeding = make(chan struct{}, 1)
	index := func(w http.ResponseWriter, r *http.Request) { serveFile(w, r, "index.html") }
	mux.HandleFunc("GET /{$}", index)
	mux.HandleFunc("GET /reader/{$}", index) // a cache passes this on, but not the other, which at a replica is the status page
	mux.HandleFunc("GET /name/{name...}", index)
	mux.HandleFunc("GET /reader/{file}", func(w http.ResponseWriter, r *http.Request) { serveFile(w, r, r.PathValue("file")) })
	mux.HandleFunc("GET /reader/rosters", p.serveRosters)
	mux.HandleFunc("GET /reader/keys/{generation}", p.serveKeys)
	mux.HandleFunc("GET /feed/{name...}", p.serveFeed)
}

func serveFile(w http.ResponseWriter, r *http.Request, name string) {
	w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "public, max-age=60")
	http.ServeFileFS(w, r, static, "static/"+name)
}

func unavailable(w http.ResponseWriter) {
	w.Header().Set("Cache-Control", "no-store")
	http.Error(w, "this archive is catching up, or is busy: try again", http.StatusServiceUnavailable)
}

// serveRosters lists the id of each generation, so that the browser can fetch a roster by its id.
func (p *Page) serveRosters(w http.ResponseWriter, _ *http.Request) {
	ids, err := p.rosterIDs()
	if err != nil || !p.Serving() {
		unavailable(w)
		return
	}
	w.Header().Set("Cache-Control", "no-store")
	for _, id := range ids {
		fmt.Fprintln(w, id)
	}
}

func (p *Page) rosterIDs() ([]cosign.Hash, error) {
	newest, err := p.Ledger.RosterAt(p.Ledger.Head().Number + 1)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for uint64(len(p.rosters)) < newest.Generation {
		r, err := p.Ledger.RosterOf(uint64(len(p.rosters)) + 1)
		if err != nil {
			return nil, err
		}
		p.rosters = append(p.rosters, r.ID())
	}
	return p.rosters, nil
}

// serveKeys gives the y coordinate of each witness's key, which the roster leaves out. A browser
// takes a millisecond to compute one, and a hundredth of that to check one.
func (p *Page) serveKeys(w http.ResponseWriter, r *http.Request) {
	generation, _ := strconv.ParseUint(r.PathValue("generation"), 10, 62)
	roster, err := p.Ledger.RosterOf(generation)
	if err != nil {
		unavailable(w)
		return
	}
	w.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	w.Header().Set("Content-Type", "application/octet-stream")
	for i := range roster.Witnesses {
		key := roster.UncompressedKey(i)
		w.Write(key[len(key)/2:])
	}
}
