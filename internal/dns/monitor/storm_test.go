package monitor

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// In a storm, a registry makes drawn edits of its private log, while an owner's monitor stops, starts, falls behind and loses its passes.
//
//  1. A statement that changes what a resolver gives for the watched name is reported. Only an alarm excuses that, until a pass next succeeds.
//  2. When a pass succeeds, the reports so far add up to the name's true records. If those cannot be read, an alarm stands.
//  3. A history lists each change of an entry. Neither it nor a proof shows what the log does not have, unless that statement is an alarm.
//  4. An honest registry raises no alarm, but for the two that tell of a new key.

var stormSeeds = flag.Int("storm-seeds", 3, "how many storms of each kind to play on a private log")

func TestNoRegistryShowsTwoThingsWithoutAnAlarm(t *testing.T) {
	playStorms(t, func(s *storm) {
		for range 120 {
			s.cheat()
			s.disturbMonitor()
		}
		s.mend()
		s.withholds.Store(false)
		s.mustPass()
		s.checkReports()
		s.checkHistory()
	})
}

func TestAnHonestRegistryRaisesNoFalseAlarm(t *testing.T) {
	playStorms(t, func(s *storm) {
		s.isHonest = true
		next := stormKeys[1]
		for step := range 60 {
			s.Clear = testprivate.Mutate(s.Clear, s.random)
			s.Head.Serial++
			switch step {
			case 20:
				s.Head.Next = private.DatedKey{Key: next.Key(), Announced: time.Now().Add(-s.Log.Age).Truncate(time.Second)}
				s.Keys = append(s.Keys, next)
			case 40:
				s.mustPass()
				s.Log.Age, s.Head.Key, s.Head.Next = 0, s.Head.Next, private.DatedKey{}
			case 45:
				s.Keys = s.Keys[1:]
			}
			s.Publish()
			s.noteTruth("an honest version")
			s.disturbMonitor()
		}
		s.mustPass()
		s.checkReports()
		s.checkHistory()
		alarms := slices.DeleteFunc(s.events, func(e Event) bool { return e.Kind != Alarm })
		if len(alarms) != 2 || !strings.Contains(alarms[0].Text, "announces a new key") || !strings.Contains(alarms[1].Text, "has changed from") {
			s.t.Errorf("the alarms are %v", alarms)
		}
	})
}

type storm struct {
	owner
	random  *rand.Rand
	watched snapshot.Name
	folder  string
	monitor *Monitor // nil while it is stopped

	isHonest  bool
	withholds atomic.Bool     // the oracle gives no pass
	mending   []snapshot.Edit // what undoes the edits that keep names from resolving

	truths  []truth // by statement, from 1
	events  []Event
	excused map[uint64]bool // the statements from each alarm to the end of the next pass that succeeds
	alarmed uint64          // the first statement of such a span that is still open, or 0
	told    []string        // the watched name's records, by the reports so far
}

// A truth is what one statement gives a resolver that remembers nothing.
type truth struct {
	story   string
	logged  *snapshot.Snapshot
	refused bool
	own     []string // the watched name's records
	isRead  bool     // whether those can be read
	answer  string
}

var (
	stormKeys  = []*private.Secret{testprivate.Secret(1), testprivate.Secret(2)}
	stormApex  = private.LogApex("\x04test\x00")
	stormNames = []string{"test.", "*.test.", "a.test.", "*.a.test.", "b.a.test.", "b.a.test.", "b.test.", "a.b.test.", "*.b.test."}
)

func playStorms(t *testing.T, play func(*storm)) {
	prereq.Long(t)
	t.Parallel()
	for seed := range uint64(*stormSeeds) {
		for _, kind := range []string{"whole", "light"} {
			t.Run(fmt.Sprint(kind, seed), func(t *testing.T) {
				t.Parallel()
				clear := testprivate.Zone("b.a NS a.b", "b NS a.b", "a.b A 192.0.2.1")
				s := &storm{random: rand.New(rand.NewPCG(seed, 65)), watched: "\x01b\x01a\x04test\x00", folder: t.TempDir(), excused: map[uint64]bool{}}
				s.owner = owner{Registry: testprivate.NewRegistry(t, clear, private.Notice+time.Hour), t: t, light: kind == "light"}
				s.noteTruth("the first load")
				s.mustPass()
				play(s)
			})
		}
	}
}

// RoundTrip is the oracle. It has no socket, so a slow machine withholds no pass.
func (s *storm) RoundTrip(request *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	if s.withholds.Load() {
		answer.WriteHeader(http.StatusNotFound)
	} else {
		testprivate.Handler(stormKeys...).ServeHTTP(answer, request)
	}
	return answer.Result(), nil
}

func (s *storm) reader(store client.Store) *reader.Reader {
	oracle := &private.Oracle{URLs: []string{"http://oracle.invalid"}, HTTP: &http.Client{Transport: s}}
	return testnet.Must(reader.New(reader.Config{Oracle: oracle, Store: store}))
}

// allPasses are those of one key, which the registry and its victims have.
type allPasses struct{ *private.Secret }

var madePasses sync.Map

func (a allPasses) Get(name snapshot.Name) (private.Pass, bool) {
	of := proof.Pass{Name: name, Key: a.Key()}
	pass, made := madePasses.Load(of)
	if !made {
		pass = a.Pass(name)
		madePasses.Store(of, pass)
	}
	return pass.(private.Pass), true
}

func (allPasses) Opened(snapshot.Name) {}

func pick[T any](s *storm, of ...T) T { return of[s.random.IntN(len(of))] }

func (s *storm) logged() *snapshot.Snapshot { return s.Log.Ledger.Head().Snapshot }

// drawEntry returns an edit that gives any name a well-formed entry, mostly under the key in use.
func (s *storm) drawEntry() snapshot.Edit {
	text := pick(s, stormNames...)
	node := &private.Node{Name: testnet.Must(snapshot.ParseName(text)), Wildcard: pick(s, true, false)}
	content := pick(s, "", "", "", "NS a.b.test.", "NS A.B.test.", "NS ns.example.", "CNAME a.b.test.", "DNAME b.test.", "A 192.0.2.1", "A 192.0.2.2")
	if text == "test." {
		node.Records = testprivate.Zone().Lookup(node.Name)
	} else if content != "" {
		node.Records = testzone.Edit(testprivate.Zone(), "add "+text+" 60 "+content).Lookup(node.Name)
	}
	if node.IsDelegation() && pick(s, true, false) {
		address := snapshot.Record{Type: dns.TypeA, TTL: 60, Data: []byte{192, 0, 2, pick[byte](s, 1, 2)}}
		node.Glue = []private.Glue{{Owner: pick[snapshot.Name](s, "\x01a", "\x01b") + node.Name, Record: address}}
	}
	pass, _ := allPasses{private.SecretOf(stormKeys, pick(s, s.Head.Key.Key, s.Head.Key.Key, s.Head.Key.Key, pick(s, stormKeys...).Key()))}.Get(node.Name)
	return snapshot.Edit{Op: snapshot.Replace, Name: pass.Label(stormApex), Records: []snapshot.Record{pass.Seal(node)}}
}

// drawRawEdits returns edits of one label that no blinder makes. Some have no effect, because the label would be too full.
func (s *storm) drawRawEdits() (edits []snapshot.Edit) {
	entry := s.drawEntry()
	contents := [][]snapshot.Record{
		entry.Records, entry.Records, s.logged().Lookup(entry.Name), nil,
		{{Type: private.TypeEntry, Data: make([]byte, 144)}},
		{{Type: 65001, Data: make([]byte, snapshot.MaxRecords-20)}},
		{{Type: 65002, Data: make([]byte, snapshot.MaxRecords-200)}},
		{{Type: dns.TypeNS, Data: []byte("\x05thief\x00")}},
	}
	for range 1 + s.random.IntN(5) {
		edit := snapshot.Edit{Op: pick(s, snapshot.Add, snapshot.Replace, snapshot.Remove), Name: entry.Name, Records: pick(s, contents...)}
		if len(edit.Records) == 0 {
			edit.Op, edit.Type = snapshot.Remove, pick[uint16](s, 0, private.TypeEntry)
		} else if len(edit.Records) == 1 {
			edit.Type = pick(s, 0, edit.Records[0].Type)
		}
		edits = append(edits, edit)
	}
	return edits
}

// drawStray returns an edit of a name that is no label of the zone.
func (s *storm) drawStray() snapshot.Edit {
	edit := s.drawEntry()
	label := edit.Name[:1+private.LabelSize]
	edit.Name = pick(s, label+private.LogApex("\x00"), label+private.LogApex("\x01a\x04test\x00"), label+private.LogApex(s.watched), s.watched)
	if edit.Name == s.watched {
		edit.Records = []snapshot.Record{{Type: dns.TypeNS, Data: []byte("\x05thief\x00")}}
	}
	return pick(s, edit, edit, snapshot.Edit{Op: snapshot.Remove, Name: edit.Name})
}

// drawBrokenHead returns an edit that takes the key or the apex away, or adds a second.
func (s *storm) drawBrokenHead() snapshot.Edit {
	other := private.Head{Key: private.DatedKey{Key: pick(s, stormKeys...).Key(), Announced: time.Unix(1, 0)}}
	return pick(s,
		snapshot.Edit{Op: snapshot.Remove, Name: stormApex, Type: pick[uint16](s, 0, dns.TypeSOA, private.TypeKey)},
		snapshot.Edit{Op: snapshot.Add, Name: stormApex, Records: other.Records()},
		snapshot.Edit{Op: snapshot.Add, Name: private.LogApex(pick[snapshot.Name](s, "\x00", "\x01a\x04test\x00")), Records: other.Records()},
	)
}

// cheat publishes one statement. What keeps names from resolving is soon mended, or alarms would excuse all.
func (s *storm) cheat() {
	if len(s.mending) > 0 && s.random.IntN(2) == 0 {
		s.mend()
		return
	}
	var edits, harmful []snapshot.Edit
	for range pick(s, 1, 1, 2, 3) {
		switch kind := s.random.IntN(40); {
		case kind < 25:
			edits = append(edits, s.drawEntry())
		case kind < 30:
			removal := snapshot.Edit{Op: snapshot.Remove, Name: s.drawEntry().Name}
			pass, _ := allPasses{private.SecretOf(stormKeys, s.Head.Key.Key)}.Get(s.Head.Zone)
			if removal.Name == pass.Label(stormApex) {
				harmful = append(harmful, removal)
			} else {
				edits = append(edits, removal)
			}
		case kind < 34:
			harmful = append(harmful, s.drawRawEdits()...)
		case kind < 37:
			edits = append(edits, s.drawStray())
		case kind < 38:
			harmful = append(harmful, s.drawBrokenHead())
		default:
			edits = append(edits, s.moveKey()...)
		}
	}
	before := testnet.Must(edited(s.logged(), edits))
	s.mending = append(snapshot.Diff(testnet.Must(edited(before, harmful)), before), s.mending...)
	s.publish(append(edits, harmful...))
}

// moveKey announces the other key, or puts it in use with or without notice. The entries under it are those in use, but for a few.
func (s *storm) moveKey() (edits []snapshot.Edit) {
	old := private.SecretOf(stormKeys, s.Head.Key.Key)
	other := stormKeys[1-slices.Index(stormKeys, old)]
	for _, text := range stormNames {
		name := testnet.Must(snapshot.ParseName(text))
		from, _ := allPasses{old}.Get(name)
		to, _ := allPasses{other}.Get(name)
		node, _ := from.Open(name, s.logged().Lookup(from.Label(stormApex)))
		if node != nil && (node.IsApex() || s.random.IntN(4) > 0) {
			edits = append(edits, snapshot.Edit{Op: snapshot.Replace, Name: to.Label(stormApex), Records: []snapshot.Record{to.Seal(node)}})
		}
	}
	dated := private.DatedKey{Key: other.Key(), Announced: time.Unix(1e9, 0).UTC()}
	if s.Head.Next.IsZero() && s.random.IntN(4) > 0 {
		s.Head.Next = dated
	} else {
		s.Log.Age, s.Head.Key, s.Head.Next = 0, dated, private.DatedKey{}
	}
	return append(edits, snapshot.Edit{Op: snapshot.Replace, Name: stormApex, Records: s.Head.Records()})
}

func (s *storm) mend() {
	edits := append(s.mending, snapshot.Edit{Op: snapshot.Replace, Name: stormApex, Records: s.Head.Records()})
	s.mending = nil
	s.publish(edits)
}

func (s *storm) publish(edits []snapshot.Edit) {
	s.edit(edits...)
	s.noteTruth(fmt.Sprintf("%.90q", zone.FormatEdits(edits)))
}

func (s *storm) noteTruth(story string) {
	now := truth{story: story, logged: s.logged(), refused: true}
	defer func() { s.truths = append(s.truths, now) }()
	path := pathTo(stormApex)
	apex := slices.IndexFunc(path, func(name snapshot.Name) bool { return has(now.logged.Lookup(name), dns.TypeSOA) })
	if apex < 0 {
		return
	}
	head, err := reader.HeadOf(path[apex], reader.Whole(now.logged))
	if err != nil {
		return
	}
	z := reader.NewZone(head, head.Key.Key, reader.Whole(now.logged), allPasses{private.SecretOf(stormKeys, head.Key.Key)})
	own, isRead := z.Lookup(s.watched)
	now.own, now.isRead = zone.Lines(s.watched, own), isRead
	reply, err := z.Reply(s.watched, dns.TypeA)
	if err != nil {
		return
	}
	m := reply.Message(false)
	records := slices.DeleteFunc(slices.Concat(m.Answer, m.Ns, m.Extra), func(rr dns.RR) bool { return rr.Header().Rrtype == dns.TypeSOA })
	now.refused, now.answer = false, fmt.Sprint(records)
}

// disturbMonitor does nothing for about every other statement, so the monitor has to catch up.
func (s *storm) disturbMonitor() {
	switch kind := s.random.IntN(40); {
	case kind < 8:
		s.tryPass()
	case kind < 12:
		s.followPartly()
	case kind < 15:
		s.monitor = nil
	case kind < 17:
		s.monitor = nil
		os.Remove(filepath.Join(s.folder, "passes"))
		if !s.isHonest && pick(s, true, false) { // only while the monitor starts
			s.withholds.Store(true)
			testnet.Must(0, s.running().start(s.t.Context()))
			s.withholds.Store(false)
		}
	case kind < 18:
		s.withholds.Store(!s.isHonest)
	case kind < 26:
		s.withholds.Store(false)
	}
}

func (s *storm) running() *Monitor {
	if s.monitor == nil {
		store := client.Folder(s.folder)
		s.monitor = &Monitor{Client: s.Client(), Private: s.reader(store), Names: []snapshot.Name{s.watched}, Light: s.light, Store: store, Report: s.hear}
	}
	return s.monitor
}

// followPartly is [Monitor.keepUp], up to a drawn statement. So a light monitor gets entries from a later one than it has reached.
func (s *storm) followPartly() {
	m, ctx := s.running(), s.t.Context()
	testnet.Must(0, m.start(ctx))
	for last := m.at.Number + s.random.Uint64N(uint64(len(s.truths))-m.at.Number+1); m.at.Number < last; {
		testnet.Must(0, m.replay(ctx, m.at.Number+1))
		m.learn(ctx) // which fails while the head has no apex
		m.reportAlarms(ctx)
		m.moved = true
	}
	testnet.Must(0, m.saveIfMoved())
}

func (s *storm) hear(e Event) {
	s.events = append(s.events, e)
	if e.Kind == Alarm && s.alarmed == 0 {
		s.alarmed = e.Number
	}
	if e.Name != s.watched.String() {
		return
	}
	if e.Kind == Records {
		s.told = nil
	}
	s.told = slices.DeleteFunc(s.told, func(line string) bool { return slices.Contains(e.Removed, line) || slices.Contains(e.Added, line) })
	s.told = append(s.told, e.Added...)
}

func (s *storm) mustPass() {
	err := s.tryPass()
	if err != nil {
		s.t.Fatal(err)
	}
}

// tryPass checks rule 2.
func (s *storm) tryPass() error {
	err := s.running().Pass(s.t.Context())
	if err != nil {
		return err
	}
	last := uint64(len(s.truths))
	for number := s.alarmed; number > 0 && number <= last; number++ {
		s.excused[number] = true
	}
	s.alarmed = 0
	now := s.truths[last-1]
	if !now.isRead && len(s.monitor.alarms.raised) == 0 {
		s.t.Fatalf("in statement %d the name cannot be read, and no alarm stands\n%s", last, s.story(last))
	}
	if now.isRead && !slices.Equal(slices.Sorted(slices.Values(s.told)), slices.Sorted(slices.Values(now.own))) {
		s.t.Fatalf("in statement %d the name has %q, and the monitor has told %q\n%s", last, now.own, s.told, s.story(last))
	}
	return nil
}

// story tells of the statements up to one, and of what the monitor has said since.
func (s *storm) story(last uint64) string {
	var text strings.Builder
	first := max(last, 9) - 8
	for number := first; number <= last; number++ {
		fmt.Fprintf(&text, "%d: %s\n\tgives %s\n", number, s.truths[number-1].story, s.truths[number-1].answer)
	}
	for _, e := range s.events {
		if first <= e.Number && e.Number <= last+8 {
			fmt.Fprintln(&text, e)
		}
	}
	return text.String()
}

func (s *storm) hasSaid(kind Kind, number uint64) bool {
	return slices.ContainsFunc(s.events, func(e Event) bool { return e.Kind == kind && e.Number == number })
}

// checkReports checks rule 1.
func (s *storm) checkReports() {
	for i, now := range s.truths[1:] {
		number, before := uint64(i+2), s.truths[i]
		isSame := now.answer == before.answer && slices.Equal(now.own, before.own)
		if !isSame && !now.refused && !before.refused && !s.excused[number] && !s.hasSaid(Change, number) {
			s.t.Fatalf("the monitor says nothing of statement %d\n%s", number, s.story(number))
		}
	}
}

// checkHistory checks rule 3.
func (s *storm) checkHistory() {
	ctx, passes := s.t.Context(), s.reader(nil)
	for _, key := range stormKeys {
		testnet.Must(0, passes.Fetch(ctx, key.Key(), private.Steps(s.Head.Zone, s.watched)))
	}
	h := History{Client: s.Client(), Name: s.watched, Replay: true}
	h.Entries = testnet.Must(FindEntries(ctx, h.Client, passes, s.watched))
	maker, file := proof.Maker{Client: h.Client, Private: passes}, proof.File{Names: []snapshot.Name{s.watched}, Passes: h.Entries.Passes}
	listed := map[uint64][]string{}
	h.Report = func(e Event) error {
		listed[e.Number] = e.Edits
		return maker.AddEdits(ctx, &file, e.Step.Entry)
	}
	_, _, err := h.List(ctx)
	testnet.Must(0, err)
	for i := range s.truths {
		s.checkShown("the history", uint64(i+1), listed[uint64(i+1)], file.Passes)
	}
	for _, fact := range testnet.Must(file.Open([]*cosign.Roster{s.Log.Network.Roster})) {
		number := fact.Certificate.Number
		if fact.Zone == nil {
			s.checkShown("a proof", number, fact.Opened, file.Passes)
		}
		if len(fact.Edits) > 0 && !s.hasSaid(Alarm, number) {
			s.t.Fatalf("a proof shows %q, with no alarm\n%s", zone.FormatEdits(fact.Edits), s.story(number))
		}
	}
}

// checkShown holds the lines about one statement against the entries that the log then has.
func (s *storm) checkShown(who string, number uint64, lines []string, passes []proof.Pass) {
	before, after := snapshot.Empty(), s.truths[number-1].logged
	if number > 1 {
		before = s.truths[number-2].logged
	}
	sections := strings.Split(strings.Join(lines, "\n")+"\n", "; the entry of ")[1:]
	for _, p := range passes {
		label := p.Pass.Label(stormApex)
		edit := snapshot.Edit{Op: snapshot.Replace, Name: label, Records: after.Lookup(label)}
		if len(edit.Records) == 0 {
			edit.Op = snapshot.Remove
		}
		want := strings.Join(reader.FormatEdits(p.Name, p.Pass, []snapshot.Edit{edit}), "\n") + "\n"
		isShown := false
		for _, section := range sections {
			title, got, _ := strings.Cut(section, "\n")
			got, _, _ = strings.Cut(got, "; key ")
			if !strings.HasPrefix(title, p.Name.String()) || !strings.HasSuffix(title, p.Key.ID()) {
				continue
			}
			isShown = true
			if got != want && !strings.Contains(got, "treat it as an attack") {
				s.t.Fatalf("%s shows\n%s\n%sand the log has\n%s\n%s", who, title, got, want, s.story(number))
			}
		}
		if !isShown && !slices.EqualFunc(before.Lookup(label), edit.Records, snapshot.Record.Equal) {
			s.t.Fatalf("%s leaves out a change of the entry of %v\n%s", who, p.Name, s.story(number))
		}
	}
}
