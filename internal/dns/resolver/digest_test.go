package resolver

import (
	"crypto/sha512"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

// setAside is a DS record with a short digest, as the gate publishes it.
const setAside = `add new. TYPE65323 \# 6 00020d020102`

// A digested log gives each version a higher serial and a ZONEMD record.
type digested struct {
	*testlog.Log
	zone   *snapshot.Snapshot
	serial int
}

func (l *digested) publish(edits ...string) {
	l.serial++
	edits = append(edits, "advance .")
	l.zone = must(l.zone.Apply(testlog.Changes(edits...)))
	digest := zone.Digest(l.zone, zone.FindApex(l.zone), sha512.New384())
	l.Publish(append(edits, fmt.Sprintf("replace . ZONEMD %d 1 1 %x", l.serial, digest))...)
}

// digestedLog returns a log whose zone has a ZONEMD record, and a configuration that names a silent DNS server.
func digestedLog(t *testing.T) (*digested, Config) {
	l := &digested{newLog(), must(snapshot.Empty().Apply(testlog.Changes(firstSOA, "add a. TXT x"))), 1}
	l.publish("add revoked. TXT x")
	config := configFor(t, l.Log, l.Serve(t))
	config.Notify = []netip.AddrPort{netip.MustParseAddrPort(testport.Free())}
	return l, config
}

// F2672: while the resolver is away, a record is set aside, and then a name is removed.
func TestAStartHoldsNothingBackForItsDigest(t *testing.T) {
	for name, c := range map[string]struct {
		mirror string
		every  time.Duration
		quiet  uint64
	}{"replaying": {}, "with its mirror": {mirror: t.TempDir()}, "polling": {every: time.Minute}, "jumping": {quiet: maxReplay + 10}} {
		t.Run(name, func(t *testing.T) {
			l, config := digestedLog(t)
			config.Mirror, config.Every = c.mirror, c.every
			r := run(t, config)
			r.reaches(2)
			r.stop()
			l.publish("add new. NS ns.example.", setAside)
			l.publish("remove revoked.")
			l.Grow(c.quiet)

			r = run(t, config)
			r.reaches(1)
			r.want(0, "4  a new new 4")
		})
	}
}
