package deploy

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
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// setUpArchive runs "halden setup archive" on a folder, and returns the command of the unit there.
func setUpArchive(t testing.TB, log *testlog.Log, root, address string) []string {
	if out, err := output("halden", "setup", "archive", "--root", root, "--server", log.Serve(t), "--roster-id", log.Network.Roster.ID().String(), "--http", address); err != nil {
		t.Fatal(out)
	}
	unit := adapt(t, "halden-archive.service", "\\\n", "", "/usr/local/bin/", "", " /etc/", " "+root+"/etc/", " /var/lib/", " "+root+"/")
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
// The zone changes every second, and readers with a mark have any of 600. Making that log takes minutes.
func BenchmarkArchiveLookups(b *testing.B) {
	need(b)
	const size, marks = 1_100_000, 600
	nameOf := func(i uint64) snapshot.Name { return must(snapshot.ParseName(fmt.Sprint("domain", i, ".test."))) }
	var edits []snapshot.Edit
	for i := range uint64(size) {
		ns := func(n int) snapshot.Record {
			return snapshot.Record{Type: 2, TTL: 3600, Data: fmt.Appendf(nil, "\x03ns%d\x07host%03d\x03net\x00", n, i%1000)}
		}
		if i%11 != 10 {
			edits = append(edits, snapshot.Edit{Op: snapshot.Add, Name: nameOf(i), Records: []snapshot.Record{ns(1), ns(2)}})
		}
	}
	log, z, address := testlog.New(testnet.New(2000, 1400)), must(zone.Apply(testzone.New(0), edits)), testport.Free()
	log.PublishBatch(zone.FirstChanges(z), nil)
	log.Grow(marks)
	var changing sync.WaitGroup
	b.Cleanup(changing.Wait)
	changing.Go(func() {
		for i := 0; b.Context().Err() == nil; i++ {
			log.Publish(fmt.Sprint("replace count.test. TXT ", i))
			time.Sleep(time.Second)
		}
	})
	b.Setenv("GOMAXPROCS", strconv.Itoa(*archiveCores))
	archive := start(b, setUpArchive(b, log, b.TempDir(), address)...)
	awaitText(b, "caught up", archive.log)
	cpuSeconds := func() float64 {
		stat := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", archive.cmd.Process.Pid)))))
		return float64(must(strconv.Atoi(stat[13]))+must(strconv.Atoi(stat[14]))) / 100
	}
	// It goes on to index the first zone, and to fetch the certificates. That is no cost of a lookup.
	for before := 0.0; cpuSeconds()-before > 0.1; time.Sleep(2 * time.Second) {
		before = cpuSeconds()
	}
	for _, path := range []string{"lookup", "answer/0", "answer/mark"} {
		b.Run(path, func(b *testing.B) {
			var asked atomic.Int64
			var readers sync.WaitGroup
			before := cpuSeconds()
			for range 64 {
				readers.Go(func() {
					conn := must(net.Dial("tcp", address))
					defer conn.Close()
					for in, zipf := bufio.NewReader(conn), rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, size-1); asked.Add(1) <= int64(b.N); {
						name := nameOf(zipf.Uint64())
						marked := strings.Replace(path, "mark", strconv.Itoa(1+rand.N(marks)), 1)
						fmt.Fprintf(conn, "GET /%s/%v HTTP/1.1\r\nHost: archive\r\nUser-Agent: Go-http-client/1.1\r\nAccept-Encoding: identity\r\n\r\n", marked, name)
						head := must(cosign.ParseExcerpt(must(io.ReadAll(must(http.ReadResponse(in, nil)).Body)))).Entries[0]
						proof, root := head.Attachment, must(cosign.ParseStatement(head.Statement)).Snapshot
						if path != "lookup" {
							proof = proof[1+32*int(proof[0]):]
						}
						if !slices.EqualFunc(must(snapshot.CheckLookup(root, name, proof)), z.Lookup(name), snapshot.Record.Equal) {
							b.Errorf("a wrong answer for %v", name)
						}
					}
				})
			}
			readers.Wait()
			memory := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", archive.cmd.Process.Pid))))
			b.ReportMetric(float64(must(strconv.Atoi(string(memory[1])))>>10), "peak-MiB")
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "lookups/s")
			b.ReportMetric(float64(b.N)/(cpuSeconds()-before), "lookups/cpu-s")
		})
	}
}
