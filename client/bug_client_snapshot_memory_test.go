package client_test

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"runtime"
	"runtime/metrics"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/snapshot"
)

// inflatedSnapshot returns, in gzip, a well-formed trie of 2^depth names with 64,000 zeros
// each, under a header that claims root.
func inflatedSnapshot(root snapshot.Hash, depth int) []byte {
	names := make([][]byte, 1<<depth)
	for i, missing := uint32(0), len(names); missing > 0; i++ {
		name := append(binary.BigEndian.AppendUint32([]byte{4}, i), 0)
		sum := sha256.Sum256(name)
		if at := &names[binary.BigEndian.Uint32(sum[:])>>(32-depth)]; *at == nil && snapshot.Name(name).Valid() {
			*at, missing = name, missing-1
		}
	}
	sized := func(dst, data []byte) []byte { return append(binary.AppendUvarint(dst, uint64(len(data))), data...) }
	records := sized(nil, sized([]byte{10, 0}, make([]byte, 64000)))
	var out bytes.Buffer
	z := gzip.NewWriter(&out)
	z.Write(append([]byte(snapshot.FileHeader), root[:]...))
	var write func(names [][]byte)
	write = func(names [][]byte) {
		if n := len(names[0]) + len(records); len(names) == 1 {
			z.Write(append([]byte{3, byte(n >> 16), byte(n >> 8), byte(n)}, names[0]...))
			z.Write(records)
			return
		}
		z.Write([]byte{2})
		write(names[:len(names)/2])
		write(names[len(names)/2:])
	}
	write(names)
	z.Close()
	return out.Bytes()
}

// heapPeakDuring returns by how much the heap grew while f ran.
func heapPeakDuring(f func()) uint64 {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	now := func() uint64 { metrics.Read(sample); return sample[0].Value.Uint64() }
	runtime.GC()
	before, done := now(), make(chan struct{})
	go func() { defer close(done); f() }()
	for peak := before; ; {
		select {
		case <-done:
			return peak - before
		case <-time.After(5 * time.Millisecond):
			peak = max(peak, now())
		}
	}
}

// The zone has one record. A cache that has no key answers /snapshot/N with a megabyte.
func TestBugOneServerFillsTheClientsMemory(t *testing.T) {
	if knownbug.Open(t, "F64") {
		return
	}
	log := logOf(2)
	honest, bomb := testlog.Handler(log.Config()), inflatedSnapshot(log.Ledger.Head().Snapshot.Root(), 14)
	liar := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/snapshot/") {
			honest.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Encoding", "gzip")
		w.Write(bomb)
	})
	for name, first := range map[string]http.Handler{"control: an honest server": honest, "a liar": liar} {
		t.Run(name, func(t *testing.T) {
			c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{testlog.Serve(t, first), log.Serve(t)}, MaxAge: time.Hour}))
			grown := heapPeakDuring(func() {
				if _, _, err := c.Snapshot(t.Context()); err != nil {
					t.Error(err)
				}
			})
			if grown > 128<<20 {
				t.Errorf("an answer of %d KiB took %d MiB of the heap, for a zone of %d bytes", len(bomb)>>10, grown>>20, log.Ledger.Head().Snapshot.Size())
			}
		})
	}
}
