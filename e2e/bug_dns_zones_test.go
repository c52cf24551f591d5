package e2e

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// zonesBugWithin reports whether ok came true in time.
func zonesBugWithin(limit time.Duration, ok func() bool) bool {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if ok() {
			return true
		}
	}
	return false
}

// zonesBugKnot makes the replicas follow the shipped Knot, and returns two ways to give Knot a new zone.
func zonesBugKnot(t *testing.T, n *network, first string, settings ...string) (replicas []*process, reload, restart func(text string)) {
	dir, address := t.TempDir(), testport.Free()
	secret, listen := base64.StdEncoding.EncodeToString([]byte(rand.Text())), []string{testport.Free(), testport.Free(), testport.Free()}
	file := write(t, filepath.Join(dir, "root.zone"), first)
	config := write(t, filepath.Join(dir, "knot.conf"), adapt(t, "../deploy/knot/primary.conf",
		"192.0.2.53@53", at(address)+"\n    rundir: "+dir+"\n    udp-workers: 1\n    tcp-workers: 1\n    background-workers: 1",
		"SECRET", secret, "/var/lib/knot/root.zone", file,
		"192.0.2.1@5353", at(listen[0]), "192.0.2.2@5353", at(listen[1]), "192.0.2.3@5353", at(listen[2]),
	)+"database:\n    storage: "+dir+"\nlog:\n  - target: stderr\n    any: info\n")
	knot := start(t, "knotd", "-c", config)
	reload = func(text string) {
		write(t, file, text)
		if out, err := output("knotc", "-c", config, "-b", "zone-reload", "."); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	restart = func(text string) {
		knot.stop(syscall.SIGTERM)
		write(t, file, text)
		knot = start(t, "knotd", "-c", config)
		awaitText(t, "loaded, serial", knot.log)
	}
	return n.followPrimaryWith(strings.Join(settings, "\n"), address, listen, secret, secret, secret), reload, restart
}

// docs/zones.md: "The primary's next serial undoes any change that was made by hand."
// But "halden submit" takes that very serial, so the primary's version needs another.
func TestBugThePrimarysNextSerialIsSkippedAfterAChangeByHand(t *testing.T) {
	t.Parallel()
	need(t, "knotd", "knotc")
	n := startNetwork(t)
	replicas, reload, _ := zonesBugKnot(t, n, exampleWith(2, "first. TXT two"))
	awaitText(t, "two", func() string { return n.lookup("first.") })
	reload(exampleWith(3, "first. TXT three")) // the control
	awaitText(t, "three", func() string { return n.lookup("first.") })

	n.submit("--wait", "add hand. TXT made")
	reload(exampleWith(4, "first. TXT four"))
	// A replica asks every 30 s in any case.
	if !zonesBugWithin(40*time.Second, func() bool { return strings.Contains(n.lookup("first."), "four") }) {
		log := replicas[0].log()
		t.Errorf("40 s after the primary's serial 4, the published zone has:\n%s%s\nand a replica says: %s",
			n.lookup("first."), n.lookup("hand."), log[strings.LastIndexByte(log, '\n')+1:])
	}
}

// "With --zone, make the published zone equal to a zone file, and wait for that", and
// "changes take effect as if in the order of acknowledgement". A mistake is taken
// while the log waits for witnesses, and the operator then sends the good zone.
func TestBugAWholeZoneLeavesAnEarlierChangeInPlace(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	need(t)
	for _, outage := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("outage=", outage), func(t *testing.T) {
			n := startNetwork(t)
			n.submit("--wait", "add begun. TXT x")
			witnesses := func(signal syscall.Signal) {
				for _, node := range n.nodes[len(n.nodes)-2:] { // two of the four
					if outage {
						syscall.Kill(node.Pid, signal)
					}
				}
			}
			witnesses(syscall.SIGSTOP)
			defer witnesses(syscall.SIGCONT)
			// It advances the serial itself, since replicas may answer no lookup in an outage.
			if out, _ := n.trySubmit("--timeout", map[bool]string{true: "3s", false: "1m"}[outage], "replace fjord. NS ns.mistake.", "advance ."); !strings.Contains(out, "may or may not") && !strings.Contains(out, "published") {
				t.Fatal(out)
			}
			if !outage {
				time.Sleep(3 * time.Second)
			}
			defer time.AfterFunc(8*time.Second, func() { witnesses(syscall.SIGCONT) }).Stop()
			good := write(t, filepath.Join(t.TempDir(), "good.zone"), exampleWith(10, ""))
			said, err := n.trySubmit("--zone", good)
			if err != nil {
				t.Logf("to fail is honest: %s", said)
				return
			}
			time.Sleep(3 * time.Second)
			if difference, _ := n.trySubmit("--zone", good, "--dry-run"); !strings.HasPrefix(difference, "; names that differ: 0,") {
				t.Errorf("halden submit --zone said %q, but the published zone differs from the file:\n%s", said, difference)
			}
		})
	}
}

// docs/keys.md: "two zones that are sent at once never mix". That rests on both starting from
// the same snapshot, which any single change between their two readings undoes. Here the
// first sender is paused, or its request delayed, after it has worked out its difference.
func TestBugTwoWholeZonesMix(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	need(t)
	for _, between := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("between=", between), func(t *testing.T) {
			n, dir := startNetwork(t), t.TempDir()
			n.submit("--wait", "add begun. TXT x")
			older := write(t, filepath.Join(dir, "10.zone"), exampleWith(10, "seized. NS ns.old."))
			newer := write(t, filepath.Join(dir, "11.zone"), exampleWith(11, "new. NS ns.new."))

			held, release := make(chan struct{}, 100), make(chan struct{})
			replica := httputil.NewSingleHostReverseProxy(must(url.Parse(n.urls("authority")[0])))
			replica.ErrorLog = log.New(io.Discard, "", 0)
			slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPost {
					held <- struct{}{}
					<-release
				}
				replica.ServeHTTP(w, r)
			}))
			defer slow.Close()
			said := make(chan string)
			go func() {
				out, _ := output("halden", "submit", "--token-file", filepath.Join(n.dir, "token"), "--server", slow.URL, "--zone", older)
				said <- out
			}()
			<-held
			if between {
				n.submit("--wait", "add hand. TXT made")
			}
			second := n.submit("--zone", newer)
			close(release)
			first := <-said

			time.Sleep(2 * time.Second)
			if difference, _ := n.trySubmit("--zone", newer, "--dry-run"); !strings.HasPrefix(difference, "; names that differ: 0,") {
				t.Errorf("the senders were told %q and then %q. The cosigned zone is now neither; from the newer it differs by:\n%s", second, first, difference)
			}
		})
	}
}

// If the primary has held two zones under one serial, an IXFR is no difference from a replica's
// copy. Every later version would be cosigned with the error, as a zone that the primary never had.
// A comparison with the whole zone, once a minute, must mend that and say so.
func TestBugAPrimaryThatReusedASerialIsNeverMatchedAgain(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "knotc")
	t.Parallel()
	for _, reused := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("reused=", reused), func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t)
			_, reload, restart := zonesBugKnot(t, n, exampleWith(2, "revoked. NS ns.old."), "believe_ixfr = true")
			awaitText(t, "ns.old.", func() string { return n.lookup("revoked.") })
			time.Sleep(3 * time.Second) // for all three to have their copies
			restart(exampleWith(map[bool]int{true: 2, false: 3}[reused], ""))
			for serial := 4; serial <= 5; serial++ {
				time.Sleep(3 * time.Second)
				reload(exampleWith(serial, fmt.Sprint("version. TXT v", serial)))
				awaitText(t, fmt.Sprint("v", serial), func() string { return n.lookup("version.") })
			}
			if reused {
				awaitText(t, "proved absent", func() string { return n.lookup("revoked.") })
				for i := range 3 {
					awaitText(t, "\nhalden_authority_primary_false_transfers_total 1\n", n.metrics(i))
				}
				reload(exampleWith(6, "version. TXT v6"))
				awaitText(t, "v6", func() string { return n.lookup("version.") })
			}
			if published := n.lookup("revoked."); strings.Contains(published, "ns.old.") {
				t.Errorf("the primary's serials 4 and 5 lack revoked., and were cosigned with it:\n%s", published)
			}
		})
	}
}
