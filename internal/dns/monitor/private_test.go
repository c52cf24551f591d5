package monitor

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// An owner runs a new monitor for each pass, as cron would.
type owner struct {
	*testprivate.Registry
	t     *testing.T
	light bool
	names []snapshot.Name
	store client.Store
}

func asOwner(t *testing.T, age time.Duration, test func(*testing.T, *owner)) {
	t.Parallel()
	for _, kind := range []string{"whole", "light"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			clear := testprivate.Zone("bank NS ns.host", "host NS ns.host", "ns.host A 192.0.2.1", "thief NS ns.thief", "ns.thief A 192.0.2.6", "*.w TXT wild")
			o := &owner{testprivate.NewRegistry(t, clear, age), t, kind == "light", []snapshot.Name{"\x04bank\x04test\x00"}, client.Folder(t.TempDir())}
			o.expect("watching bank.test., which has 1 records", "watching host.test., on which", "watching ns.host.test., on which")
			test(t, o)
		})
	}
}

func (o *owner) pass() (events []string, err error) {
	m := Monitor{Client: o.Client(), Private: o.Reader(o.store), Names: o.names, Light: o.light, Store: o.store, Report: func(e Event) {
		if e.Kind != Checked {
			events = append(events, strings.Join(strings.Fields(e.String()), " "))
		}
	}}
	return events, m.Pass(o.t.Context())
}

// expect wants one event for each pattern, whose parts between stars must be in it.
func (o *owner) expect(patterns ...string) {
	o.t.Helper()
	if err := o.expectOnly(patterns...); err != nil {
		o.t.Fatal(err)
	}
}

func (o *owner) expectOnly(patterns ...string) error {
	o.t.Helper()
	events, err := o.pass()
	matches := func(event, pattern string) bool {
		return !slices.ContainsFunc(strings.Split(pattern, " * "), func(part string) bool { return !strings.Contains(event, part) })
	}
	if !slices.EqualFunc(events, patterns, matches) {
		o.t.Fatalf("got\n%s\nwant\n%s\n%v", strings.Join(events, "\n"), strings.Join(patterns, "\n"), err)
	}
	return err
}

func TestAnOwnerReadsAHijackOfOneSecondWithoutTheRegistry(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		o.SetOracle(http.NotFoundHandler())
		o.Publish("add other.test. NS ns.example.")
		o.Publish("add bank.test. 60 NS ns.example.")
		o.Publish("remove bank.test. NS ns.example.")
		o.Publish("replace ns.host.test. A 192.0.2.2")
		o.expect("bank.test. changed in statement 3 * + bank.test. 60 IN NS ns.example.", "bank.test. changed in statement 4 * - bank.test.",
			"ns.host.test. changed in statement 5 * bank.test. rests on it * 192.0.2.2")
		o.expect()
	})
}

func TestWhatAPrivateNameComesToRestOnIsWatched(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		o.Publish("replace bank.test. NS ns.thief.test.")
		o.Publish("replace ns.thief.test. A 192.0.2.7")
		o.Publish("replace ns.host.test. A 192.0.2.2")
		o.expect("bank.test. changed in statement 2", "thief.test. changed in statement 3 * 192.0.2.7")
		o.Publish("replace ns.thief.test. A 192.0.2.8")
		o.expect("ns.thief.test. changed in statement 5 * - * 192.0.2.7 * + * 192.0.2.8")
	})
}

func TestANameThatHidesAPrivateWildcardIsReported(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		o.names, o.store = []snapshot.Name{"\x01a\x01b\x01w\x04test\x00"}, client.Folder(t.TempDir())
		o.expect("watching a.b.w.test.", "watching *.w.test.")
		o.Publish("add other.b.w.test. TXT x")
		o.expect("b.w.test. changed * now has names below it")
	})
}

func TestAnUnreadableEntryIsAnAlarm(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		o.Spoil("bank.test.")
		o.Publish()
		o.expect("changed in statement 2 * - bank.test.", "ALARM in statement 2: bank.test. * unreadable", "changed in statement 3 * + bank.test.")
	})
}

func TestAWithheldPassIsAnAlarmAndHidesNoOtherChange(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		o.SetOracle(http.NotFoundHandler())
		o.Publish("add bank.test. 60 NS ns.thief.test.")
		o.Publish("replace ns.host.test. A 192.0.2.2")
		err := o.expectOnly("bank.test. changed in statement 2", "ALARM in statement 2: no oracle gives the pass of thief.test.", "ns.host.test. changed in statement 3")
		if !errors.Is(err, private.ErrWithheld) {
			t.Errorf("the pass ends with %v", err)
		}
		o.expectOnly("ALARM in statement 3: no oracle")
		o.SetOracle(testprivate.Handler(o.Keys...))
		o.expect("watching bank.test.", "watching host.test.", "watching ns.host.test.", "watching thief.test.", "watching ns.thief.test.")
		o.expect()
	})
}

// Objection 25: the registry swaps keys for one statement, and gives the owner no pass.
func TestAKeyThatIsSwappedForOneStatementIsAnAlarm(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		hijacked := testprivate.Zone("bank NS ns.thief.")
		o.Show(testprivate.Blind(t, hijacked, testprivate.Secret(2)))
		o.Publish()
		o.expect("ALARM in statement 2: * not announced for a week", "ALARM in statement 2: no oracle gives", "ALARM in statement 3: the key for passes has changed",
			"watching bank.test.", "watching host.test.", "watching ns.host.test.")
	})
}

func TestAnOwnerReadsOnThroughAnAnnouncedChangeOfKey(t *testing.T) {
	asOwner(t, private.Notice+time.Hour, func(t *testing.T, o *owner) {
		next := testprivate.Secret(2)
		o.Head.Next = private.DatedKey{Key: next.Key(), Announced: time.Now().Add(-o.Log.Age).Truncate(time.Second)}
		o.Publish()
		o.expect("ALARM in statement 2: the registry announces a new key", "ALARM in statement 2: no oracle gives * "+next.Key().ID())
		o.Keys = append(o.Keys, next)
		o.SetOracle(testprivate.Handler(o.Keys...))
		o.Publish()
		o.expect()

		// The entries under the new key differ, and the oracle is gone.
		o.SetOracle(http.NotFoundHandler())
		o.Log.Age, o.Keys = 0, o.Keys[1:]
		o.Head.Key, o.Head.Next = o.Head.Next, private.DatedKey{}
		o.Publish("add bank.test. 60 NS ns.example.")
		o.expect("ALARM in statement 4: the key for passes has changed", "bank.test. changed in statement 4 * + bank.test. 60 IN NS ns.example.")
	})
}

// The same drawn edits go to a public log and to a private one. Glue is drawn only where a delegation's entry keeps it.
func TestAPrivateLogsMonitorReportsWhatAPublicOnesDoes(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		public := testlog.New(network)
		public.PublishBatch(o.Clear.AsChange(snapshot.ChangeID("first")), nil)
		var got [2][]string
		clients := []*client.Client{o.Client(), testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{public.Serve(t)}, MaxAge: time.Hour}))}
		monitors := []*Monitor{{Private: o.Reader(nil), Light: o.light}, {}}
		random, changes := rand.New(rand.NewPCG(1, 1)), 0
		draw := func() string { return []string{"bank", "host", "thief", "a.co", "b.co"}[random.IntN(5)] + ".test." }
		for range 120 {
			for i, m := range monitors {
				m.Client, m.Names = clients[i], o.names
				m.Report = func(e Event) {
					if e.Kind == Change {
						got[i] = append(got[i], fmt.Sprint(e.Number, e.Name, e.For, e.Removed, e.Added, e.Edits))
					}
				}
				testnet.Must(0, m.Pass(t.Context()))
			}
			if !slices.Equal(got[0], got[1]) {
				t.Fatalf("private: %q\npublic: %q", got[0], got[1])
			}
			changes += len(got[0])
			got = [2][]string{}
			owner := draw()
			edits := [][]string{
				{"replace " + owner + " 60 NS ns." + draw()},
				{"add " + owner + " 60 NS ns.example.", fmt.Sprintf("replace ns.%s 60 A 192.0.2.%d", owner, random.IntN(4))},
				{"remove " + owner, "remove ns." + owner},
			}[random.IntN(5)/2]
			o.Publish(edits...)
			public.PublishBatch(snapshot.AppendChange(nil, snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(o.Head.Serial)), Edits: append(snapshot.Diff(public.Ledger.Head().Snapshot, o.Clear),
				snapshot.Edit{Op: snapshot.Advance, Name: o.Head.Zone})}), nil)
		}
		if changes < 30 {
			t.Errorf("only %d changes were compared", changes)
		}
	})
}

func TestAMonitorRefusesTheOtherKindOfLog(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		m := Monitor{Client: o.Client(), Names: o.names, Light: o.light, Report: func(Event) {}}
		if err := m.Pass(t.Context()); !errors.Is(err, reader.ErrNeedsOracle) {
			t.Errorf("without an oracle: %v", err)
		}
		public := testlog.New(network)
		public.PublishBatch(o.Clear.AsChange(snapshot.ChangeID("first")), nil)
		m = Monitor{Names: o.names, Light: o.light, Private: o.Reader(nil), Report: func(Event) {}}
		m.Client = testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{public.Serve(t)}, MaxAge: time.Hour}))
		if err := m.Pass(t.Context()); !errors.Is(err, reader.ErrPublic) {
			t.Errorf("on a public log: %v", err)
		}
	})
}

// The index stands in for an archive's.
func TestAPrivateHistoryHasTheEntriesAboveANameAndUnderEachKeptKey(t *testing.T) {
	t.Parallel()
	r := testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.bank", "ns.bank A 192.0.2.1"), 0)
	name := snapshot.Name("\x02ns\x04bank\x04test\x00")
	index := map[string]string{r.Label("bank.test.").String(): "1\n3\n"}
	r.Publish("add other.test. NS ns.example.")
	r.Publish("replace ns.bank.test. A 192.0.2.2")
	r.Keys = []*private.Secret{testprivate.Secret(2)}
	r.Head.Key = private.DatedKey{Key: r.Keys[0].Key()}
	r.SetOracle(testprivate.Handler(r.Keys...))
	r.Publish("replace ns.bank.test. A 192.0.2.3")
	index[r.Label("bank.test.").String()] = "4\n"
	archive := http.NewServeMux()
	archive.Handle("/", testlog.Handler(r.Log.Config()))
	archive.HandleFunc("/edited/{first}/{last}/{name}", func(w http.ResponseWriter, request *http.Request) {
		fmt.Fprint(w, index[request.PathValue("name")+"."])
	})
	list := func(h History, passes *reader.Reader) string {
		var text strings.Builder
		h.Client = testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{testlog.Serve(t, archive)}, MaxAge: time.Hour}))
		h.Name, h.Entries = name, testnet.Must(FindEntries(t.Context(), h.Client, passes, name))
		h.Report = func(e Event) error {
			fmt.Fprint(&text, e.Number, regexp.MustCompile(`192\.0\.2\.\d|not listed`).FindAllString(e.String(), -1))
			return nil
		}
		_, _, err := h.List(t.Context())
		return testnet.Must(text.String(), err)
	}
	if got := list(History{Replay: true}, r.Reader(nil)); got != "1 [not listed]4 [192.0.2.3]" {
		t.Errorf("without the earlier passes: %s", got)
	}

	passes := r.Reader(nil)
	r.SetOracle(testprivate.Handler(testprivate.Secret(1), r.Keys[0]))
	testnet.Must(0, passes.Fetch(t.Context(), testprivate.Secret(1).Key(), []snapshot.Name{name.Parent()}))
	for _, h := range []History{{}, {Replay: true}} {
		if got := list(h, passes); got != "1 [192.0.2.1]3 [192.0.2.2]4 [192.0.2.3]" {
			t.Errorf("replay %v: %s", h.Replay, got)
		}
	}
}

// with returns the log's snapshot with all names of another added.
func (o *owner) with(other *snapshot.Snapshot) *snapshot.Snapshot {
	return testnet.Must(edited(o.Log.Ledger.Head().Snapshot, snapshot.Diff(snapshot.Empty(), other)))
}

// secondZone returns a private log of some records of another zone, under the same key.
func (o *owner) secondZone(apex, records string) *snapshot.Snapshot {
	text := "$TTL 60\n" + apex + " SOA ns.example. admin.example. 1 1800 900 604800 60\n" + apex + " NS ns.example.\n" + records
	return testprivate.Blind(o.t, testnet.Must(zone.Load(strings.NewReader(text), "second")), o.Keys[0])
}

// F3781. A reader of proofs takes the highest apex, and under that a name has another entry.
func TestASecondApexAboveTheLogsIsAnAlarm(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		o.Show(o.with(o.secondZone(".", "bank.test. NS ns.thief.example.\n")))
		var shown []snapshot.Record
		testnet.Must(o.Reader(nil).Read(t.Context(), o.Client(), func(z *reader.Zone) (err error) {
			shown, err = z.Records(o.names[0])
			return err
		}))
		if len(shown) != 1 || !strings.Contains(string(shown[0].Data), "thief") {
			t.Fatalf("a new reader is not deceived, so this test shows nothing: %q", shown)
		}
		_, err := o.Reader(o.store).Read(t.Context(), o.Client(), func(*reader.Zone) error { return nil })
		if !errors.Is(err, private.ErrOtherZone) {
			t.Errorf("a reader that knew the zone: %v", err)
		}
		o.Publish()
		events, _ := o.pass()
		if !slices.ContainsFunc(events, func(e string) bool { return strings.HasPrefix(e, "ALARM in statement 2") }) {
			t.Errorf("the monitor says %q", events)
		}
	})
}

// F3781. The first name of the trie need not be in the zone.
func TestASecondApexBesideTheLogsHidesNoChange(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		var decoy *snapshot.Snapshot
		for i := 0; decoy == nil || zone.FindApex(o.with(decoy)) == private.LogApex(o.Head.Zone); i++ {
			decoy = o.secondZone(fmt.Sprintf("decoy%d.", i), "")
		}
		m := Monitor{Client: o.Client(), Private: o.Reader(o.store), Names: o.names, Light: o.light, Store: o.store}
		var changed []string
		m.Report = func(e Event) { changed = append(changed, e.Added...) }
		testnet.Must(0, m.Pass(t.Context()))
		changed = nil

		o.Show(o.with(decoy))
		hijacked := testprivate.Blind(t, testprivate.Zone("bank NS ns.thief.example."), o.Keys[0])
		o.Show(testnet.Must(edited(hijacked, snapshot.Diff(snapshot.Empty(), decoy))))
		err := m.Pass(t.Context())
		if !strings.Contains(fmt.Sprint(changed), "ns.thief.example.") {
			t.Errorf("the monitor has reported %q, and ends with %v", changed, err)
		}
	})
}

func TestANewLightMonitorPassesOverARecordAboveTheApex(t *testing.T) {
	t.Parallel()
	o := &owner{testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.example."), 0), t, true, []snapshot.Name{"\x04bank\x04test\x00"}, client.Folder(t.TempDir())}
	o.Log.Publish("add invalid. NS ns.example.")
	o.expect("watching bank.test., which has 1 records")
}

// F3782. The entries are planted while no walk reaches them, and one statement opens the way.
func TestAPlantedEntryIsReportedWhenAWalkComesToIt(t *testing.T) {
	for planted, watched := range map[string]snapshot.Name{"*.test.": "\x03new\x04test\x00", "new.co.test.": "\x03new\x02co\x04test\x00"} {
		t.Run(planted, func(t *testing.T) {
			asOwner(t, 0, func(t *testing.T, o *owner) {
				hijacked := testprivate.Blind(t, testzone.Edit(o.Clear, "add "+planted+" 60 TXT planted"), o.Keys[0])
				label := o.Label(planted)
				lurking := testnet.Must(edited(o.Log.Ledger.Head().Snapshot, []snapshot.Edit{{Op: snapshot.Add, Name: label, Records: hijacked.Lookup(label)}}))
				o.Show(lurking)
				o.names, o.store = []snapshot.Name{watched}, client.Folder(t.TempDir())
				o.expect("watching " + watched.String())

				o.SetOracle(http.NotFoundHandler())
				o.Show(hijacked)
				o.Show(lurking)
				o.expect(planted+" changed in statement 3 * + * planted", planted+" changed in statement 4 * - * planted")
			})
		})
	}
}

// F3783. The monitor is off from before the announcement until after the switch.
func TestAHijackUnderANewKeyIsNotPassedOverByAMonitorThatCatchesUp(t *testing.T) {
	asOwner(t, private.Notice+time.Hour, func(t *testing.T, o *owner) {
		next := testprivate.Secret(2)
		o.SetOracle(testprivate.Handler(o.Keys[0], next))
		o.Head.Next = private.DatedKey{Key: next.Key(), Announced: time.Now().Add(-o.Log.Age).Truncate(time.Second)}
		o.Publish()
		hijacked := testzone.Edit(o.Clear, "replace ns.host.test. A 192.0.2.66")
		o.Show(testnet.Must(edited(testprivate.BlindAs(t, hijacked, o.Head, next), snapshot.Diff(snapshot.Empty(), o.Log.Ledger.Head().Snapshot))))

		o.Log.Age, o.Keys = 0, []*private.Secret{next}
		o.Head.Key, o.Head.Next = o.Head.Next, private.DatedKey{}
		o.Show(testprivate.BlindAs(t, hijacked, o.Head, next))
		o.Publish()
		events, err := o.pass()
		want := "192.0.2.66"
		if o.light {
			want = "ALARM in statement 4: this light monitor did not have the entries under the new key"
		}
		if !strings.Contains(fmt.Sprint(events), want) {
			t.Errorf("the monitor says:\n%s\n%v", strings.Join(events, "\n"), err)
		}
	})
}
