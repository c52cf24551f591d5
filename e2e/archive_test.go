package e2e

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

// setUpArchive runs "halden setup archive" on a folder, and returns the command of the unit there.
func setUpArchive(t testing.TB, log *testlog.Log, root, address string) []string {
	if out, err := output("halden", "setup", "archive", "--root", root, "--server", log.Serve(t), "--roster-id", log.Network.Roster.ID().String(), "--http", address); err != nil {
		t.Fatal(out)
	}
	unit := adapt(t, "../deploy/halden-archive.service", "\\\n", "", "/usr/local/bin/", "", " /etc/", " "+root+"/etc/", " /var/lib/", " "+root+"/")
	settings := string(must(os.ReadFile(root + "/etc/halden/archive.env")))
	valueIn := func(text, key string) string {
		return regexp.MustCompile(`(?m)^` + key + `=(.*)`).FindStringSubmatch(text)[1]
	}
	return strings.Fields(os.Expand(valueIn(unit, "ExecStart"), func(key string) string { return valueIn(settings, key) }))
}

// Readers keep asking while the archive is killed, paused and emptied. None may see an older zone than any did before.
func TestAnArchiveNeverGoesBack(t *testing.T) {
	need(t)
	t.Parallel()
	log, root, address := testlog.New(testnet.New(4, 3)), t.TempDir(), testport.Free()
	log.Publish("add a. TXT 1")
	argv := setUpArchive(t, log, root, address)
	archive := start(t, argv...)

	var seen atomic.Uint64
	var readers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer readers.Wait()
	defer stop()
	for range 4 {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				before, c := seen.Load(), must(client.New(client.Config{Roster: log.Network.Roster, Servers: []string{"http://" + address}, MaxAge: time.Hour}))
				if a, err := c.Lookup(ctx, "\x01a\x00"); err == nil {
					if seen.CompareAndSwap(before, a.Head.Number); a.Head.Number < before || !strings.HasSuffix(a.String(), fmt.Sprintf(`"%d"`, a.Head.Number)) {
						t.Errorf("after statement %d, statement %d has %v", before, a.Head.Number, a)
					}
				}
			}
		})
	}
	for round := range 9 {
		for i := range 30 {
			if log.Publish(fmt.Sprint("replace a. TXT ", log.Ledger.Head().Number+1)); i == 10 {
				archive.cmd.Process.Signal(syscall.SIGSTOP)
			}
		}
		if round%3 == 0 {
			archive.cmd.Process.Signal(syscall.SIGCONT)
		} else {
			if archive.stop(syscall.SIGKILL); round%3 == 1 {
				os.RemoveAll(root + "/halden-archive")
			}
			archive = start(t, argv...)
		}
		awaitText(t, "true", func() string { return fmt.Sprint(seen.Load() == log.Ledger.Head().Number) })
	}
}

func TestAnExportedRootZoneIsWhole(t *testing.T) {
	need(t, "named-checkzone")
	t.Parallel()
	log, root, dir := testlog.New(testnet.New(4, 3)), must(zone.LoadFile(rootZones(t)[0])), t.TempDir()
	publishSnapshot(log, root)
	file, roster := filepath.Join(dir, "zone"), write(t, filepath.Join(dir, "roster"), string(log.Network.Roster.Bytes()))
	for _, argv := range [][]string{{"halden", "export", file, "--roster", roster, "--server", log.Serve(t), "--max-age", "1h"}, {"named-checkzone", "-i", "none", ".", file}} {
		if out, err := output(argv...); err != nil {
			t.Fatalf("%s: %.2000s", argv, out)
		}
	}
	if must(zone.LoadFile(file)).Root() != root.Root() {
		t.Error("the file is another zone")
	}
}

var archiveCores = flag.Int("archive-cores", 1, "how many cores BenchmarkArchiveLookups gives the archive")

// BenchmarkArchiveLookups asks a real archive of a million delegations, by Zipf's law, and checks every answer. A tenth of the names are absent.
// The zone changes every second, and readers with a mark have any of 600.
func BenchmarkArchiveLookups(b *testing.B) {
	const marks = 600
	m := newMillion(b, marks)
	b.Setenv("GOMAXPROCS", strconv.Itoa(*archiveCores))
	archive, address := m.startArchive(b)
	for _, path := range []string{"lookup", "answer/0", "answer/mark"} {
		b.Run(path, func(b *testing.B) {
			var asked atomic.Int64
			var readers sync.WaitGroup
			before := archive.cpuSeconds()
			for range 64 {
				readers.Go(func() {
					conn := must(net.Dial("tcp", address))
					defer conn.Close()
					for in, zipf := bufio.NewReader(conn), rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, domains-1); asked.Add(1) <= int64(b.N); {
						name := domain(zipf.Uint64())
						marked := strings.Replace(path, "mark", strconv.Itoa(1+rand.N(marks)), 1)
						fmt.Fprintf(conn, "GET /%s/%v HTTP/1.1\r\nHost: archive\r\nUser-Agent: Go-http-client/1.1\r\nAccept-Encoding: identity\r\n\r\n", marked, name)
						head := must(cosign.ParseExcerpt(must(io.ReadAll(must(http.ReadResponse(in, nil)).Body)))).Entries[0]
						proof, root := head.Attachment, must(cosign.ParseStatement(head.Statement)).Snapshot
						if path != "lookup" {
							proof = proof[1+32*int(proof[0]):]
						}
						if !slices.EqualFunc(must(snapshot.CheckLookup(root, name, proof)), m.zone.Lookup(name), snapshot.Record.Equal) {
							b.Errorf("a wrong answer for %v", name)
						}
					}
				})
			}
			readers.Wait()
			b.ReportMetric(archive.peakMiB(), "peak-MiB")
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "lookups/s")
			b.ReportMetric(float64(b.N)/(archive.cpuSeconds()-before), "lookups/cpu-s")
		})
	}
}
