package resolver

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

// afterARemoval returns a log whose statement 3 removes a name, and a resolver that has served that, and now has a disk from before.
func afterARemoval(t *testing.T) (*testlog.Log, Config) {
	l := newLog()
	config := configFor(t, l, l.Serve(t))
	config.Mirror = t.TempDir()
	r := run(t, config)
	r.reaches(l.Publish("add revoked. TXT x", "advance .").Number)
	r.stop()
	backup := oldDiskCopy(t, config.Data)
	r = run(t, config)
	r.reaches(l.Publish("remove revoked.", "advance .").Number)
	r.stop()
	config.Data = backup
	return l, config
}

// breakZone publishes a second SOA record, and more statements than a resolver replays.
func breakZone(l *testlog.Log) {
	l.Grow(l.Publish("add x. SOA a. b. 9 9 9 9 9", "advance .").Number + maxReplay + 10)
}

// withoutHistory serves a log whose old statements are missing while lacks is set.
func withoutHistory(t *testing.T, l *testlog.Log) (servers []string, lacks *atomic.Bool) {
	honest, lacks := testlog.Handler(l.Config()), new(atomic.Bool)
	lacks.Store(true)
	return []string{testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if lacks.Load() && (strings.HasPrefix(r.URL.Path, "/entries/") || r.URL.Path == "/entry/2") {
			http.NotFound(w, r)
		} else {
			honest.ServeHTTP(w, r)
		}
	}))}, lacks
}

// F2673
func TestUnderABrokenHeadAnOldDiskComesToTheLastGoodZone(t *testing.T) {
	for _, every := range []time.Duration{0, time.Second} {
		l, config := afterARemoval(t)
		l.Publish("add y. SOA a. b. 9 9 9 9 9", "advance .")
		l.Publish("remove y.", "add b. TXT x", "advance .")
		l.Publish()
		breakZone(l)
		config.Every = every
		r := run(t, config)
		r.reaches(1)
		r.want(0, "5 a b 5")
		if r.refuses(); r.current.Load().Number != 6 {
			t.Errorf("the zone was last the newest in statement 6, not %d", r.current.Load().Number)
		}
		r.reaches(l.Publish("remove x.", "advance .").Number)
		r.want(0, "7 a b 7")
	}
}

// F2673
func TestUnderABrokenHeadAnOldDiskWaitsForTheHistoryOrTheRepair(t *testing.T) {
	for end, want := range map[string]string{"history": "3 a 3", "repair": "5 a 5"} {
		t.Run(end, func(t *testing.T) {
			l, config := afterARemoval(t)
			breakZone(l)
			var lacks *atomic.Bool
			config.Servers, lacks = withoutHistory(t, l)
			r := run(t, config)
			r.refuses()
			r.want(0, notServing)
			r.wantReady("NOT SERVING: " + broken)
			if end == "history" {
				lacks.Store(false)
			} else {
				l.Publish("remove x.", "advance .")
			}
			r.reaches(3)
			r.want(0, want)
		})
	}
}

func TestUnderABrokenHeadADiskThatTheMirrorNamesNeedsNoHistory(t *testing.T) {
	l := newLog()
	config := configFor(t, l, l.Serve(t))
	config.Mirror = t.TempDir()
	r := run(t, config)
	r.reaches(1)
	r.stop()
	breakZone(l)
	config.Servers, _ = withoutHistory(t, l)
	r = run(t, config)
	r.refuses()
	r.want(0, "1 a 1")
}

// F2820: the zone that has replaced the disk's cannot be recorded. Later the head breaks, and then the disk has room.
func TestAnOldDiskThatTakesNoWriteIsNotServed(t *testing.T) {
	l, config := afterARemoval(t)
	obstacle := filepath.Join(config.Data, servedFile+".new")
	must(0, os.MkdirAll(filepath.Join(obstacle, "in the way"), 0o700))
	r := run(t, config)
	for _, edits := range [][]string{nil, {"add x. SOA a. b. 9 9 9 9 9", "advance ."}} {
		head := l.Publish(edits...).Number
		eventually(t, "the head", func() bool { return r.client.Mark().Number == head })
		time.Sleep(300 * time.Millisecond)
		r.want(0, notServing)
	}
	must(0, os.RemoveAll(obstacle))
	r.reaches(1)
	r.want(0, "3 a 3")
}

// F2820
func TestOnceTheDiskHasRoomASoundHeadDoesNotWaitForOldStatements(t *testing.T) {
	l, config := afterARemoval(t)
	l.Grow(maxReplay + 10)
	config.Servers, _ = withoutHistory(t, l)
	obstacle := filepath.Join(config.Data, servedFile+".new")
	must(0, os.MkdirAll(filepath.Join(obstacle, "in the way"), 0o700))
	r := run(t, config)
	eventually(t, "the head", func() bool { return r.client.Mark().Number == maxReplay+10 })
	time.Sleep(time.Second)
	l.Publish("add b. TXT x", "advance .")
	must(0, os.RemoveAll(obstacle))
	r.reaches(l.Publish("add c. TXT x", "advance .").Number)
	r.want(0, "5 a b c 5")
}

// F2821: after a crash, the zone that was last offered has to come from the log.
func TestARepairIsTakenThoughTheLastGoodZoneCannotBeHad(t *testing.T) {
	l := newLog()
	config := configFor(t, l, l.Serve(t))
	r := run(t, config)
	r.stores()
	r.reaches(l.Publish("add b. TXT x", "advance .").Number)
	config.Data = r.crash()
	breakZone(l)
	config.Servers, _ = withoutHistory(t, l)
	r = run(t, config)
	r.refuses()
	r.reaches(l.Publish("remove x.", "advance .").Number)
	r.want(0, "4 a b 4")
}
