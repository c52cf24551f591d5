package primary

import (
	"context"
	"crypto/sha512"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/snapshot"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	key      = must(ParseKey("hmac-sha256:Halden:c2l4dGVlbiBieXRlcyBvciBtb3Jl\n"))
	otherKey = must(ParseKey("hmac-sha512:other:YW5vdGhlciBzaXh0ZWVuIGJ5dGVz"))
	wrongKey = must(ParseKey("hmac-sha256:halden:YW5vdGhlciBzaXh0ZWVuIGJ5dGVz"))
)

// records reads a shorthand: a number is an SOA record with that serial, and a
// word is a name with a TXT record. The word "signed" is a ZONEMD record
// that matches what comes before it, and "broken" is one that matches nothing.
func records(text string) (rrs []dns.RR) {
	for _, word := range strings.Fields(text) {
		line := word + ". 60 TXT x"
		if word == "signed" {
			s := must(collect(rrs))
			line = fmt.Sprintf(". 60 ZONEMD %d 1 1 %x", serialOf(s, "\x00"), zone.Digest(s, "\x00", sha512.New384()))
		} else if word == "broken" {
			line = ". 60 ZONEMD 0 1 1 " + strings.Repeat("00", 48)
		} else if word[0] <= '9' {
			line = ". 60 SOA a. b. " + word + " 1 1 1 1"
		}
		rrs = append(rrs, must(dns.NewRR(line)))
	}
	return rrs
}

const root = snapshot.Name("\x00")

func collect(rrs []dns.RR) (*snapshot.Snapshot, error) {
	var b zone.Builder
	for _, rr := range rrs {
		must(0, b.Add(rr))
	}
	return b.Snapshot()
}

func zoneOf(text string) *snapshot.Snapshot { return must(collect(records(text))) }

// An authority publishes each change that the gate takes at once, and once for each key.
type authority struct {
	mu      sync.Mutex
	history []*snapshot.Snapshot // that of statement 1 first
	changes [][]snapshot.Change  // likewise
	pruned  uint64               // the changes up to this statement cannot be read
	order   writeapi.SerialOrder
	notes   int // counts the orders that followers have made
	numbers map[string]uint64
	edits   map[string]string // encoded
	before  func()            // runs ahead of the next Submit
	policy  gate.Policy
}

func newAuthority(first string) *authority {
	s := zoneOf(first)
	return &authority{history: []*snapshot.Snapshot{s}, changes: [][]snapshot.Change{{{Edits: snapshot.Diff(snapshot.Empty(), s)}}}, numbers: map[string]uint64{}, edits: map[string]string{}}
}

func (a *authority) head() *snapshot.Snapshot { return a.history[len(a.history)-1] }

// issue publishes a statement with some changes. Like a leader, it first keeps any serial that they put back.
func (a *authority) issue(lists ...[]snapshot.Edit) {
	s, changes := a.head(), []snapshot.Change(nil)
	for _, edits := range lists {
		was := serialOf(s, root)
		s, changes = must(zone.Apply(s, edits)), append(changes, snapshot.Change{Edits: edits})
		if zone.Newer(was, serialOf(s, root)) && (!a.order.Given || zone.Newer(was, a.order.Highest)) {
			a.order = a.order.Covering(was, a.head(), uint64(len(a.history)))
		}
	}
	a.history, a.changes = append(a.history, s), append(a.changes, changes)
}

func (a *authority) Submit(_ context.Context, key string, edits []snapshot.Edit) (writeapi.Receipt, error) {
	if before := a.before; before != nil {
		a.before = nil
		before()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.numbers[key] == 0 && !strings.HasPrefix(key, writeapi.ZoneKey+a.head().Root().String()) {
		return writeapi.Receipt{}, &writeapi.Refusal{Status: http.StatusPreconditionFailed, Reason: "the zone has changed"}
	} else if a.numbers[key] == 0 {
		if err := a.policy.Check(a.head(), snapshot.AppendChange(nil, snapshot.Change{Edits: edits})); err != nil {
			return writeapi.Receipt{}, &writeapi.Refusal{Status: http.StatusUnprocessableEntity, Reason: err.Error()}
		}
		a.issue(edits)
		a.numbers[key], a.edits[key] = uint64(len(a.history)), string(snapshot.AppendEdits(nil, edits))
	} else if a.edits[key] != string(snapshot.AppendEdits(nil, edits)) {
		return writeapi.Receipt{}, &writeapi.Refusal{Status: http.StatusConflict, Reason: "the key was used for a different change"}
	}
	return writeapi.Receipt{Number: a.numbers[key]}, nil
}

func (a *authority) Wait(_ context.Context, key string) (uint64, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.numbers[key], nil
}

func (a *authority) Serial(context.Context) (writeapi.SerialOrder, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.order, nil
}

func (a *authority) NoteSerial(_ context.Context, old, next writeapi.SerialOrder) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.order == old {
		a.order, a.notes = next, a.notes+1
	}
	return nil
}

func (a *authority) read(number uint64) ([]snapshot.Change, snapshot.Hash, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if number <= a.pruned {
		return nil, snapshot.Hash{}, errors.New("pruned")
	}
	return a.changes[number-1], a.history[number-1].Root(), nil
}

func (a *authority) api() Authority {
	return Authority{Writer: a, Published: func(context.Context) (*snapshot.Snapshot, uint64, error) {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.head(), uint64(len(a.history)), nil
	}}
}

// publish sends a zone by hand, with --force.
func (a *authority) publish(text string, checkSerial bool) error {
	defer func(p gate.Policy) { a.policy = p }(a.policy)
	a.policy.Off = true
	target := zoneOf(text)
	_, err := Publish(context.Background(), a.api(), target, func(published *snapshot.Snapshot) error {
		if !checkSerial {
			return nil
		}
		return CheckSerial(published, target, "\x00")
	})
	return err
}

func (a *authority) want(t *testing.T, zones ...string) {
	t.Helper()
	if !slices.EqualFunc(a.history, zones, func(s *snapshot.Snapshot, text string) bool { return s.Root() == zoneOf(text).Root() }) {
		t.Errorf("the %d zones published are not %q", len(a.history), zones)
	}
}

func TestRacingZonesDoNotMix(t *testing.T) {
	a := newAuthority("1 a")
	a.before = func() { a.publish("2 a b", true) }
	if err := a.publish("3 a c", true); err != nil {
		t.Error(err)
	}
	a.want(t, "1 a", "2 a b", "3 a c")

	// A replica is paused on its way to publishing 4, and wakes up after 5.
	a.before = func() { a.publish("5 e", true) }
	if err := a.publish("4 d", true); err == nil {
		t.Error("an old zone was reported as published")
	}
	a.want(t, "1 a", "2 a b", "3 a c", "5 e")
}

// An interruptedWriter gets a change through, and is interrupted before it hears so.
type interruptedWriter struct{ *authority }

func (w interruptedWriter) Submit(ctx context.Context, key string, edits []snapshot.Edit) (writeapi.Receipt, error) {
	w.authority.Submit(ctx, key, edits)
	return writeapi.Receipt{}, context.Canceled
}

func TestAnInterruptionIsNotCalledAFailure(t *testing.T) {
	a := newAuthority("1 a")
	api := a.api()
	api.Writer = interruptedWriter{a}
	if _, err := Publish(t.Context(), api, zoneOf("2 b"), func(*snapshot.Snapshot) error { return nil }); err == nil || !strings.Contains(err.Error(), "may be published all the same") {
		t.Error(err)
	}
	a.want(t, "1 a", "2 b")
}

func TestAZoneStartsAgainIfASingleChangeComesBetween(t *testing.T) {
	a := newAuthority("1 a")
	a.before = func() { a.history = append(a.history, zoneOf("1 a hand")) }
	if err := a.publish("2 a b", true); err != nil {
		t.Error(err)
	}
	a.want(t, "1 a", "1 a hand", "2 a b")
}

func TestAZoneCanComeBack(t *testing.T) {
	zones := []string{"1 a", "1 b", "1 a", "1 c", "1 a", "1 b"}
	a := newAuthority(zones[0])
	for _, text := range zones {
		if err := a.publish(text, false); err != nil {
			t.Fatal(err)
		}
	}
	a.want(t, zones...)
}

func TestNotifyNeedsTheKey(t *testing.T) {
	f := must(Open(Config{Address: "127.0.0.1:1", Listen: "127.0.0.1:0", Zone: "\x00", Keys: []Key{otherKey, key}}))
	go f.port.Serve(t.Context(), dns.HandlerFunc(f.onNotify), secrets(f.Keys...))
	for _, k := range []Key{{}, wrongKey, key} {
		request := new(dns.Msg).SetNotify(".")
		if k != (Key{}) {
			k.sign(request)
		}
		reply, _, err := (&dns.Client{Net: "tcp", TsigSecret: secrets(k)}).Exchange(request, f.port.Addr().String())
		if taken := err == nil && reply.Rcode == dns.RcodeSuccess; taken != (k == key) || taken != (len(f.notified) == 1) {
			t.Errorf("with the key %v: %v, %v", k, reply, err)
		}
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add("hmac-sha512:a.b:c2l4dGVlbiBieXRlcyBvciBtb3Jl")
	f.Fuzz(func(t *testing.T, text string) {
		if k, err := ParseKey(text); err == nil {
			if _, _, err := dns.TsigGenerate(k.sign(new(dns.Msg)), k.secret, "", false); err != nil {
				t.Fatalf("the key cannot sign: %v", err)
			}
		}
	})
}

// A limitedWriter has a token that may not edit the apex.
type limitedWriter struct{ *authority }

func (w limitedWriter) Submit(ctx context.Context, key string, edits []snapshot.Edit) (writeapi.Receipt, error) {
	if slices.ContainsFunc(edits, func(e snapshot.Edit) bool { return e.Name == root }) {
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
