package writeapi

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

func openEdits(text string) []snapshot.Edit {
	return testnet.Must(zone.ParseOpenEdits(strings.NewReader(text)))
}

// F2016
func TestAnAddWithoutATTLGetsItsReceiptInWhateverOrderItIsWritten(t *testing.T) {
	p := newPoster(t)
	p.post(200, "", "ttl", "add a.test. 60 NS x.")
	for i, text := range []string{"add a.test. NS ns2.\nadd a.test. NS ns1.", "add a.test. NS ns3.\nadd a.test. NS ns3."} {
		if first := p.post(200, "", fmt.Sprint(i), text); p.post(200, "", fmt.Sprint(i), text) != first {
			t.Errorf("%q has two receipts", text)
		}
	}
}

func TestARepeatThatGivesAnotherTTLIsAnotherChange(t *testing.T) {
	p := newPoster(t)
	p.post(200, "", "ttl", "add a.test. 60 NS x.")
	send := func(ttl uint32) error {
		edits := openEdits("add a.test. NS y.\nadd b.test. NS y.")
		edits[1].Records[0].TTL = ttl
		_, err := p.Submit(t.Context(), "k", edits)
		return err
	}
	if first, again, other := send(300), send(300), send(600); first != nil || again != nil || status(other) != http.StatusConflict {
		t.Errorf("got %v, %v and %v", first, again, other)
	}
}

// newPosterBehind returns one whose next change, after each call of ahead, finds another that waits for the same statement.
func newPosterBehind(t *testing.T) (p poster, ahead func(text string)) {
	t.Parallel()
	s, _ := newServer(t, slog.DiscardHandler, func() (string, error) { return "secret", nil })
	do, texts, mux := s.Do, make(chan string, 1), http.NewServeMux()
	s.Do = func(ctx context.Context, f func()) error {
		return do(ctx, func() {
			if len(texts) > 0 {
				text := <-texts
				s.Replica.Submit(snapshot.Change{ID: snapshot.ChangeID(text), Edits: openEdits(text)}, func(error) {})
			}
			f()
		})
	}
	Register(mux, s)
	return poster{t, &Client{Servers: []string{serve(t, mux.ServeHTTP)}, Token: "secret"}, s.Replica}, func(text string) { texts <- text }
}

// F2017: the zone from which it is made is not published yet.
func TestADifferenceFromAWaitingZoneMustRaiseTheSerial(t *testing.T) {
	p, ahead := newPosterBehind(t)
	const waiting, difference = "add a.test. 60 TXT x", "replace test. 60 SOA a. b. 1 2 2 2 2"
	key := ZoneKey + testzone.Edit(p.zone(), waiting).Root().String()
	ahead(waiting)
	p.post(422, "", key, difference)
	p.post(422, "", key, difference)
	p.post(200, "?serial=keep", key, difference)
}

// F2018
func TestARemovalFindsNothingThatTheChangeBeforeItHasReplaced(t *testing.T) {
	p, ahead := newPosterBehind(t)
	p.post(200, "", "first", "add a.test. 60 NS old.")
	ahead("replace a.test. 60 NS new.")
	if receipt := testnet.Must(p.Submit(t.Context(), "down", openEdits("remove a.test. NS old."))); len(receipt.Unmatched) != 1 {
		t.Errorf("the receipt is %+v", receipt)
	}
}

// F2019: changes come all the time, so the statement that hands over has some.
func TestChangesInAHandoverGetTheirReceipts(t *testing.T) {
	t.Parallel()
	s, keys := newServer(t, slog.DiscardHandler, func() (string, error) { return "secret", nil })
	mux := http.NewServeMux()
	Register(mux, s)
	p := poster{t, &Client{Servers: []string{serve(t, mux.ServeHTTP)}, Token: "secret"}, s.Replica}
	p.post(200, "", "ttl", "add a.test. 60 NS x.")

	const add, remove = "add a.test. NS y.", "remove a.test. NS y."
	found := make(chan int, 1)
	var send func(round int)
	send = func(round int) {
		s.Replica.Submit(snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint("add", round)), Edits: openEdits(add)}, func(error) {})
		id := snapshot.ChangeID(fmt.Sprint("remove", round))
		s.Replica.Submit(snapshot.Change{ID: id, Edits: openEdits(remove)}, func(error) {
			if number, _ := s.Replica.Receipt(id); number != 0 && testnet.Must(s.Replica.Ledger().Parsed(number)).Handover != nil && len(found) == 0 {
				found <- round
			} else if s.Replica.Ledger().Head().Roster.Generation == 1 {
				send(round + 1)
			}
		})
	}
	_ = s.Do(t.Context(), func() { send(0) })
	next := testnet.Must(keys.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, keys.Authority.Verifier(), 1, keys.Roster.Listings())))
	if err := s.await(t.Context(), func(done func(error)) { s.Replica.ProposeRoster(next, done) }); err != nil {
		t.Fatal(err)
	}
	if err := p.Approve(t.Context(), "w0", keys.Keys[0].Sign(cosign.ApprovalMessage(keys.Roster.ID(), next.ID()))); err != nil {
		t.Fatal(err)
	}
	round := <-found
	r := httptest.NewRequest("POST", "/changes?serial=keep", strings.NewReader(add))
	r.Header.Set("Authorization", "Bearer secret")
	r.Header.Set(keyHeader, fmt.Sprint("add", round))
	answer := httptest.NewRecorder()
	if mux.ServeHTTP(answer, r); answer.Code != http.StatusOK {
		t.Errorf("a repeat gets %d %s", answer.Code, answer.Body)
	}
	if receipt := testnet.Must(p.Submit(t.Context(), fmt.Sprint("remove", round), openEdits(remove))); receipt.Unmatched != nil {
		t.Errorf("the receipt is %+v", receipt)
	}
}

// F2023: the replica has a change under the key that is not published, and cannot catch up.
func TestAReplicaDeniesNoSumBeforeItHasCaughtUp(t *testing.T) {
	s, _ := newServer(t, slog.DiscardHandler, func() (string, error) { return "secret", nil })
	_ = s.Do(t.Context(), func() {
		s.Replica.Submit(snapshot.Change{ID: snapshot.ChangeID("k"), Edits: openEdits("add a.test. TXT x")}, func(error) {})
		for range 3 {
			s.Replica.Wake()
		}
		if number, known := s.Replica.Receipt(snapshot.ChangeID("k")); !known || number != 0 {
			t.Error("the change does not wait")
		}
		s.Do = func(_ context.Context, f func()) error { f(); return nil }
		cutOff := &outlook{catchUp: func() error { return authority.ErrUnavailable }}
		if _, err := s.lookUp(t.Context(), testnet.Must(mainToken.asks("k", strings.Repeat("1", 32))), false, cutOff); statusOf(err) != http.StatusServiceUnavailable {
			t.Errorf("it says %v", err)
		}
	})
}

// F2093
func TestAConflictCostsNoMoreThanItsOwnSize(t *testing.T) {
	c, _ := newAPI(t)
	c.OpenSerial = true
	testnet.Must(c.Submit(t.Context(), "k", openEdits(strings.Repeat("remove x.test.\n", 100_000))))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	const copies = 200
	for range copies {
		if _, err := c.Submit(t.Context(), "k", openEdits("remove y.test.")); status(err) != http.StatusConflict {
			t.Fatal(err)
		}
	}
	if runtime.ReadMemStats(&after); (after.TotalAlloc-before.TotalAlloc)/copies > 4<<20 {
		t.Errorf("each has taken %d bytes", (after.TotalAlloc-before.TotalAlloc)/copies)
	}
}

func TestARefusalBindsAForcedCopyOnceTheZoneIsSigned(t *testing.T) {
	p := newPoster(t)
	p.post(200, "", "zone", "add a.test. 60 CNAME b.example.")
	p.post(422, "?force=1", "k", "replace a.test. 60 TXT refused")
	p.post(200, "?force=1", "seal", "remove a.test.\nadd test. 60 ZONEMD 2 1 1 "+strings.Repeat("ab", 48))
	p.post(422, "?force=1", "k", "replace a.test. 60 TXT refused")
}
