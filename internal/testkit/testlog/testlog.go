// Package testlog publishes a log without a network, for the tests of its readers.
package testlog

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// A Log is a ledger with the keys to extend it. Two logs of one network that are
// given the same edits hold the same statements. Its methods panic on errors.
type Log struct {
	Network  *testnet.Network // that signs the next statement
	Ledger   *ledger.Ledger
	Full     *full.Store   // empty, but for what [Log.Close] adds
	Age      time.Duration // of the certificates that it makes
	Evidence atomic.Pointer[cosign.Evidence]
}

// New returns an empty log.
func New(n *testnet.Network) *Log {
	return &Log{Network: n, Full: full.NewStore(), Ledger: testnet.Must(ledger.Open(new(disk.Memory), n.Roster, ledger.Config{}))}
}

// Changes encodes lines of [zone.EditSyntax] as one change, or none.
func Changes(edits ...string) []byte {
	if len(edits) == 0 {
		return nil
	}
	text := strings.Join(edits, "\n")
	return snapshot.AppendChange(nil, snapshot.Change{ID: snapshot.ChangeID(text), Edits: testnet.Must(zone.ParseEdits(strings.NewReader(text)))})
}

// Publish adds a statement with those edits.
func (l *Log) Publish(edits ...string) *ledger.Tip { return l.PublishBatch(nil, Changes(edits...)) }

// PublishBatch adds a statement with that payload.
func (l *Log) PublishBatch(batch, changes []byte) *ledger.Tip {
	return l.Certify(testnet.Must(l.Ledger.Head().Next(batch, changes, nil)))
}

// Grow adds empty statements up to a number, with a certificate each.
func (l *Log) Grow(number uint64) {
	for l.Ledger.Head().Number < number {
		l.Publish()
	}
}

// Run adds an empty statement each second, until the test ends.
func (l *Log) Run(t testing.TB) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for {
			select {
			case <-time.After(time.Second):
				l.Publish()
			case <-t.Context().Done():
				return
			}
		}
	})
}

// HandOver adds a statement that passes the log to next.
func (l *Log) HandOver(next *testnet.Network) *ledger.Tip {
	tip := l.Certify(testnet.Must(l.Ledger.Head().Next(next.Roster.Bytes(), nil, l.Network.Approve(next.Roster))))
	l.Network = next
	return tip
}

// Certify publishes tips, with a certificate of the last alone, and returns that one.
func (l *Log) Certify(tips ...*ledger.Tip) *ledger.Tip {
	last := tips[len(tips)-1]
	return testnet.Must(last, l.Ledger.Publish(tips, l.Network.Certify(last.Checkpoint, time.Now().Add(-l.Age).UnixMilli())))
}

// Close gives the head a full certificate, signed by the witnesses from first up to end.
func (l *Log) Close(first, end int) {
	l.Full.Add(l.Network.CertifyBy(l.Ledger.Head().Checkpoint, time.Now().Add(-l.Age).UnixMilli(), first, end))
}

// Config returns that of a replica which serves the log, and can fetch nothing.
func (l *Log) Config() readapi.Config {
	return readapi.Config{
		Ledger:  l.Ledger,
		Full:    l.Full,
		Serving: func() bool { return true },
		Want:    func(uint64) {},
		Limits:  readapi.ReplicaLimits,
		Evidence: func() []*cosign.Evidence {
			if e := l.Evidence.Load(); e != nil {
				return []*cosign.Evidence{e}
			}
			return nil
		},
	}
}

// Handler returns the read API with that configuration.
func Handler(config readapi.Config) http.Handler {
	mux := http.NewServeMux()
	readapi.Register(mux, config)
	return mux
}

// Serve serves the log until the test ends, and returns the URL.
func (l *Log) Serve(t testing.TB) string { return Serve(t, Handler(l.Config())) }

// Serve runs a handler until the test ends, and returns the URL.
func Serve(t testing.TB, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(func() {
		server.CloseClientConnections() // Close would wait for followers
		server.Close()
	})
	return server.URL
}
