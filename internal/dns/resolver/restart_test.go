package resolver

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
)

// crash stops a resolver, and returns a copy of its folder as it was while it ran.
func (r *running) crash() string {
	defer r.stop()
	for {
		// A file may be renamed meanwhile.
		if folder := r.t.TempDir(); os.CopyFS(folder, os.DirFS(r.config.Data)) == nil {
			return folder
		}
	}
}

// stores waits for the first snapshot to be on disk.
func (r *running) stores() {
	eventually(r.t, "the snapshot's file", func() bool { _, err := load(r.folder, noPages(), ""); return err == nil })
}

func (r *running) refuses() {
	r.t.Helper()
	eventually(r.t, "the alarm", func() bool { return r.broken.Load() != nil })
}

// The loss of the NS records shows only beside an earlier zone.
func TestAfterACrashTheHeadIsJudgedAgainstTheLastGoodZone(t *testing.T) {
	for name, history := range map[string]bool{"the one last offered": true, "the stored one, without history": false} {
		t.Run(name, func(t *testing.T) {
			l := newLog()
			if !history {
				l.Publish("add . NS a.")
			}
			honest := testlog.Handler(l.Config())
			config := configFor(t, l, l.Serve(t))
			r := run(t, config)
			r.stores()
			r.reaches(l.Publish("add . NS b.", "advance .").Number)
			config.Data = r.crash()

			l.Publish("remove . NS", "advance .")
			l.Grow(maxReplay + 10)
			config.Servers = []string{testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !history && strings.HasPrefix(r.URL.Path, "/entr") {
					http.NotFound(w, r)
				} else {
					honest.ServeHTTP(w, r)
				}
			}))}
			r = run(t, config)
			eventually(t, "a verdict", func() bool { return r.broken.Load() != nil || r.current.Load() != nil })
			if history {
				r.want(0, "2  a 2")
			} else {
				r.want(0, notServing)
			}
			r.wantReady(". has lost its NS records") // which only an earlier zone can show
		})
	}
}

func TestAfterACrashTheLastGoodZoneAgesFromWhenItWasLastTheNewest(t *testing.T) {
	l := testlog.New(newLog().Network)
	l.Age = 30 * time.Minute
	l.Publish(firstSOA)
	config := configFor(t, l, l.Serve(t))
	r := run(t, config)
	r.stores()
	l.Age = 0
	l.Publish()
	l.Publish("add x. SOA a. b. 9 9 9 9 9", "advance .")
	r.refuses()
	config.Data = r.crash()

	l.Grow(maxReplay + 10)
	config.MaxAge = 20 * time.Minute
	r = run(t, config)
	r.refuses()
	r.want(0, "1 1")
}

// The zone may break while the resolver is down.
func TestTheAgeOfAQuietZoneIsRecordedAsItGoes(t *testing.T) {
	l := newLog()
	config := configFor(t, l, l.Serve(t))
	r := must(Open(config))
	defer r.folder.Close()
	defer r.port.Close()
	f := newFollower(r)
	must(0, f.jump(t.Context(), true))
	l.Publish()
	f.notedAt = f.notedAt.Add(-config.MaxAge / 20)
	must(0, f.jump(t.Context(), true))
	if again := newFollower(r).good; again.Number != 2 || !again.time.Equal(f.good.time) {
		t.Errorf("it starts at statement %d, of %v", again.Number, again.time)
	}
}

// restartUnderAnUnmetPolicy returns what a resolver serves that starts when the head lacks the witness that its policy names.
func restartUnderAnUnmetPolicy(t *testing.T, meanwhile func(*testlog.Log)) *version {
	l := newLog()
	l.Close(0, 4)
	config := configFor(t, l, l.Serve(t))
	config.Policy = must(cosign.ParsePolicy([]byte("quorum w3\n")))
	r := run(t, config)
	r.reaches(1)
	r.stop()
	meanwhile(l)
	l.Publish()
	l.Close(0, 3)
	return startUnderAnUnmetPolicy(t, config)
}

func startUnderAnUnmetPolicy(t *testing.T, config Config) *version {
	opened := must(Open(config))
	defer opened.folder.Close()
	defer opened.port.Close()
	if err := newFollower(opened).jump(t.Context(), true); !errors.Is(err, cosign.ErrPolicy) {
		t.Fatal(err)
	}
	return opened.serving()
}

func TestItServesAfterAStartWhileThePolicyIsUnmet(t *testing.T) {
	if v := restartUnderAnUnmetPolicy(t, func(*testlog.Log) {}); v == nil || v.Number != 1 {
		t.Errorf("it serves %v", v)
	}
}

func TestAnOldDiskIsNotServedWhileThePolicyIsUnmet(t *testing.T) {
	if v := restartUnderAnUnmetPolicy(t, func(l *testlog.Log) { l.Publish("remove a.", "advance ."); l.Close(0, 4) }); v != nil && v.Number == 1 {
		t.Error("it serves a zone that the policy has seen replaced")
	}
}

// The certificate that met the policy is one that no server gives any more. They now answer just as they do in the
// next test, to the same folder. So whatever would let that one serve would undo a change here.
func TestAnOldDiskIsNotServedThoughNoCertificateShowsThatItIsOld(t *testing.T) {
	l := newLog()
	l.Close(0, 4)
	config := configFor(t, l, l.Serve(t))
	config.Policy = must(cosign.ParsePolicy([]byte("quorum w3\n")))
	r := run(t, config)
	r.reaches(1)
	r.stop()
	backup := oldDiskCopy(t, config.Data)
	l.Publish("remove a.", "advance .")
	l.Close(0, 4)
	r = run(t, config)
	r.reaches(2)
	r.stop()

	l.Full = full.NewStore()
	l.Close(0, 3)
	l.Publish()
	l.Close(0, 3)
	config.Data, config.Servers = backup, []string{l.Serve(t)}
	if v := startUnderAnUnmetPolicy(t, config); v != nil {
		t.Errorf("it had served statement 2, and now serves %d", v.Number)
	}
}

func TestBugNothingIsServedAfterAStartIfTheZoneChangedWhileThePolicyWasUnmet(t *testing.T) {
	if knownbug.Open(t, "F673", "the last zone that met the policy is not served") {
		return
	}
	if v := restartUnderAnUnmetPolicy(t, func(l *testlog.Log) { l.Publish("remove a.", "advance ."); l.Close(0, 3) }); v == nil {
		t.Error("the last zone that met the policy is not served")
	}
}
