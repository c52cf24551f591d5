package resolver

import (
	"errors"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/testlog"
)

// docs/resolver.md, "On evidence": after status 3, nothing of that statement is served, and "your
// resolver keeps its copy" until a person has moved the data folder away. The unit is enabled, so a
// reboot starts it again. Unless the disk says that a hidden change was found, then once the log
// is over maxReplay statements further it fetches the whole snapshot, hidden change and all.
func TestBugARestartServesTheHiddenChangeThatStoppedIt(t *testing.T) {
	for name, head := range map[string]uint64{"control: soon after": 20, "ten minutes later": maxReplay + 20} {
		t.Run(name, func(t *testing.T) {
			l := newLog()
			config := configFor(t, l, l.Serve(t))
			r := run(t, config)
			r.reaches(1)

			before := *l.Ledger.Head()
			before.Snapshot = must(before.Snapshot.Apply(testlog.Changes("add hidden. NS ns.thief.")))
			l.Certify(must(before.Next(nil, testlog.Changes("advance ."), nil)))
			<-r.done
			if _, cheated := errors.AsType[*CheatError](r.stop()); !cheated {
				t.Fatalf("it ended with %v", r.stop())
			}

			l.Grow(head)
			r, err := tryToRunAfterCheating(t, config)
			if err != nil {
				return // refusing to start is right too
			}
			select {
			case <-r.done:
			case <-time.After(3 * time.Second):
				if zone := r.transfer(0); strings.Contains(zone, "hidden") {
					t.Errorf("it serves the zone %q, and /readyz says %q", zone, r.get("/readyz"))
				}
			}
		})
	}
}

func tryToRunAfterCheating(t *testing.T, config Config) (r *running, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = p.(error)
		}
	}()
	return run(t, config), nil
}
