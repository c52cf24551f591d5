package resolver

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/testlog"
)

// damageMark puts a digit before the mark's number.
func damageMark(config Config) (file string) {
	file, origin := filepath.Join(config.Data, markFile), config.Roster.Origin+"\n"
	must(0, os.WriteFile(file, bytes.Replace(must(os.ReadFile(file)), []byte(origin), []byte(origin+"1"), 1), 0o600))
	return file
}

// F2512: the only server then replays the log as it was before the last change.
func TestADamagedMarkNeitherStopsAWholeCopyNorTurnsItBack(t *testing.T) {
	l := newLog()
	honest, old := testlog.Handler(l.Config()), map[string][]byte{}
	for _, path := range []string{"/head", "/snapshot/1/proven"} {
		old[path] = bodyOf(honest, path)
	}
	var replaying, followed atomic.Bool
	config := configFor(t, l, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !replaying.Load() {
			honest.ServeHTTP(w, r)
			return
		}
		followed.CompareAndSwap(false, strings.HasPrefix(r.URL.Path, "/entr") && strings.Contains(r.URL.Path, "/2"))
		w.Write(old[r.URL.Path])
	})))
	r := run(t, config)
	r.reaches(l.Publish("add b. TXT x", "advance .").Number)
	r.stop()
	damageMark(config)
	replaying.Store(true)
	r = run(t, config)
	eventually(t, "the old snapshot to be taken", followed.Load)
	r.want(0, notServing)
	replaying.Store(false)
	r.reaches(2)
}

// F2512
func TestALightResolverOutwaitsADamagedMark(t *testing.T) {
	log := newLog()
	log.Publish("add b. TXT cosigned")
	config := configFor(t, log, log.Serve(t))
	l := runLight(t, config)
	l.want(t, "b.", "cosigned")
	l.stop()
	file := damageMark(config)
	if _, err := OpenLight(config); err == nil || !strings.Contains(err.Error(), "start again after") {
		t.Fatal(err)
	}
	must(0, os.Chtimes(file, time.Time{}, time.Now().Add(-config.MaxAge-time.Minute)))
	runLight(t, config).want(t, "b.", "cosigned")
}
