package resolver

import (
	"fmt"
	"net/netip"
	"testing"

	"halden.example/halden/internal/testkit/testlog"
)

// renewed returns a resolver with a mirror, whose DNS server has taken serial 2 whole.
func renewed(t *testing.T) (*testlog.Log, Config, *running) {
	l := newLog()
	config := configFor(t, l, l.Serve(t))
	config.Mirror = t.TempDir()
	r := run(t, config)
	r.reaches(1)
	r.stores()
	r.reaches(l.Publish("add b. TXT x", "advance .").Number)
	r.want(1, "2 a b 2")
	eventually(t, "the end of the transfer", r.served.allRenewed)
	r.reaches(l.Publish().Number)
	return l, config, r
}

func TestAnIXFRStartsFromWhatAnEarlierProcessSent(t *testing.T) {
	for _, end := range []string{"stopped", "killed", "long away"} {
		t.Run(end, func(t *testing.T) {
			l, config, r := renewed(t)
			if end == "killed" {
				config.Data = r.crash()
			}
			r.stop()
			const serial = 3 + 2*maxBases
			l.Publish("add c. TXT x", "advance .")
			for range 2 * maxBases {
				l.Publish("advance .")
			}
			if end == "long away" {
				l.Grow(maxReplay + 50)
			}
			r = run(t, config)
			r.reaches(l.Ledger.Head().Number)
			r.want(2, fmt.Sprintf("%d 2 %[1]d c %[1]d", serial))
			r.stop()

			r = run(t, config)
			r.reaches(l.Publish("remove a.", "advance .").Number)
			r.want(serial, fmt.Sprintf("%d %d a %[1]d %[1]d", serial+1, serial))
		})
	}
}

func TestTheFirstTransferIsWholeUnlessTheMirrorVouchesForTheSerials(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *testlog.Log, *Config){
		"the mirror is lost":      func(t *testing.T, _ *testlog.Log, c *Config) { c.Mirror = t.TempDir() },
		"there is another server": func(_ *testing.T, _ *testlog.Log, c *Config) { c.Notify = []netip.AddrPort{c.Listen} },
		"the serial has meant another zone": func(t *testing.T, l *testlog.Log, c *Config) {
			r := run(t, *c)
			r.reaches(l.Publish("add bad. TXT x").Number)
			r.reaches(l.Publish("remove bad.").Number)
			r.stop()
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, config, r := renewed(t)
			r.stop()
			change(t, l, &config)
			r = run(t, config)
			r.reaches(l.Publish("advance .").Number)
			r.want(2, "3 a b 3")
		})
	}
}

// The old disk has the very zone that was last served. But it lacks serial 3, which the server holds.
func TestAMirrorDoesNotVouchForAnOldDisksSerials(t *testing.T) {
	l, config, r := renewed(t)
	r.stop()
	backup := oldDiskCopy(t, config.Data)
	r = run(t, config)
	r.reaches(l.Publish("add bad. TXT x", "advance .").Number)
	r.want(2, "3 2 3 bad 3")
	r.reaches(l.Publish("remove bad.", soa(2)).Number)
	r.stop()

	config.Data = backup
	l.Grow(maxReplay + 10)
	r = run(t, config)
	r.reaches(maxReplay + 10)
	r.reaches(l.Publish("advance .").Number)
	r.reaches(l.Publish("advance .").Number)
	r.want(3, "4 a b 4")
}

// Here the zone is the same and may be a base, and only the hash of the serials differs.
func TestAMirrorDoesNotVouchForAnotherFoldersSerials(t *testing.T) {
	l, config, r := renewed(t)
	r.stop()
	other := config
	other.Data = t.TempDir()
	r = run(t, other)
	r.reaches(l.Publish("add bad. TXT x", soa(4)).Number)
	r.want(2, "4 a b bad 4")
	eventually(t, "the end of the transfer", r.served.allRenewed)
	r.reaches(l.Publish("remove bad.", soa(2)).Number)
	r.stop()

	l.Grow(maxReplay + 10)
	r = run(t, config)
	r.reaches(maxReplay + 10)
	r.reaches(l.Publish(soa(4)).Number)
	r.reaches(l.Publish("advance .").Number)
	r.want(4, "5 a b 5")
}

func TestARestartAllowsNoDifferenceThatWasNotAllowedBefore(t *testing.T) {
	for _, before := range []string{"no server was renewed", "the serial was used twice"} {
		t.Run(before, func(t *testing.T) {
			l, config, r := renewed(t)
			if before == "no server was renewed" {
				r.stop()
				config.Mirror = t.TempDir()
				r = run(t, config)
				r.reaches(l.Ledger.Head().Number)
			} else {
				r.reaches(l.Publish("add bad. TXT x", soa(3)).Number)
			}
			r.reaches(l.Publish("remove bad.", soa(3)).Number)
			r.stop()
			r = run(t, config)
			r.reaches(l.Publish("advance .").Number)
			r.want(3, "4 a b 4")
		})
	}
}
