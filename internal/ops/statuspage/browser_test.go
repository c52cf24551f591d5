package statuspage

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/testkit/browser"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

func TestInABrowser(t *testing.T) {
	prereq.Long(t)
	p := newPair()
	var down atomic.Bool
	b := browser.Open(t, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			panic(http.ErrAbortHandler)
		}
		p.standby.ServeHTTP(w, r)
	})))

	t.Log("all is well, seen at a standby")
	b.Sees("header", testnet.Origin, "Publishing")
	b.Sees("#source", "a standby, with the leader’s view")
	b.Sees("#margin", "+3")
	b.Sees("#legend", "14 signed", "3 answered after the threshold", "2 absent", "1 caught lying")
	b.Sees(".country h3", "Norway\n15/15,Japan\n2/5")
	b.Await(`[...document.querySelectorAll(".country:last-child a")].map(a => a.className)`, "late,late,absent,absent,lying")
	b.Await(`document.getElementById("evidence").checkVisibility()`, "false")
	b.Sees("#full", "17", "statement 3, in 2 countries", "1 country", "Norway")
	b.Sees("#shares li", "Norway\n81.1%\n100%,Japan\n18.9%\n70.0%")
	b.Sees("#least-counted", "all of them: 17", "w19 50.0%")
	p.change(func() { p.log.Publish() })
	b.Sees("#recent tr:first-child", "4\t204 ms\t14")

	t.Log("a witness, and then its relay")
	b.Do(chromedp.Click(".cells a.lying"))
	b.Sees("#detail", "w19", "Japan", "aught lying", "119 ms", "50.0%: 1 of 2 full certificates", "1 of the last 2 full certificates")
	b.Do(chromedp.Click("#detail dd a"))
	b.Sees("#detail", "for 3 witnesses", "2 of the last 2 full certificates")
	b.Search("#find-witness", "nobody")
	b.Sees("#detail", `no witness named "nobody"`)

	t.Log("names, whose records are text and not markup")
	b.Search("#find-name", "EXAMPLE")
	b.Sees("#detail", `example. 60 IN TXT "<img src=x>"`, "statement 4")
	b.Search("#find-name", "missing.")
	b.Sees("#detail", "no records")

	t.Log("a large batch from a hidden primary")
	p.primary.Store(&primary.Status{Serial: 7, BehindMS: 42_000})
	p.change(func() { p.batch = &authority.BatchProgress{Bytes: 120e6, Arrived: 0.25, Kept: 3, WaitedMS: 8000} })
	b.Sees("#primary", "42.0 s behind the hidden primary")
	b.Sees("#batch", "120.0 MB", "8.0 s", "25.0%", "3 have applied")
	b.Await(`document.getElementById("batch-bar").position`, "0.25")
	p.primary.Store(&primary.Status{Serial: 7})
	p.change(func() { p.batch = nil })
	b.Sees("#primary", "in step", "serial 7")
	b.Await(`document.getElementById("batch").checkVisibility()`, "false")

	t.Log("no margin")
	p.change(func() { copy(p.states, slices.Repeat([]tree.State{tree.Absent}, 3)) })
	b.Sees("#notice", "no margin")

	t.Log("a stall")
	p.change(func() { p.stalledMS = 9000; copy(p.states, slices.Repeat([]tree.State{tree.Absent}, 5)) })
	b.Sees("#notice", "Statement 5 has waited 9.0 s", "2 more")
	b.Sees("#margin", "−2")

	t.Log("a new roster")
	p.change(func() { p.stalledMS = 0; p.log.HandOver(testnet.Generation(2, 20, 14)) })
	b.Sees(".country h3", "Norway\n12/20")

	t.Log("evidence, which stays in view on a small screen")
	p.log.Evidence.Store(&cosign.Evidence{Kind: cosign.TwoStamps, Number: 5})
	b.Sees("#evidence", "has cheated", "two different statements as number 5")
	b.Await("document.title", "EVIDENCE")
	b.Do(chromedp.EmulateViewport(375, 600))
	b.Await(`(scrollTo(0, 9999), scrollY > 0 && document.elementFromPoint(180, 5).id)`, "evidence")
	b.Await("document.documentElement.scrollWidth <= innerWidth", "true")

	t.Log("the leader goes, then the standby, and the banner stays")
	p.change(func() { p.cut = true })
	b.Sees("#health", "No leader")
	b.Sees("#margin", "–")
	b.Await(`document.querySelectorAll(".cells .unknown").length`, "20")
	down.Store(true)
	b.Sees("#health", "No answer")
	b.Sees("#evidence", "has cheated")
	down.Store(false)
	p.change(func() { p.cut = false })
	b.Sees("#health", "Publishing")
}
