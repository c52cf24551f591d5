package readapi_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/note"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

var network = testnet.New(4, 3)

func must[T any](v T, err error) T { return testnet.Must(v, err) }

func get(h http.Handler, path string) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	h.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
	return answer
}

func status(t *testing.T, h http.Handler, path string, want int) {
	t.Helper()
	answer := get(h, path)
	if answer.Code != want || want >= 400 && answer.Header().Get("Cache-Control") != "no-store" {
		t.Errorf("%s: got %d %v %.80q, want %d", path, answer.Code, answer.Header(), answer.Body, want)
	}
}

// someLog has five statements, of which the third is a handover.
func someLog() *testlog.Log {
	log := testlog.New(network)
	log.Publish("add example. NS ns.example.")
	log.Publish()
	log.HandOver(testnet.Generation(2, 3, 2))
	log.Grow(5)
	return log
}

var goodPaths = map[string]string{
	"/roster": "max-age=1", "/checkpoint": "max-age=1", "/head": "max-age=1", "/lookup/example.": "max-age=1", "/lookup/": "max-age=1",
	"/roster/1": "immutable", "/roster/2": "immutable", "/certificate/1": "immutable", "/statement/5": "immutable",
	"/payload/1": "immutable", "/payload/2": "immutable", "/entry/1": "immutable", "/entries/1/5": "immutable",
	"/handover/2": "immutable", "/consistency/2/5": "immutable", "/consistency/5/5": "immutable", "/snapshot/4": "immutable", "/snapshot/4/proven": "immutable",
	"/tile/0/000.p/5": "immutable", "/tile/entries/000.p/3": "immutable",
	"/entries/4/9": "no-store", "/evidence": "no-store",
}

func TestURLs(t *testing.T) {
	log := someLog()
	h := testlog.Handler(log.Config())
	for path, cache := range goodPaths {
		if answer := get(h, path); answer.Code != 200 || !strings.HasSuffix(answer.Header().Get("Cache-Control"), cache) {
			t.Errorf("%s: got %d %v %.80q", path, answer.Code, answer.Header(), answer.Body)
		}
	}
	for path, want := range map[string][]byte{
		"/roster": log.Network.Roster.Bytes(), "/roster/1": network.Roster.Bytes(), "/checkpoint": log.Ledger.Certificate(),
		"/certificate/2": must(log.Ledger.CertificateAt(2)), "/statement/2": must(log.Ledger.Statement(2)),
	} {
		if got := get(h, path).Body.Bytes(); !bytes.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", path, got, want)
		}
	}
	for _, path := range strings.Fields(`/roster/0 /roster/3 /certificate/6 /certificate/0 /certificate/01 /certificate/+1 /statement/6
		/statement/99999999999999999999 /payload/6 /entry/14 /entries/6/7 /entries/3/2 /entries/1/129 /handover/1 /handover/3
		/consistency/2/6 /consistency/0/5 /consistency/3/2 /snapshot/6 /lookup/a..b /tile/0/000 /tile/0/000.p/6 /tile/1/000.p/1
		/tile/data/000.p/1 /tile/0/0 /tile/63/000.p/1 /tile/-1/000.p/1 /tile/0/x072/x057/x594/x037/x927/936.p/1`) {
		status(t, h, path, 404)
	}
	for _, path := range []string{"/checkpoint", "/head", "/lookup/example"} {
		status(t, testlog.Handler(testlog.New(network).Config()), path, 404)
	}
}

func TestCatchingUpAnswersNothingButEvidence(t *testing.T) {
	config := someLog().Config()
	config.Serving = func() bool { return false }
	for path := range goodPaths {
		if path != "/evidence" {
			status(t, testlog.Handler(config), path, 503)
		}
	}
	status(t, testlog.Handler(config), "/evidence", 200)
}

func TestANodeThatIsNotCurrentSaysOnlyWhatHoldsForEver(t *testing.T) {
	config := someLog().Config()
	config.Current = func() bool { return false }
	h := testlog.Handler(config)
	for path, cache := range goodPaths {
		if cache == "immutable" || path == "/evidence" {
			status(t, h, path, 200)
		} else {
			status(t, h, path, 503)
		}
	}
	for _, path := range []string{"/statement/6", "/certificate/6", "/payload/6", "/roster/3", "/handover/3", "/snapshot/6"} {
		status(t, h, path, 503) // and not 404
	}
}

func TestAWitnessThatIsNotSureGivesAllThatItHasAndDeniesNothing(t *testing.T) {
	config := someLog().Config()
	config.Sure = func() bool { return false }
	h := testlog.Handler(config)
	for path := range goodPaths {
		status(t, h, path, 200)
	}
	for _, path := range strings.Fields(`/statement/6 /certificate/6 /payload/6 /roster/3 /handover/3
		/entry/99 /entries/6/7 /consistency/1/6 /tile/0/000.p/6`) {
		status(t, h, path, 503) // and not 404
	}
}

func TestFollowersAreAnsweredTheMomentItIsPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := someLog()
		h := testlog.Handler(log.Config())
		if answer := get(h, "/entry/6"); answer.Code != 204 || answer.Header().Get("Cache-Control") != "public, max-age=1" {
			t.Errorf("with nothing new: got %d %v", answer.Code, answer.Header())
		}
		var answered atomic.Int64
		for range 1000 {
			go func() {
				status(t, h, "/entry/6", 200)
				answered.Add(1)
			}()
		}
		time.Sleep(700 * time.Millisecond)
		log.Publish()
		if synctest.Wait(); answered.Load() != 1000 {
			t.Errorf("%d followers have their answer", answered.Load())
		}
	})
}

func TestARequestForAPayloadWaitsIfItSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := someLog()
		h := testlog.Handler(log.Config())
		ask := func(path string) *httptest.ResponseRecorder {
			answer, request := httptest.NewRecorder(), httptest.NewRequest("GET", path, nil)
			request.Header.Set("Halden-Wait", "1")
			h.ServeHTTP(answer, request)
			return answer
		}
		if answer := ask("/payload/6"); answer.Code != 204 || answer.Header().Get("Cache-Control") != "no-store" {
			t.Errorf("with nothing new: got %d %v", answer.Code, answer.Header())
		}
		status(t, h, "/payload/6", 404)
		began := time.Now()
		if answer := ask("/payload/600"); answer.Code != 404 || time.Since(began) > 0 {
			t.Errorf("far past the head: got %d after %v", answer.Code, time.Since(began))
		}
		time.AfterFunc(time.Second, func() { log.Publish("add later. NS ns.example.") })
		answer := ask("/payload/6")
		if time.Since(began) != time.Second || answer.Body.String() != string(must(log.Ledger.Payload(6))) {
			t.Errorf("got %d after %v", answer.Code, time.Since(began))
		}
	})
}

func TestSignerAsksOthersFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := someLog()
		config, asked := log.Config(), map[uint64]bool{}
		config.MayHaveSigned = func(n uint64) bool { return n <= 7 }
		config.Want = func(n uint64) {
			if asked[n] = true; n == 6 {
				time.AfterFunc(200*time.Millisecond, func() { log.Grow(6) })
			}
		}
		h := testlog.Handler(config)
		status(t, h, "/certificate/6", 200)
		status(t, h, "/certificate/7", 503) // it may be cut off from those who have it
		status(t, h, "/statement/7", 503)
		status(t, h, "/certificate/8", 404)
		if !asked[7] || asked[8] {
			t.Errorf("asked for %v", asked)
		}

		// What is known to be published is never 404, even if it cannot be had.
		seventh := must(log.Ledger.Head().Next(nil, nil, nil))
		log.Certify(seventh, must(seventh.Next(nil, nil, nil)))
		status(t, h, "/certificate/7", 503)
		time.AfterFunc(time.Second, func() { log.Ledger.AddCertificate(log.Network.Certify(seventh.Checkpoint, 1)) })
		status(t, h, "/certificate/7", 200)
	})
}

func TestASignerDeniesNoTileAndNoSnapshotOfWhatItSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := someLog()
		config := log.Config()
		config.MayHaveSigned = func(n uint64) bool { return n <= 256 }
		config.Want = func(n uint64) {
			if n == 6 {
				log.Grow(6)
			}
		}
		h := testlog.Handler(config)
		status(t, h, "/tile/0/000.p/6", 200)
		for _, path := range []string{"/tile/0/000.p/7", "/tile/entries/000.p/7", "/tile/0/000", "/tile/1/000.p/1", "/snapshot/7", "/snapshot/7/proven"} {
			status(t, h, path, 503)
		}
		for _, path := range []string{"/tile/0/001.p/1", "/tile/1/000.p/2", "/tile/7/001", "/tile/8/000.p/1", "/snapshot/257"} {
			status(t, h, path, 404)
		}
	})
}

func TestASignerDeniesNoHandoverThatItMayHaveSigned(t *testing.T) {
	for _, path := range []string{"/handover/3", "/roster/3"} {
		synctest.Test(t, func(t *testing.T) {
			log := someLog()
			signer, told := log.Config(), log.Config()
			signer.MayHaveSigned = func(n uint64) bool { return n <= 7 }
			told.Published = func() uint64 { return 7 }
			h := testlog.Handler(signer)
			status(t, h, path, 503)
			status(t, testlog.Handler(told), path, 503)
			log.Grow(6)
			status(t, h, path, 503)
			time.AfterFunc(time.Second, func() { log.Grow(7) })
			status(t, h, path, 404)
		})
	}
}

type outdatedFull struct{ readapi.Full }

func (outdatedFull) Outdated(uint64) bool { return true }

func TestAnOutdatedFullCertificateIsNotGivenAsTheNewest(t *testing.T) {
	log := someLog()
	log.Close(0, len(log.Network.Roster.Witnesses))
	config := log.Config()
	status(t, testlog.Handler(config), "/full/checkpoint", 200)
	config.Full = outdatedFull{config.Full}
	status(t, testlog.Handler(config), "/full/checkpoint", 503)
	status(t, testlog.Handler(config), "/full/certificate/5", 200)
}

func TestAStrandedSignerServesWhatItHoldsAndDeniesNothing(t *testing.T) {
	config := someLog().Config()
	config.Serving, config.Stranded = func() bool { return false }, func() bool { return true }
	h := testlog.Handler(config)
	for _, path := range []string{"/certificate/5", "/statement/5", "/payload/5", "/entry/5", "/entries/1/5", "/consistency/1/5", "/roster/1", "/handover/2"} {
		status(t, h, path, 200)
	}
	for _, path := range []string{"/certificate/6", "/entry/6", "/head", "/checkpoint", "/lookup/example", "/roster", "/entries/1/6", "/consistency/1/6", "/roster/3", "/handover/3"} {
		status(t, h, path, 503)
	}
}

func TestAStrandedSignerServesTheTilesThatItHolds(t *testing.T) {
	config := someLog().Config()
	config.Serving, config.Stranded = func() bool { return false }, func() bool { return true }
	h := testlog.Handler(config)
	for _, path := range []string{"/tile/0/000.p/5", "/tile/entries/000.p/5", "/tile/entries/000.p/1"} {
		status(t, h, path, 200)
	}
	for _, path := range []string{"/tile/0/000.p/6", "/tile/entries/000.p/6", "/tile/0/000", "/tile/1/000.p/1", "/tile/9/000"} {
		status(t, h, path, 503)
	}
}

func TestNodeThatKnowsItLagsDoesNotDenyAStatement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := someLog()
		config := log.Config()
		config.Published = func() uint64 { return 7 }
		h := testlog.Handler(config)
		time.AfterFunc(time.Second, func() { log.Grow(6) })
		status(t, h, "/certificate/6", 200)
		status(t, h, "/certificate/7", 503)
		status(t, h, "/certificate/8", 404)
		status(t, h, "/certificate/0", 404)
	})
}

func TestFloodIsHeldToTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := someLog().Config()
		var served, refused, wants atomic.Int64
		config.Limits = readapi.Limits{Requests: 100, Cores: 0.01}
		config.MayHaveSigned = func(uint64) bool { return true }
		config.Want = func(uint64) { wants.Add(1) }
		h := testlog.Handler(config)

		end := time.Now().Add(10 * time.Second)
		var readers sync.WaitGroup
		for i := range 150 {
			readers.Go(func() {
				path := []string{"/lookup/example", "/certificate/9"}[i%2]
				for time.Now().Before(end) {
					if get(h, path).Code != 503 {
						served.Add(1)
					} else {
						refused.Add(1)
						time.Sleep(time.Second)
					}
				}
			})
		}
		readers.Wait()
		// A hundredth of a core is 100 requests a second, after a burst of 1,000.
		if served.Load() < 1000 || served.Load() > 2100 || refused.Load() == 0 || wants.Load() > 20+20*13 {
			t.Errorf("served %d, refused %d, and asked others %d times", served.Load(), refused.Load(), wants.Load())
		}
	})
}

func TestTorchwoodReadsTheTiles(t *testing.T) {
	log := someLog()
	log.Grow(600)
	fetcher := must(torchwood.NewTileFetcher(log.Serve(t)))
	signed := must(note.Open(must(fetcher.ReadEndpoint(t.Context(), "checkpoint")), note.VerifierList(must(note.NewVerifier(log.Network.Roster.Authority)))))
	checkpoint := must(torchwood.ParseCheckpoint(signed.Text))
	tiles := must(torchwood.NewClient(fetcher))
	next := int64(0)
	for range 2 { // the first pass stops before the partial tile
		for i, entry := range tiles.Entries(t.Context(), checkpoint.Tree, next) {
			if next++; !bytes.Equal(entry, must(log.Ledger.Statement(uint64(i)+1))) {
				t.Fatalf("entry %d is %q", i, entry)
			}
		}
	}
	if tiles.Err() != nil || next != 600 {
		t.Errorf("read %d entries: %v", next, tiles.Err())
	}
}

func FuzzPath(f *testing.F) {
	h := testlog.Handler(someLog().Config())
	for path := range goodPaths {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Millisecond) // for followers' waits
		defer cancel()
		request, answer := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), httptest.NewRecorder()
		request.URL = &url.URL{Path: path}
		if h.ServeHTTP(answer, request); answer.Code == 500 {
			t.Fatalf("%q: %s", path, answer.Body)
		}
	})
}

// BenchmarkServe times the handler alone, without a connection.
func BenchmarkServe(b *testing.B) {
	log := testlog.New(network)
	for i := range 1000 {
		log.Publish(fmt.Sprintf("add n%d. NS ns.example.", i))
	}
	config := log.Config()
	config.Limits.Cores = 1000
	h := testlog.Handler(config)
	for _, path := range []string{"/entry/1000", "/entry/999", "/lookup/n7", "/consistency/333/999", fmt.Sprint("/entries/1/", cosign.MaxEntries), "/tile/0/000", "/tile/entries/000"} {
		b.Run(path[1:], func(b *testing.B) {
			request := httptest.NewRequest(http.MethodGet, path, nil)
			for b.Loop() {
				h.ServeHTTP(httptest.NewRecorder(), request)
			}
		})
	}
}

// A hangUp is a reader that goes away as soon as its answer begins.
type hangUp struct{ *httptest.ResponseRecorder }

func (hangUp) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

// A countingFS counts the bytes that are read from the files that it opens.
type countingFS struct {
	disk.FS
	read int
}

type countedFile struct {
	disk.File
	read *int
}

func (c *countingFS) Open(name string) (disk.File, error) {
	f, err := c.FS.Open(name)
	return countedFile{f, &c.read}, err
}

func (f countedFile) ReadAt(data []byte, at int64) (int, error) {
	*f.read += len(data)
	return f.File.ReadAt(data, at)
}

func TestAReaderThatHangsUpPaysForWhatWasRead(t *testing.T) {
	var edits []string
	for i := range 200 {
		edits = append(edits, fmt.Sprintf("add n%d.example. TXT %s", i, strings.Repeat("x", 250)))
	}
	log, changes, fsys := testlog.New(network), testlog.Changes(edits...), &countingFS{FS: new(disk.Memory)}
	log.Ledger = must(ledger.Open(fsys, network.Roster, ledger.Config{}))
	log.PublishBatch(bytes.Repeat(changes, 64), nil)
	for range 64 {
		log.PublishBatch(nil, changes)
	}
	must(0, log.Ledger.Sync())
	for _, path := range []string{"/payload/1", "/entries/2/65"} {
		fsys.read = 0
		synctest.Test(t, func(t *testing.T) {
			config, began := log.Config(), time.Now()
			config.Limits = readapi.WitnessLimits
			h := testlog.Handler(config)
			for range 2000 {
				h.ServeHTTP(hangUp{httptest.NewRecorder()}, httptest.NewRequest(http.MethodGet, path, nil))
			}
			// A fifth of a core reads 100 MB a second, after a burst of 50.
			if read, took := fsys.read/1e6, time.Since(began); float64(read) > 50+110*took.Seconds() {
				t.Errorf("%s: %d MB were read in %v", path, read, took)
			}
		})
	}
}
