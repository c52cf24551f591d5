package stories

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// BenchmarkUncachedRate has dnsperf ask one thread of each resolver for new names, without the guard and with it, in turn.
// The names lie under 100,000 delegations with Zipf's distribution, or outside the zone. See journal/a-guard-on-the-way-out.md.
//
//	go test ./internal/dns/guard/stories -run '^$' -bench UncachedRate/Unbound -benchtime 1x
func BenchmarkUncachedRate(b *testing.B) {
	need(b)
	const children, questions = 100_000, 50_000
	in := theInternet()
	lines := []string{"@ NS nic", "nic A " + registry, in.tld.public.String()}
	for i := range children {
		lines = append(lines, fmt.Sprintf("d%d NS ns.host.example.", i))
	}
	tld := plainZone("tld.", lines...).signedBy([]*key{in.tld}, "-z", "-3", "-", "-H", "0", "-A")
	log := newNetwork(b, tld)

	for _, k := range kinds {
		for _, where := range []string{"tld", "example"} {
			for _, how := range []string{"bare", "guarded"} {
				b.Run(k.name+"/"+where+"/"+how, func(b *testing.B) {
					w := &world{internet: in, t: b, dir: newFolder(), kind: k}
					w.near, w.far = newLink(b)
					wildcard := "* A " + trueAddress
					startNSD(b, w.far, []string{rootServer + ":53"}, in.rootZone)
					startNSD(b, w.far, []string{registry + ":53"}, tld)
					// One wildcard stands for all the children's zones.
					startNSD(b, w.far, []string{hoster + ":53"}, plainZone("tld.", "@ NS ns.host.example.", wildcard),
						plainZone("example.", "@ NS ns", "ns A "+hoster, "ns.host A "+hoster, wildcard))
					if how == "guarded" {
						w.follow(log)
						w.install()
						w.startGuard()
					}
					w.startResolver(settings{more: map[*kind]string{unbound: "msg-cache-size: 200m rrset-cache-size: 400m"}})
					w.expect("a.d0." + where + "=true")

					names := make([]string, questions)
					zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, children-1)
					for i := range names {
						names[i] = fmt.Sprintf("n%d.d%d.%s A", i, zipf.Uint64(), where)
					}
					processes := map[string]*process{"resolver": w.resolver}
					if w.guard != nil {
						processes["guard"], processes["copy"] = w.guard, w.copies[0]
					}
					before := map[string]float64{}
					for name, p := range processes {
						before[name] = p.cpuSeconds()
					}
					out := w.near.sh("dnsperf -d %s -n 1 -q 100 -t 5", write(w.dir+"/names", names...))
					figure := func(label string) float64 {
						return must(strconv.ParseFloat(regexp.MustCompile(label + `:? +([0-9.]+)`).FindStringSubmatch(out)[1], 64))
					}
					b.ReportMetric(figure("Queries per second"), "answers/s")
					b.ReportMetric(questions-figure("NOERROR"), "failed")
					for name, p := range processes {
						b.ReportMetric((p.cpuSeconds()-before[name])*1e6/questions, name+"-µs")
					}
				})
			}
		}
	}
}

func (p *process) cpuSeconds() float64 {
	fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.cmd.Process.Pid)))))
	const user, system, ticksPerSecond = 13, 14, 100
	return float64(must(strconv.Atoi(fields[user]))+must(strconv.Atoi(fields[system]))) / ticksPerSecond
}
