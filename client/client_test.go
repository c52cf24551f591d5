package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func TestLookup(t *testing.T) {
	log := logOf(3)
	log.Publish("add . NS a.root.", `add a/b\.\032%2f?.example. TXT odd`, `add \.\. TXT dots`)
	c := newClient(nil, log.Serve(t))
	for text, records := range map[string]int{"example": 1, ".": 1, `a/b\.\032%2f?.example`: 1, `\.\.`: 1, "absent": 0, "ns.example": 0} {
		answer, err := c.Lookup(t.Context(), must(snapshot.ParseName(text)))
		if err != nil || len(answer.Records) != records || answer.Head.Number != 4 {
			t.Errorf("%s: got %+v, %v", text, answer, err)
		}
	}
}

func TestAWitnessOfAnotherLogShowsAWrongRosterToo(t *testing.T) {
	other := testlog.New(testnet.New(5, 3))
	other.Publish()
	config := other.Config()
	config.Sure = func() bool { return false }
	witness := httptest.NewServer(testlog.Handler(config))
	defer witness.Close()
	if _, err := newClient(nil, witness.URL).Head(t.Context()); err == nil || !strings.Contains(err.Error(), "check that the roster") {
		t.Error(err)
	}
}

func TestAWrongRosterIsOneError(t *testing.T) {
	other := testlog.New(testnet.New(5, 3))
	other.Publish()
	url := other.Serve(t) // whose port may have any digits
	_, err := newClient(nil, url).Head(t.Context())
	if !errors.Is(err, cosign.ErrOtherRoster) || strings.Contains(strings.ReplaceAll(err.Error(), url, ""), "404") || !strings.Contains(err.Error(), "check that the roster") {
		t.Error(err)
	}
}

func TestEveryRecordOfTheRootZone(t *testing.T) {
	root, err := zone.LoadFile("../../shared/data/root-zone/root-2026082102.zone")
	if errors.Is(err, os.ErrNotExist) {
		prereq.Missing(t, "../shared/data/root-zone is absent")
	}
	log := testlog.New(network)
	log.PublishBatch(zone.FirstChanges(must(root, err)), nil)
	c := newClient(nil, log.Serve(t))
	found := 0
	for name := range root.All() {
		found += len(must(c.Lookup(t.Context(), name)).Records)
	}
	if found != 24885 {
		t.Errorf("verified %d records", found)
	}
	if s, _, err := c.Snapshot(t.Context()); err != nil || s.Root() != root.Root() {
		t.Errorf("whole snapshot: %v", err)
	}
	expect(t, c.FollowFrom(1), log, 1, 1)
}

// badServers returns servers that each go wrong in one way, given the true log.
func badServers(log *testlog.Log) map[string]http.Handler {
	impostors := testlog.New(testnet.Generation(1, 5, 3))
	impostors.Publish(moveExample)
	impostors.Grow(log.Ledger.Head().Number + 1)
	honest := testlog.Handler(log.Config())
	return map[string]http.Handler{
		"hangs":   http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }),
		"refuses": http.NotFoundHandler(),
		"never ends": http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for err := error(nil); err == nil; {
				_, err = w.Write(make([]byte, 1<<20))
			}
		}),
		"truncates":          tampering(log, func(_ string, body []byte) []byte { return body[:max(len(body)-1, 0)] }),
		"has another roster": testlog.Handler(impostors.Config()),
		"swaps records": tampering(log, func(_ string, body []byte) []byte {
			return []byte(strings.ReplaceAll(string(body), "\x02ns\x07example", "\x02ns\x07thieves"))
		}),
		"has an old snapshot": http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.URL.Path = strings.Replace(r.URL.Path, "/snapshot/4", "/snapshot/3", 1)
			honest.ServeHTTP(w, r)
		}),
		"skips one": http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.URL.Path = "/entry/2"
			honest.ServeHTTP(w, r)
		}),
		"answers for another name": http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.URL.Path = strings.Replace(r.URL.Path, "/example", "/other", 1)
			honest.ServeHTTP(w, r)
		}),
	}
}

func TestAWrongRosterIsOneErrorAfterAHandoverToo(t *testing.T) {
	log := testlog.New(testnet.New(3, 2))
	log.HandOver(second)
	log.Publish()
	_, err := newClient(nil, log.Serve(t)).Head(t.Context())
	if err == nil || !strings.HasSuffix(err.Error(), "check that the roster is this log's") {
		t.Error(err)
	}
}

func TestOneGoodServerIsEnough(t *testing.T) {
	log := logOf(3)
	log.PublishBatch(testlog.Changes(manyEdits(3000)...), testlog.Changes("add other. NS ns.example."))
	for name, bad := range badServers(log) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := []string{"http://127.0.0.1:1", testlog.Serve(t, bad), log.Serve(t)}
			answer := must(newClient(nil, servers...).Lookup(t.Context(), example))
			if got := zone.Lines(example, answer.Records); len(got) != 1 || !strings.HasSuffix(got[0], "ns.example.") {
				t.Errorf("looked up %q", got)
			}
			if s, _, err := newClient(nil, servers...).Snapshot(t.Context()); err != nil || s.Root() != log.Ledger.Head().Snapshot.Root() {
				t.Errorf("snapshot: %v", err)
			}
			expect(t, newClient(nil, servers...).FollowFrom(1), log, 1, 4)
		})
	}
}

func TestMarkOutlastsTheProcess(t *testing.T) {
	store := client.Folder(t.TempDir())
	must(newClient(store, logOf(5).Serve(t)).Head(t.Context()))

	lagging := logOf(4).Serve(t)
	if _, err := newClient(store, lagging).Lookup(t.Context(), example); !errors.Is(err, client.ErrBehind) {
		t.Errorf("from a server that lags: %v", err)
	}
	if head := must(newClient(store, lagging, logOf(40).Serve(t)).Head(t.Context())); head.Number != 40 {
		t.Errorf("jumped to %d", head.Number)
	}

	_, err := client.New(client.Config{Roster: testnet.New(5, 3).Roster, Servers: []string{lagging}, Store: store})
	if err == nil || !strings.Contains(err.Error(), "another log") {
		t.Errorf("with another roster's store: %v", err)
	}
	must(0, os.Truncate(filepath.Join(string(store), "mark"), 100))
	if _, err := client.New(client.Config{Roster: network.Roster, Servers: []string{lagging}, Store: store}); err == nil {
		t.Error("a damaged mark was ignored")
	}
}

type fullDisk struct{ client.Store }

func (fullDisk) Save(string, []byte) error { return errors.New("no space") }

func TestNothingIsAcceptedUnlessTheMarkIsStored(t *testing.T) {
	c := newClient(fullDisk{client.Folder(t.TempDir())}, logOf(2).Serve(t))
	if _, err := c.Head(t.Context()); err == nil || c.Mark() != nil {
		t.Errorf("got %v, and the mark is %v", err, c.Mark())
	}
}

func TestStaleHeadsAreRefused(t *testing.T) {
	for _, age := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		log := logOf(1)
		log.Age = age
		log.Publish()
		c := newClient(nil, log.Serve(t))
		if _, err := c.Lookup(t.Context(), example); !errors.Is(err, client.ErrStale) || c.Mark() != nil {
			t.Errorf("at age %v: %v", age, err)
		}
		if head := must(newClient(nil, log.Serve(t), logOf(3).Serve(t)).Head(t.Context())); head.Number != 3 {
			t.Errorf("took statement %d over the fresh one", head.Number)
		}
	}
}

func TestJumpNeedsAProof(t *testing.T) {
	store := client.Folder(t.TempDir())
	must(newClient(store, logOf(3).Serve(t)).Head(t.Context()))
	c := newClient(store, testlog.Serve(t, tampering(logOf(20), func(path string, body []byte) []byte {
		if strings.HasPrefix(path, "/consistency") {
			body[0]++
		}
		return body
	})))
	_, err := c.Head(t.Context())
	if _, forked := errors.AsType[*client.ForkError](err); err == nil || forked || c.Mark().Number != 3 {
		t.Errorf("with a bad proof: %v", err)
	}
}

func TestForkLeavesEvidence(t *testing.T) {
	for _, length := range []uint64{3, 4, 20} {
		fork := logOf(2)
		fork.Publish(moveExample)
		fork.Grow(length)
		server := newSwitchable(t, logOf(3))
		c := newClient(nil, server.url)
		head := must(c.Head(t.Context()))
		server.show(fork)

		_, err := c.Lookup(t.Context(), example)
		errs := []error{err, c.Survey(t.Context())[0].Err}
		if length > 3 {
			_, err := c.Follow(head.Checkpoint).Next(t.Context())
			errs = append(errs, err)
		}
		for i, err := range errs {
			f, ok := errors.AsType[*client.ForkError](err)
			if !ok || f.Evidence == nil || network.Roster.CheckEvidence(f.Evidence) != nil || c.Mark().Checkpoint != head.Checkpoint {
				t.Errorf("call %d, with a fork of %d: %v", i, length, err)
			}
		}
	}
}

func TestSurvey(t *testing.T) {
	stale, accusing, framing := logOf(1), logOf(30), logOf(9)
	stale.Age = 2 * time.Hour
	stale.Publish()
	a := network.Authority.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: 7}, cosign.Hash{1}, network.Roster.ID(), 1)
	b := network.Authority.Stamp(a.Checkpoint, cosign.Hash{2}, a.Roster, 1)
	accusing.Evidence.Store(cosign.NewTwoStamps(&a, &b))
	framing.Evidence.Store(cosign.NewTwoStamps(&a, &a))

	c := newClient(nil, accusing.Serve(t), stale.Serve(t), framing.Serve(t), "http://127.0.0.1:1")
	for range 2 { // the second time, most servers are behind the mark
		v := c.Survey(t.Context())
		if v[0].Err != nil || len(v[0].Evidence) != 1 || !errors.Is(v[1].Err, client.ErrStale) ||
			v[2].Head == nil || v[2].Err == nil || len(v[2].Evidence) != 0 || v[3].Head != nil || c.Mark().Number != 30 {
			t.Errorf("got %+v", v)
		}
	}
}

func TestConcurrentCallsNeverGoBack(t *testing.T) {
	ahead, behind := logOf(1), logOf(1)
	c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{behind.Serve(t), ahead.Serve(t)}, Parallel: 2, MaxAge: time.Hour}))
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() {
			for seen := uint64(0); seen < 60; {
				answer, err := c.Lookup(t.Context(), example)
				if errors.Is(err, client.ErrBehind) {
					continue
				}
				if must(answer, err).Head.Number < seen {
					t.Errorf("statement %d after %d", answer.Head.Number, seen)
				}
				seen = answer.Head.Number
			}
		})
	}
	all.Go(func() {
		for n := range uint64(61) {
			ahead.Grow(n)
			behind.Grow(n - n%7)
		}
	})
	expect(t, c.FollowFrom(1), ahead, 1, 60)
	all.Wait()
}

func TestOpenRosterChecksOnce(t *testing.T) {
	store := client.Folder(t.TempDir())
	for range 2 {
		roster := must(client.OpenRoster(network.Roster.Bytes(), store))
		must(roster.OpenCertificate(logOf(1).Ledger.Certificate()))
	}
	if files := must(os.ReadDir(string(store))); len(files) != 1 {
		t.Errorf("stored %v", files)
	}
}

// FuzzServer has a server give any answer at all to one of a lookup's requests.
func FuzzServer(f *testing.F) {
	log := logOf(3)
	log.HandOver(second)
	log.Grow(9)
	paths := []string{"/lookup/example", "/handover/2", "/roster/2", "/consistency/4/9", "/head", "/evidence"}
	for i, path := range paths {
		response := must((&http.Client{Transport: direct{testlog.Handler(log.Config())}}).Get("http://server" + path))
		f.Add(uint8(i), must(io.ReadAll(response.Body)))
	}
	f.Fuzz(func(t *testing.T, which uint8, lie []byte) {
		server := tampering(log, func(path string, body []byte) []byte {
			if path == paths[int(which)%len(paths)] {
				return lie
			}
			return body
		})
		c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://server"}, HTTP: &http.Client{Transport: direct{server}}, MaxAge: 24 * time.Hour}))
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond) // before the first retry
		defer cancel()
		if answer, err := c.Lookup(ctx, example); err == nil && (len(answer.Records) != 1 || !answer.Records[0].Equal(log.Ledger.Head().Snapshot.Lookup(example)[0])) {
			t.Fatalf("accepted %v", answer.Records)
		}
		view := c.Survey(t.Context())[0]
		if _, forked := errors.AsType[*client.ForkError](view.Err); forked || len(view.Evidence) > 0 {
			t.Fatalf("an honest authority was accused: %+v", view)
		}
		if mark := c.Mark(); mark != nil && mark.Root != must(log.Ledger.RootAt(mark.Number)) {
			t.Fatalf("the mark is false: %v", mark.Checkpoint)
		}
	})
}
