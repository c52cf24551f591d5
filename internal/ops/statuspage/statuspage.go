// Package statuspage serves the page on which people watch a network.
//
// The page is a few static files that poll for JSON under /page/. Only the leader
// knows how the witnesses are doing, so a standby asks it over the node protocol.
// Whatever comes from a machine is made on demand, at most once a period, and
// shared by all who watch: a crowd costs the machine what one reader does, and
// no reader costs it nothing.
//
// The page is the authority's word, and proves nothing. Package client verifies.
//
// Begin at [Page.Register], which has the paths. The browser begins at static/main.js.
package statuspage

import (
	"cmp"
	"context"
	"embed"
	"errors"
	"net/http"
	"strings"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/registrar"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

//go:embed static
var static embed.FS

// A Replica is what the page shows; see [authority.Replica].
type Replica interface {
	Status() authority.Status
	View() tree.View
	Ledger() *ledger.Ledger
	Full() *full.Store
	Evidence() []*cosign.Evidence
}

// A Config connects a page to its node.
type Config struct {
	Self    core.Peer
	Replica Replica
	// Do runs f on the machine's goroutine, and waits for it.
	Do func(ctx context.Context, f func()) error
	// Send is called on the machine's goroutine.
	Send func(m wire.Message, to ...core.Peer)
	// Primary, unless it is nil, returns the status of the hidden primary, or nil.
	Primary func() *primary.Status
	// Ailments, unless it is nil, is called on the machine's goroutine.
	Ailments func(tree.View) registrar.Ailments
}

// A Page is one replica's status page.
type Page struct {
	Config
	reports   feed[report]
	places    feed[places]
	answering chan struct{} // has a value for each answer to a standby that is being made

	live, roster, packedShares shared[[]byte]
	shares                     shared[*full.Shares]
}

// New returns a page, which does nothing until it is asked.
func New(c Config) *Page {
	p := &Page{Config: c, answering: make(chan struct{}, 8)}
	p.reports.init(p, false, time.Second, p.report)
	p.places.init(p, true, 10*time.Second, p.placesNow)
	return p
}

// Register adds the page's URLs to mux.
func (p *Page) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", serveFile)
	mux.HandleFunc("GET /page/{file}", serveFile)
	mux.Handle("GET /page/live", endpoint(func(*http.Request) ([]byte, error) {
		return p.live.get(time.Second/4, packed(p.liveNow))
	}))
	mux.Handle("GET /page/roster", endpoint(func(*http.Request) ([]byte, error) {
		return p.roster.get(5*time.Second, packed(p.rosterNow))
	}))
	mux.Handle("GET /page/shares", endpoint(func(*http.Request) ([]byte, error) {
		return p.packedShares.get(time.Second, packed(p.sharesNow))
	}))
	mux.Handle("GET /page/witness", plainEndpoint(p.witness))
	mux.Handle("GET /page/name", plainEndpoint(p.name))
}

func serveFile(w http.ResponseWriter, r *http.Request) {
	// Names and records come from strangers. The page only ever shows them as text,
	// and the browser is told to run and fetch nothing that is not the page's own.
	w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'")
	w.Header().Set("Cache-Control", "public, max-age=60")
	http.ServeFileFS(w, r, static, "static/"+cmp.Or(r.PathValue("file"), "index.html"))
}

// A lookup is what the newest snapshot holds for a name.
type lookup struct {
	Name    string   `json:"name"`
	Number  uint64   `json:"number"`
	Records []string `json:"records"`
	Omitted int      `json:"omitted"`
}

// maxRecords bounds the work of a lookup.
const maxRecords = 100

func (p *Page) name(r *http.Request) (any, error) {
	name, err := zone.ParseName(strings.TrimSpace(r.FormValue("q")))
	if err != nil {
		return nil, notFound{err}
	}
	head := p.Replica.Ledger().Head()
	if head.Number == 0 {
		return nil, errors.New("this replica has no statement yet")
	}
	if apex := zone.FindApex(head.Snapshot); apex != "" && !name.Within(apex) {
		return nil, notFound{&client.OutsideError{Name: name, Zone: apex}}
	}
	records := head.Snapshot.Lookup(name)
	shown := min(len(records), maxRecords)
	return lookup{name.String(), head.Number, zone.Lines(name, records[:shown]), len(records) - shown}, nil
}
