package private_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

func nodesOf(s *snapshot.Snapshot) map[snapshot.Name]*private.Node {
	tree, nodes := private.NewTree(zone.FindApex(s)), map[snapshot.Name]*private.Node{}
	tree.Move(s)
	for _, n := range tree.Names() {
		nodes[n], _ = tree.Node(n)
	}
	return nodes
}

func TestTheVectorsOfTheSpecification(t *testing.T) {
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(i)
	}
	secret, shop := private.NewSecret(seed), name("shop.nu")
	key, pass := secret.Key(), secret.Pass(shop)
	head := private.Head{Zone: name("nu"), Serial: 7, Key: private.DatedKey{Key: key, Announced: time.Unix(1_800_000_000, 0)}}
	spec := strings.Join(strings.Fields(string(must(os.ReadFile("../../../docs/spec-private.md")))), "")
	for _, line := range []string{
		fmt.Sprintf("key %x", key[:]),
		fmt.Sprintf("ID %s", key.ID()),
		fmt.Sprintf("tag %d", key.Tag()),
		fmt.Sprintf("TYPE65401 %x", head.Records()[2].Data),
		fmt.Sprintf("pass %x", pass[:]),
		fmt.Sprintf("owner %v", pass.Label(private.LogApex(head.Zone))),
		fmt.Sprintf("entry %x", pass.Seal(nodesOf(load(example))[shop]).Data),
	} {
		if !strings.Contains(spec, strings.ReplaceAll(line, " ", "")) {
			t.Errorf("the specification lacks: %s", line)
		}
	}
}

func TestATreeThatMovesNamesEveryNodeThatChanges(t *testing.T) {
	for seed := range uint64(40) {
		random, s := rand.New(rand.NewPCG(seed, 0)), testzone.New(0)
		tree, kept := private.NewTree(name("test")), map[snapshot.Name]*private.Node{}
		for step := range 60 {
			s = testprivate.Mutate(s, random)
			changed := tree.Move(s)
			seen := map[snapshot.Name]bool{}
			for _, n := range changed {
				if seen[n] {
					t.Fatalf("seed %d, step %d: %v comes twice", seed, step, n)
				}
				seen[n] = true
				kept[n], _ = tree.Node(n)
				if tree.Has(n) != (kept[n] != nil) {
					t.Fatalf("seed %d, step %d: Has and Node differ over %v", seed, step, n)
				}
			}
			maps.DeleteFunc(kept, func(_ snapshot.Name, n *private.Node) bool { return n == nil })
			if !reflect.DeepEqual(kept, nodesOf(s)) {
				t.Fatalf("seed %d, step %d: the nodes differ from those of a new tree", seed, step)
			}
			for n, node := range kept {
				pass := private.Pass{1}
				opened, err := pass.Open(n, []snapshot.Record{pass.Seal(node)})
				if err != nil || !reflect.DeepEqual(opened, node) {
					t.Fatalf("seed %d, step %d: %+v opens as %+v, %v", seed, step, node, opened, err)
				}
			}
		}
	}
}

func TestSigningAgainChangesNoNode(t *testing.T) {
	unsigned := testzone.New(20)
	tree := private.NewTree(name("test"))
	tree.Move(testzone.SignUntil(unsigned, 1e9))
	if changed := tree.Move(testzone.SignUntil(testzone.Edit(unsigned, "advance test."), 2e9)); len(changed) > 0 {
		t.Errorf("a new serial and new signatures change %v", changed)
	}
}

func TestTooMuchGlueIsTrimmedAndTheDelegationStays(t *testing.T) {
	var text strings.Builder
	text.WriteString(example)
	for i := range 4000 {
		fmt.Fprintf(&text, "a%d.shop AAAA 2001:db8::1\n", i)
	}
	tree, shop, pass := private.NewTree(name("nu")), name("shop.nu"), private.Pass{1}
	tree.Move(load(text.String()))
	node, trimmed := tree.Node(shop)
	entry := pass.Seal(node)
	if err := entry.Check(); err != nil || !trimmed {
		t.Fatalf("trimmed: %v; %d bytes: %v", trimmed, len(entry.Data), err)
	}
	opened := must(pass.Open(shop, []snapshot.Record{entry}))
	if len(opened.Records) != 2 || len(opened.At(name("ns.shop.nu"))) != 1 || len(opened.Glue) < 2000 {
		t.Errorf("it has %d records, and %d of glue", len(opened.Records), len(opened.Glue))
	}
}

// A registry has the pass, so it can seal any node that it likes.
func TestAnEntryThatTwoReadersCouldReadTwoWaysIsUnreadable(t *testing.T) {
	shop, pass := name("shop.nu"), private.Pass{1}
	ns := snapshot.Record{Type: dns.TypeNS, TTL: 1, Data: []byte(name("a.example"))}
	other := snapshot.Record{Type: dns.TypeNS, TTL: 1, Data: []byte(name("b.example"))}
	address := snapshot.Record{Type: dns.TypeA, TTL: 1, Data: []byte{192, 0, 2, 1}}
	seal := func(n private.Node) []snapshot.Record { n.Name = shop; return []snapshot.Record{pass.Seal(&n)} }
	good := seal(private.Node{Records: []snapshot.Record{ns, other}})
	must(pass.Open(shop, good))
	flipped := bytes.Clone(good[0].Data)
	flipped[len(flipped)-1] ^= 1
	for why, records := range map[string][]snapshot.Record{
		"two entries":          append(seal(private.Node{Records: []snapshot.Record{ns}}), good...),
		"another type":         {{Type: dns.TypeTXT, Data: good[0].Data}},
		"a flipped bit":        {{Type: private.TypeEntry, Data: flipped}},
		"another name's entry": {private.Pass{2}.Seal(&private.Node{Name: shop})},
		"out of order":         seal(private.Node{Records: []snapshot.Record{other, ns}}),
		"a record twice":       seal(private.Node{Records: []snapshot.Record{ns, ns}}),
		"data at a delegation": seal(private.Node{Records: []snapshot.Record{address, ns}}),
		"glue without a cut":   seal(private.Node{Glue: []private.Glue{{Owner: name("ns.shop.nu"), Record: address}}}),
		"a cut below a cut":    seal(private.Node{Records: []snapshot.Record{ns}, Glue: []private.Glue{{Owner: name("ns.shop.nu"), Record: other}}}),
		"a malformed record":   seal(private.Node{Records: []snapshot.Record{{Type: dns.TypeNS, Data: []byte{9}}}}),
	} {
		if _, err := pass.Open(shop, records); !errors.Is(err, private.ErrUnreadable) {
			t.Errorf("%s: %v", why, err)
		}
	}
}

func TestTheClientTakesOnlyTheTruePassAndShowsNoName(t *testing.T) {
	secret, shop := testprivate.Secret(1), name("shop.nu")
	requests := map[private.Point]bool{}
	answering := func(s *private.Secret) string {
		return testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var request private.Point
			r.Body.Read(request[:])
			requests[request] = true
			answer, _ := s.Answer(request)
			w.Write(answer[:])
		}))
	}
	checker, liar := must(secret.Key().Checker()), answering(testprivate.Secret(2))
	if _, err := (&private.Oracle{URLs: []string{liar}}).Pass(t.Context(), checker, shop); !errors.Is(err, private.ErrFalsePass) {
		t.Errorf("from a liar: %v", err)
	}
	without := testprivate.Oracle(t, testprivate.Secret(2))
	if _, err := (&private.Oracle{URLs: []string{without}}).Pass(t.Context(), checker, shop); !errors.Is(err, private.ErrWithheld) {
		t.Errorf("from an oracle without the key: %v", err)
	}
	pass, err := (&private.Oracle{URLs: []string{liar, without, answering(secret)}}).Pass(t.Context(), checker, shop)
	if err != nil || pass != secret.Pass(shop) || len(requests) != 3 {
		t.Errorf("from one good oracle in three: %v, after %d different requests", err, len(requests))
	}
	identity := private.Key(must(hex.DecodeString("c0" + strings.Repeat("00", 95))))
	if _, err := identity.Checker(); err == nil {
		t.Error("the identity passes for a key")
	}
}

func TestAKeyCountsOnlyAWeekAfterItsAnnouncement(t *testing.T) {
	const day = 24 * time.Hour
	start := time.Unix(1_800_000_000, 0)
	old := private.DatedKey{Key: testprivate.Secret(1).Key(), Announced: start.Add(-100 * day)}
	dated := func(announced time.Duration) private.DatedKey {
		return private.DatedKey{Key: testprivate.Secret(2).Key(), Announced: start.Add(announced)}
	}
	type look struct {
		at        time.Duration
		key, next private.DatedKey
		refused   bool
	}
	none := private.DatedKey{}
	for story, looks := range map[string][]look{
		"a switch for one statement":    {{0, old, none, false}, {time.Second, dated(-8 * day), none, true}, {2 * time.Second, old, none, false}},
		"a week's notice":               {{0, old, none, false}, {time.Second, old, dated(0), false}, {7 * day, dated(0), none, false}, {7*day + time.Second, old, none, true}},
		"a second less":                 {{0, old, none, false}, {time.Second, old, dated(0), false}, {7*day - time.Second, dated(0), none, true}},
		"a false date":                  {{0, old, none, false}, {time.Second, old, dated(-8 * day), false}, {day, dated(-8 * day), none, true}},
		"a date that moves back":        {{0, old, dated(0), false}, {day, old, dated(-8 * day), false}, {2 * day, dated(-8 * day), none, true}},
		"a notice that is taken back":   {{0, old, dated(0), false}, {7 * day, old, none, false}, {8 * day, dated(0), none, true}},
		"a reader that was away":        {{0, old, none, false}, {9 * day, dated(day), none, false}},
		"a reader that is new":          {{0, old, dated(-6 * day), false}, {day, dated(-6 * day), none, false}},
		"an old statement, read second": {{0, old, none, false}, {2 * day, old, dated(day), false}, {time.Second, old, none, false}, {8 * day, dated(day), none, false}},
	} {
		var ring private.Keyring
		for i, l := range looks {
			var err error
			ring, err = ring.Admit(private.Head{Key: l.key, Next: l.next}, start.Add(l.at))
			if errors.Is(err, private.ErrUnannounced) != l.refused {
				t.Errorf("%s, look %d: %v", story, i, err)
			}
		}
	}
}

func FuzzHead(f *testing.F) {
	records := testprivate.Head(load(example), testprivate.Secret(1)).Records()
	f.Add(records[2].Data, records[2].Data, records[3].Data)
	f.Fuzz(func(t *testing.T, key, next, serial []byte) {
		given := []snapshot.Record{{Type: private.TypeKey, Data: key}, {Type: private.TypeNextKey, Data: next}, {Type: private.TypeSerial, Data: serial}}
		head, err := private.ReadHead(name("nu.invalid"), given)
		if err == nil && !bytes.Equal(head.Records()[2].Data, key) {
			t.Errorf("%x is read as %+v", key, head)
		}
	})
}
