package primary

import (
	"context"
	"net/http"
	"testing"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// wait lets 1,500 statements pass, of which the replicas keep 600. Every 30, one looks at a primary with that version.
func (s *site) wait(t *testing.T, f *Follower, version, want string) {
	t.Helper()
	for range 50 {
		for range 30 {
			s.history = append(s.history, s.head())
		}
		s.pruned = uint64(max(len(s.history)-600, 0))
		s.look(t, f, version, want)
	}
}

// A strictWriter takes a tag, and refuses any longer change as the gate would.
type strictWriter struct{ *authority }

func (w strictWriter) Submit(ctx context.Context, key string, edits []snapshot.Edit) (writeapi.Receipt, error) {
	if len(edits) > 2 {
		return writeapi.Receipt{}, &writeapi.Refusal{Status: http.StatusUnprocessableEntity, Reason: "it removes too much"}
	}
	return w.authority.Submit(ctx, key, edits)
}

func TestTheTagIsRenewedWhateverThePrimaryOffers(t *testing.T) {
	for name, version := range map[string]string{
		"a version that is refused":             "9 cut",
		"an older version":                      "6 c",
		"an older one with the present records": "6 b x y",
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			f := s.replica()
			s.look(t, f, "8 b", "8 b")
			s.byHand(addX)
			s.byHand(addY)
			f.config.Authority.Writer = strictWriter{s.authority}
			s.wait(t, f, version, "10 b x y")
			restarted := s.replica()
			s.look(t, restarted, "6 c", "10 b x y")
			s.look(t, restarted, "8 b", "10 b x y")
			if s.look(t, s.replica(), "10 d", "11 d"); len(s.numbers) > 5 {
				t.Errorf("that took %d changes", len(s.numbers))
			}
		})
	}
}

func TestAReplicaThatStaysUpThroughAnOutagePublishesTheNextVersion(t *testing.T) {
	for name, c := range map[string]struct{ sent, want string }{
		"at once":                      {"", "3 b"},
		"after another zone by hand":   {"3 c", "4 b"},
		"unless that was sent by hand": {"3 b", "4 b y"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			f, version := s.replica(), "2 b"
			s.look(t, f, "1 a", "1 a")
			s.byHand(addX)
			s.outage(t, f)
			if c.sent != "" {
				must(0, s.publish(c.sent, true))
				version = "3 b"
			}
			if c.sent == version {
				s.byHand(addY)
			}
			f.config.Address = s.address
			s.look(t, f, version, c.want)
		})
	}
}

// A replay of a long outage would not end within publishLimit.
func TestAnOutageIsNotReplayed(t *testing.T) {
	s := newSite(t)
	f, reads := s.replica(), 0
	s.look(t, f, "1 a", "1 a")
	s.byHand(addX)
	s.outage(t, f)
	f.config.Address, f.config.Authority.Changes = s.address, func(number uint64) ([]byte, error) {
		reads++
		return s.api().Changes(number)
	}
	if s.look(t, f, "2 b", "3 b"); reads > renewTagAfter {
		t.Errorf("%d statements were read", reads)
	}
}

func TestAVersionThatWasSentByHandGetsATag(t *testing.T) {
	begin := func(t *testing.T) (*site, *Follower) {
		s := newSite(t)
		f := s.replica()
		s.look(t, f, "1 a", "1 a")
		must(0, s.publish("2 b", true))
		s.byHand(addX)
		s.look(t, f, "2 b", "3 b x")
		return s, f
	}
	t.Run("so it undoes nothing when the primary goes back and forth", func(t *testing.T) {
		s, f := begin(t)
		s.look(t, f, "1 a", "3 b x")
		s.look(t, f, "2 b", "3 b x")
	})
	t.Run("so the next is published from a pruned log", func(t *testing.T) {
		s, f := begin(t)
		s.wait(t, f, "2 b", "3 b x")
		s.look(t, s.replica(), "3 c", "4 c")
	})
}

func TestAnOlderVersionGetsNoTag(t *testing.T) {
	s := newSite(t)
	must(0, s.publish("8 b", true))
	s.byHand(addX)
	s.look(t, s.replica(), "6 c", "9 b x")
	s.look(t, s.replica(), "8 b", "9 b x")
}

func TestAPrimaryThatGoesBackAndForthUndoesNothingInALogWithoutATag(t *testing.T) {
	t.Run("it was pruned", func(t *testing.T) {
		s := newSite(t)
		f := s.replica()
		s.look(t, f, "8 b", "8 b")
		must(0, s.publish("9 b x", true))
		s.wait(t, f, "6 c", "9 b x")
		f = s.replica()
		for _, version := range []string{"6 c", "8 b", "5 c", "8 b"} {
			s.look(t, f, version, "9 b x")
		}
	})
	t.Run("it never had one", func(t *testing.T) {
		s := newSite(t)
		must(0, s.publish("8 b", true))
		s.byHand(addX)
		f := s.replica()
		s.look(t, f, "6 c", "9 b x")
		s.look(t, f, "8 b", "9 b x")
		s.look(t, f, "9 d", "10 d")
	})
}
