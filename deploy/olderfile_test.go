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

// startUnbound runs the file of an earlier version, or with 0 the shipped one.
func (d digested) startUnbound(version int) *process {
	key := regexp.MustCompile(`(?m)^.*\sDNSKEY\s+257 3 13 (.*)$`).FindStringSubmatch(d.sidecar.axfr())
	options := fmt.Sprintf("trust-anchor: %q\nval-bogus-ttl: 1\ncache-max-ttl: 1", ". DNSKEY 257 3 13 "+key[1])
	if version == 0 {
		return startUnbound(d.t, d.validator, d.sidecar.address, options)
	}
	return startOlderUnbound(d.t, version, d.validator, d.sidecar.address, options)
}

// addShortDigest returns once the resolver offers that version, or holds it back.
func (d digested) addShortDigest() {
	write(d.t, d.file, rolloverZone(100)+"new. NS ns.\nnew. DS \\# 6 00020d020102\nmark. TXT here\n")
	must(0, os.Chtimes(d.file, time.Time{}, time.Unix(100, 0)))
	must(output("knotc", "-c", d.cmd.Args[2], "zone-reload"))
	awaitText(d.t, "true", func() string {
		return fmt.Sprint(strings.Contains(d.sidecar.axfr(), "TYPE65323") || strings.Contains(d.sidecar.log(), "would drop it"))
	})
}

// wantZoneKept has the version come while an older Unbound is "running", or "down", or before both programs are "restarted".
func wantZoneKept(t *testing.T, version int, story string) {
	d := newDigested(t)
	var unbound *process
	if story != "down" {
		unbound = d.startUnbound(version)
		awaitText(t, "NOERROR", func() string { return dig(d.validator, "d1.", "DS") })
	}
	if d.addShortDigest(); story == "restarted" {
		unbound.stop(syscall.SIGTERM)
		d.sidecar.stop(syscall.SIGTERM)
		d.sidecar.process = start(t, d.sidecar.cmd.Args...)
		awaitText(t, "verified the zone", d.sidecar.log)
	}
	if story != "running" {
		unbound = d.startUnbound(version)
	}
	time.Sleep(2 * time.Second) // for any transfer
	awaitText(t, "NOERROR", func() string {
		if strings.Contains(unbound.log(), "ZONEMD verification failed") {
			t.Fatal("the zone is dropped")
		}
		return dig(d.validator, "d3.", "DS")
	})
	unbound.stop(syscall.SIGTERM)
	d.startUnbound(0)
	awaitText(t, "here", func() string { return dig(d.validator, "mark.", "TXT") })
}

// F2521.
func TestAnUnboundThatChecksZONEMDKeepsItsZone(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, c := range []struct {
		version int
		story   string
	}{{7, "running"}, {6, "running"}, {7, "down"}} {
		t.Run(fmt.Sprint(c.story, c.version), func(t *testing.T) {
			t.Parallel()
			wantZoneKept(t, c.version, c.story)
		})
	}
}

func TestBugARestartTakesTheZoneFromAnUnboundThatChecksZONEMD(t *testing.T) {
	prereq.Long(t)
	if knownbug.Open(t, "F2521", "the zone is dropped") {
		return
	}
	wantZoneKept(t, 7, "restarted")
}
