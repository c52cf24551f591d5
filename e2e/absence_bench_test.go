package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

var (
	absenceStatements = flag.Int("absence-statements", 10_800, "how many statements BenchmarkLongAbsence's readers have missed")
	absenceNames      = flag.Int("absence-names", 200_000, "how many delegations its zone has")
	absenceTrip       = flag.Duration("absence-trip", 50*time.Millisecond, "the time that its server adds to each request")
)

// moveDomain gives a delegation two name servers of a random host.
func moveDomain(i uint64) snapshot.Edit {
	host := rand.Uint64()
	ns := func(n int) snapshot.Record {
		return snapshot.Record{Type: 2, TTL: 3600, Data: fmt.Appendf(nil, "\x03ns%d\x10%016x\x03net\x00", n, host)}
	}
	return snapshot.Edit{Op: snapshot.Replace, Name: domain(i), Records: []snapshot.Record{ns(1), ns(2)}}
}

// BenchmarkLongAbsence times the commands that must read much of a log, which has 20 changes a statement: a monitor and a
// resolver that have been away, and a new archive. The roster has four witnesses.
func BenchmarkLongAbsence(b *testing.B) {
	need(b)
	log, dir := testlog.New(testnet.New(4, 3)), b.TempDir()
	var edits []snapshot.Edit
	for i := range uint64(*absenceNames) {
		edits = append(edits, moveDomain(i))
	}
	log.PublishBatch(zone.FirstChanges(must(zone.Apply(testzone.New(0), edits))), nil)
	handler := testlog.Handler(log.Config())
	url := testlog.Serve(b, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(*absenceTrip)
		handler.ServeHTTP(w, r)
	}))
	roster, address := write(b, dir+"/roster", string(log.Network.Roster.Bytes())), testport.Free()
	run := func(command string) *process {
		return start(b, append(strings.Fields("halden "+command), "--roster", roster, "--server", url)...)
	}
	await := func(p *process, want string, get func() string) {
		for began := time.Now(); !strings.Contains(get(), want); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Hour {
				b.Fatalf("no %q: %s", want, p.log())
			}
		}
	}
	readers := []struct {
		name string
		run  func()
	}{
		{"monitor", func() { run("monitor watched.test --max-age 1h --state " + dir + "/monitor").finish() }},
		{"light-monitor", func() { run("monitor watched.test --max-age 1h --light --state " + dir + "/light").finish() }},
		{"resolver", func() {
			p := run("resolver --data " + dir + "/resolver --listen " + address)
			await(p, fmt.Sprint("statement=", log.Ledger.Head().Number), func() string {
				_, after, _ := strings.Cut(p.log(), "verified the zone")
				return after
			})
			p.stop(syscall.SIGTERM)
		}},
	}
	for _, r := range readers {
		r.run()
	}
	for range *absenceStatements {
		var changes []byte
		for range 20 {
			change := snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(rand.Uint64())), Edits: []snapshot.Edit{moveDomain(rand.Uint64N(uint64(*absenceNames)))}}
			changes = snapshot.AppendChange(changes, change)
		}
		log.PublishBatch(nil, changes)
	}
	report := func(name string, began time.Time) {
		b.ReportMetric(time.Since(began).Seconds(), name+"-s")
	}
	for _, r := range readers {
		began := time.Now()
		r.run()
		report(r.name, began)
	}

	began := time.Now()
	log.Run(b)
	archive := run("archive --data " + dir + "/archive --http " + address)
	await(archive, "caught up", archive.log)
	report("archive-serves", began)
	await(archive, "0 statements and 0 certificates", func() string { return fetch("http://" + address + "/readyz") })
	report("archive-whole", began)
	b.ReportMetric(archive.cpuSeconds(), "archive-cpu-s")
}

// finish waits for a command that must succeed.
func (p *process) finish() {
	err := p.cmd.Wait()
	if err != nil {
		p.t.Fatalf("%v: %s", err, p.log())
	}
}
