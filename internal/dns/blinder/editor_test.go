package blinder

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

const apex = "\x04test\x00"

var (
	logApex       = private.LogApex(apex)
	first, second = testprivate.Secret(1), testprivate.Secret(2)
	passCache     = map[string]private.Pass{}
)

// A world is a log that takes changes as the gate does.
type world struct {
	*testing.T
	at      position
	secrets []*private.Secret
}

func newWorld(t *testing.T) *world {
	s := testnet.Must(zone.Load(strings.NewReader(private.FirstZone(apex)), "first"))
	return &world{t, position{1, time.Unix(1_800_000_000, 0), s}, []*private.Secret{first, second}}
}

func (w *world) newEditor(policy gate.Policy) *editor {
	folder := testnet.Must(disk.OpenVolatile(w.TempDir()))
	w.Cleanup(func() { folder.Close() })
	return newEditor(apex, policy, folder, slog.New(slog.DiscardHandler))
}

func (w *world) publish(edits ...snapshot.Edit) {
	w.at = position{w.at.number + 1, w.at.certified.Add(time.Second), testnet.Must(zone.Apply(w.at.snapshot, edits))}
}

// step has an editor see the log and publish one change, which it returns.
func (w *world) step(e *editor) ([]snapshot.Edit, error) {
	if err := e.see(w.at, w.secrets); err != nil {
		w.Fatal(err)
	}
	for e.fill() {
	}
	edits, err := e.plan()
	w.publish(edits...)
	return edits, err
}

// settle runs editors until none has a change.
func (w *world) settle(editors ...*editor) {
	w.Helper()
	for range 20 {
		busy := false
		for _, e := range editors {
			edits, err := w.step(e)
			if err != nil {
				w.Fatal(err)
			}
			busy = busy || edits != nil
		}
		if !busy {
			return
		}
	}
	w.Fatal("the blinders never stop")
}

func (w *world) head() private.Head {
	head, _ := private.ReadHead(logApex, w.at.snapshot.Lookup(logApex))
	return head
}

func (w *world) announce(s *private.Secret, at time.Time) {
	head := w.head()
	head.Next = private.DatedKey{Key: s.Key(), Announced: at}
	w.publish(snapshot.Edit{Op: snapshot.Replace, Name: logApex, Records: head.Records()})
}

func passOf(s *private.Secret, name snapshot.Name) private.Pass {
	id := s.Key().ID() + string(name)
	if _, ok := passCache[id]; !ok {
		passCache[id] = s.Pass(name)
	}
	return passCache[id]
}

// mustShow fails unless the log's entries under a key are those of a version. It returns their number.
func (w *world) mustShow(version *snapshot.Snapshot, s *private.Secret) (entries int) {
	w.Helper()
	tree := private.NewTree(apex)
	names := tree.Move(version)
	for _, name := range names {
		node, _ := tree.Node(name)
		pass := passOf(s, name)
		if have := w.at.snapshot.Lookup(pass.Label(logApex)); len(have) != 1 || !bytes.Equal(have[0].Data, pass.Seal(node).Data) {
			w.Fatalf("statement %d has %d records for %v, and not its entry", w.at.number, len(have), name)
		}
	}
	for owner, records := range w.at.snapshot.All() {
		if owner != logApex && records[0].TTL == s.Key().Tag() {
			entries++
		}
	}
	if entries != len(names) {
		w.Fatalf("statement %d has %d entries for %d names", w.at.number, entries, len(names))
	}
	return entries
}

// Blinders skip versions, lag, race and lose their memory, while the key changes.
func TestEveryStatementShowsTheVersionThatItsSerialNames(t *testing.T) {
	switched := 0
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, w, off := rand.New(rand.NewPCG(seed, 1)), newWorld(t), gate.Policy{Off: true}
			newest := testzone.New(3)
			versions := map[uint32]*snapshot.Snapshot{}
			editors := []*editor{w.newEditor(off), w.newEditor(off), w.newEditor(off)}
			type change struct {
				base  snapshot.Hash
				edits []snapshot.Edit
			}
			planned := make([]change, len(editors))
			for range 400 {
				serial, _ := zone.SerialOf(newest)
				versions[serial] = newest
				i := random.IntN(len(editors))
				e := editors[i]
				switch action := random.IntN(40); {
				case action < 4:
					newest = testprivate.Mutate(newest, random)
				case action < 9:
					e.offer(newest, false)
				case action < 19:
					e.see(w.at, w.secrets)
				case action < 23:
					for _, b := range e.books() {
						b.enter(1 + random.IntN(12))
					}
				case action < 30 && e.at.number > 0:
					edits, err := e.plan()
					if err != nil {
						t.Fatal(err)
					}
					planned[i] = change{e.at.snapshot.Root(), edits}
				case action < 37 && planned[i].base == w.at.snapshot.Root():
					w.publish(planned[i].edits...)
				case action == 37 && random.IntN(4) == 0:
					editors[i] = w.newEditor(off)
				case action == 38 && w.head().Key.Key == first.Key() && w.head().Next.IsZero():
					w.announce(second, w.at.certified)
				case action == 39 && !w.head().Next.IsZero():
					w.at.certified = w.at.certified.Add(4 * 24 * time.Hour)
				}
				if head := w.head(); !head.Key.IsZero() {
					w.mustShow(versions[head.Serial], private.SecretOf(w.secrets, head.Key.Key))
				}
			}
			for _, e := range editors {
				e.offer(newest, false)
			}
			w.settle(editors...)
			head := w.head()
			entries := w.mustShow(newest, private.SecretOf(w.secrets, head.Key.Key))
			if !head.Next.IsZero() {
				entries += w.mustShow(newest, second)
			}
			if w.at.snapshot.Len() != 1+entries {
				t.Errorf("the log has %d names for %d entries", w.at.snapshot.Len(), entries)
			}
			if head.Key.Key == second.Key() {
				switched++
			}
		})
	}
	if switched < 10 {
		t.Errorf("the key changed with only %d seeds", switched)
	}
}

func loaded(t *testing.T, version *snapshot.Snapshot) (*world, *editor) {
	w := newWorld(t)
	e := w.newEditor(gate.Policy{})
	e.offer(version, false)
	w.settle(e)
	w.mustShow(version, first)
	return w, e
}

func TestTheNextKeyTakesOverOnlyOnceReadersAdmitIt(t *testing.T) {
	version := testzone.New(5)
	w, e := loaded(t, version)
	var reader private.Keyring
	reader, _ = reader.Admit(w.head(), w.at.certified)
	announced := w.at.certified
	w.announce(second, announced.Add(-30*24*time.Hour)) // a false date
	for hours := 0; w.head().Key.Key == first.Key(); hours++ {
		if hours > 7*24+2 {
			t.Fatal("the key does not take over")
		}
		if hours == 3 {
			e = w.newEditor(gate.Policy{})
			e.offer(version, false)
		}
		w.settle(e)
		w.mustShow(version, second)
		var err error
		if reader, err = reader.Admit(w.head(), w.at.certified); err != nil {
			t.Fatal(err)
		}
		w.at.certified = w.at.certified.Add(time.Hour)
	}
	if w.at.snapshot.Len() != 1+w.mustShow(version, second) {
		t.Error("entries under the old key are left")
	}
}

func TestABlinderWithoutTheNextKeyGoesOnAndLeavesItsEntries(t *testing.T) {
	version := testzone.New(5)
	w, both := loaded(t, version)
	w.announce(second, w.at.certified)
	w.settle(both)
	next, one := testzone.Edit(version, "advance test.", "remove d1.test."), w.newEditor(gate.Policy{})
	one.offer(next, false)
	w.secrets = w.secrets[:1]
	w.settle(one)
	w.mustShow(next, first)
	w.mustShow(version, second)

	// The other blinder has an old version under the next key, and must not switch to that.
	w.secrets, w.at.certified = append(w.secrets, second), w.at.certified.Add(2*private.Notice)
	w.settle(both)
	if w.head().Key.Key != first.Key() {
		t.Fatal("the key has changed, with entries of an old version")
	}
	both.offer(next, false)
	w.settle(both)
	if w.at.snapshot.Len() != 1+w.mustShow(next, second) {
		t.Error("entries under the old key are left")
	}
}

func TestALostKeyIsReplacedAfterAWeek(t *testing.T) {
	w, _ := loaded(t, testzone.New(5))
	w.announce(second, w.at.certified)
	w.secrets = w.secrets[1:]
	next, e := testzone.Edit(testzone.New(4), "advance test."), w.newEditor(gate.Policy{})
	e.offer(next, false)
	w.settle(e)
	w.mustShow(testzone.New(5), first)
	w.at.certified = w.at.certified.Add(switchAfter)
	w.settle(e)
	if w.at.snapshot.Len() != 1+w.mustShow(next, second) || w.head().Key.Key != second.Key() {
		t.Errorf("the log has %d names, and the head %+v", w.at.snapshot.Len(), w.head())
	}
}

func TestWhatAThiefOfTheTokenWritesIsPutBack(t *testing.T) {
	version := testzone.New(5)
	w, e := loaded(t, version)
	good := w.head()
	owner := func(name snapshot.Name) snapshot.Name { return passOf(first, name).Label(logApex) }
	rubbish := func(ttl uint32) []snapshot.Record {
		return []snapshot.Record{{Type: private.TypeEntry, TTL: ttl, Data: []byte("x")}}
	}
	stranger := good
	stranger.Key.Key = testprivate.Secret(9).Key()
	for _, edit := range []snapshot.Edit{
		{Op: snapshot.Remove, Name: owner("\x02d1" + apex)},
		{Op: snapshot.Replace, Name: owner("\x02d1" + apex), Records: rubbish(0)},
		{Op: snapshot.Add, Name: owner("\x03new" + apex), Records: rubbish(first.Key().Tag())},
		{Op: snapshot.Add, Name: owner("\x03new" + apex), Records: rubbish(0)},
		{Op: snapshot.Add, Name: "\x03odd" + logApex, Records: rubbish(0)},
		{Op: snapshot.Remove, Name: logApex, Type: private.TypeKey},
		{Op: snapshot.Add, Name: logApex, Records: []snapshot.Record{{Type: private.TypeSerial, Data: []byte("x")}}},
		{Op: snapshot.Replace, Name: logApex, Records: stranger.Records()},
	} {
		w.publish(edit)
		w.settle(e)
		if w.at.snapshot.Len() != 1+w.mustShow(version, first) || w.head().Key.Key != first.Key() || w.head().Serial != good.Serial {
			t.Fatalf("after %v: %d names, and the head %+v", zone.FormatEdit(edit), w.at.snapshot.Len(), w.head())
		}
	}
}

func TestTwoZonesUnderOneSerialStartNoFight(t *testing.T) {
	version := testzone.New(5)
	w, _ := loaded(t, version)
	other := w.newEditor(gate.Policy{})
	for _, forced := range []bool{false, true} {
		other.offer(testzone.Edit(version, "remove d1.test."), forced)
		if edits, err := w.step(other); edits != nil || !errors.Is(err, errOtherZone) {
			t.Errorf("forced: %v; %d edits, and %v", forced, len(edits), err)
		}
	}
}

func TestARestartLetsNoLossThrough(t *testing.T) {
	each := func(format string) (lines []string) {
		for i := range 40 {
			lines = append(lines, fmt.Sprintf(format, i))
		}
		return lines
	}
	version := testzone.Edit(testzone.New(0), slices.Concat(
		each("add d%[1]d.test. 60 NS ns.d%[1]d.test."), each("add ns.d%d.test. 60 A 192.0.2.1"), each("add d%d.test. 60 DS 1 13 2 "+strings.Repeat("00", 32)))...)
	for want, lines := range map[string][]string{
		"removes 20 of the 40 delegations":       each("remove d%d.test.")[:20],
		"nowhere.test. would have no address":    {"add test. 60 NS nowhere.test."},
		"DS records would go from 40":            each("remove d%d.test. DS"),
		"40 delegations would lose all the glue": each("remove ns.d%d.test."),
		"":                                       append(each("remove d%d.test.")[:3], each("add e%d.test. 60 NS ns.example.")...),
	} {
		w, _ := loaded(t, version)
		next, restarted := testzone.Edit(version, append(lines, "advance test.")...), w.newEditor(gate.Policy{})
		restarted.offer(next, false)
		_, err := w.step(restarted)
		if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, have %v", want, err)
		}
		if err != nil {
			w.settle(restarted)
			w.mustShow(version, first)
			restarted.offer(next, true)
			w.settle(restarted)
		}
		w.mustShow(next, first)
	}
}

func TestDamagedPassesAreMadeAgain(t *testing.T) {
	dir := t.TempDir()
	folder := testnet.Must(disk.OpenVolatile(dir))
	defer folder.Close()
	names := []snapshot.Name{apex, "\x01a" + apex, "\x01b" + apex, "\x01c" + apex}
	p := openPasses(folder, first)
	p.learn(names)
	path := filepath.Join(dir, p.fileName())
	data := testnet.Must(os.ReadFile(path))
	data[passRecord+20] ^= 1
	os.WriteFile(path, data[:len(data)-1], 0o600)
	if p = openPasses(folder, first); len(p.known) != 2 {
		t.Fatalf("it has read %d passes", len(p.known))
	}
	p.learn(names)
	p = openPasses(folder, first)
	for _, name := range names {
		if p.of(name) != first.Pass(name) {
			t.Errorf("the pass of %v is wrong", name)
		}
	}
}

func TestNamesGoOnlyToTheDetails(t *testing.T) {
	var public bytes.Buffer
	dir := t.TempDir()
	log := newDiscreetLog(slog.New(slog.NewTextHandler(&public, nil)), dir)
	log.With("zone", "secret0").Error("refused", "serial", uint32(7), "reason", errors.New("secret1"), "record", "secret2", "name", snapshot.Name("\x07secret3\x00"))
	details := string(testnet.Must(os.ReadFile(filepath.Join(dir, DetailsFile))))
	if strings.Contains(public.String(), "secret") || !strings.Contains(public.String(), "serial=7") || strings.Count(details, "secret") != 3 {
		t.Errorf("the log has %s, and the details %s", &public, details)
	}
}

func TestALargeBacklogComesInChangesThatKeepToOnePartOfTheTrie(t *testing.T) {
	version := testzone.New(5000)
	w := newWorld(t)
	e := w.newEditor(gate.Policy{})
	e.offer(version, false)
	e.see(w.at, w.secrets)
	for e.fill() {
	}
	var end uint64
	for round, all := 0, false; !all; round++ {
		var found []correction
		found, all = e.coming.corrections(w.at.snapshot, 1000, nil)
		edits, last := e.editsOf(found), end
		for _, edit := range edits {
			part := pathOf(edit.Name) >> 52
			if end = max(end, part); part < last || round > 10 {
				t.Fatalf("change %d goes back from part %d to %d", round, last, part)
			}
		}
		if len(edits) > 2500 {
			t.Fatalf("a change has %d edits", len(edits))
		}
		w.publish(edits...)
		e.see(w.at, w.secrets)
	}
	w.settle(e)
	w.mustShow(version, first)
}

func TestABlinderIsBehindOnlyIfItsZoneNeverReachesTheLogsSerial(t *testing.T) {
	for _, zoneMoves := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			version := testzone.New(5)
			w, e := loaded(t, version)
			r := &run{Blinder: &Blinder{Config: Config{Secrets: func() []*private.Secret { return w.secrets }}}, editor: e}
			for range 100 {
				head := w.head()
				head.Serial++ // by a quicker blinder, or by a thief of the token
				w.publish(snapshot.Edit{Op: snapshot.Replace, Name: logApex, Records: head.Records()})
				w.settle(e)
				r.report()
				if zoneMoves {
					e.offer(version, false)
					version = testzone.Edit(version, "advance test.")
				}
				time.Sleep(time.Second)
			}
			if problem := r.progress.Problem; (problem == "") != zoneMoves {
				t.Errorf("the zone moves: %v; the problem: %q", zoneMoves, problem)
			}
		})
	}
}
