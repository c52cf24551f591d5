package archivepage_test

import (
	"bytes"
	"encoding/xml"
	"flag"
	"fmt"
	"maps"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/node/archive"
	"halden.example/halden/internal/testkit/browser"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

var (
	pictures  = flag.String("pictures", "", "a `folder` for pictures of the page")
	witnesses = flag.Int("witnesses", 20, "in the rosters of the page's tests")
)

func must[T any](v T, err error) T { return testnet.Must(v, err) }

const markup = `<img src=/x onerror=alert(1)>`

// A site is an archive of a log in which bank.tld is hijacked in statement 5, after a handover, and given back in 7.
type site struct {
	first, second *testnet.Network
	honest        http.Handler
	lie           atomic.Pointer[func(path string, body []byte) []byte]
}

func newSite(t *testing.T) *site {
	s := &site{first: testnet.New(*witnesses, *witnesses*7/10)}
	s.second = s.first.Edited(2, func(_ int, w *cosign.Witness) { w.Country = "JP" })
	const signature = "replace bank.tld. RRSIG DS 13 2 3600 203001%02d000000 20200101000000 1 tld. AAAA"
	ds := "DS 12345 13 2 " + strings.Repeat("8f3a5c0d", 8)
	log := testlog.New(s.first)
	log.Publish("add tld. SOA ns.nic.tld. h.nic.tld. 1 1 1 1 1", "add bank.tld. NS ns1.host.example.", "add bank.tld. NS ns2.host.example.", "add bank.tld. "+ds,
		`add xn--bcher-kva.tld. TXT "`+markup+`" "a\"\255"`, "add xn--bcher-kva.tld. AAAA 2001:db8::1", "add big.tld. NS ns.old.example.")
	log.Publish(fmt.Sprintf(signature, 1))
	log.Publish(fmt.Sprintf(signature, 2), "advance tld.")
	log.HandOver(s.second)
	log.Publish("replace bank.tld. NS ns.thief.example.", "remove bank.tld. DS")
	log.PublishBatch(largeChange(), nil)
	log.Publish("remove bank.tld. NS ns.thief.example.", "add bank.tld. NS ns1.host.example.", "add bank.tld. NS ns2.host.example.", "add bank.tld. "+ds)
	for i := range 30 {
		log.Publish(fmt.Sprint("replace busy.tld. TXT version", i))
	}

	a, done := must(archive.Open(archive.Config{Roster: s.first.Roster, Servers: []string{log.Serve(t)}, Data: t.TempDir()})), make(chan error)
	go func() { a.Run(t.Context()); done <- a.Close() }()
	t.Cleanup(func() { must(0, <-done) })
	s.honest = a.Handler()
	// The log stands still, so /readyz may call it stale.
	for _, path := range []string{"/head", "/edited/1/37/tld"} {
		s.await(t, path)
	}
	for number := range 37 {
		s.await(t, fmt.Sprint("/certificate/", number+1))
	}
	return s
}

// largeChange has over 4 MiB.
func largeChange() []byte {
	var filler snapshot.Change
	for i := range 80 {
		name := must(snapshot.ParseName(fmt.Sprint("filler", i, ".tld")))
		filler.Edits = append(filler.Edits, snapshot.Edit{Op: snapshot.Add, Name: name, Records: []snapshot.Record{{Type: 65280, Data: make([]byte, 60000)}}})
	}
	return snapshot.AppendChange(testlog.Changes("replace big.tld. NS ns.new.example."), filler)
}

func (s *site) get(path string) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	s.honest.ServeHTTP(answer, httptest.NewRequest("GET", path, nil))
	return answer
}

func (s *site) await(t *testing.T, path string) {
	for deadline := time.Now().Add(2 * time.Minute); s.get(path).Code != http.StatusOK; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal(path, s.get(path).Body)
		}
	}
}

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer := s.get(r.URL.EscapedPath())
	body := answer.Body.Bytes()
	if lie := s.lie.Load(); lie != nil {
		body = (*lie)(r.URL.Path, body)
	}
	maps.Copy(w.Header(), answer.Header())
	w.Header().Del("Content-Length")
	w.Header().Set("Cache-Control", "no-store") // or a lie would outlast its test
	w.WriteHeader(answer.Code)
	w.Write(body)
}

func picture(b browser.Tab, name string) {
	if *pictures != "" {
		must(0, os.WriteFile(filepath.Join(*pictures, name+".png"), must(chromedp.Run(b.Ctx, chromedp.FullScreenshot(100))), 0o644))
	}
}

func TestAVisitInABrowser(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s := newSite(t)
	server := testlog.Serve(t, s)
	b := browser.Open(t, server)
	b.Sees("#view", "Statement 37, signed by")
	b.Sees("#roster", "Roster 2 of "+testnet.Origin, s.second.Roster.ID().String(), "Compare the id")
	since := func() int { return must(chromedp.Run(b.Ctx, chromedp.Evaluate[int]("Math.round(performance.now())"))) }
	t.Log("the first page is verified after", since(), "ms")
	picture(b, "start")

	t.Log("a hijack is shown as a difference")
	b.Search("#search-form", "https://Bank.tld/login")
	b.Sees(".timeline > li:nth-child(2)", "Statement 5, signed by")
	b.Sees(".timeline > li:nth-child(2) ins", "3600 NS ns.thief.example.")
	b.Sees(".timeline > li:nth-child(2) del", "ns1.host.example.", "ns2.host.example.", "3600 DS 12345 13 2 8F3A5C0D")
	b.Sees(".timeline > li:nth-child(3)", "2 statements changed nothing but signatures")
	b.Sees(".timeline > li:nth-child(4)", "Statement 1, signed by")
	t.Log("and a name's history after", since(), "ms")
	picture(b, "name")
	b.Do(chromedp.EmulateViewport(360, 740))
	b.Await("document.documentElement.scrollWidth <= 360", "true")
	picture(b, "phone")

	t.Log("its proof is one that halden takes")
	must(chromedp.Run(b.Ctx, chromedp.Evaluate[string](`(() => { const ready = document.createElement("i"); ready.id = "proof";
		Promise.all([import("/reader/log.js"), import("/reader/records.js")]).then(async ([log, records]) => {
			ready.textContent = log.proofOf(await new log.Log().lookup(records.parseName("bank.tld"))); document.body.append(ready) }); return "" })()`)))
	b.Await("document.querySelector('#proof')?.textContent", "end")
	saved := must(chromedp.Run(b.Ctx, chromedp.Evaluate[string]("document.querySelector('#proof').textContent")))
	if facts := must(must(proof.Parse([]byte(saved))).Open([]*cosign.Roster{s.second.Roster})); fmt.Sprint(facts[0].Names) != "[bank.tld.]" {
		t.Error(facts)
	}
	b.Do(chromedp.Navigate(server + "/name/" + url.PathEscape("Bücher.tld")))

	t.Log("records stay text")
	b.Sees("#view", "xn--bcher-kva.tld.", `3600 TXT "`+markup+`" "a\034\255"`, "3600 AAAA 2001:db8::1", "Statement 1, signed by")
	b.Await("document.querySelectorAll('#view img').length", "0")

	for name, want := range map[string]string{
		"www.bank.tld": "This name lies below bank.tld.", "free.tld": "proved to have no records", "bank.other": "not in the log's zone",
		"tld": "ns.nic.tld. h.nic.tld. 2 1 1 1 1",
	} {
		b.Search("#search-form", name)
		b.Sees("#view[aria-busy=false]", name+".", want, "Each row is proved")
	}
	b.Search("#search-form", "two names")
	b.Await("document.querySelector('#search').validationMessage", "is not a domain name")

	t.Log("long and large histories are fetched on request")
	b.Do(chromedp.Navigate(server + "/name/busy.tld"))
	b.Sees(".timeline", "any earlier TXT records", "5 more")
	b.Do(chromedp.Click(".timeline button"))
	b.Sees(".timeline del", `"version0"`, `"version4"`)
	b.Search("#search-form", "big.tld")
	b.Sees(".timeline button", "Fetch all 5 MB")
	picture(b, "large")
	b.Do(chromedp.Click(".timeline button"))
	b.Sees(".timeline del", "ns.old.example.")

	t.Log("the user gives a roster")
	b.Search("#roster-form", s.first.Roster.ID().String())
	b.Sees("#roster", "Verified handovers lead here from the roster that you gave", "Each witness has proved that it holds its key")
	b.Search("#roster-form", testnet.New(4, 3).Roster.ID().String())
	b.Sees(".alarm", "it has no roster with the id")
}

func TestABrowserBelievesNoLie(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s := newSite(t)
	server := testlog.Serve(t, s)
	b := browser.Open(t, server)
	body := func(path string) []byte { return s.get(path).Body.Bytes() }
	replace := func(old, next string) func([]byte) []byte {
		return func(data []byte) []byte { return bytes.ReplaceAll(data, []byte(old), []byte(next)) }
	}
	instead := func(path string) func([]byte) []byte { return func([]byte) []byte { return body(path) } }
	// recertified alters an excerpt's certificate, or its statement and then has the authority sign for it.
	recertified := func(n *testnet.Network, statement func([]byte) []byte, alter func(*cosign.Certificate)) func([]byte) []byte {
		return func(data []byte) []byte {
			x := must(cosign.ParseExcerpt(data))
			x.Entries[0].Statement = statement(x.Entries[0].Statement)
			log := x.Before.Append(cosign.LeafHash(x.Entries[0].Statement))
			c := n.Certify(cosign.Checkpoint{Origin: testnet.Origin, Number: log.Size(), Root: log.Root()}, time.Now().UnixMilli())
			alter(c)
			x.Certificate = c.Bytes()
			return x.Bytes()
		}
	}
	asItIs, redate := replace("", ""), func(c *cosign.Certificate) { c.Time -= 86_400_000 }
	tooFew := func(c *cosign.Certificate) { c.Aggregate = s.second.Sign(c.Message(), 0, s.second.Roster.Threshold-1) }
	handover := must(cosign.ParseStatement(body("/statement/4")))
	approved := string(handover.Bytes())
	handover.Handover.Approvals = s.first.Sign([]byte("something else"), 0, s.first.Roster.Threshold)

	for _, c := range []struct {
		path string
		lie  func([]byte) []byte
		want string
	}{
		{"/lookup/bank.tld", replace("host", "evil"), "the records are not those that were signed"},
		{"/lookup/bank.tld", instead("/lookup/filler1.tld"), "hides the name"},
		{"/lookup/bank.tld", replace("changes ", "chanGes "), "not the one that was signed"},
		{"/lookup/bank.tld", recertified(s.second, asItIs, redate), "the witnesses' signature is false"},
		{"/lookup/bank.tld", recertified(s.second, asItIs, tooFew), "witnesses have signed, and it takes"},
		{"/lookup/bank.tld", recertified(s.second, asItIs, func(c *cosign.Certificate) { c.Signature[40]++ }), "the authority's signature is false"},
		{"/roster/2", replace("w1 JP", "w1 NO"), "another roster than was asked for"},
		{"/reader/keys/2", negateFirst, "a key that is not the roster's"},
		{"/reader/keys/2", func(ys []byte) []byte { ys[95]++; return ys }, "a key that is not the roster's"},
		{"/handover/2", recertified(s.first, replace(approved, string(handover.Bytes())), func(*cosign.Certificate) {}), "the witnesses' signature is false"},
		{"/entry/5", replace("thief", "thine"), "the changes of statement 5 are not"},
		{"/entry/5", instead("/entry/7"), "another statement for 5"},
		{"/entry/5", recertified(s.second, replace("\nroster", "\nlimit 536870912\nroster"), func(*cosign.Certificate) {}), "statement 5 is not in the log"},
		{"/entry/5", recertified(s.second, asItIs, redate), "the witnesses' signature is false"},
		{"/edited/1/37/bank.tld", replace("7\n", ""), "it has left out an edit"},
	} {
		s.lie.Store(nil)
		b.Do(chromedp.Navigate(server + "/name/bank.tld"))
		b.Sees("#view[aria-busy=false]", "ns.thief.example.")
		s.lie.Store(new(func(path string, body []byte) []byte {
			if path == c.path {
				return c.lie(body)
			}
			return body
		}))
		b.Search("#roster-form", s.first.Roster.ID().String())
		b.Sees(".alarm", c.want)
		b.Await("document.querySelectorAll('#view .verified, #view .records').length", "0")
	}
	picture(b, "lie")
}

// negateFirst gives the other y that lies on the curve.
func negateFirst(ys []byte) []byte {
	prime, _ := new(big.Int).SetString("1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab", 16)
	for _, part := range [][]byte{ys[:48], ys[48:96]} {
		new(big.Int).Sub(prime, new(big.Int).SetBytes(part)).FillBytes(part)
	}
	return ys
}

// The second witness has the first one's proof. All else is in order.
func TestABrowserRefusesARosterWithAFalseProofOfPossession(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s := newSite(t)
	listings := s.second.Roster.Listings()
	listings[1].Proof = listings[0].Proof
	r := s.second.Roster
	file := cosign.FormatRoster(r.Origin, r.Generation, r.Authority, r.Threshold, listings)
	rogue := *s.second
	rogue.Roster = must(cosign.PeekRoster(file))
	s.lie.Store(new(func(path string, body []byte) []byte {
		switch path {
		case "/roster/2":
			return file
		case "/reader/rosters":
			return bytes.ReplaceAll(body, []byte(r.ID().String()), []byte(rogue.Roster.ID().String()))
		case "/lookup/":
			x := must(cosign.ParseExcerpt(body))
			x.Entries[0].Statement = bytes.ReplaceAll(x.Entries[0].Statement, []byte(r.ID().String()), []byte(rogue.Roster.ID().String()))
			log := x.Before.Append(cosign.LeafHash(x.Entries[0].Statement))
			x.Certificate = rogue.Certify(cosign.Checkpoint{Origin: r.Origin, Number: log.Size(), Root: log.Root()}, 1).Bytes()
			return x.Bytes()
		}
		return body
	}))
	browser.Open(t, testlog.Serve(t, s)).Sees(".alarm", "witness 2 of the roster does not hold its key")
}

// F5516: a roster with a rogue key could hand the log over to any other.
func TestABrowserChecksTheKeysOfTheRosterThatItBeganWith(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s := newSite(t)
	r := s.first.Roster
	listings := r.Listings()
	listings[1].Proof = listings[0].Proof
	file := cosign.FormatRoster(r.Origin, r.Generation, r.Authority, r.Threshold, listings)
	rogue := *s.first
	rogue.Roster = must(cosign.PeekRoster(file))
	s.lie.Store(new(func(path string, body []byte) []byte {
		switch path {
		case "/roster/1":
			return file
		case "/reader/rosters":
			return bytes.ReplaceAll(body, []byte(r.ID().String()), []byte(rogue.Roster.ID().String()))
		case "/handover/2":
			x := must(cosign.ParseExcerpt(body))
			handover := must(cosign.ParseStatement(x.Entries[0].Statement))
			handover.Roster = rogue.Roster.ID()
			handover.Handover.Approvals = rogue.Sign(cosign.ApprovalMessage(rogue.Roster.ID(), s.second.Roster.ID()), 0, r.Threshold)
			x.Entries[0].Statement = handover.Bytes()
			log := x.Before.Append(cosign.LeafHash(x.Entries[0].Statement))
			x.Certificate = rogue.Certify(cosign.Checkpoint{Origin: r.Origin, Number: log.Size(), Root: log.Root()}, 1).Bytes()
			return x.Bytes()
		}
		return body
	}))
	b := browser.Open(t, testlog.Serve(t, s))
	b.Sees("#view", "Statement 37, signed by")
	b.Search("#roster-form", rogue.Roster.ID().String())
	b.Sees(".alarm", "witness 2 of the roster does not hold its key")
}

// F5516
func TestABrowserCallsNothingVerifiedBeforeItHasCheckedTheKeys(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s := newSite(t)
	s.lie.Store(new(func(path string, body []byte) []byte {
		if path == "/reader/possession.js" {
			return nil // so the check never ends
		}
		return body
	}))
	server := testlog.Serve(t, s)
	const tick = "getComputedStyle(document.querySelector('.verified'), '::before').content"
	b := browser.Open(t, server)
	b.Sees(".verified", "Statement 37, signed by", "Not verified yet")
	b.Await(tick, "none")

	s.lie.Store(nil)
	b.Do(chromedp.Navigate(server))
	b.Await(tick, "✓")
	b.Await("document.querySelector('.doubt').checkVisibility()", "false")
}

func TestAFeedHasTheChangesOfSubstanceAsText(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	for name, want := range map[string][]string{
		"bank.tld":   {"remove bank.tld. NS ns.thief.example.", "replace bank.tld. 3600 NS ns.thief.example.", "add bank.tld. 3600 NS ns1.host.example."},
		"bücher.tld": {markup},
		"big.tld":    {"4 MiB of changes", "ns.old.example."},
		"free.tld":   nil,
	} {
		var feed struct {
			Contents []string `xml:"entry>content"`
		}
		must(0, xml.Unmarshal(s.get("/feed/"+url.PathEscape(name)).Body.Bytes(), &feed))
		if len(feed.Contents) != len(want) {
			t.Fatalf("%s: %q", name, feed.Contents)
		}
		for i := range want {
			if !strings.Contains(feed.Contents[i], want[i]) {
				t.Errorf("%s: got %q, want %q", name, feed.Contents[i], want[i])
			}
		}
	}
}
