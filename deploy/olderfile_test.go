package deploy

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/prereq"
)

// asInRelease7 edits Unbound's file into one with which it checks a ZONEMD record itself.
var asInRelease7 = []string{"zonemd-check: no", "zonemd-check: yes", `local-zone: "no-zonemd-check._halden." static`, ""}

// A digested zone is one that Knot signs, and gives a ZONEMD record.
type digested struct{ *rollover }

func newDigested(t *testing.T) digested {
	need(t, "knotd", "knotc", "unbound", "dig")
	dir := t.TempDir()
	settings := knotSigning(dir, "nsec3: off")
	settings[len(settings)-1] = "zonemd-generate: zonemd-sha384, " + settings[len(settings)-1]
	r := newRollover(t, startUnsigned(t, dir).startPrimary("Knot", rolloverZone(2), settings...))
	awaitText(t, "ZONEMD", r.sidecar.axfr)
	return digested{r}
}

func (d digested) startUnbound(edits ...string) *process {
	key := regexp.MustCompile(`(?m)^.*\sDNSKEY\s+257 3 13 (.*)$`).FindStringSubmatch(d.sidecar.axfr())
	return startUnbound(d.t, d.validator, d.sidecar.address, fmt.Sprintf("trust-anchor: %q\nval-bogus-ttl: 1\ncache-max-ttl: 1", ". DNSKEY 257 3 13 "+key[1]), edits...)
}

// addShortDigest returns once the resolver offers that version, or holds it back.
func (d digested) addShortDigest() {
	write(d.t, d.file, rolloverZone(100)+"new. NS ns.\nnew. DS \\# 6 00020d020102\nmark. TXT here\n")
	must(0, os.Chtimes(d.file, time.Time{}, time.Unix(100, 0)))
	must(output("knotc", "-c", d.cmd.Args[2], "zone-reload"))
	awaitText(d.t, "true", func() string {
		return fmt.Sprint(strings.Contains(d.sidecar.axfr(), "TYPE65323") || strings.Contains(d.sidecar.log(), "Unbound would drop"))
	})
}

// F2521
func TestAnUnboundThatChecksZONEMDKeepsItsZone(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	d := newDigested(t)
	unbound := d.startUnbound(asInRelease7...)
	awaitText(t, "NOERROR", func() string { return dig(d.validator, "d1.", "DS") })
	d.addShortDigest()
	time.Sleep(2 * time.Second) // for any transfer
	if got := dig(d.validator, "d3.", "DS"); !strings.Contains(got, "NOERROR") {
		t.Fatal("the zone is dropped: ", got)
	}
	unbound.stop(syscall.SIGTERM)
	d.startUnbound()
	awaitText(t, "here", func() string { return dig(d.validator, "mark.", "TXT") })
}

func TestBugAnUnboundThatChecksZONEMDAndWasDownGetsNoZone(t *testing.T) {
	if knownbug.Open(t, "F2521", "the zone is dropped") {
		return
	}
	d := newDigested(t)
	d.addShortDigest()
	unbound := d.startUnbound(asInRelease7...)
	dropped := func() bool { return strings.Contains(unbound.log(), "ZONEMD verification failed") }
	awaitText(t, "true", func() string {
		return fmt.Sprint(dropped() || strings.Contains(dig(d.validator, "d3.", "DS"), "NOERROR"))
	})
	if dropped() {
		t.Error("the zone is dropped")
	}
}
