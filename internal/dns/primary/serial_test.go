package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"pgregory.net/rapid"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/snapshot"
)

func leads(does bool) func(context.Context) bool { return func(context.Context) bool { return does } }

// look has a follower look at its primary until it has a verdict.
func look(f *Follower) error {
	if err := f.refresh(context.Background()); !errors.Is(err, errOvertaken) {
		return err
	}
	return f.refresh(context.Background())
}

// A site is an authority, and a primary that offers what it is told to.
type site struct {
	*authority
	offered *snapshot.Snapshot
}

func (s *site) replica() *Follower { return s.followerAsGiven(Config{}, s) }

func (s *site) serial(context.Context) (uint32, error) { return serialOf(s.offered, root), nil }

func (s *site) transfer(context.Context, *snapshot.Snapshot, *uint32) (*snapshot.Snapshot, bool, error) {
	return s.offered, true, nil
}

func (s *site) sum(ctx context.Context) (uint32, sum, error) { return sumOfTransfer(ctx, s) }

func (s *site) offer(f *Follower, version string) error {
	s.offered = zoneOf(version)
	return look(f)
}

func byHand(name string) []snapshot.Edit {
	return must(zone.ParseEdits(strings.NewReader("add " + name + ". 60 TXT x\nadvance .")))
}

func (a *authority) idle(statements int) {
	for range statements {
		a.issue()
	}
}

// setHighest is what halden serial does.
func (a *authority) setHighest(serial uint32) { a.setHighestFrom(serial, orders.NoServer) }

func (a *authority) setHighestFrom(serial uint32, from orders.Server) {
	o := orders.Orders{Serial: a.order}
	must((&orders.ResetSerial{Highest: serial, AsOf: uint64(len(a.history)), From: from, Head: a.head()}).Apply(&o, 0))
	a.order = o.Serial
}

func TestSerials(t *testing.T) {
	playStories(t, map[string]string{
		"an advance takes no serial":            "offer 8 b, hand x, offer 8 b, want 9 b x, offer 9 c, want 10 c, offer 10 d, want 11 d, offer 20 e, want 20 e",
		"a version goes out once":               "hand x, offer 8 b, hand y, offer 8 b, refuse 7 a, offer 8 b, want 10 b y",
		"a version may have the last's records": "hand x, hand y, offer 8 a, want 10 a",
		"a version that alters nothing counts":  "hand x, offer 8 a x, want 8 a x, hand y, offer 8 a x, want 9 a x y",
		"a whole zone takes its serial":         "send 10 s, refuse 9 b, refuse 10 b, hand x, offer 10 s, want 11 s x, offer 11 c, want 12 c",
		"even if that stays":                    "hand x, send 8 b, hand y, offer 8 b, want 9 b y",
		"a serial is used twice":                "offer 8 b, refuse 8 c, hand x, offer 9 c, want 10 c",
		"a put-back stands":                     "offer 8 b, offer 9 bad, send 7 a, refuse 9 bad, refuse 8 b, hand x, hand y, hand z, refuse 8 b, offer 9 bad, want 10 a x y z, offer 10 c, want 11 c",
		"serials begin anew by an order":        "offer 2027010100 b, send 1 c, refuse 2 d, order 1, offer 2 d, want 2 d, hand x, offer 2 d, want 3 d x",
		"or go on below the published":          "offer 500 b, refuse 1 c, order 0, offer 1 c, want 501 c, hand x, offer 1 c, offer 2 d, want 503 d",
		"serials wrap":                          "send 6 a, offer 2000000000 b, offer 4000000000 c, offer 4294967295 d, hand x, offer 0 e, want 1 e, refuse 4294967295 d, offer 5 f, want 5 f",
		"half the circle is not higher":         "refuse 2147483655 b, offer 2147483654 b, want 2147483654 b",
		"a signed version keeps its serial":     "hand x, refuse 8 b signed, offer 9 b signed, want 9 b signed",
		"a signed put-back stands":              "offer 8 a signed, offer 9 bad signed, send 8 a signed, refuse 9 bad signed, offer 10 b signed, want 10 b signed",
		"a refused version takes no serial":     "offer 8 a signed, refuse 9 b broken, offer 9 b signed, want 9 b signed",
	})
}

// playStories has each played by a replica that stays up, by one that starts anew for each step, and by one that also finds the log pruned.
func playStories(t *testing.T, stories map[string]string) {
	for name, story := range stories {
		for _, how := range []string{"stays up", "restarts", "pruned"} {
			t.Run(name+"/"+how, func(t *testing.T) {
				s := &site{authority: newAuthority("7 a")}
				f := s.replica()
				for step := range strings.SplitSeq(story, ", ") {
					s.play(t, f, step)
					if how == "pruned" {
						s.prune(t, f)
					}
					if how != "stays up" {
						f = s.replica()
					}
				}
			})
		}
	}
}

func (s *site) prune(t *testing.T, f *Follower) {
	s.idle(noteEvery)
	must(0, f.counter.note(t.Context()))
	s.pruned = uint64(len(s.history))
	s.idle(1)
}

func (s *site) play(t *testing.T, f *Follower, steps ...string) {
	t.Helper()
	for _, step := range steps {
		switch verb, text, _ := strings.Cut(step, " "); verb {
		case "offer", "refuse":
			was := s.head()
			if err := s.offer(f, text); (err != nil) != (verb == "refuse") || (err != nil) != (f.Status().Problem != "") || err != nil && s.head() != was {
				t.Fatalf("%s: %v, with the status %+v", step, err, f.Status())
			}
		case "hand":
			s.issue(byHand(text))
		case "send":
			must(0, s.publish(text, false))
		case "order":
			s.setHighest(uint32(must(strconv.Atoi(text))))
		default:
			if s.head().Root() != zoneOf(text).Root() {
				var have strings.Builder
				zone.Write(&have, s.head())
				t.Fatalf("%s, and have:\n%s", step, &have)
			}
		}
	}
}

func TestAnAdvanceThatNoFollowerSawCountsAsTaken(t *testing.T) {
	s := &site{authority: newAuthority("7 a")}
	s.issue(byHand("x"))
	s.pruned = 2
	s.play(t, s.replica(), "refuse 8 b", "order 7", "offer 8 b", "want 9 b")
}

func TestAnotherZoneUnderTheSerialOfARenumberedVersionIsAProblem(t *testing.T) {
	s := &site{authority: newAuthority("7 a")}
	s.play(t, s.replica(), "hand x", "offer 8 b", "refuse 8 c")
}

func TestAVersionIsJudgedAgainIfTheZoneMovesOnBeforeItsChange(t *testing.T) {
	for between, want := range map[string]string{"hand x": "9 b", "offer 8 b,hand x": "9 b x", "send 8 b,send 7 a": "7 a", "offer 8 b,send 7 a": "7 a"} {
		s := &site{authority: newAuthority("7 a")}
		s.before = func() { s.play(t, s.replica(), strings.Split(between, ",")...) }
		s.offer(s.replica(), "8 b")
		s.play(t, nil, "want "+want)
	}
}

// Version 6 made no order. It ended the primary's changes with these edits, and repeated them every 500 statements.
func TestTheSerialsOfVersion6AreTakenOver(t *testing.T) {
	takeOver(t, 1) // the tag is still in the log
	takeOver(t, 2)
}

func takeOver(t *testing.T, pruned uint64) {
	tag := func(s *site, version int, sent ...int) {
		edit := func(op snapshot.Op, serial int) snapshot.Edit {
			_, r, _ := zone.Record(must(dns.NewRR(fmt.Sprintf(". 0 SOA root. tag. %d 0 0 0 0", serial))))
			return snapshot.Edit{Op: op, Name: root, Type: dns.TypeSOA, Records: []snapshot.Record{r}}
		}
		edits := []snapshot.Edit{edit(snapshot.Replace, version)}
		for _, serial := range sent {
			edits = append(edits, edit(snapshot.Remove, serial))
		}
		s.issue(append(edits, soaEdit(s.head(), root, serialOf(s.head(), root))))
		s.pruned = 1
		must(0, s.replica().counter.note(t.Context()))
		s.idle(1)
		s.pruned = pruned
	}
	advanced, putBack, sent := &site{authority: newAuthority("9 a x")}, &site{authority: newAuthority("7 a")}, &site{authority: newAuthority("7 a")}
	tag(advanced, 7)
	advanced.play(t, advanced.replica(), "offer 7 a", "want 9 a x", "offer 8 b", "want 10 b")
	tag(putBack, 8)
	putBack.play(t, putBack.replica(), "refuse 8 bad", "offer 9 b", "want 9 b")
	tag(sent, 7, 12)
	sent.play(t, sent.replica(), "refuse 12 bad", "offer 13 b", "want 13 b")
}

func TestVersionsCostNoOrderUnlessTheSerialsDiffer(t *testing.T) {
	s := &site{authority: newAuthority("1 a")}
	f, serial := s.replica(), 1
	flow := func() int {
		for range 5 * noteEvery {
			serial++
			must(0, errors.Join(s.offer(f, fmt.Sprint(serial, " v", serial)), f.counter.note(t.Context())))
		}
		return s.notes
	}
	if notes := flow(); notes != 0 {
		t.Errorf("%d orders", notes)
	}
	if s.issue(byHand("x")); flow() != 5 {
		t.Errorf("%d orders after a change by hand", s.notes)
	}
}

// The model is one number: the highest serial of a version or a whole zone that was published. A version that is offered
// goes out if and only if it is above that, so none goes out twice, and no old one undoes a change by hand.
func TestRandomHistories(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		highest := rapid.SampledFrom([]uint32{7, 1<<31 - 3, 1<<32 - 3}).Draw(r, "first")
		s := &site{authority: newAuthority(fmt.Sprint(highest, " a"))}
		replicas := []*Follower{s.replica(), s.replica(), s.replica()}
		which, names := rapid.IntRange(0, 2), rapid.SampledFrom([]string{" a", " b", " a x", " b x y"})
		near := func(r *rapid.T) uint32 { return highest + uint32(rapid.IntRange(-3, 3).Draw(r, "step")) }
		raise := func(serial uint32) {
			if zone.Newer(serial, highest) {
				highest = serial
			}
		}
		offer := func(r *rapid.T) {
			serial, was := near(r), s.head()
			i := which.Draw(r, "replica")
			s.offer(replicas[i], fmt.Sprint(serial, names.Draw(r, "names")))
			switch isNew, changed := zone.Newer(serial, highest), s.head().Root() != was.Root(); {
			case !isNew && changed:
				r.Fatalf("version %d was published after %d", serial, highest)
			case isNew && slices.ContainsFunc(snapshot.Diff(s.head(), s.offered), func(e snapshot.Edit) bool { return e.Name != root }):
				r.Fatalf("version %d was not published after %d", serial, highest)
			case changed && !zone.Newer(serialOf(s.head(), root), serialOf(was, root)):
				r.Fatalf("DNS servers would ignore version %d", serial)
			}
			raise(serial)
		}
		r.Repeat(map[string]func(*rapid.T){
			"offer": offer, "offer too": offer,
			"by hand": func(r *rapid.T) { s.issue(byHand(rapid.SampledFrom([]string{"x", "y"}).Draw(r, "name"))) },
			"zone by hand": func(r *rapid.T) {
				serial := near(r)
				target := zoneOf(fmt.Sprint(serial, names.Draw(r, "names")))
				changes := [][]snapshot.Edit{append(snapshot.Diff(s.head(), target), soaEdit(target, root, serial)), byHand("y")}
				s.issue(changes[:rapid.IntRange(1, 2).Draw(r, "in its statement")]...)
				raise(serial)
			},
			"order": func(r *rapid.T) {
				highest = near(r)
				s.setHighest(highest)
			},
			"restart": func(r *rapid.T) {
				i := which.Draw(r, "replica")
				replicas[i] = s.replica()
			},
			"note": func(r *rapid.T) {
				must(0, replicas[which.Draw(r, "replica")].counter.note(t.Context()))
			},
			"prune": func(r *rapid.T) {
				s.idle(noteEvery)
				must(0, replicas[which.Draw(r, "replica")].counter.note(t.Context()))
				s.pruned = uint64(len(s.history) - rapid.IntRange(0, 4).Draw(r, "kept"))
				s.idle(2)
			},
		})
	})
}
