package primary

import (
	"context"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// byHandAtOnce is like byHand, but the change goes in the last statement.
func (s *site) byHandAtOnce(line string) {
	s.byHand(line)
	n := uint64(len(s.history))
	s.joined[n-1], s.history[n-2], s.history = s.made[n], s.head(), s.history[:n-1]
	delete(s.made, n)
}

func TestAVersionThatWasSentByHandStaysListedInAPrunedLog(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "7 a", "7 a")
	must(0, s.publish("9 c", true))
	s.look(t, s.replica(), "8 b", "10 b")
	s.byHand(addX)
	s.outage(t)
	s.look(t, s.replica(), "9 c", "11 b x")
	s.look(t, s.replica(), "10 c", "12 c")
}

// The zone is an older version, and no change by hand is lost if the newer one follows it.
func TestAVersionThatWasSentByHandMayFollowAnOlderOne(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "7 a", "7 a")
	must(0, s.publish("9 c", true))
	s.look(t, s.replica(), "8 b", "10 b")
	s.outage(t)
	s.look(t, s.replica(), "9 c", "11 c")
}

func TestATagAloneLetsNoVersionUndoAZoneByHand(t *testing.T) {
	for name, begin := range map[string]func(*testing.T, *site){
		"after a tag":     func(t *testing.T, s *site) { s.look(t, s.replica(), "7 a", "7 a") },
		"without one":     func(*testing.T, *site) {},
		"in a pruned log": func(_ *testing.T, s *site) { s.pruned = 2 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			begin(t, s)
			must(0, s.publish("9 c", true))
			must(0, s.publish("10 b", true))
			s.look(t, s.replica(), "8 b", "10 b")
			s.look(t, s.replica(), "9 c", "10 b")
			s.look(t, s.replica(), "11 c", "11 c")
		})
	}
}

// The statement's root is not that of the zone that was sent.
func TestAZoneThatSharesItsStatementMayBeAnyVersionUpToItsSerial(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "7 a", "7 a")
	must(0, s.publish("8 b", true))
	s.byHandAtOnce(addX)
	s.outage(t)
	s.look(t, s.replica(), "8 b", "9 b x")
	s.look(t, s.replica(), "9 c", "10 c")
}

func TestATagIsBoundedAndForgetsNoZone(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "1 a", "1 a")
	const last = maxSent + 10
	for serial := 2; serial <= last; serial++ {
		must(0, s.publish(fmt.Sprint(serial, " v", serial), true))
	}
	s.outage(t)
	f, want := s.replica(), fmt.Sprint(last, " v", last)
	for serial := 2; serial < 20; serial++ {
		if s.look(t, f, fmt.Sprint(serial, " v", serial), want); len(f.last.sent) > maxSent {
			t.Fatalf("the tag lists %d zones", len(f.last.sent))
		}
	}
	s.look(t, f, "20 new", fmt.Sprint(last+1, " new"))
}

func TestAVersionThatWasSentByHandUnderThePublishedSerialUndoesNoLaterChange(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "7 a", "7 a")
	s.byHand(addX)
	must(0, s.publish("8 b", false))
	s.byHand(addY)
	s.look(t, f, "8 b", "9 b y")
}

func TestAnUnsignedVersionFollowsASignedOne(t *testing.T) {
	for name, restarts := range map[string]bool{"while the zone is signed": false, "after an unsigned zone by hand": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.policy.Off = true // or no version could take the signatures off
			f, want := s.replica(), "9 a broken x"
			s.wait(t, f, "8 a broken", "8 a broken")
			if len(s.numbers) != 3 { // the version, and a tag every 500 statements
				t.Errorf("a signed zone took %d changes", len(s.numbers))
			}
			if restarts {
				want = "9 a x"
				must(0, s.publish(want, true))
			} else {
				s.byHand(addX)
			}
			if s.wait(t, f, "8 a broken", want); restarts {
				f = s.replica()
			}
			s.look(t, f, "9 b", "10 b")
		})
	}
}

func TestATagBeyondTheHorizonIsFound(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "7 a", "7 a")
	must(0, s.publish("8 b", true))
	s.byHand(addX)
	s.idle(tagHorizon)
	s.look(t, s.replica(), "8 b", "9 b x")
	s.look(t, s.replica(), "9 c", "10 c")
}

func TestATagWithThePrimarysOwnRecordStillCounts(t *testing.T) {
	s := newSite(t)
	must(0, s.publish("9 b", true))
	s.made[2] = append(s.made[2], soaEdit(zoneOf("8 b"), "\x00"), soaEdit(s.head(), "\x00"))
	s.byHand(addX)
	s.look(t, s.replica(), "8 b", "10 b x")
	s.look(t, s.replica(), "9 b", "11 b")
}

func TestAPrimaryThatHasGoneBackGetsNoFirstTag(t *testing.T) {
	s := newSite(t)
	s.history = append(s.history, zoneOf("6 b"), zoneOf("8 d"))
	s.byHand(addX)
	s.look(t, s.replica(), "6 b", "9 d x")
	s.look(t, s.replica(), "7 c", "9 d x")
}

// A tally that is read from any edits is read the same from its own tag, which alters nothing.
func FuzzReadTag(f *testing.F) {
	s := zoneOf("9 a")
	for _, t := range []tally{{serial: 7, clean: true}, {serial: 8, version: s.Root(), sent: []sentZone{{serial: 9}, {serial: 10, root: s.Root(), exact: true, forgotten: true, takenBack: true}}, void: true, lead: 2}, {serial: 9, untagged: true}} {
		f.Add(snapshot.AppendEdits(nil, t.edits(s, "\x00")))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		edits, _ := snapshot.ParseEdits(data)
		if first, ok := readTag(edits, "\x00"); ok {
			edits = first.edits(s, "\x00")
			if again, _ := readTag(edits, "\x00"); !reflect.DeepEqual(first, again) || must(zone.Apply(s, edits)).Root() != s.Root() {
				t.Fatalf("%v was read as %v, or its tag alters the zone", first, again)
			}
		}
	})
}

func TestTheSerialOfAZoneByHandIsTheOneThatItsChangeLeaves(t *testing.T) {
	edits := must(zone.ParseEdits(strings.NewReader("advance .\nreplace . 60 SOA a. b. 5 1 1 1 1\nadvance .")))
	if serial, written, tagged := writtenSerial(edits, "\x00"); serial != 6 || !written || tagged {
		t.Error(serial, written, tagged)
	}
}

// A limitedWriter has a token that may not edit the apex.
type limitedWriter struct{ *authority }

func (w limitedWriter) Submit(ctx context.Context, key string, edits []snapshot.Edit) (writeapi.Receipt, error) {
	if _, written, _ := writtenSerial(edits, "\x00"); written {
		return writeapi.Receipt{}, &writeapi.Refusal{Status: http.StatusForbidden, Reason: "the token may not edit ."}
	}
	return w.authority.Submit(ctx, key, edits)
}

func TestALimitedTokenSendsAZoneThatKeepsItsSerial(t *testing.T) {
	a := newAuthority("1 a")
	api := a.api()
	api.Writer = limitedWriter{a}
	must(Publish(t.Context(), api, zoneOf("1 b"), func(*snapshot.Snapshot) error { return nil }))
	a.want(t, "1 a", "1 b")
}
