package resolver

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
)

func oldDiskCopy(t *testing.T, folder string) string {
	backup := filepath.Join(t.TempDir(), "backup")
	must(0, os.CopyFS(backup, os.DirFS(folder)))
	return backup
}

// A node that comes back with an old disk must catch up before it answers. The server
// here is honest and up to date, and 300 ms away.
func TestBugAResolverWithAnOldDiskAnswersBeforeItCatchesUp(t *testing.T) {
	l := newLog()
	honest := testlog.Handler(l.Config())
	config := configFor(t, l, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(300 * time.Millisecond)
		honest.ServeHTTP(w, r)
	})))
	l.Age = 50 * time.Minute
	r := run(t, config)
	r.reaches(l.Publish("add revoked. TXT x", "advance .").Number)
	r.stop()
	backup := oldDiskCopy(t, config.Data)

	l.Age = 0
	r = run(t, config)
	r.reaches(l.Publish("remove revoked.", "advance .").Number)
	r.want(0, "3 a 3")
	r.stop()

	config.Data = backup
	if got := run(t, config).transfer(0); strings.Contains(got, "revoked") {
		t.Errorf("it had served serial 3, and now hands a starting DNS server the zone of 50 minutes ago: %q", got)
	}
}

// Promise 7: "whatever the authority does with serials and whoever restarts". An old copy
// of the file "served" looks whole, but lacks the serials that were offered since.
func TestBugAResolverWithAnOldDiskSendsADifferenceFromTheWrongZone(t *testing.T) {
	for _, oldDisk := range []bool{false, true} { // the first is the control
		l := newLog()
		config := configFor(t, l, l.Serve(t))
		r := run(t, config)
		r.reaches(1)
		r.want(0, "1 a 1")
		r.stop()
		backup := oldDiskCopy(t, config.Data)

		r = run(t, config)
		r.reaches(l.Publish(soa(2), "add bad. TXT x").Number)
		r.want(1, "2 a bad 2") // which the DNS server holds from now on
		if r.stop(); oldDisk {
			config.Data = backup
		}
		l.Publish("remove bad.") // taken back, under the same serial
		l.Grow(maxReplay + 10)

		r = run(t, config)
		r.reaches(maxReplay + 10)
		r.reaches(l.Publish(soa(3), "add b. TXT x").Number)
		if got := r.transfer(2); got != "3 a b 3" {
			t.Errorf("old disk %v: the server is sent the difference %q, and so keeps bad. under serial 3, a zone that nobody cosigned; /readyz says %q",
				oldDisk, got, r.get("/readyz"))
		}
	}
}

// While it replays what the old disk lacks, each zone on the way is one that it has replaced before.
func TestNothingIsOfferedOnTheWayToTheHead(t *testing.T) {
	l := newLog()
	honest := testlog.Handler(l.Config())
	asked, release := make(chan struct{}, 100), make(chan struct{})
	config := configFor(t, l, l.Serve(t))
	r := run(t, config)
	r.reaches(1)
	r.stop()

	l.Publish("add revoked. TXT x", "advance .")
	l.Publish("remove revoked.", "advance .")
	config.Servers = []string{testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/entry/3" {
			asked <- struct{}{}
			<-release
		}
		honest.ServeHTTP(w, r)
	}))}
	r = run(t, config)
	<-asked
	r.want(0, notServing)
	close(release)
	r.reaches(3)
	r.want(0, "3 a 3")
}

func TestTheLastGoodZoneOutlastsACrashAndALongAbsence(t *testing.T) {
	l := newLog()
	config := configFor(t, l, l.Serve(t))
	r := run(t, config)
	r.reaches(1)
	r.reaches(l.Publish("add b. TXT x", "advance .").Number)
	file := filepath.Join(config.Data, snapshotFile)
	beforeCrash := must(os.ReadFile(file)) // of statement 1
	r.stop()
	must(0, os.WriteFile(file, beforeCrash, 0o600))

	l.Publish("add x. SOA a. b. 9 9 9 9 9", "advance .")
	l.Grow(maxReplay + 10)
	r = run(t, config)
	r.reaches(2)
	r.want(0, "2 a b 2")
	eventually(t, "the alarm", func() bool { return strings.Contains(r.get("/readyz"), string(broken)) })
	r.reaches(l.Publish("remove x.", "advance .").Number)
	r.want(0, "4 a b 4")
}

func TestBugABrokenHeadLeavesAnOldDisksZoneInService(t *testing.T) {
	if knownbug.Open(t, "F2673", "the removed name is back") {
		return
	}
	l := newLog()
	config := configFor(t, l, l.Serve(t))
	r := run(t, config)
	r.reaches(l.Publish("add revoked. TXT x", "advance .").Number)
	r.stop()
	backup := oldDiskCopy(t, config.Data)
	r = run(t, config)
	r.reaches(l.Publish("remove revoked.", "advance .").Number)
	r.stop()

	l.Publish("add x. SOA a. b. 9 9 9 9 9", "advance .")
	l.Grow(maxReplay + 10)
	config.Data = backup
	r = run(t, config)
	eventually(t, "the alarm", func() bool { return strings.Contains(r.get("/readyz"), string(broken)) })
	if got := r.transfer(0); strings.Contains(got, "revoked") {
		t.Errorf("the removed name is back: %q", got)
	}
}
