package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

var (
	hopSeed  = flag.Uint64("seed", 1, "the first seed of TestTheLastHop")
	hopSeeds = flag.Uint64("seeds", 2, "how many seeds TestTheLastHop plays")
	hopSteps = flag.Int("steps", 100, "how many steps each of them has")
)

// TestTheLastHop checks promise 7. From a seed it draws what the authority publishes,
// what a cache makes of that, and who is restarted or paused. After each step, all
// that a real Unbound and a real BIND hold must be one sound, cosigned snapshot. That
// must become the newest if its serial allows, and otherwise /readyz must fail.
func TestTheLastHop(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "named", "dig")
	t.Parallel()
	for seed := *hopSeed; seed < *hopSeed+*hopSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newStory(t, seed).play()
		})
	}
}

// A story is a log, and two machines that follow it.
type story struct {
	*rand.Rand
	t     *testing.T
	log   *testlog.Log
	sound []*snapshot.Snapshot // those that were cosigned and are not broken, the newest last
	hops  []*hop
	lie   atomic.Int64 // what the cache does now
	told  []string
	stuck int
}

func newStory(t *testing.T, seed uint64) *story {
	s := &story{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, log: testlog.New(testnet.New(4, 3))}
	s.publish(soaEdit(math.MaxUint32-3), "add . NS ns.", "add ns. A 127.0.0.9")
	servers := s.startCache() + "," + s.log.Serve(t)
	s.hops = []*hop{newHop(t, s.log, servers, "unbound", "."), newHop(t, s.log, servers, "bind", ".")}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("\n" + strings.Join(s.told, "\n"))
		}
	})
	return s
}

func (s *story) play() {
	for range *hopSteps {
		s.step()
		for _, h := range s.hops {
			s.check(h)
		}
	}
	s.t.Logf("%d snapshots; a server could not follow after %d steps", len(s.sound), s.stuck)
}

func soaEdit(serial uint32) string {
	return fmt.Sprintf("replace . 60 SOA a. b. %d 1800 900 604800 60", serial)
}

func serialOf(s *snapshot.Snapshot) uint32 {
	apex := zone.FindApex(s)
	return zone.SOA(apex, s.Lookup(apex)).Serial
}

func pick[T any](s *story, from ...T) T { return from[s.IntN(len(from))] }

func (s *story) tell(format string, args ...any) {
	s.told = append(s.told, fmt.Sprintf(format, args...))
}

func (s *story) newest() *snapshot.Snapshot { return s.sound[len(s.sound)-1] }

// edits draws from few names and values, so that changes meet. Some differ only in
// their TTL, or in the case of a name, which DNS servers do not tell apart.
func (s *story) edits(serial uint32) []string {
	edits := []string{soaEdit(serial)}
	for range 1 + s.IntN(4) {
		name := pick(s, "a.", "b.", "x.a.", "*.c.")
		record := pick(s, "A 192.0.2.1", "A 192.0.2.2", "TXT x", "TXT X", "MX 1 m.", "MX 1 M.", "MX 2 m.")
		if s.IntN(4) == 0 {
			name, record = "d.", pick(s, "NS ns.", "NS NS.", "NS ns.d.", "DS 1 13 2 "+strings.Repeat("ab", 32))
		}
		add := fmt.Sprint(name, " ", pick(s, 60, 60, 300), " ", record)
		edits = append(edits, pick(s, "add "+add, "add "+add, "add "+add, "replace "+add, "remove "+name+" "+record, "remove "+name+" "+record, "remove "+name))
	}
	return edits
}

// publish makes edits of the newest sound snapshot, and so repairs a broken one.
func (s *story) publish(edits ...string) {
	s.tell("publish %q", edits)
	base := snapshot.Empty()
	if len(s.sound) > 0 {
		base = s.newest()
	}
	s.sound = append(s.sound, must(base.Apply(testlog.Changes(edits...))))
	publishSnapshot(s.log, s.newest())
}

func publishSnapshot(log *testlog.Log, next *snapshot.Snapshot) {
	change := snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(log.Ledger.Head().Number)), Edits: snapshot.Diff(log.Ledger.Head().Snapshot, next)}
	log.PublishBatch(snapshot.AppendChange(nil, change), nil)
}

func (s *story) step() {
	serial, h := serialOf(s.newest()), pick(s, s.hops...)
	recent := s.sound[max(len(s.sound)-2-s.IntN(3), 0)]
	switch n := s.IntN(100); {
	case n < 36:
		s.publish(s.edits(serial + 1)...)
	case n < 40:
		s.publish(s.edits(serial)...)
	case n < 46: // a third of the way round
		s.publish(s.edits(serial + math.MaxUint32/3)...)
	case n < 52: // all the way round, perhaps too fast for the servers
		for range 3 {
			serial += math.MaxUint32 / 3
			s.publish(s.edits(serial)...)
			if n%2 == 0 {
				s.check(h)
			}
		}
	case n < 60:
		s.tell("roll back to serial %d", serialOf(recent))
		s.sound = append(s.sound, recent)
		publishSnapshot(s.log, recent)
	case n < 66:
		s.breakZone(serial + uint32(n%2))
	case n < 72:
		s.lie.Store(int64(s.IntN(4)))
		s.tell("the cache turns to way %d", s.lie.Load())
	case n < 84:
		signal := pick(s, syscall.SIGTERM, syscall.SIGKILL)
		s.tell("halden resolver of %s: %v", h.kind, signal)
		h.resolver.stop(signal)
		if n%3 == 0 {
			s.publish(s.edits(serial + 1)...)
		}
		h.startResolver()
	case n < 89:
		s.tell("restart %s", h.kind)
		h.server.stop(syscall.SIGKILL)
		h.startServer()
	case n < 96:
		s.tell("pause %s: %v", h.kind, !h.paused)
		h.pause(!h.paused)
	case !h.paused:
		s.tell("dig at halden resolver of %s", h.kind)
		dig(h.primary, ".", "AXFR")
	}
}

func (s *story) breakZone(serial uint32) {
	r := pick(s,
		snapshot.Record{Type: dns.TypeNS, Data: []byte{0xff, 0xff}},
		snapshot.Record{Type: dns.TypeA, Data: []byte{1, 2, 3}},
		snapshot.Record{Type: dns.TypeCNAME, Data: []byte{0}},
		snapshot.Record{Type: dns.TypeZONEMD, Data: append([]byte{0, 0, 0, 1, 1, 1}, make([]byte, 48)...)})
	s.tell("break the zone with %v", r)
	edited := must(s.newest().Apply(testlog.Changes(s.edits(serial)...)))
	publishSnapshot(s.log, must(zone.Apply(edited, []snapshot.Edit{{Op: snapshot.Add, Name: "\x00", Type: r.Type, Records: []snapshot.Record{r}}})))
}

// startCache serves the log honestly, or alters it, or replays old answers, or hangs.
func (s *story) startCache() string {
	honest := testlog.Handler(s.log.Config())
	ask := func(r *http.Request) *httptest.ResponseRecorder {
		answer := httptest.NewRecorder()
		honest.ServeHTTP(answer, r)
		return answer
	}
	firstHead := ask(httptest.NewRequest("GET", "/head", nil)).Body.Bytes()
	return testlog.Serve(s.t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := ask(r)
		body := answer.Body.Bytes()
		switch s.lie.Load() {
		case 1:
			body = bytes.ReplaceAll(body, []byte{192, 0, 2}, []byte{203, 0, 113})
		case 2:
			body = firstHead
		case 3:
			<-r.Context().Done()
		}
		w.WriteHeader(answer.Code)
		w.Write(body)
	}))
}

func (s *story) check(h *hop) {
	head := s.log.Ledger.Head()
	if head.Snapshot.Root() == s.newest().Root() {
		awaitText(s.t, fmt.Sprintf("halden_resolver_statement %d\n", head.Number), func() string { return h.get("/metrics") })
	} else {
		awaitText(s.t, "zone is broken", h.ready)
	}
	if h.paused {
		return
	}
	eventually(s.t, func() error {
		held, err := h.dump()
		if err != nil {
			return err
		}
		is := func(cosigned *snapshot.Snapshot) bool { return sameZone(held, cosigned) }
		i := slices.IndexFunc(s.sound, is)
		if i < 0 {
			s.t.Fatalf("%s holds a zone that was never cosigned:\n%s", h.kind, strings.Join(held, "\n"))
		}
		// While the zone is broken, the last good one is the last that halden resolver saw.
		switch ready := h.ready(); {
		case is(s.newest()), strings.Contains(ready, "zone is broken"):
		case zone.Newer(serialOf(s.newest()), serialOf(s.sound[i])):
			return fmt.Errorf("%s stays at serial %d; /readyz says %s", h.kind, serialOf(s.sound[i]), ready)
		case strings.HasPrefix(ready, "serving"):
			// It may have just taken the zone. If not, it never will.
			return fmt.Errorf("%s is stuck at serial %d, and /readyz says %s", h.kind, serialOf(s.sound[i]), ready)
		default:
			s.stuck++
		}
		return nil
	})
}

// sameZone compares as DNS does. Names in data have no case, and where the TTLs of an
// RRset differ, a server may give any of them to all.
func sameZone(lines []string, s *snapshot.Snapshot) bool {
	spell := func(rr dns.RR) (set, data string) {
		fields := strings.Split(rr.String(), "\t")
		if data = fields[4]; rr.Header().Rrtype != dns.TypeTXT {
			data = strings.ToLower(data)
		}
		return fields[0] + " " + fields[3], data
	}
	held, ttls := map[string]bool{}, map[string][]uint32{}
	for name, records := range s.All() {
		for _, r := range records {
			set, data := spell(must(zone.RR(name, r)))
			held[set+" "+data], ttls[set] = false, append(ttls[set], r.TTL)
		}
	}
	for _, line := range lines {
		rr := must(dns.NewRR(line))
		set, data := spell(rr)
		if _, cosigned := held[set+" "+data]; !cosigned || !slices.Contains(ttls[set], rr.Header().Ttl) {
			return false
		}
		held[set+" "+data] = true
	}
	return !slices.Contains(slices.Collect(maps.Values(held)), false)
}
