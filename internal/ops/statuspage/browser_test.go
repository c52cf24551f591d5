package statuspage

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// A browser is a tab of a real Chromium.
type browser struct {
	*testing.T
	ctx context.Context
}

// browse opens a page. It fails the test if that page throws, breaks its own
// security policy, or asks any other server for anything.
func browse(t *testing.T, url string) browser {
	program, err := exec.LookPath("chromium")
	if err != nil {
		prereq.Missing(t, "chromium is not installed: see .ci/packages")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program), chromedp.NoSandbox, chromedp.WSURLReadTimeout(2*time.Minute),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)

	var faults sync.Map
	t.Cleanup(func() {
		for fault := range faults.Range {
			t.Error(fault)
		}
	})
	b := browser{t, ctx}
	b.do(chromedp.EmulateViewport(1280, 800))
	err = chromedp.Listen(ctx, func(event any) {
		switch e := event.(type) {
		case *runtime.EventExceptionThrown:
			faults.Store(fmt.Sprint("the page threw ", e.ExceptionDetails.Exception), true)
		case *log.EventEntryAdded:
			if e.Entry.Source == "security" {
				faults.Store(e.Entry.Text, true)
			}
		case *network.EventRequestWillBeSent:
			if !strings.HasPrefix(e.Request.URL, url+"/") {
				faults.Store("the page asked for "+e.Request.URL, true)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	b.do(chromedp.Navigate(url))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

// await waits until the value of a script contains all that is wanted.
func (b browser) await(script string, wanted ...string) {
	b.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		have, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+script+")"))
		if !slices.ContainsFunc(wanted, func(want string) bool { return !strings.Contains(have, want) }) {
			return
		} else if time.Now().After(deadline) {
			b.Fatalf("%s is %q (%v); want %q", script, have, err, wanted)
		}
	}
}

// sees waits until the elements that match a selector are visible, and say all that.
func (b browser) sees(selector string, wanted ...string) {
	b.Helper()
	b.await(fmt.Sprintf("[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText)", selector), wanted...)
}

func (b browser) search(form, text string) {
	b.Helper()
	testnet.Must(chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector('%s input').value = ''", form))))
	b.do(chromedp.SendKeys(form+" input", text+"\r"))
}

func TestInABrowser(t *testing.T) {
	prereq.Long(t)
	p := newPair()
	var down atomic.Bool
	b := browse(t, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			panic(http.ErrAbortHandler)
		}
		p.standby.ServeHTTP(w, r)
	})))

	t.Log("all is well, seen at a standby")
	b.sees("header", testnet.Origin, "Publishing")
	b.sees("#source", "a standby, with the leader’s view")
	b.sees("#margin", "+3")
	b.sees("#legend", "14 signed", "3 answered after the threshold", "2 absent", "1 caught lying")
	b.sees(".country h3", "Norway\n15/15,Japan\n2/5")
	b.await(`[...document.querySelectorAll(".country:last-child a")].map(a => a.className)`, "late,late,absent,absent,lying")
	b.await(`document.getElementById("evidence").checkVisibility()`, "false")
	b.sees("#full", "17", "statement 3, in 2 countries", "1 country", "Norway")
	b.sees("#shares li", "Norway\n81.1%\n100%,Japan\n18.9%\n70.0%")
	b.sees("#least-counted", "all of them: 17", "w19 50.0%")
	p.change(func() { p.log.Publish() })
	b.sees("#recent tr:first-child", "4\t204 ms\t14")

	t.Log("a witness, and then its relay")
	b.do(chromedp.Click(".cells a.lying"))
	b.sees("#detail", "w19", "Japan", "aught lying", "119 ms", "50.0%: 1 of 2 full certificates", "1 of the last 2 full certificates")
	b.do(chromedp.Click("#detail dd a"))
	b.sees("#detail", "for 3 witnesses", "2 of the last 2 full certificates")
	b.search("#find-witness", "nobody")
	b.sees("#detail", `no witness named "nobody"`)

	t.Log("names, whose records are text and not markup")
	b.search("#find-name", "EXAMPLE")
	b.sees("#detail", `example. 60 IN TXT "<img src=x>"`, "statement 4")
	b.search("#find-name", "missing.")
	b.sees("#detail", "no records")

	t.Log("a large batch from a hidden primary")
	p.primary.Store(&primary.Status{Serial: 7, BehindMS: 42_000})
	p.change(func() { p.batch = &authority.BatchProgress{Bytes: 120e6, Arrived: 0.25, Kept: 3, WaitedMS: 8000} })
	b.sees("#primary", "42.0 s behind the hidden primary")
	b.sees("#batch", "120.0 MB", "8.0 s", "25.0%", "3 have applied")
	b.await(`document.getElementById("batch-bar").position`, "0.25")
	p.primary.Store(&primary.Status{Serial: 7})
	p.change(func() { p.batch = nil })
	b.sees("#primary", "in step", "serial 7")
	b.await(`document.getElementById("batch").checkVisibility()`, "false")

	t.Log("no margin")
	p.change(func() { copy(p.states, slices.Repeat([]tree.State{tree.Absent}, 3)) })
	b.sees("#notice", "no margin")

	t.Log("a stall")
	p.change(func() { p.stalledMS = 9000; copy(p.states, slices.Repeat([]tree.State{tree.Absent}, 5)) })
	b.sees("#notice", "Statement 5 has waited 9.0 s", "2 more")
	b.sees("#margin", "−2")

	t.Log("a new roster")
	p.change(func() { p.stalledMS = 0; p.log.HandOver(testnet.Generation(2, 20, 14)) })
	b.sees(".country h3", "Norway\n12/20")

	t.Log("evidence, which stays in view on a small screen")
	p.log.Evidence.Store(&cosign.Evidence{Kind: cosign.TwoStamps, Number: 5})
	b.sees("#evidence", "has cheated", "two different statements as number 5")
	b.await("document.title", "EVIDENCE")
	b.do(chromedp.EmulateViewport(375, 600))
	b.await(`(scrollTo(0, 9999), scrollY > 0 && document.elementFromPoint(180, 5).id)`, "evidence")
	b.await("document.documentElement.scrollWidth <= innerWidth", "true")

	t.Log("the leader goes, then the standby, and the banner stays")
	p.change(func() { p.cut = true })
	b.sees("#health", "No leader")
	b.sees("#margin", "–")
	b.await(`document.querySelectorAll(".cells .unknown").length`, "20")
	down.Store(true)
	b.sees("#health", "No answer")
	b.sees("#evidence", "has cheated")
	down.Store(false)
	p.change(func() { p.cut = false })
	b.sees("#health", "Publishing")
}
