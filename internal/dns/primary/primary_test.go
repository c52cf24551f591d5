package primary

import (
	"context"
	"crypto/sha512"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/testkit/testzone"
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

func zoneOf(text string) *snapshot.Snapshot { return must(collect(records(text))) }

// An authority publishes each change that the gate takes at once, and once for each key.
type authority struct {
	history []*snapshot.Snapshot // that of statement 1 first
	numbers map[string]uint64
	edits   map[string]string          // encoded
	made    map[uint64][]snapshot.Edit // by statement, if they were submitted
	joined  map[uint64][]snapshot.Edit // a second change of that statement
	before  func()                     // runs ahead of the next Submit
	policy  gate.Policy
}

func newAuthority(first string) *authority {
	return &authority{history: []*snapshot.Snapshot{zoneOf(first)}, numbers: map[string]uint64{}, edits: map[string]string{}, made: map[uint64][]snapshot.Edit{}, joined: map[uint64][]snapshot.Edit{}}
}

func (a *authority) head() *snapshot.Snapshot { return a.history[len(a.history)-1] }

func (a *authority) Submit(_ context.Context, key string, edits []snapshot.Edit) (writeapi.Receipt, error) {
	if before := a.before; before != nil {
		a.before = nil
		before()
	}
	if a.numbers[key] == 0 && !strings.HasPrefix(key, writeapi.ZoneKey+a.head().Root().String()) {
		return writeapi.Receipt{}, &writeapi.Refusal{Status: http.StatusPreconditionFailed, Reason: "the zone has changed"}
	} else if a.numbers[key] == 0 {
		if err := a.policy.Check(a.head(), snapshot.AppendChange(nil, snapshot.Change{Edits: edits})); err != nil {
			return writeapi.Receipt{}, &writeapi.Refusal{Status: http.StatusUnprocessableEntity, Reason: err.Error()}
		}
		a.history = append(a.history, must(zone.Apply(a.head(), edits)))
		a.numbers[key], a.edits[key] = uint64(len(a.history)), string(snapshot.AppendEdits(nil, edits))
		a.made[a.numbers[key]] = edits
	} else if a.edits[key] != string(snapshot.AppendEdits(nil, edits)) {
		return writeapi.Receipt{}, &writeapi.Refusal{Status: http.StatusConflict, Reason: "the key was used for a different change"}
	}
	return writeapi.Receipt{Number: a.numbers[key]}, nil
}

func (a *authority) Wait(_ context.Context, key string) (uint64, error) { return a.numbers[key], nil }

func (a *authority) api() Authority {
	return Authority{Writer: a, Published: func(context.Context) (*snapshot.Snapshot, uint64, error) {
		return a.head(), uint64(len(a.history)), nil
	}, Changes: func(number uint64) ([]byte, error) {
		edits, all := a.made[number], append([]*snapshot.Snapshot{snapshot.Empty()}, a.history...)
		if edits == nil {
			edits = snapshot.Diff(all[number-1], all[number])
		}
		changes := snapshot.AppendChange(nil, snapshot.Change{Edits: edits})
		if second := a.joined[number]; second != nil {
			changes = snapshot.AppendChange(changes, snapshot.Change{Edits: second})
		}
		return changes, nil
	}, Root: func(number uint64) (snapshot.Hash, error) { return a.history[number-1].Root(), nil }}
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

func TestTransfers(t *testing.T) {
	// Each answer is its messages, between bars. The server hangs up after the last.
	for _, c := range []struct {
		name, copy, answer string
		serverKey          Key
		want, err          string
	}{
		{"whole", "", "2 b | c 2", key, "2 b c", ""},
		{"whole for IXFR", "1 a", "2 b 2", key, "2 b", ""},
		{"steps", "1 a", "3 1 a 2 b c | 2 b 3 d 3", key, "3 c d", ""},
		{"steps from another zone with that serial", "1 a revoked", "2 1 2 b 2", key, "2 a b", ""},
		{"nothing new, so only a tag", "1 a", "1", key, "1 a", ""},
		{"broken off", "", "2 b | c", key, "", "broke off after 3 records"},
		{"broken off in steps", "1 a", "2 1 a 2 b", key, "", "broke off"},
		{"wrong key", "", "2 b 2", wrongKey, "", "TSIG failed"},
		{"unsigned", "", "2 b 2", Key{}, "", "TSIG failed"},
		{"no SOA", "", "b c", key, "", "did not send the zone"},
		{"another SOA at the end", "", "2 b 3", key, "", "does not end with"},
		{"steps from elsewhere", "1 a", "3 2 3 b 3", key, "3 c", ""},
		{"steps that do not fit", "1 a", "2 1 z 2 2", key, "2 c", ""},
		{"another serial without steps", "4 a", "2", key, "2 c", ""},
		{"old serial", "", "0 b 0", key, "", "raise the serial"},
	} {
		t.Run(c.name, func(t *testing.T) {
			port := must(dnsserver.Listen("127.0.0.1:0"))
			go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
				defer w.Close()
				answer := c.answer
				if c.copy != "" && c.want != "" && c.want != c.copy && request.Question[0].Qtype == dns.TypeAXFR {
					answer = c.want + " " + c.want[:1]
				}
				for message := range strings.SplitSeq(answer, "|") {
					reply := new(dns.Msg).SetReply(request)
					if reply.Answer = records(message); c.serverKey != (Key{}) {
						c.serverKey.sign(reply)
					}
					w.WriteMsg(reply)
					w.TsigTimersOnly(true)
				}
			}), c.serverKey.secrets())
			a := newAuthority("1 a")
			f := Follower{config: Config{Address: port.Addr().String(), Zone: "\x00", Key: key, Authority: a.api(), Log: slog.New(slog.DiscardHandler)}}
			if c.copy != "" {
				f.copy = zoneOf(c.copy)
			}
			if err := f.refresh(t.Context()); (err == nil) != (c.err == "") || !strings.Contains(fmt.Sprint(err), c.err) {
				t.Errorf("got %v, want %q", err, c.err)
			}
			if c.want == "" {
				a.want(t, "1 a")
			} else {
				a.want(t, "1 a", c.want)
			}
			if _, _, tagged := writtenSerial(a.made[2], "\x00"); c.want == "1 a" && !tagged {
				t.Error("the change that alters nothing is no tag")
			}
		})
	}
}

// The replica's copy is the zone that the steps start from, or another with its serial.
func TestStepsCountOnlyIfTheDigestMatches(t *testing.T) {
	apex, unsigned := must(snapshot.ParseName("test.")), testzone.New(1)
	old, next := testzone.Sign(unsigned, 1), testzone.Sign(testzone.Edit(unsigned, "advance test."), 1)
	listed := func(from, to *snapshot.Snapshot) []dns.RR { // the SOA record of to, and what it adds
		rrs := []dns.RR{zone.SOA(apex, to.Lookup(apex))}
		for d := range snapshot.Differences(from, to) {
			for _, r := range d.Added() {
				if r.Type != dns.TypeSOA {
					rrs = append(rrs, zone.Opaque(d.Name, r))
				}
			}
		}
		return rrs
	}
	var wholes atomic.Int64
	port := must(dnsserver.Listen("127.0.0.1:0"))
	go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
		reply, whole := new(dns.Msg).SetReply(request), listed(snapshot.Empty(), next)
		if reply.Answer = slices.Concat(whole[:1], listed(next, old), listed(old, next), whole[:1]); request.Question[0].Qtype == dns.TypeAXFR {
			reply.Answer = append(whole, whole[0])
			wholes.Add(1)
		}
		w.WriteMsg(key.sign(reply))
	}), key.secrets())
	f := Follower{config: Config{Address: port.Addr().String(), Zone: apex, Key: key}}
	for want, held := range []*snapshot.Snapshot{old, testzone.Edit(old, "add revoked.test. NS ns.example.")} {
		if must(f.transfer(t.Context(), held)).Root() != next.Root() || wholes.Load() != int64(want) {
			t.Errorf("copy %d: the zone is another, or it took %d whole transfers", want, wholes.Load())
		}
	}
}

func TestStepsMakeTheZone(t *testing.T) {
	if got := must(assemble(zoneOf("1 a"), "\x00", records("3 1 a 2 b c 2 b 3 d 3"))); got.Root() != zoneOf("3 c d").Root() {
		t.Error("they make another")
	}
	for steps, want := range map[string]string{"3 2 3 b 3": "starts at serial 2", "2 1 z 2 2": "do not fit"} {
		if _, err := assemble(zoneOf("1 a"), "\x00", records(steps)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestNotifyNeedsTheKey(t *testing.T) {
	f := must(Open(Config{Address: "127.0.0.1:1", Listen: "127.0.0.1:0", Zone: "\x00", Key: key}))
	go f.port.Serve(t.Context(), dns.HandlerFunc(f.answer), key.secrets())
	for _, k := range []Key{{}, wrongKey, key} {
		request := new(dns.Msg).SetNotify(".")
		if k != (Key{}) {
			k.sign(request)
		}
		reply, _, err := (&dns.Client{Net: "tcp", TsigSecret: k.secrets()}).Exchange(request, f.port.Addr().String())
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

func FuzzAssemble(f *testing.F) {
	for _, text := range []string{"1", "2 b c 2", "3 1 a 2 b c 2 b 3 d 3"} {
		f.Add(must((&dns.Msg{Answer: records(text)}).Pack()))
	}
	old := zoneOf("1 a")
	f.Fuzz(func(t *testing.T, data []byte) {
		var m dns.Msg
		if m.Unpack(data) != nil {
			return
		}
		for _, from := range []*snapshot.Snapshot{nil, old} {
			if s, err := assemble(from, "\x00", m.Answer); err == nil && must(zone.Apex(s)) != "\x00" {
				t.Fatal("another zone was accepted")
			}
		}
	})
}
