package primary

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
	"pgregory.net/rapid"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A site is a hidden primary and an authority, which both begin with the zone "1 a".
type site struct {
	*authority
	address string
	version atomic.Value // the primary's zone, in the shorthand of [records]
	pruned  uint64       // statements
}

func newSite(t *testing.T) *site {
	port := must(dnsserver.Listen("127.0.0.1:0"))
	s := &site{address: port.Addr().String()}
	go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
		reply, rrs := new(dns.Msg).SetReply(request), records(s.version.Load().(string))
		reply.Answer = append(rrs, rrs[0])
		if len(request.Ns) == 1 && request.Ns[0].(*dns.SOA).Serial == rrs[0].(*dns.SOA).Serial {
			reply.Answer = rrs[:1] // an IXFR goes by the serial alone
		}
		w.WriteMsg(key.sign(reply))
	}), key.secrets())
	s.reset()
	return s
}

func (s *site) reset() {
	s.authority = newAuthority("1 a")
	s.version.Store("1 a")
}

// replica returns one that has just started.
func (s *site) replica() *Follower {
	api := s.api()
	changes := api.Changes
	api.Changes = func(number uint64) ([]byte, error) {
		if number <= s.pruned {
			return nil, fs.ErrNotExist
		}
		return changes(number)
	}
	root := api.Root
	api.Root = func(number uint64) (snapshot.Hash, error) {
		if number <= s.pruned {
			return snapshot.Hash{}, fs.ErrNotExist
		}
		return root(number)
	}
	return &Follower{config: Config{Address: s.address, Zone: "\x00", Key: key, Authority: api, Log: slog.New(slog.DiscardHandler)}}
}

// byHand makes a change as halden submit does.
func (s *site) byHand(line string) {
	edits := must(zone.ParseEdits(strings.NewReader(line + "\nadvance .")))
	s.history = append(s.history, must(zone.Apply(s.head(), edits)))
	s.made[uint64(len(s.history))] = edits
}

// look has a replica refresh while the primary has that version.
func (s *site) look(t *testing.T, f *Follower, version, want string) {
	t.Helper()
	s.version.Store(version)
	if err := f.refresh(t.Context()); s.head().Root() != zoneOf(want).Root() {
		t.Fatalf("with %q at the primary, the published zone is not %q: %v", version, want, err)
	}
}

const addX, addY = "add x. 60 TXT x", "add y. 60 TXT x"

func TestAVersionThatEqualsThePublishedZoneUndoesNoLaterChange(t *testing.T) {
	s := newSite(t)
	awake, paused := s.replica(), s.replica()
	s.look(t, paused, "1 a", "1 a")
	s.byHand(addX)
	s.look(t, awake, "2 a", "3 a")
	s.look(t, paused, "2 a", "3 a")
	s.look(t, awake, "3 a", "3 a")
	s.byHand(addY)
	for _, f := range []*Follower{awake, paused, s.replica()} {
		s.look(t, f, "3 a", "4 a y")
	}
}

func TestAVersionWithTheRecordsOfTheOneBeforeUndoesAChangeByHand(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.byHand(addX)
	s.look(t, f, "2 a", "3 a")
	s.byHand(addY)
	s.look(t, f, "3 a", "5 a")
}

func TestATagThatIsOvertakenIsWrittenAtTheNextTry(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "1 a", "1 a")
	s.byHand(addX)
	s.version.Store("2 a x")
	s.before = func() { s.byHand(addY) }
	if err := f.refresh(t.Context()); !errors.Is(err, errOvertaken) {
		t.Fatal(err)
	}
	s.look(t, f, "2 a x", "3 a x y")
	s.look(t, s.replica(), "2 a x", "3 a x y")
}

func TestALateTagDoesNotFollowANewerOne(t *testing.T) {
	s := newSite(t)
	s.byHand("advance .")
	s.before = func() { s.look(t, s.replica(), "3 a", "3 a") }
	s.look(t, s.replica(), "2 a", "3 a")
	s.byHand(addX)
	s.look(t, s.replica(), "3 a", "4 a x")
}

func TestAPrimaryThatGoesBackAndForthUndoesNothing(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "8 b", "8 b")
	s.byHand(addX)
	for _, version := range []string{"8 b", "6 c", "8 b"} {
		s.look(t, f, version, "9 b x")
	}
}

func TestASerialThatIsPutBackVoidsTheTag(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "8 b", "8 b")
	s.history = append(s.history, zoneOf("2 c"))
	s.look(t, s.replica(), "2 c", "2 c")
	s.byHand(addX)
	s.look(t, s.replica(), "3 d", "4 d")
}

// The replica starts anew for each look, and keeps the least that it may.
func TestAPrunedLogStillHasATag(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "1 a", "1 a")
	s.byHand(addX)
	for range 50 {
		for range 30 {
			s.history = append(s.history, s.head())
		}
		s.pruned = uint64(max(len(s.history)-600, 0))
		s.look(t, s.replica(), "1 a", "2 a x")
	}
	if s.look(t, s.replica(), "2 b", "3 b"); len(s.numbers) > 5 {
		t.Errorf("that took %d changes", len(s.numbers))
	}
}

// outage lets 1,500 statements pass, in which no replica reaches the primary. One starts anew for each look, and keeps 600.
func (s *site) outage(t *testing.T, also ...*Follower) {
	for range 50 {
		for range 30 {
			s.history = append(s.history, s.head())
		}
		s.pruned = uint64(max(len(s.history)-600, 0))
		for _, f := range append(also, s.replica()) {
			was := s.head().Root()
			if f.config.Address = "no address"; f.refresh(t.Context()) == nil || s.head().Root() != was {
				t.Fatal("the primary was reached, or the zone has changed")
			}
		}
	}
}

func TestAPrunedLogStillHasATagAfterAnOutageOfThePrimary(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "1 a", "1 a")
	s.byHand(addX)
	s.outage(t)
	s.look(t, s.replica(), "1 a", "2 a x")
	if s.look(t, s.replica(), "2 b", "3 b"); len(s.numbers) > 5 {
		t.Errorf("that took %d changes", len(s.numbers))
	}
}

func TestAVersionThatWasSentByHandInAnOutageUndoesNoLaterChange(t *testing.T) {
	s := newSite(t)
	running := s.replica()
	s.look(t, running, "1 a", "1 a")
	s.look(t, running, "1 a", "1 a")
	must(0, s.publish("2 b", true))
	s.byHand(addX)
	s.outage(t, running)
	s.look(t, s.replica(), "2 b", "3 b x")
}

// The first replica to see a version publishes it, whatever its records, and no later look changes the zone.
func TestEachVersionIsPublishedOnce(t *testing.T) {
	s := newSite(t)
	rapid.Check(t, func(r *rapid.T) {
		s.reset()
		replicas, serial := []*Follower{s.replica(), s.replica(), s.replica()}, 1
		replicas[0].refresh(t.Context())
		which := rapid.IntRange(0, len(replicas)-1)
		r.Repeat(map[string]func(*rapid.T){
			"by hand": func(r *rapid.T) {
				s.byHand(rapid.SampledFrom([]string{addX, addY, "remove x.", "remove y."}).Draw(r, "edit"))
			},
			"restart": func(r *rapid.T) { replicas[which.Draw(r, "replica")] = s.replica() },
			"look": func(r *rapid.T) {
				was := s.head().Root()
				if replicas[which.Draw(r, "replica")].refresh(t.Context()); s.head().Root() != was {
					r.Fatal("an old version was published")
				}
			},
			"version": func(r *rapid.T) {
				serial += rapid.IntRange(1, 2).Draw(r, "step")
				version := fmt.Sprint(serial, rapid.SampledFrom([]string{" a", " a x", " a y", " a x y"}).Draw(r, "names"))
				s.version.Store(version)
				if err := replicas[which.Draw(r, "replica")].refresh(t.Context()); !isVersion(s.head(), zoneOf(version), "\x00") {
					r.Fatalf("%q was not published: %v", version, err)
				}
			},
		})
	})
}
