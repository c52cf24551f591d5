package resolver

import (
	"crypto/sha512"
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"pgregory.net/rapid"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

const third = math.MaxUint32 / 3

func soa(serial uint32) string { return fmt.Sprintf("replace . 60 SOA a. b. %d 1 1 1000000 1", serial) }

func (r *running) wantReady(want trouble) {
	r.t.Helper()
	if want == none && len(r.servers) == 0 {
		want = unwatched // which is said only if there is no other trouble
	}
	if got := r.get("/readyz"); !strings.Contains(got, string(want)) || (want == none) != strings.HasPrefix(got, "serving") {
		r.t.Errorf("/readyz says %q, want %q", got, want)
	}
}

func TestSerialsAreNeverForgotten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set serials
		added := rapid.SliceOfN(rapid.Uint32(), 1, 100).Draw(t, "added")
		for i, serial := range added {
			if set.add(serial); slices.ContainsFunc(added[:i+1], func(s uint32) bool { return !set.has(s) }) {
				t.Fatalf("%v lacks one of %v", set, added[:i+1])
			}
		}
	})
}

func TestRisingSerialsStayNewAfterAWrap(t *testing.T) {
	var set serials
	for _, serial := range []uint32{2_000_000_000, 4_000_000_000, 7} {
		for range 1000 {
			if serial += 100; set.has(serial) {
				t.Fatal(serial, " is taken for spent")
			}
			set.add(serial)
		}
	}
}

// Each serial is newer than the last, and yet one comes round again.
func TestNoDifferenceStartsFromASerialThatWrapped(t *testing.T) {
	l := newLog()
	r := run(t, configFor(t, l, l.Serve(t)))
	r.reaches(1)
	for _, serial := range []uint32{2, 2 + third, 2 + 2*third, 2, 3, 4} {
		r.reaches(l.Publish(soa(serial), fmt.Sprint("replace a. TXT ", l.Ledger.Head().Number)).Number)
		r.transfer(0)
	}
	r.want(2, "4 a 4")
	r.want(3, "4 3 a 4 a 4")
}

func TestARollbackIsRemembered(t *testing.T) {
	for _, loseFolder := range []bool{false, true} {
		l := newLog()
		config := configFor(t, l, l.Serve(t))
		r := run(t, config)
		r.reaches(l.Publish(soa(2), "add bad. TXT x").Number)
		r.want(0, "2 a bad 2")
		r.reaches(l.Publish(soa(1), "remove bad.").Number)
		if r.stop(); loseFolder {
			config.Data = t.TempDir()
		}
		r = run(t, config)
		r.reaches(3)
		r.reaches(l.Publish(soa(2)).Number)
		if !loseFolder {
			r.want(0, "2 a 2") // which may be dig, and so proves nothing about the server
			r.wantReady(stuck)
		}
		r.reaches(l.Publish(soa(3), "add b. TXT x").Number)
		r.want(2, "3 a b 3")
		r.wantReady(none)
	}
}

func TestAnRRsetIsReplacedWhole(t *testing.T) {
	l := newLog()
	r := run(t, configFor(t, l, l.Serve(t)))
	r.reaches(1)
	r.reaches(l.Publish("add b. NS ns.", "add b. NS NS.", "add b. TXT x", "advance .").Number)
	r.transfer(1)
	r.reaches(l.Publish("remove b. NS NS.", "advance .").Number)
	r.want(2, "3 2 b b 3 b 3")
}

// A server that misses the steps of a wrap takes the last for an old serial.
func TestAMissedWrapIsNotReady(t *testing.T) {
	l := newLog()
	r := run(t, configFor(t, l, l.Serve(t)))
	r.reaches(1)
	r.want(0, "1 a 1")
	l.Publish(soa(1 + third))
	r.reaches(l.Publish(soa(1 + 2*third)).Number)
	r.wantReady(stuck)
}

func TestReadinessIsThatOfTheCopy(t *testing.T) {
	l, port := newLog(), must(dnsserver.Listen("127.0.0.1:0"))
	var holds atomic.Uint32
	holds.Store(1)
	go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
		reply := new(dns.Msg).SetReply(request)
		reply.Authoritative, reply.Answer = true, []dns.RR{must(dns.NewRR(fmt.Sprintf(". SOA a. b. %d 1 1 1 1", holds.Load())))}
		w.WriteMsg(reply)
	}), nil)
	config := configFor(t, l, l.Serve(t))
	config.Notify, config.MaxAge = []netip.AddrPort{port.Addr().AddrPort()}, 2*time.Second
	r := run(t, config)
	becomes := func(want string) {
		t.Helper()
		eventually(t, want, func() bool { r.reaches(l.Publish().Number); return strings.HasPrefix(r.get("/readyz"), want) })
	}
	takes := func(from uint32) {
		eventually(t, "a transfer", func() bool { r.reaches(l.Publish().Number); return r.transfer(from) != notServing })
	}
	becomes(string(untaken)) // it has never asked
	takes(0)
	becomes("serving")
	l.Publish("advance .")
	becomes(string(untaken)) // it does not ask again
	takes(1)
	eventually(t, "a stall", func() bool { l.Publish(); return r.servers[0].stalled.Load() != nil })
	time.Sleep(r.freshFor())
	becomes(string(untaken)) // it took the zone, and refused to load it
	holds.Store(2)
	becomes("serving")
}

func TestItIsNotReadyBeforeTheFirstTransfer(t *testing.T) {
	l, port := newLog(), must(dnsserver.Listen("127.0.0.1:0"))
	config := configFor(t, l, l.Serve(t))
	config.Notify = []netip.AddrPort{port.Addr().AddrPort()}
	r := run(t, config)
	r.reaches(l.Publish().Number)
	r.wantReady(unasked)
	r.transfer(0)
	r.wantReady(silent) // that may have been dig

	// Like Unbound, it answers only by recursion.
	var rcode atomic.Int64
	go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
		if strings.HasSuffix(request.Question[0].Name, "._halden.") {
			w.WriteMsg(new(dns.Msg).SetRcode(request, dns.RcodeServerFailure))
			return
		}
		w.WriteMsg(new(dns.Msg).SetRcode(request, map[bool]int{true: int(rcode.Load()), false: dns.RcodeRefused}[request.RecursionDesired]))
	}), nil)
	becomes := func(want string) {
		eventually(t, want, func() bool { r.reaches(l.Publish().Number); return strings.HasPrefix(r.get("/readyz"), want) })
	}
	rcode.Store(dns.RcodeNameError)
	becomes("serving")
	rcode.Store(dns.RcodeServerFailure)
	becomes(string(silent))
}

// A transfer may be dig's, and whoever took it may have died since.
func TestItIsNeverReadyWithoutAServerToAsk(t *testing.T) {
	l := newLog()
	r := run(t, configFor(t, l, l.Serve(t)))
	r.reaches(1)
	r.wantReady(unwatched)
	r.want(0, "1 a 1")
	r.wantReady(unwatched)
}

// A cache that replays yesterday comes first in the list.
func TestALyingCacheDoesNotHoldItBack(t *testing.T) {
	cached := testlog.New(newLog().Network)
	honest := testlog.New(cached.Network)
	cached.Age, honest.Age = 23*time.Hour, 23*time.Hour
	cached.Publish(firstSOA, "add revoked. TXT x")
	honest.Publish(firstSOA, "add revoked. TXT x")
	honest.Grow(200)
	honest.Age = 0
	honest.Publish("remove revoked.", "advance .")
	replay := testlog.Handler(cached.Config())
	var publishing sync.Mutex
	config := configFor(t, honest, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		publishing.Lock()
		cached.Grow(min(cached.Ledger.Head().Number+1, 200))
		publishing.Unlock()
		replay.ServeHTTP(w, r)
	})), honest.Serve(t))
	config.MaxAge = 24 * time.Hour
	r := run(t, config)
	r.reaches(201)
	r.want(0, "2 2")
	if r.stop(); cached.Ledger.Head().Number > 100 {
		t.Errorf("it followed the cache to statement %d", cached.Ledger.Head().Number)
	}
}

// sealed returns the edit that gives a snapshot a true ZONEMD record.
func sealed(s *snapshot.Snapshot) string {
	serial := zone.SOA("\x00", s.Lookup("\x00")).Serial
	return fmt.Sprintf("replace . 60 ZONEMD %d 1 1 %x", serial, zone.Digest(s, "\x00", sha512.New384()))
}

func TestABrokenZoneIsHeldBack(t *testing.T) {
	raw := func(name snapshot.Name, rrtype uint16, data string) []byte {
		return snapshot.AppendChange(testlog.Changes("advance example."), snapshot.Change{ID: snapshot.ChangeID("raw"), Edits: []snapshot.Edit{
			{Op: snapshot.Add, Name: name, Type: rrtype, Records: []snapshot.Record{{Type: rrtype, Data: []byte(data)}}},
		}})
	}
	blob := func(size int) string {
		return fmt.Sprintf(`add z.example. TYPE65280 \# %d %s`, size, strings.Repeat("00", size))
	}
	for reason, changes := range map[string][]byte{
		"bad NS record of z.example.": raw("\x01z\x07example\x00", dns.TypeNS, "\xff\xff"),
		"CNAME record cannot stand":   raw("\x01a\x07example\x00", dns.TypeCNAME, "\x00"),
		"under one SOA record":        testlog.Changes("remove example. SOA"),
		"x.example. has a second SOA": testlog.Changes("add x.example. SOA a. b. 9 9 9 9 9"),
		"example. has lost its NS":    testlog.Changes("remove example. NS"),
		"other. is outside the zone":  testlog.Changes("add other. TXT x"),
		"BIND loads no zone":          testlog.Changes(blob(64512), blob(997)),
		"ZONEMD":                      testlog.Changes("add example. ZONEMD 1 1 1 " + strings.Repeat("00", 48)),
	} {
		l := testlog.New(newLog().Network)
		l.Publish("add example. SOA a. b. 1 1 1 1 1", "add example. NS a.")
		config := configFor(t, l, l.Serve(t))
		r := run(t, config)
		r.reaches(1)
		good := l.Publish("add a.example. TXT x", "advance example.").Snapshot // not yet on disk
		l.PublishBatch(nil, changes)
		heldBack := func() {
			t.Helper()
			eventually(t, reason, func() bool { return strings.Contains(r.get("/readyz"), string(broken)) })
			if r.wantReady(trouble(reason)); r.serving().snapshot.Root() != good.Root() || !strings.Contains(r.get("/metrics"), "zone_broken 1") {
				t.Errorf("%s: the last good zone is not served", reason)
			}
		}
		heldBack()

		// After a crash, the last good zone is still there.
		config.Data = r.crash()
		r = run(t, config)
		heldBack()

		repair := snapshot.Change{ID: snapshot.ChangeID("repair"), Edits: snapshot.Diff(l.Ledger.Head().Snapshot, good)}
		r.reaches(l.PublishBatch(nil, snapshot.AppendChange(nil, repair)).Number)
		r.wantReady(none)
	}
}

// An edit by hand leaves a signed zone's serial as it is, and its digest false.
func TestAHandEditOfASealedZone(t *testing.T) {
	l := newLog()
	l.Publish(sealed(l.Ledger.Head().Snapshot))
	r := run(t, configFor(t, l, l.Serve(t)))
	r.reaches(2)
	r.want(0, "1  a 1")
	edited := l.Publish("add b. TXT x").Number
	eventually(t, "a refusal", func() bool { refused := r.broken.Load(); return refused != nil && refused.Number == edited })
	r.want(0, "1  a 1") // as a server that restarts would
	l.Publish("advance .")
	r.reaches(l.Publish(sealed(l.Ledger.Head().Snapshot)).Number)
	r.want(1, "2  a b 2")
	r.wantReady(none)
}

// To go on without the file would be to forget the serials that are spent.
func TestAFailedReadIsNoLossOfWhatWasServed(t *testing.T) {
	config := configFor(t, testlog.New(testnet.New(4, 3)), "http://127.0.0.1:1")
	must(0, os.Mkdir(filepath.Join(config.Data, servedFile), 0o700)) // which cannot be opened
	if _, err := Open(config); err == nil {
		t.Error("it starts")
	}
}
