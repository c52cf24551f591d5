package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/halden/internal/dns/blinder"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/snapshot"
)

// hostedZone has delegations to 1,000 hosters of uneven sizes. 60% have a DS record, and one in 50 has its own glue.
func hostedZone(names int) string {
	random := rand.New(rand.NewPCG(1, 1))
	hosters := rand.NewZipf(random, 1.2, 1, 999)
	var text strings.Builder
	text.WriteString(registryZone(10, 0, "~0 NS ns.example.\n"))
	for i := range names {
		if i%50 == 0 {
			fmt.Fprintf(&text, "name-%[1]d NS ns.name-%[1]d\nns.name-%[1]d A 192.0.2.1\n", i)
		}
		fmt.Fprintf(&text, "name-%[1]d NS ns1.hoster-%[2]d.example.\nname-%[1]d NS ns2.hoster-%[2]d.example.\n", i, hosters.Uint64())
		if random.IntN(5) < 3 {
			fmt.Fprintf(&text, "name-%d DS %d 13 2 %064x\n", i, random.IntN(65536), random.Uint64())
		}
	}
	return text.String()
}

// timePasses returns how long so many passes take on all cores.
func timePasses(names int) time.Duration {
	const each = 5000
	secret, began := testprivate.Secret(1), time.Now()
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := range each {
				secret.Pass(snapshot.Name(strconv.Itoa(i)))
			}
		})
	}
	workers.Wait()
	return time.Since(began) * time.Duration(names) / time.Duration(each*runtime.GOMAXPROCS(0))
}

// BenchmarkPrivateLog loads HALDEN_NAMES delegations, by default 100,000, which Knot has signed. It then
// takes some down. Without -short it also signs the zone again, and restarts the blinder. Give it -benchtime 1x.
func BenchmarkPrivateLog(b *testing.B) {
	need(b, "knotd", "knotc", "dig")
	names := must(strconv.Atoi(cmp.Or(os.Getenv("HALDEN_NAMES"), "100000")))
	r := startRegistry(b, hostedZone(names))
	b.ReportMetric(timePasses(names).Seconds(), "passes-s")
	serial, began := r.serial(), time.Now()
	u := r.startBlinder(0)
	until := func(is func(blinder.Status) bool) time.Time {
		for deadline := time.Now().Add(time.Hour); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			var s blinder.Status
			if json.Unmarshal([]byte(fetch(u.url+"/status")), &s); s.Refused {
				b.Fatalf("%+v", s)
			} else if is(s) {
				break
			}
		}
		return time.Now()
	}
	has := func(s blinder.Status) bool { return s.Serial == serial }
	shows := func(s blinder.Status) bool { return s.LogSerial == serial && s.Ready && s.BehindMS == 0 }
	b.ReportMetric(until(has).Sub(began).Seconds(), "load-transfer-s")
	b.ReportMetric(until(func(s blinder.Status) bool { return s.Names > 0 }).Sub(began).Seconds(), "load-policy-s")
	b.ReportMetric(until(shows).Sub(began).Seconds(), "load-s")
	mib := func(pid int, field string) float64 {
		status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))
		return must(strconv.ParseFloat(string(regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(status)[1]), 64)) / 1024
	}
	b.ReportMetric(mib(u.cmd.Process.Pid, "VmHWM"), "blinder-peak-MiB")
	b.ReportMetric(mib(r.nodes[len(r.nodes)-1].Pid, "VmHWM"), "witness-peak-MiB")

	var fromCommit, fromBlinder []float64
	for i := range 5 {
		time.Sleep(rand.N(time.Second))
		for _, command := range [][]string{{"zone-begin", "nu."}, {"zone-unset", "nu.", fmt.Sprint("name-", 1+i)}} {
			must(output(append([]string{"knotc", "-c", r.knotConfig}, command...)...))
		}
		serial = r.knotc("zone-commit")
		committed, had := time.Now(), until(has)
		eventually(b, func() error {
			apex, err := r.reader.Lookup(context.Background(), private.LogApex("\x02nu\x00"))
			if err == nil && must(private.ReadHead(apex.Name, apex.Records)).Serial != serial {
				err = fmt.Errorf("the log lacks serial %d", serial)
			}
			return err
		})
		fromCommit, fromBlinder = append(fromCommit, time.Since(committed).Seconds()), append(fromBlinder, time.Since(had).Seconds())
		until(shows)
	}
	b.ReportMetric(slices.Max(fromCommit), "takedown-worst-s")
	b.ReportMetric(slices.Max(fromBlinder), "takedown-from-blinder-worst-s")

	if testing.Short() {
		return
	}
	before := must(r.reader.Head(context.Background()))
	serial, began = r.knotc("zone-sign"), time.Now()
	b.ReportMetric(until(shows).Sub(began).Seconds(), "resign-s")
	b.ReportMetric(float64(r.payloadAfter(before, must(r.reader.Newest(context.Background())))), "resign-bytes")

	u.restart()
	began = time.Now()
	b.ReportMetric(until(shows).Sub(began).Seconds(), "restart-s")
}
