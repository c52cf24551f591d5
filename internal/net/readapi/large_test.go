package readapi_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// largeLog has payloads of 1 MB up to statement 20 and of 60 KB up to 90, two handovers, and 3 MB of evidence.
func largeLog(fsys disk.FS) *testlog.Log {
	log := testlog.New(network)
	log.Ledger = must(ledger.Open(fsys, network.Roster, ledger.Config{}))
	for n := range 90 {
		var c snapshot.Change
		for i := 0; i == 0 || n < 20 && i < 17; i++ {
			c.Edits = append(c.Edits, snapshot.Edit{
				Op: snapshot.Replace, Name: must(snapshot.ParseName(fmt.Sprint("n", i))), Records: []snapshot.Record{{Type: 10, Data: fmt.Appendf(nil, "%60000d", n)}},
			})
		}
		log.PublishBatch(snapshot.AppendChange(nil, c), testlog.Changes("add example. NS ns.example."))
	}
	log.HandOver(testnet.Generation(2, 3, 2))
	log.HandOver(testnet.Generation(3, 3, 2))
	log.Evidence.Store(&cosign.Evidence{Payload: make([]byte, 3<<20)})
	return must(log, log.Ledger.Sync())
}

// A remote is a connection from an address of its own.
type remote struct {
	net.Conn
	host byte
}

func (r remote) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, r.host)} }

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// 200 strangers, each at an address of its own, ask a witness for large answers and read nothing.
func TestManyAddressesThatReadNothingShutNobodyOut(t *testing.T) {
	const strangers = 200
	config := largeLog(new(disk.Memory)).Config()
	config.Limits = readapi.WitnessLimits
	kinds := map[string]func(i int) string{
		"snapshots": func(int) string { return "/snapshot/92" },
		"payloads":  func(i int) string { return fmt.Sprint("/payload/", 1+i%20) },
		"entries":   func(i int) string { return fmt.Sprintf("/entries/%d/%d", 1+i%20, 40+i/20) },
		"evidence":  func(int) string { return "/evidence" },
		"rosters":   func(int) string { return "/roster/2" },
	}
	for kind, path := range kinds {
		t.Run(kind, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				port, server := make(pipes), &http.Server{Handler: testlog.Handler(config)}
				go server.Serve(port)
				defer server.Close()
				defer time.Sleep(time.Minute) // until the strangers have been cut off
				before := liveHeap()
				for i := range strangers {
					near, far := net.Pipe()
					defer near.Close()
					port <- remote{far, byte(i)}
					go io.WriteString(near, "GET "+path(i)+" HTTP/1.1\r\nHost: x\r\n\r\n")
				}
				time.Sleep(3 * time.Second)
				if each := (liveHeap() - before - 5<<20) / strangers; each > 192<<10 {
					t.Errorf("beside 5 MiB for all, each stranger holds %d KiB", each>>10)
				}

				honest := http.Client{Transport: &http.Transport{
					DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) { return port.dial(), nil },
				}}
				for _, path := range kinds {
					began, response := time.Now(), must(honest.Get("http://x"+path(0)))
					_, err := io.Copy(io.Discard, response.Body)
					if response.Body.Close(); err != nil || response.StatusCode != http.StatusOK || time.Since(began) > time.Second {
						t.Errorf("%s: status %d after %v: %v", path(0), response.StatusCode, time.Since(began), err)
					}
				}
			})
		})
	}
}

func TestStreamedAnswersAreWhole(t *testing.T) {
	log := largeLog(new(disk.Memory))
	h := testlog.Handler(log.Config())
	if !bytes.Equal(get(h, "/payload/7").Body.Bytes(), must(log.Ledger.Payload(7))) {
		t.Error("payload 7 differs")
	}
	answer := get(h, "/entries/21/80")
	if said := answer.Header().Get("Content-Length"); said != fmt.Sprint(answer.Body.Len()) {
		t.Errorf("%d bytes are said to be %s", answer.Body.Len(), said)
	}
	for i, e := range must(cosign.ParseExcerpt(answer.Body.Bytes())).Entries {
		if !bytes.Equal(e.Attachment, must(log.Ledger.Payload(21+uint64(i)))) {
			t.Errorf("payload %d differs", 21+i)
		}
	}
}

// A cache keeps for ever what ends as if it were whole.
func TestAPayloadThatIsDamagedOnTheDiskBreaksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := new(disk.Memory)
		log := largeLog(fsys)
		payload := must(log.Ledger.Payload(7))
		for _, name := range must(fsys.List()) {
			if at := bytes.Index(must(disk.ReadFile(fsys, name)), payload); at >= 0 {
				must(must(fsys.Open(name)).WriteAt([]byte{^payload[1000]}, int64(at+1000)))
			}
		}
		h := testlog.Handler(log.Config())
		if answer := get(h, "/payload/7"); answer.Code == http.StatusOK && answer.Body.Len() >= len(payload) {
			t.Error("it was served")
		}
		status(t, h, "/payload/7", http.StatusServiceUnavailable)
	})
}

// The reader takes 80 kbit/s, and then nothing.
func TestOnlyAReaderThatStallsIsCutOff(t *testing.T) {
	config := largeLog(new(disk.Memory)).Config()
	synctest.Test(t, func(t *testing.T) {
		port, server := make(pipes), &http.Server{Handler: testlog.Handler(config)}
		go server.Serve(port)
		defer server.Close()
		conn, buffer := port.dial(), make([]byte, 10_000)
		defer conn.Close()
		io.WriteString(conn, "GET /payload/1 HTTP/1.1\r\nHost: x\r\n\r\n")
		for second := range 60 {
			if _, err := io.ReadFull(conn, buffer); err != nil {
				t.Fatalf("after %d s: %v", second, err)
			}
			time.Sleep(time.Second)
		}
		time.Sleep(11 * time.Second)
		if _, err := io.ReadFull(conn, buffer); err == nil {
			t.Error("it is still served")
		}
	})
}

// The batch is in the record or in a file of its own, and the record is synced while the answer is on its way.
func TestAPayloadIsStreamedBeforeItIsSynced(t *testing.T) {
	for _, file := range []string{"", "batch"} {
		log, fsys := testlog.New(network), new(disk.Memory)
		log.Ledger = must(ledger.Open(fsys, network.Roster, ledger.Config{}))
		changes := bytes.Repeat(testlog.Changes("add example. NS ns.example."), 2000)
		batch := log.Ledger.Head().Prepare(bytes.Repeat(changes, 3))
		if batch.File = file; file != "" {
			must(0, disk.WriteFile(fsys, file, batch.Data()))
		}
		log.Certify(must(log.Ledger.Head().NextWith(batch, changes, nil)))
		h, syncing := testlog.Handler(log.Config()), syncingReader{httptest.NewRecorder(), log.Ledger}
		unsynced := get(h, "/payload/1")
		h.ServeHTTP(syncing, httptest.NewRequest(http.MethodGet, "/payload/1", nil))
		if want := bytes.Repeat(changes, 4); !bytes.Equal(unsynced.Body.Bytes(), want) || !bytes.Equal(syncing.Body.Bytes(), want) {
			t.Errorf("file %q: of %d bytes, %d and %d came", file, len(want), unsynced.Body.Len(), syncing.Body.Len())
		}
	}
}

type syncingReader struct {
	*httptest.ResponseRecorder
	ledger *ledger.Ledger
}

func (s syncingReader) Write(data []byte) (int, error) {
	return must(s, s.ledger.Sync()).ResponseRecorder.Write(data)
}
