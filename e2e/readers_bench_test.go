package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// domains is the number of names, of which every eleventh is absent.
const domains = 1_100_000

func domain(i uint64) snapshot.Name {
	return must(snapshot.ParseName(fmt.Sprint("domain", i, ".test.")))
}

// A million is a log of that many delegations, with 2,000 witnesses. Its first statements have four, which sign faster.
type million struct {
	*testlog.Log
	zone    *snapshot.Snapshot // the first
	first   *cosign.Roster
	archive []string // the command of one
	address string   // where that listens
}

func newMillion(b *testing.B, firstStatements uint64) *million {
	need(b)
	var edits []snapshot.Edit
	for i := range uint64(domains) {
		ns := func(n int) snapshot.Record {
			return snapshot.Record{Type: 2, TTL: 3600, Data: fmt.Appendf(nil, "\x03ns%d\x07host%03d\x03net\x00", n, i%1000)}
		}
		if i%11 != 10 {
			edits = append(edits, snapshot.Edit{Op: snapshot.Add, Name: domain(i), Records: []snapshot.Record{ns(1), ns(2)}})
		}
	}
	m := &million{Log: testlog.New(testnet.New(4, 3)), zone: must(zone.Apply(testzone.New(0), edits)), address: testport.Free()}
	m.PublishBatch(zone.FirstChanges(m.zone), nil)
	m.Grow(firstStatements)
	m.first, m.archive = m.Network.Roster, setUpArchive(b, m.Log, b.TempDir(), m.address)
	m.HandOver(testnet.Generation(2, 2000, 1400))
	m.Publish()
	return m
}

// startArchive has the zone change every second from now on, and returns once the archive has nothing else to do.
func (m *million) startArchive(b *testing.B) (_ *process, address string) {
	var changing sync.WaitGroup
	b.Cleanup(changing.Wait)
	changing.Go(func() {
		for i := 0; b.Context().Err() == nil; i++ {
			m.Publish(fmt.Sprint("replace count.test. TXT ", i))
			time.Sleep(time.Second)
		}
	})
	archive := start(b, m.archive...)
	awaitText(b, "caught up", archive.log)
	// It goes on to index the first zone, and to fetch the certificates.
	for before := 0.0; archive.cpuSeconds()-before > 0.1; time.Sleep(2 * time.Second) {
		before = archive.cpuSeconds()
	}
	return archive, m.address
}

func (p *process) cpuSeconds() float64 {
	stat := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.cmd.Process.Pid)))))
	return float64(must(strconv.Atoi(stat[13]))+must(strconv.Atoi(stat[14]))) / 100
}

var peakMemory = regexp.MustCompile(`VmHWM:\s*(\d+)`)

// peakMiB is 0 once the process has ended.
func (p *process) peakMiB() float64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid))
	if m := peakMemory.FindSubmatch(status); m != nil {
		return float64(must(strconv.Atoi(string(m[1])))) / 1024
	}
	return 0
}

// BenchmarkOwners times whole commands against an archive of a million delegations and over 10,000 statements.
// Of two names, one has had 10 changes since the handover, and the other 100. The monitor watches all the names.
func BenchmarkOwners(b *testing.B) {
	m, dir, from := newMillion(b, 10_000), b.TempDir(), time.Now().Add(time.Second)
	time.Sleep(time.Until(from))
	for i := range 100 {
		m.Publish(fmt.Sprintf("add domain100.test. NS ns%d.thief.net.", i), fmt.Sprintf("add domain%d.test. NS ns%d.thief.net.", i%10, i))
	}
	var names strings.Builder
	for name := range m.zone.Names() {
		if strings.HasPrefix(string(name[1:]), "domain") {
			fmt.Fprintln(&names, name)
		}
	}
	write(b, dir+"/names", names.String())
	write(b, dir+"/first", string(m.first.Bytes()))
	write(b, dir+"/second", string(m.Network.Roster.Bytes()))
	_, address := m.startArchive(b)
	since := " --roster second --from " + from.Add(-time.Second/2).Format(time.RFC3339Nano)
	for _, c := range []struct {
		name, command string
		thieves       int // that it must print
	}{
		{"history/first", "history domain1.test" + since, 10},
		{"history/10", "history domain1.test" + since, 10},
		{"history/100", "history domain100.test" + since, 100},
		{"history/handover", "history domain1.test --roster first", 10},
		{"history/replay", "history domain1.test --roster first --replay", 10},
		{"monitor/first", "monitor --names names --state monitor --roster second", 200},
		{"monitor/again", "monitor --names names --state monitor --roster second", 0},
	} {
		b.Run(c.name, func(b *testing.B) {
			var cpu time.Duration
			var peak float64
			for b.Loop() {
				if kept := map[string]string{"history/first": "second.checked", "monitor/first": "monitor"}[c.name]; kept != "" {
					os.RemoveAll(dir + "/" + kept)
				}
				var out bytes.Buffer
				p, ended := process{cmd: exec.Command("halden", strings.Fields(c.command+" --server http://"+address)...)}, make(chan error, 1)
				p.cmd.Dir, p.cmd.Stdout, p.cmd.Stderr = dir, &out, &out
				must(0, p.cmd.Start())
				go func() { ended <- p.cmd.Wait() }()
				for ; len(ended) == 0; time.Sleep(5 * time.Millisecond) {
					peak = max(peak, p.peakMiB())
				}
				if err := <-ended; err != nil || bytes.Count(out.Bytes(), []byte("thief")) != c.thieves {
					b.Fatalf("%v: %.2000s", err, &out)
				}
				cpu += p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
			}
			b.ReportMetric(cpu.Seconds()/float64(b.N), "cpu-s/op")
			b.ReportMetric(peak, "peak-MiB")
		})
	}
}

// BenchmarkLightResolver keeps 200 questions about new names waiting, with a server that is a round trip away.
func BenchmarkLightResolver(b *testing.B) {
	need(b)
	log, dir := testlog.New(testnet.New(2000, 1400)), b.TempDir()
	publishSnapshot(log, testzone.Sign(testzone.New(1000), 1))
	log.Run(b)
	honest, roster := testlog.Handler(log.Config()), write(b, dir+"/roster", string(log.Network.Roster.Bytes()))
	for _, trip := range []time.Duration{0, 20 * time.Millisecond, 100 * time.Millisecond} {
		b.Run(trip.String(), func(b *testing.B) {
			address, server := testport.Free(), testlog.Serve(b, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(trip)
				honest.ServeHTTP(w, r)
			}))
			resolver := start(b, "halden", "resolver", "--light", "--roster", roster, "--data", b.TempDir(), "--server", server, "--listen", address)
			awaitPort(b, address)
			b.ResetTimer()
			var asked atomic.Int64
			var askers sync.WaitGroup
			for range 200 {
				askers.Go(func() {
					for asked.Add(1) <= int64(b.N) {
						question := new(dns.Msg).SetQuestion(fmt.Sprintf("d%dx%d.test.", rand.N(1000), questions.Add(1)), dns.TypeA).SetEdns0(4096, true)
						if m, _, err := (&dns.Client{Timeout: time.Minute}).Exchange(question, address); err != nil || m.Rcode != dns.RcodeNameError {
							b.Error(m, err)
						}
					}
				})
			}
			askers.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "answers/s")
			b.ReportMetric(resolver.cpuSeconds()*1e6/float64(b.N), "cpu-µs/answer")
			b.ReportMetric(resolver.peakMiB(), "peak-MiB")
		})
	}
}
