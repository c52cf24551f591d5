package resolver

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
)

// files lists a folder's files with their contents.
func files(dir string) (all string) {
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		all += fmt.Sprintf("%s %x\n", path, data)
		return nil
	})
	return all
}

func storedMark(config Config) uint64 {
	return must(client.New(client.Config{Roster: config.Roster, Servers: config.Servers, Store: client.Folder(config.Data)})).Mark().Number
}

func TestTheMarkIsWrittenOnlyWhenItMustBe(t *testing.T) {
	l := newLog()
	config := configFor(t, l, l.Serve(t))
	config.MaxAge = DefaultMaxAge
	r := run(t, config)
	r.reaches(1)
	l.Publish()
	r.reaches(2) // so all that belongs to statement 1 is written
	before := files(config.Data)
	for n := uint64(3); n < 10; n++ {
		l.Publish()
		r.reaches(n)
	}
	if files(config.Data) != before {
		t.Error("it writes while the zone stays as it is")
	}
	l.Publish("advance .", "add b. TXT x")
	if r.reaches(10); storedMark(config) != 10 {
		t.Errorf("it offers statement 10, and a crash would leave the mark at %d", storedMark(config))
	}
	l.Publish()
	r.reaches(11)
	if r.stop(); storedMark(config) != 11 {
		t.Errorf("it stops with the mark at %d", storedMark(config))
	}
}

// A polled server has a log that changes only while it answers no request, and notes what is asked.
type polled struct {
	sync.Mutex
	log   *testlog.Log
	old   bool // it has no /since/
	asked []string
}

func (p *polled) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.Lock()
	defer p.Unlock()
	if p.asked = append(p.asked, r.URL.Path); p.old && strings.HasPrefix(r.URL.Path, "/since/") {
		http.NotFound(w, r)
		return
	}
	testlog.Handler(p.log.Config()).ServeHTTP(w, r)
}

// then changes the log, and returns what was asked since the last time, without repeats.
func (p *polled) then(change func(*testlog.Log)) string {
	p.Lock()
	defer p.Unlock()
	asked := strings.Join(slices.Compact(p.asked), " ")
	p.asked = nil
	change(p.log)
	return asked
}

func TestPolling(t *testing.T) {
	t.Parallel()
	p := &polled{log: newLog()}
	config := configFor(t, p.log, testlog.Serve(t, p))
	config.Every = time.Second
	r := run(t, config)
	r.reaches(1)

	p.then(func(l *testlog.Log) { l.Grow(31) })
	r.reaches(31)
	asked := p.then(func(l *testlog.Log) { l.Grow(40); l.Publish("advance .", "add b. TXT x"); l.Grow(61) })
	if strings.Contains(asked, "/entr") || strings.Contains(asked, "/consistency") || !strings.Contains(asked, "/since/1") {
		t.Errorf("for 30 empty statements it asks for %s", asked)
	}
	r.reaches(61)
	r.want(0, "2 a b 2")
	asked = p.then(func(l *testlog.Log) { p.old = true; l.Publish("advance .", "remove a.") })
	if !strings.Contains(asked, "/entries/32/61") || strings.Contains(asked, "/snapshot") || strings.Contains(asked, "/entry/") {
		t.Errorf("for one change it asks for %s", asked)
	}
	r.reaches(62)
	r.want(0, "3 b 3")

	p.then(func(*testlog.Log) {
		p.old, p.log = false, newLog()
		p.log.Grow(90)
	})
	<-r.done
	if _, ok := errors.AsType[*CheatError](r.stop()); !ok {
		t.Errorf("after a fork: %v", r.stop())
	}
}

func TestAPollThatIsDueLeavesTheZoneFresh(t *testing.T) {
	l := newLog()
	l.Age = 10 * time.Minute
	l.Publish()
	config := configFor(t, l, l.Serve(t))
	config.Every = 16 * time.Minute
	if _, err := Open(config); err == nil {
		t.Error("it polls only three times in the maximum age")
	}
	config.Every = 15 * time.Minute
	r := run(t, config)
	if r.reaches(2); r.trouble(r.current.Load()) != none {
		t.Error(r.trouble(r.current.Load()))
	}
}

func TestAPollThatFailsCostsNoSnapshot(t *testing.T) {
	t.Parallel()
	l, g := newLog(), new(gate)
	config, failed := configFor(t, l, g.serve(t, l)), make(chan struct{})
	config.Every = time.Second
	config.Log = slog.New(slog.NewTextHandler(onText{"cannot follow", sync.OnceFunc(func() { close(failed) })}, nil))
	r := run(t, config)
	r.reaches(1)
	g.closed.Store(true)
	<-failed
	l.Publish("advance .", "add b. TXT x")
	g.closed.Store(false)
	if r.reaches(2); g.wasAsked("/snapshot/2") {
		t.Error("it has fetched the whole zone")
	}
}

// onText is a log that calls then for each line that has text.
type onText struct {
	text string
	then func()
}

func (o onText) Write(line []byte) (int, error) {
	if strings.Contains(string(line), o.text) {
		o.then()
	}
	return len(line), nil
}
