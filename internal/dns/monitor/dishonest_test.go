package monitor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// edit publishes one statement with exactly these edits of the log.
func (o *owner) edit(edits ...snapshot.Edit) uint64 {
	id := snapshot.ChangeID(fmt.Sprint(o.Log.Ledger.Head().Number))
	return o.Log.PublishBatch(snapshot.AppendChange(nil, snapshot.Change{ID: id, Edits: edits}), nil).Number
}

// entryIn returns the edit that gives a name the entry which it has in a zone.
func (o *owner) entryIn(clear *snapshot.Snapshot, name string) snapshot.Edit {
	label := o.Label(name)
	return snapshot.Edit{Op: snapshot.Replace, Name: label, Records: testprivate.Blind(o.t, clear, o.Keys[0]).Lookup(label)}
}

// says wants each text among the events of one pass.
func (o *owner) says(texts ...string) {
	o.t.Helper()
	events, err := o.pass()
	for _, text := range texts {
		if !strings.Contains(strings.Join(events, "\n"), text) {
			o.t.Fatalf("the monitor does not say %q, but:\n%s\n%v", text, strings.Join(events, "\n"), err)
		}
	}
}

// F3870. The hijack is planted while the walk ends above the name, and stays.
func TestAnEntryThatIsReplacedWhileNoWalkReachesItIsReported(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		o.Publish("add shop.co.test. 60 NS ns.example.")
		o.names, o.store = []snapshot.Name{"\x04shop\x02co\x04test\x00"}, client.Folder(t.TempDir())
		o.says("watching shop.co.test.")
		o.edit(o.entryIn(testprivate.Zone("co NS ns.example."), "co.test."))
		o.says("co.test. changed")
		o.edit(o.entryIn(testprivate.Zone("shop.co NS ns.thief."), "shop.co.test."))
		o.edit(o.entryIn(o.Clear, "co.test."))
		o.says("+ shop.co.test. 60 IN NS ns.thief.")
	})
}

// F3870. The name's entry is gone for one statement, and a wildcard answers for it.
func TestAWildcardThatStandsInForOneStatementIsReported(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		planted := testprivate.Zone("* CNAME thief.example.")
		o.edit(o.entryIn(planted, "test."), o.entryIn(planted, "*.test."))
		o.expect()
		o.edit(snapshot.Edit{Op: snapshot.Remove, Name: o.Label("bank.test.")})
		o.edit(o.entryIn(o.Clear, "bank.test."))
		o.says("bank.test. changed in statement 3", "bank.test. changed in statement 4")
	})
}

// F3870. Without a key, the monitor cannot tell which entries to keep.
func TestALogThatLosesItsApexOrItsKeyIsAnAlarm(t *testing.T) {
	for _, lost := range []string{"apex", "key"} {
		t.Run(lost, func(t *testing.T) {
			asOwner(t, 0, func(t *testing.T, o *owner) {
				name := private.LogApex(o.Head.Zone)
				removal := snapshot.Edit{Op: snapshot.Remove, Name: name, Type: private.TypeKey}
				if lost == "apex" {
					name = o.Label("test.")
					removal = snapshot.Edit{Op: snapshot.Remove, Name: name}
				}
				repair := snapshot.Edit{Op: snapshot.Replace, Name: name, Records: o.Log.Ledger.Head().Snapshot.Lookup(name)}
				o.edit(removal)
				o.says("ALARM in statement 2")
				o.edit(o.entryIn(testprivate.Zone("bank NS ns.thief."), "bank.test."))
				o.edit(repair)
				o.says("bank.test. 60 IN NS ns.thief.")
			})
		})
	}
}

// F3871. An edit that would overfill a label has no effect, so the same edits give one entry in the log and another from nothing.
func TestAHistoryShowsNoEntryThatTheLogDoesNotHave(t *testing.T) {
	t.Parallel()
	o := &owner{Registry: testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.example."), 0), t: t}
	honest, hijacked := o.entryIn(o.Clear, "bank.test."), o.entryIn(testprivate.Zone("bank NS ns.thief."), "bank.test.")
	filler := func(rrtype uint16, size int) []snapshot.Record {
		return []snapshot.Record{{Type: rrtype, Data: make([]byte, size)}}
	}
	add := func(records []snapshot.Record) snapshot.Edit {
		return snapshot.Edit{Op: snapshot.Add, Name: honest.Name, Records: records}
	}
	remove := func(records []snapshot.Record) snapshot.Edit {
		return snapshot.Edit{Op: snapshot.Remove, Name: honest.Name, Records: records}
	}
	full, nearlyFull := filler(65001, snapshot.MaxRecords-20), filler(65002, snapshot.MaxRecords-200)
	number := o.edit(add(full), remove(honest.Records), add(hijacked.Records), add(nearlyFull), remove(full), add(honest.Records), remove(nearlyFull))
	if !slices.EqualFunc(o.Log.Ledger.Head().Snapshot.Lookup(honest.Name), hijacked.Records, snapshot.Record.Equal) {
		t.Fatal("the log does not have the hijack, so this test shows nothing")
	}

	h := History{Client: o.Client(), Name: "\x04bank\x04test\x00", Replay: true}
	h.Entries = testnet.Must(FindEntries(t.Context(), h.Client, o.Reader(nil), h.Name))
	var said string
	h.Report = func(e Event) error {
		if e.Number == number {
			said = e.String()
		}
		return nil
	}
	_, _, err := h.List(t.Context())
	if strings.Contains(said, "ns.example.") || !strings.Contains(said, "unreadable") {
		t.Errorf("the history says %s, %v", said, err)
	}
}

// F3871. No edit of these has the second key alone.
func TestAHistoryNamesAKeyThatComesBesideAnother(t *testing.T) {
	t.Parallel()
	o := &owner{Registry: testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.example."), 0), t: t}
	keyOf := func(number byte) []snapshot.Record {
		records := testprivate.Head(o.Clear, testprivate.Secret(number)).Records()
		return slices.DeleteFunc(records, func(r snapshot.Record) bool { return r.Type != private.TypeKey })
	}
	logApex := private.LogApex(o.Head.Zone)
	entries := testnet.Must(FindEntries(t.Context(), o.Client(), o.Reader(nil), "\x04bank\x04test\x00"))
	lines := testnet.Must(entries.editsIn(snapshot.AppendChange(nil, snapshot.Change{Edits: []snapshot.Edit{
		{Op: snapshot.Add, Name: logApex, Records: slices.Concat(keyOf(1), keyOf(2))},
		{Op: snapshot.Remove, Name: logApex, Records: keyOf(1)},
	}})))
	if !strings.Contains(fmt.Sprint(lines), testprivate.Secret(2).Key().ID()) {
		t.Errorf("the history says %q", lines)
	}
}

// F3872. As F3783, but the monitor fetches the new entries from the head before it has reached the change of key.
func TestEntriesFromTheHeadDoNotVouchForAnEarlierChangeOfKey(t *testing.T) {
	asOwner(t, private.Notice+time.Hour, func(t *testing.T, o *owner) {
		next := testprivate.Secret(2)
		o.SetOracle(testprivate.Handler(o.Keys[0], next))
		o.Head.Next = private.DatedKey{Key: next.Key(), Announced: time.Now().Add(-o.Log.Age).Truncate(time.Second)}
		o.Publish()
		o.Publish("add host.test. 60 NS ns.thief.test.") // which has a light monitor fetch entries
		hijacked := testzone.Edit(o.Clear, "replace bank.test. 60 NS ns.hijack.")
		o.Show(testnet.Must(edited(testprivate.BlindAs(t, hijacked, o.Head, next), snapshot.Diff(snapshot.Empty(), o.Log.Ledger.Head().Snapshot))))
		o.Log.Age, o.Keys = 0, []*private.Secret{next}
		o.Head.Key, o.Head.Next = o.Head.Next, private.DatedKey{}
		o.Show(testprivate.BlindAs(t, hijacked, o.Head, next))
		last := o.Publish()

		passes := o.Reader(o.store)
		testnet.Must(0, passes.Fetch(t.Context(), next.Key(), []snapshot.Name{o.Head.Zone, o.names[0]}))
		var events []string
		following, stop := context.WithCancel(t.Context())
		defer stop()
		m := Monitor{Client: o.Client(), Private: passes, Names: o.names, Light: o.light, Store: o.store, Report: func(e Event) {
			events = append(events, e.String())
			if e.Number == last {
				stop()
			}
		}}
		err := m.Follow(t.Context(), func() { <-following.Done() })
		want := "ns.hijack."
		if o.light {
			want = "ALARM in statement 5: this light monitor did not have the entries under the new key"
		}
		if !strings.Contains(fmt.Sprint(events), want) {
			t.Errorf("the monitor says:\n%s\n%v", strings.Join(events, "\n"), err)
		}
	})
}

// F3873
func TestAMonitorThatHasLostItsPassesMissesNoChange(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		folder := t.TempDir()
		o.store = client.Folder(folder)
		o.says("watching bank.test.")
		testnet.Must(0, os.Remove(filepath.Join(folder, "passes")))
		o.Publish("replace ns.host.test. A 192.0.2.66")
		o.Publish("replace ns.host.test. A 192.0.2.1")
		o.says("192.0.2.66")
	})
}

// F3874. A reader that takes the log for a public one gets these records.
func TestRecordsInTheClearAreAnAlarm(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		o.Log.Publish("add bank.test. NS ns.thief.")
		if answer := testnet.Must(o.Client().Lookup(t.Context(), o.names[0])); !answer.Has(dns.TypeNS) {
			t.Fatal("no reader gets the records, so this test shows nothing")
		}
		o.expect("ALARM in statement 2: * bank.test. * in the clear")
	})
}

// The registry writes any entry at any name, whether a walk reaches it or not, and the monitor runs at drawn times.
func TestNoDrawnEntryChangesAnAnswerUnreported(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		names := []string{"test.", "*.test.", "co.test.", "*.co.test.", "shop.co.test.", "host.test.", "ns.host.test.", "*.host.test."}
		contents := []string{"", "NS ns.host.test.", "NS ns.example.", "CNAME ns.host.test.", "DNAME host.test.", "A 192.0.2.1", "A 192.0.2.2"}
		passes, random := o.Reader(nil), rand.New(rand.NewPCG(3, 8))
		for _, text := range append([]string{"shop.host.test."}, names...) { // which a DNAME record leads to
			testnet.Must(0, passes.Fetch(t.Context(), o.Head.Key.Key, []snapshot.Name{testnet.Must(snapshot.ParseName(text))}))
		}
		o.SetOracle(http.NotFoundHandler())
		draw := func() snapshot.Edit {
			text := names[random.IntN(len(names))]
			node := &private.Node{Name: testnet.Must(snapshot.ParseName(text)), Wildcard: random.IntN(2) == 0}
			content := contents[max(0, random.IntN(len(contents)+3)-3)]
			if text == "test." {
				node.Records = testprivate.Zone().Lookup(node.Name)
			} else if content != "" {
				node.Records = testzone.Edit(testprivate.Zone(), "add "+text+" 60 "+content).Lookup(node.Name)
			}
			if text != "test." && random.IntN(4) == 0 {
				return snapshot.Edit{Op: snapshot.Remove, Name: o.Label(text)}
			}
			return snapshot.Edit{Op: snapshot.Replace, Name: o.Label(text), Records: []snapshot.Record{o.Keys[0].Pass(node.Name).Seal(node)}}
		}
		watched := snapshot.Name("\x04shop\x02co\x04test\x00")
		// truth returns the name's own records, and all the records that a resolver is given for it.
		truth := func() (own []string, given string) {
			z := passes.Under(o.Head.Key.Key, o.Head, reader.Whole(o.Log.Ledger.Head().Snapshot))
			m := testnet.Must(z.Reply(watched, dns.TypeA)).Message(false)
			records := slices.DeleteFunc(slices.Concat(m.Answer, m.Ns, m.Extra), func(rr dns.RR) bool { return rr.Header().Rrtype == dns.TypeSOA })
			return zone.Lines(watched, testnet.Must(z.Records(watched))), fmt.Sprint(records)
		}

		reported := map[uint64][]Event{}
		m := Monitor{Client: o.Client(), Private: passes, Names: []snapshot.Name{watched}, Light: o.light, Report: func(e Event) {
			if e.Kind == Change {
				reported[e.Number] = append(reported[e.Number], e)
			}
		}}
		type change struct {
			number uint64
			added  []string
			story  string
		}
		var changes []change
		testnet.Must(0, m.Pass(t.Context()))
		own, given := truth()
		for range 400 {
			number := o.edit(draw())
			ownNow, givenNow := truth()
			if givenNow != given || !slices.Equal(ownNow, own) {
				added := slices.DeleteFunc(slices.Clone(ownNow), func(line string) bool { return slices.Contains(own, line) })
				changes = append(changes, change{number, added, given + " became " + givenNow})
			}
			own, given = ownNow, givenNow
			if random.IntN(3) == 0 {
				testnet.Must(0, m.Pass(t.Context()))
			}
		}
		testnet.Must(0, m.Pass(t.Context()))
		for _, c := range changes {
			showsOwn := func(e Event) bool { return e.Name == watched.String() && slices.Equal(e.Added, c.added) }
			if len(reported[c.number]) == 0 || len(c.added) > 0 && !slices.ContainsFunc(reported[c.number], showsOwn) {
				t.Errorf("in statement %d, %s, and the monitor says %v", c.number, c.story, reported[c.number])
			}
		}
		if len(changes) < 40 {
			t.Errorf("only %d answers have changed", len(changes))
		}
	})
}

// F3980. The name's label is the same under every apex, and only the log's own counts.
func TestAnEntryUnderAnotherApexIsNotTheNames(t *testing.T) {
	t.Parallel()
	o := &owner{Registry: testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.example."), 0), t: t}
	h := History{Client: o.Client(), Name: "\x04bank\x04test\x00", Replay: true}
	decoy := o.entryIn(o.Clear, "bank.test.")
	decoy.Name = decoy.Name[:1+private.LabelSize] + private.LogApex(h.Name)
	o.edit(o.entryIn(testprivate.Zone("bank NS ns.thief."), "bank.test."))
	o.edit(decoy)

	h.Entries = testnet.Must(FindEntries(t.Context(), h.Client, o.Reader(nil), h.Name))
	var last Event
	h.Report = func(e Event) error {
		last = e
		return nil
	}
	_, _, err := h.List(t.Context())
	testnet.Must(0, err)
	file, rosters := proof.File{Names: []snapshot.Name{h.Name}, Passes: h.Entries.Passes}, h.Client.Rosters()
	testnet.Must(0, (&proof.Maker{Client: h.Client, Private: o.Reader(nil)}).AddEdits(t.Context(), &file, last.Step.Entry))
	for _, lines := range [][]string{last.Edits, testnet.Must(file.Open(rosters))[0].Opened} {
		if said := fmt.Sprint(lines); strings.Contains(said, "ns.example.") || !strings.Contains(said, "attack") {
			t.Errorf("the hijack stays, and statement 3 is shown as %s", said)
		}
	}
	file.Records = nil
	if _, err := file.Open(rosters); !strings.Contains(fmt.Sprint(err), "does not show the log's apex") {
		t.Errorf("a proof without the apex: %v", err)
	}
}

// F3981. The oracle refuses as the monitor starts, and answers once the monitor has gone past the hijack.
func TestAPassThatIsWithheldOnlyAtTheStartIsAnAlarm(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		folder := t.TempDir()
		o.store = client.Folder(folder)
		o.says("watching bank.test.")
		testnet.Must(0, os.Remove(filepath.Join(folder, "passes")))
		o.Publish("replace ns.host.test. A 192.0.2.66")
		o.Publish("replace ns.host.test. A 192.0.2.1")

		var events []Event
		m := Monitor{Client: o.Client(), Private: o.Reader(o.store), Names: o.names, Light: o.light, Store: o.store, Report: func(e Event) { events = append(events, e) }}
		o.SetOracle(http.NotFoundHandler())
		testnet.Must(0, m.start(t.Context()))
		o.SetOracle(testprivate.Handler(o.Keys...))
		err := m.Pass(t.Context())
		if !strings.Contains(fmt.Sprint(events), "ALARM in statement 1: no oracle gives") {
			t.Errorf("the monitor says %v, %v", events, err)
		}
	})
}

// F3982. Anyone who has the pass can then prove the hijack to "halden verify", or show it to a reader with --oracle.
func TestAPrivateZoneInAPublicLogIsAnAlarm(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		o.Log = testlog.New(o.Log.Network)
		o.Server = o.Log.Serve(t)
		o.Show(o.Clear)
		var events []Event
		watch := func(store client.Store) string {
			events = nil
			m := Monitor{Client: o.Client(), Names: o.names, Light: o.light, Store: store, Report: func(e Event) { events = append(events, e) }}
			m.Pass(t.Context()) // which may fail, since the zone has two apexes
			return fmt.Sprint(events)
		}
		store := client.Folder(t.TempDir())
		watch(store)
		o.Show(o.with(testprivate.Blind(t, testprivate.Zone("bank NS ns.thief."), o.Keys[0])))

		pass := func(name snapshot.Name) proof.Pass {
			return proof.Pass{Name: name, Key: o.Keys[0].Key(), Pass: o.Keys[0].Pass(name)}
		}
		file, c := proof.File{Names: o.names, Passes: []proof.Pass{pass(o.Head.Zone), pass(o.names[0])}}, o.Client()
		shown := o.Log.Ledger.Head().Snapshot.ProveAll(append(pathTo(private.LogApex(o.Head.Zone)), o.Label("test."), o.Label("bank.test.")))
		testnet.Must(0, (&proof.Maker{Client: c}).AddRecords(t.Context(), &file, testnet.Must(c.Head(t.Context())), shown))
		facts, err := file.Open(c.Rosters())
		if err != nil {
			t.Fatalf("nobody is deceived, so this test shows nothing: %v", err)
		}
		if records, _ := facts[0].Zone.Lookup(o.names[0]); !strings.Contains(string(records[0].Data), "thief") {
			t.Fatal("nobody is deceived, so this test shows nothing")
		}
		if said := watch(store); !strings.Contains(said, "ALARM in statement 2") {
			t.Errorf("the monitor says %s", said)
		}
		if said := watch(nil); !o.light && !strings.Contains(said, "ALARM in statement 2") {
			t.Errorf("a new monitor says %s", said)
		}
	})
}

// F3983. A proof shows the removal as an edit of the name.
func TestARemovalInTheClearIsAnAlarm(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		o.Log.Publish("remove bank.test.")
		o.expect("ALARM in statement 2: * bank.test. * in the clear")
	})
}

// F3983
func TestANewWholeMonitorFindsRecordsInTheClear(t *testing.T) {
	t.Parallel()
	o := &owner{testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.example."), 0), t, false, []snapshot.Name{"\x04bank\x04test\x00"}, nil}
	o.Log.Publish("add bank.test. NS ns.thief.")
	o.says("ALARM in statement 2", "in the clear")
}

// F3985. The name is taken down while its pass is withheld, and cannot be read when the pass comes.
func TestANameThatWasUnknownIsReportedOnceItCanBeRead(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts ", restarts), func(t *testing.T) {
			asOwner(t, 0, func(t *testing.T, o *owner) {
				folder := t.TempDir()
				o.store = client.Folder(folder)
				o.says("watching bank.test.")
				testnet.Must(0, os.Remove(filepath.Join(folder, "passes")))
				var m *Monitor
				var events []Event
				pass := func() {
					if m == nil || restarts {
						m = &Monitor{Client: o.Client(), Private: o.Reader(o.store), Names: o.names, Light: o.light, Store: o.store}
						m.Report = func(e Event) { events = append(events, e) }
					}
					m.Pass(t.Context()) // which fails while the pass is withheld
				}
				o.SetOracle(http.NotFoundHandler())
				o.Spoil("bank.test.")
				pass()
				o.SetOracle(testprivate.Handler(o.Keys...))
				pass()
				o.Publish("remove bank.test.")
				pass()
				if !strings.Contains(fmt.Sprint(events), "watching bank.test., which has 0 records") {
					t.Errorf("the monitor says %v", events)
				}
			})
		})
	}
}
