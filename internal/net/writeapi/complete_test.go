package writeapi

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// A poster sends changes as a program does that has only the specification.
type poster struct {
	*testing.T
	*Client
	replica *authority.Replica
}

func newPoster(t *testing.T) poster {
	t.Parallel()
	s, _ := newServer(t, slog.DiscardHandler, func() (string, error) { return "secret", nil })
	mux := http.NewServeMux()
	Register(mux, s)
	return poster{t, &Client{Servers: []string{serve(t, mux.ServeHTTP)}, Token: "secret"}, s.Replica}
}

// post repeats a change until the answer is final, and returns the number in its receipt.
func (p poster) post(want int, query, key, text string) uint64 {
	p.Helper()
	for {
		request := testnet.Must(http.NewRequest("POST", p.Servers[0]+"/changes"+query, strings.NewReader(text)))
		request.Header.Set("Authorization", "Bearer secret")
		request.Header.Set(keyHeader, key)
		response := testnet.Must(http.DefaultClient.Do(request))
		answer := testnet.Must(io.ReadAll(response.Body))
		if response.Body.Close(); response.StatusCode == http.StatusServiceUnavailable {
			continue
		}
		var receipt Receipt
		if response.StatusCode != want || want == http.StatusOK && json.Unmarshal(answer, &receipt) != nil {
			p.Errorf("%.80q: got %s %s, want %d", text, response.Status, answer, want)
		}
		return receipt.Number
	}
}

func (p poster) zone() *snapshot.Snapshot { return p.replica.Ledger().Head().Snapshot }

func (p poster) wantSerial(want uint32) {
	p.Helper()
	if apex := zone.FindApex(p.zone()); zone.SOA(apex, p.zone().Lookup(apex)).Serial != want {
		p.Errorf("the serial is not %d: %v", want, p.zone().Lookup(apex))
	}
}

func (p poster) wantTTLs(want string) {
	p.Helper()
	var ttls []uint32
	for _, r := range p.zone().Lookup("\x01a\x04test\x00") {
		ttls = append(ttls, r.TTL)
	}
	if fmt.Sprint(ttls) != want {
		p.Errorf("a.test. has the TTLs %v, want %s", ttls, want)
	}
}

func TestEveryChangeAdvancesTheSerialOnce(t *testing.T) {
	p := newPoster(t)
	for _, c := range []struct {
		query, text string
		status      int
		serial      uint32
	}{
		{"", "add a.test. TXT x", 200, 2},
		{"", "add b.test. TXT x\nadvance test.", 200, 3},
		{"", "add c.test. TXT x\nadvance .", 200, 4},
		{"?force=1", "remove a.test.", 200, 5},
		{"?serial=keep", "remove b.test.", 200, 5},
		{"", "replace test. 60 SOA a. b. 5 2 2 2 2", 422, 5},
		{"", "replace test. 60 SOA a. b. 4 2 2 2 2", 422, 5},
		{"", "replace test. 60 SOA a. b. 9 2 2 2 2", 200, 9},
	} {
		key := strings.ReplaceAll(c.text, "\n", " ")
		if first, again := p.post(c.status, c.query, key, c.text), p.post(c.status, c.query, key, c.text); first != again {
			t.Errorf("%q has receipts for %d and %d", c.text, first, again)
		}
		p.wantSerial(c.serial)
	}
}

func TestInASignedZoneAChangeWithoutASerialIsRefused(t *testing.T) {
	p := newPoster(t)
	before := p.post(200, "", "before", "add a.test. NS x.")
	// Without ZONEMD, no signature covers the NS records of a delegation.
	signed := testzone.SignWithoutDigest(testzone.Edit(p.zone(), "advance test."), 2*testzone.Expiry, []byte{1}, 1)
	testnet.Must(p.Submit(t.Context(), "sign", snapshot.Diff(p.zone(), signed)))

	p.post(422, "", "1", "replace a.test. NS y.")
	p.post(200, "?serial=keep", "2", "replace a.test. NS y.")
	p.post(200, "?force=1", "3", "replace a.test. NS z.")
	if p.wantSerial(3); p.post(200, "?force=1", "before", "add a.test. NS x.") != before {
		t.Error("a repeat has another receipt now that the zone is signed")
	}
}

func TestAnAddWithoutATTLTakesTheRRsets(t *testing.T) {
	p := newPoster(t)
	p.post(200, "", "1", "add a.test. 172800 NS x.\nadd a.test. TXT x")
	first := p.post(200, "", "open", "add a.test. NS y.")
	p.wantTTLs("[172800 172800 3600]")
	p.post(422, "", "2", "add a.test. 3600 NS z.")
	p.post(422, "?force=1", "3", "add a.test. IN 60 NS z.")

	p.post(200, "", "4", "replace a.test. 60 NS x.\nreplace a.test. NS w.")
	if p.post(200, "", "open", "add a.test. NS y.") != first {
		t.Error("a repeat has another receipt now that the RRset has another TTL")
	}
	p.post(409, "", "open", "add a.test. NS z.")
	p.post(409, "", "open", "add a.test. 60 NS y.")
	p.wantTTLs("[60 60 3600]")

	// However these are ordered in one statement, each add follows the changes before it.
	var all sync.WaitGroup
	for i := range 10 {
		all.Go(func() { p.post(200, "", fmt.Sprint("set", i), fmt.Sprintf("replace a.test. %d NS x.", 100+i)) })
		all.Go(func() { p.post(200, "", fmt.Sprint("add", i), fmt.Sprintf("add a.test. NS n%d.", i)) })
	}
	all.Wait()

	// A large change is stored before the gate sees it, so it must give the TTL.
	bulk := "\nadd b.test. TXT" + strings.Repeat(" "+strings.Repeat("x", 250), 80)
	p.post(422, "", "large", "add a.test. NS large."+bulk)
	p.post(200, "", "one", "replace a.test. 60 NS x.")
	p.post(422, "", "same", "add a.test. NS x."+bulk) // F1251: this gave the record the default TTL
	p.post(200, "", "new", "add a.test. MX 0 ."+bulk)
	p.wantTTLs("[60 3600 3600]")
}

// F1162
func TestADifferenceMustRaiseTheSerialToo(t *testing.T) {
	p := newPoster(t)
	p.post(200, "", "first", "add a.test. TXT x")
	key := func() string { return ZoneKey + p.zone().Root().String() }
	p.post(422, "", key(), "replace test. 60 SOA a. b. 2 2 2 2 2\nremove a.test.")
	p.post(200, "", key(), "replace test. 60 SOA a. b. 2 2 2 2 2\nadvance test.")
	p.post(200, "?serial=keep", key(), "replace test. 60 SOA a. b. 3 3 3 3 3")
	last := key()
	const change = "replace test. 60 SOA a. b. 4 2 2 2 2"
	if receipt := p.post(200, "", last, change); p.post(200, "", last, change) != receipt {
		t.Error("a repeat has another receipt")
	}
}

// F1163: the removal is sent while the name still waits to be published.
func TestARemovalFindsWhatTheSameStatementAdds(t *testing.T) {
	p := newPoster(t)
	edits := func(text string) []snapshot.Edit { return testnet.Must(zone.ParseEdits(strings.NewReader(text))) }
	for i := 0; ; i++ {
		added := make(chan Receipt)
		go func() { added <- testnet.Must(p.Submit(t.Context(), fmt.Sprint("add", i), edits("add a.test. TXT x"))) }()
		for known := false; !known; {
			_, err := p.Read(t.Context(), fmt.Sprint("/changes/add", i))
			known = err == nil
		}
		removal := testnet.Must(p.Submit(t.Context(), fmt.Sprint("remove", i), edits("remove a.test.\nremove typo.test.")))
		addition := <-added
		if fmt.Sprint(removal.Unmatched) != "[remove typo.test.]" {
			t.Fatalf("%q are said to have found nothing", removal.Unmatched)
		} else if removal.Number == addition.Number {
			return
		}
	}
}
