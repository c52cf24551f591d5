// Package browser drives a real Chromium, for the tests of pages.
package browser

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// A Tab is one of a real Chromium.
type Tab struct {
	*testing.T
	Ctx context.Context
}

// Open opens a page. It fails the test if that page throws, breaks its own
// security policy, or asks any other server for anything.
func Open(t *testing.T, url string) Tab {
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
	b := Tab{t, ctx}
	b.Do(chromedp.EmulateViewport(1280, 800))
	err = chromedp.Listen(ctx, func(event any) {
		switch e := event.(type) {
		case *runtime.EventExceptionThrown:
			faults.Store(fmt.Sprint("the page threw ", e.ExceptionDetails.Exception), true)
		case *log.EventEntryAdded:
			if e.Entry.Source == "security" {
				faults.Store(e.Entry.Text, true)
			}
		case *network.EventRequestWillBeSent:
			if !strings.HasPrefix(strings.TrimPrefix(e.Request.URL, "blob:"), url+"/") {
				faults.Store("the page asked for "+e.Request.URL, true)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	b.Do(chromedp.Navigate(url))
	return b
}

// Do fails the test unless the steps succeed.
func (b Tab) Do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.Ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

// Await waits until the value of a script contains all that is wanted.
func (b Tab) Await(script string, wanted ...string) {
	b.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		have, err := chromedp.Run(b.Ctx, chromedp.Evaluate[string]("String("+script+")"))
		if !slices.ContainsFunc(wanted, func(want string) bool { return !strings.Contains(have, want) }) {
			return
		} else if time.Now().After(deadline) {
			b.Fatalf("%s is %q (%v); want %q", script, have, err, wanted)
		}
	}
}

// Sees waits until the elements that match a selector are visible, and say all that.
func (b Tab) Sees(selector string, wanted ...string) {
	b.Helper()
	b.Await(fmt.Sprintf("[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText)", selector), wanted...)
}

// Search types text into the field of a form, and sends that.
func (b Tab) Search(form, text string) {
	b.Helper()
	testnet.Must(chromedp.Run(b.Ctx, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector('%s input').value = ''", form))))
	b.Do(chromedp.SendKeys(form+" input", text+"\r"))
}
