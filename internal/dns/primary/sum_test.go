package primary

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

func axfrOf(rrs []dns.RR) recordReader {
	return reader(packed(slices.Concat(records("1"), rrs, records("1"))))
}

func TestOnlyTheSameRecordsHaveTheSameSum(t *testing.T) {
	var all []dns.RR
	for _, line := range []string{"a. 60 NS n.a.", "a. 60 NS N.a.", "a. 60 PTR n.a.", "b. 60 NS n.a.", "b. 60 NS n.b.", "c. 60 TXT x", "d. 60 TXT x", "e. 61 TXT x"} {
		all = append(all, must(dns.NewRR(line)))
	}
	r, seen := rand.New(rand.NewPCG(1, 1)), map[sum]bool{}
	var running runningSum
	for _, subset := range r.Perm(1 << len(all)) {
		var rrs []dns.RR
		for _, i := range r.Perm(len(all)) {
			if subset>>i&1 == 1 {
				rrs = append(rrs, all[i])
			}
		}
		_, streamed, err := sumWhole(axfrOf(rrs), root)
		if err != nil || seen[streamed] || streamed != running.of(must(assembled(axfrOf(rrs), nil, nil))) {
			t.Fatalf("the sum of %v is another zone's, or not the copy's: %v", rrs, err)
		}
		seen[streamed] = true
	}
	if running.of(zoneOf("1 e")) == running.of(must(collect(append(records("1"), all[7])))) {
		t.Error("the TTL does not count")
	}
}

func TestAWholeTransferInAnyOrderMakesTheZone(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		var sent []dns.RR
		lowest := map[string]uint32{}
		rrset := func(rr dns.RR) string { return fmt.Sprint(rr.Header().Name, rr.Header().Rrtype) }
		for range r.IntN(1500) {
			rr := must(dns.NewRR(fmt.Sprintf("n%d. %d %s h%d.", r.IntN(300), r.IntN(9), []string{"NS", "TXT"}[r.IntN(2)], r.IntN(3))))
			sent = append(sent, rr)
			lowest[rrset(rr)] = max(lowest[rrset(rr)], ^rr.Header().Ttl)
		}
		got := must(assembled(axfrOf(sent), nil, nil))
		for _, rr := range sent {
			rr.Header().Ttl = ^lowest[rrset(rr)]
		}
		if got.Root() != must(collect(append(sent, records("1")...))).Root() {
			t.Errorf("seed %d: it is another zone", seed)
		}
	}
}

func TestABadWholeZoneIsRefused(t *testing.T) {
	const apex = snapshot.Name("\x01a\x00")
	soa := zone.WireRecord{Name: apex, Record: zoneOf("1").Lookup(root)[0]}
	for want, c := range map[string]struct {
		name         snapshot.Name
		rrtype       uint16
		count, bytes int
	}{
		"is outside the zone":        {"\x01b\x00", dns.TypeNULL, 1, 4},
		snapshot.ErrOverflow.Error(): {apex, dns.TypeNULL, 2, 40_000},
		"of the wrong type":          {apex, 0, 1, 4},
		"over the limit":             {apex, dns.TypeNULL, 1000, 1000},
	} {
		left := c.count
		read := func() (zone.WireRecord, error) {
			if left == 0 {
				return soa, nil
			}
			left--
			return zone.WireRecord{Name: c.name, Record: snapshot.Record{Type: c.rrtype, Data: append(make([]byte, c.bytes), byte(left))}}, nil
		}
		_, err := Config{Zone: apex, Limit: func() snapshot.Limit { return 100_000 }}.buildWhole(read, must(read()), 1)
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, and got %v", want, err)
		}
	}
}

func TestAVersionIsCheckedBeforeItIsPublished(t *testing.T) {
	for name, c := range map[string]struct {
		ixfr, axfr, want string
		wholes           int64
	}{
		"true steps":                 {"2 1 2 b 2", "2 b | a 2", "2 a b", 1},
		"nothing new":                {"1", "1 a 1", "", 0},
		"the whole zone for an IXFR": {"2 b 2", "2 c 2", "2 b", 0},
		"steps that leave a name":    {"2 1 2 b 2", "2 b 2", "2 b", 2},
		"steps that miss a name":     {"2 1 2 b 2", "2 a b c 2", "2 a b c", 2},
		"a record that is repeated":  {"2 1 2 b 2", "2 a b b 2", "2 a b", 2},
		"no AXFR":                    {"2 1 2 b 2", "", "", 1},
		"an AXFR that breaks off":    {"2 1 2 b 2", "2 a b", "", 1},
		"an AXFR that is not signed": {"2 1 2 b 2", "2 a | ~ b 2", "", 1},
		"an AXFR that goes on":       {"2 1 2 b 2", "2 a b 2 c", "", 1},
	} {
		t.Run(name, func(t *testing.T) {
			address, wholes := serve(t, key, c.axfr, c.ixfr)
			a := newAuthority("1 a")
			f := a.followerAsGiven(Config{Address: address}, nil)
			f.copy = a.head()
			err := look(f)
			if c.want == "" {
				a.want(t, "1 a")
			} else {
				a.want(t, "1 a", c.want)
			}
			if wholes.Load() != c.wholes || (err != nil) != strings.Contains(name, " AXFR") {
				t.Errorf("%d AXFRs, and %v", wholes.Load(), err)
			}
		})
	}
}

// A trio is three replicas with the default settings. Each hears every NOTIFY.
type trio struct {
	*livePrimary
	followers [3]*Follower
	stop      [3]context.CancelFunc
	leader    int             // guarded by mu
	had       []snapshot.Hash // the roots of the primary's zones
	version   string
	writer    Writer
}

func startTrio(p *livePrimary, w Writer) *trio {
	three := &trio{livePrimary: p, writer: w, had: []snapshot.Hash{p.zone.Root()}}
	for i := range three.followers {
		three.restart(i)
	}
	pass(time.Minute / 2)
	return three
}

func (p *trio) restart(i int) {
	f := p.followerAsGiven(Config{}, p.livePrimary)
	f.Authority.Writer = p.writer
	f.Leads = func(context.Context) bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.leader == i
	}
	var ctx context.Context
	ctx, p.stop[i] = context.WithCancel(p.t.Context())
	for _, job := range f.jobs() {
		go job(ctx)
	}
	p.followers[i] = f
}

func (p *trio) offer(version string) {
	p.load(version)
	p.had, p.version = append(p.had, zoneOf(version).Root()), version
	for _, f := range p.followers {
		f.wake()
	}
	pass(0)
}

func (p *trio) killLeader() (dead int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	dead, p.leader = p.leader, (p.leader+1)%3
	p.stop[dead]()
	return dead
}

func (p *trio) axfrs() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.wholes
}

func TestThePrimaryServesOneAXFRForAVersion(t *testing.T) {
	for _, every := range []time.Duration{time.Second / 3, 4 * time.Second, 25 * time.Second} {
		live(t, "1 a", func(t *testing.T, primary *livePrimary) {
			primary.takes = 7 * time.Second
			p, lag := startTrio(primary, &queue{authority: primary.authority, takes: 2 * primary.takes}), 3*primary.takes
			before := p.axfrs()
			for serial := 2; time.Duration(serial)*every < 5*time.Minute; serial++ {
				p.offer(fmt.Sprint(serial, " v", serial))
				if every > lag {
					p.after(lag, p.version)
					pass(every - lag)
				} else {
					pass(every)
				}
			}
			p.after(2*lag-every, p.version) // less than a minute after the last, when all would compare
			if p.axfrs()-before != len(p.history)-1 {
				t.Errorf("with a version every %v, %d that were published took %d AXFRs", every, len(p.history)-1, p.axfrs()-before)
			}
		})
	}
}

// A queue has each change wait for a while.
type queue struct {
	*authority
	takes time.Duration
	keys  sync.Map // of the changes that have been submitted, to a channel that closes with their receipt
}

func (q *queue) Submit(ctx context.Context, key string, edits []snapshot.Edit) (writeapi.Receipt, error) {
	done := make(chan struct{})
	defer close(done)
	q.keys.Store(key, done)
	sleep(ctx, q.takes)
	return q.authority.Submit(ctx, key, edits)
}

func (q *queue) Wait(ctx context.Context, key string) (uint64, error) {
	done, ok := q.keys.Load(key)
	if ok {
		<-done.(chan struct{})
	}
	return q.authority.Wait(ctx, key)
}

func TestNoReplicaStandsInWhileTheLeadersVersionIsQueued(t *testing.T) {
	live(t, "1 a", func(t *testing.T, primary *livePrimary) {
		p := startTrio(primary, &queue{authority: primary.authority, takes: time.Minute / 2})
		before := p.axfrs()
		p.offer("2 b")
		p.after(time.Minute-time.Second, "2 b")
		if p.axfrs() != before+1 {
			t.Errorf("it took %d AXFRs", p.axfrs()-before)
		}
	})
}

// At a first load all replicas have the whole zone, and may send the same change.
func TestAReplicaThatHasPublishedItsFirstZoneLeavesTheNextToTheLeader(t *testing.T) {
	live(t, "1 a", func(t *testing.T, primary *livePrimary) {
		primary.load("2 b")
		f := primary.start(false)
		primary.after(standbyWait, "2 b")
		primary.load("3 c")
		f.wake()
		primary.after(standbyWait-1, "2 b")
		primary.after(1, "3 c")
	})
}

func TestANewLeaderChecksTheVersionThatTheOldOneHasLeft(t *testing.T) {
	live(t, "1 a", func(_ *testing.T, primary *livePrimary) {
		primary.takes = 10 * time.Second
		p := startTrio(primary, primary.authority)
		p.offer("2 b")
		p.after(p.takes-time.Second, "1 a")
		p.killLeader()
		p.after(probeEvery+p.takes, "2 b")
	})
}

func TestAReplicaStandsInForALeaderThatDoesNotFollow(t *testing.T) {
	live(t, "1 a", func(_ *testing.T, primary *livePrimary) {
		primary.takes = 10 * time.Second
		p := startTrio(primary, primary.authority)
		p.stop[p.leader]()
		p.offer("2 b")
		p.after(standbyWait+3*p.takes, "2 b")
		p.offer("3 c")
		p.after(p.takes, "3 c")
	})
}

func TestNothingIsPublishedThatThePrimaryNeverHad(t *testing.T) {
	for seed := range uint64(30) {
		live(t, "1 a", func(t *testing.T, primary *livePrimary) {
			r := rand.New(rand.NewPCG(seed, 0))
			primary.takes = time.Duration(r.IntN(8000)) * time.Millisecond
			p := startTrio(primary, primary.authority)
			names := func() string {
				return strings.Join(slices.DeleteFunc(strings.Fields("a b c d e"), func(string) bool { return r.IntN(2) == 0 }), " ")
			}
			serial := 1
			for range 40 {
				switch r.IntN(6) {
				case 0:
					p.restart(p.killLeader())
				case 1, 2: // the serial is used again, so the next IXFR is false
					p.offer(fmt.Sprint(serial, " ", names()))
				default:
					serial++
					p.offer(fmt.Sprint(serial, " ", names()))
				}
				pass(time.Duration(r.IntN(6000)) * time.Millisecond)
			}
			p.offer(fmt.Sprint(serial+1, " last"))
			p.after(2*time.Minute, p.version)
			for i, published := range p.history {
				if !slices.Contains(p.had, published.Root()) {
					t.Errorf("seed %d: the primary never had the zone of statement %d", seed, i+1)
				}
			}
			for _, f := range p.followers {
				if s := f.Status(); s.Problem != "" || s.BehindMS != 0 {
					t.Errorf("seed %d: at the end: %+v", seed, s)
				}
			}
		})
	}
}

func TestAZoneThatChangesUnderItsSerialRaisesAnAlarmWithinAMinute(t *testing.T) {
	live(t, "1 a", func(t *testing.T, primary *livePrimary) {
		p := startTrio(primary, primary.authority)
		p.offer("2 b")
		pass(standbyWait)
		p.offer("2 c")
		p.after(compareEvery+standbyWait, "2 b")
		for _, f := range p.followers {
			if !strings.Contains(f.Status().Problem, "serial 2 is not above 2") {
				t.Errorf("%+v", f.Status())
			}
		}
		for serial := 3; serial < 20; serial++ {
			p.offer(fmt.Sprint(serial, " c"))
			pass(10 * time.Second)
		}
		for _, f := range p.followers {
			if f.Status().Problem != "" {
				t.Errorf("the alarm goes on: %+v", f.Status())
			}
		}
	})
}

// BenchmarkAXFR reads the messages of 200,000 delegations like the race's, without the network and TSIG.
func BenchmarkAXFR(b *testing.B) {
	const delegations = 200_000
	signature := strings.Repeat("AAAA", 21) + "AA=="
	messages, rrs := [][]byte{packed(records("1"))}, []dns.RR(nil)
	for i := range delegations {
		text := "d%[1]d. 60 NS ns1.host%[1]d.example.\nd%[1]d. 60 NS ns2.host%[1]d.example.\n"
		if i%5 < 3 {
			text += "d%[1]d. 60 DS 1 13 2 %064[1]d\nd%[1]d. 60 RRSIG DS 13 1 60 1 1 1 . " + signature +
				"\n%032[1]d. 60 NSEC3 1 1 0 - %032[1]d NS DS RRSIG\n%032[1]d. 60 RRSIG NSEC3 13 1 60 1 1 1 . " + signature + "\n"
		}
		for line := range strings.Lines(fmt.Sprintf(text, i)) {
			rrs = append(rrs, must(dns.NewRR(line)))
		}
		if i%50 == 49 {
			messages, rrs = append(messages, packed(rrs)), nil
		}
	}
	messages = append(messages, messages[0])
	for name, take := range map[string]func(recordReader) error{
		"sum":   func(read recordReader) error { _, _, err := sumWhole(read, root); return err },
		"whole": func(read recordReader) error { _, err := assembled(read, nil, nil); return err },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var p parser
				left, unread := messages, []zone.WireRecord(nil)
				must(0, take(func() (r zone.WireRecord, err error) {
					if len(unread) == 0 {
						unread, _, err = p.parse(left[0])
						left = left[1:]
					}
					r, unread = unread[0], unread[1:]
					return r, err
				}))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*delegations), "ns/delegation")
		})
	}
}
