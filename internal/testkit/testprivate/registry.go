package testprivate

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// A Registry publishes a private log and runs its oracle, honestly or not. Its methods are for one goroutine.
type Registry struct {
	Log            *testlog.Log
	Server, Oracle string // URLs

	// These are what [Registry.Publish] publishes.
	Clear *snapshot.Snapshot
	Head  private.Head
	Keys  []*private.Secret // under each of which the log has entries

	Asked  atomic.Int64 // requests to the oracle
	oracle atomic.Pointer[http.Handler]
	t      testing.TB
}

// NewRegistry has published a zone under Secret(1), in a log whose certificates are as old as age.
func NewRegistry(t testing.TB, clear *snapshot.Snapshot, age time.Duration) *Registry {
	r := &Registry{Log: testlog.New(testnet.New(4, 3)), Clear: clear, Head: Head(clear, Secret(1)), Keys: []*private.Secret{Secret(1)}, t: t}
	r.Log.Age = age
	r.Server = r.Log.Serve(t)
	r.SetOracle(Handler(r.Keys...))
	r.Oracle = testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		r.Asked.Add(1)
		(*r.oracle.Load()).ServeHTTP(w, request)
	}))
	r.Publish()
	return r
}

// Zone returns "test." with some records, each a line of a zone file.
func Zone(lines ...string) *snapshot.Snapshot {
	text := "$ORIGIN test.\n$TTL 60\n@ SOA ns.example. admin.example. 1 1800 900 604800 60\n@ NS ns.example.\n"
	return testnet.Must(zone.Load(strings.NewReader(text+strings.Join(lines, "\n")+"\n"), "test"))
}

// SetOracle changes what answers at the oracle's URL.
func (r *Registry) SetOracle(h http.Handler) { r.oracle.Store(&h) }

// Publish edits the clear zone, and returns the number of the one statement that makes the log show it.
func (r *Registry) Publish(edits ...string) uint64 {
	if len(edits) > 0 {
		r.Clear = testzone.Edit(r.Clear, edits...)
		r.Head.Serial++
	}
	return r.Show(BlindAs(r.t, r.Clear, r.Head, r.Keys...))
}

// Show makes any snapshot the log's, and returns the statement's number.
func (r *Registry) Show(s *snapshot.Snapshot) uint64 {
	head := r.Log.Ledger.Head()
	change := snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(head.Number)), Edits: snapshot.Diff(head.Snapshot, s)}
	if len(change.Edits) == 0 {
		return r.Log.Publish().Number
	}
	return r.Log.PublishBatch(snapshot.AppendChange(nil, change), nil).Number
}

// Label returns a name's, under the first of the keys.
func (r *Registry) Label(name string) snapshot.Name {
	return r.Keys[0].Pass(testnet.Must(snapshot.ParseName(name))).Label(private.LogApex(r.Head.Zone))
}

// Spoil makes a name's entry unreadable, until the next [Registry.Publish].
func (r *Registry) Spoil(name string) uint64 {
	return r.Log.Publish(fmt.Sprintf(`replace %v 60 TYPE%d \# 20 %040d`, r.Label(name), private.TypeEntry, 0)).Number
}

// Reader returns a new reader of the oracle. The store may be nil.
func (r *Registry) Reader(store client.Store) *reader.Reader {
	return testnet.Must(reader.New(reader.Config{Oracle: &private.Oracle{URLs: []string{r.Oracle}}, Store: store}))
}

// Client returns a new client of the log, for which no statement is too old.
func (r *Registry) Client() *client.Client {
	return testnet.Must(client.New(client.Config{Roster: r.Log.Network.Roster, Servers: []string{r.Server}, MaxAge: 100 * private.Notice}))
}
