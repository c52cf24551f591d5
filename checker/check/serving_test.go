package check

import (
	"bytes"
	"slices"
	"testing"

	"halden.example/review/format"
	"halden.example/review/record"
)

func (t *tale) redirect(path string) {
	t.serve("w3", path, 20, 307, nil)
	t.last().Location = "http://archive" + path
}

func (t *tale) leaves(n int) (joined []byte) {
	for _, e := range t.Entries[:n] {
		leaf := format.Leaf(e.Statement)
		joined = append(joined, leaf[:]...)
	}
	return joined
}

func (t *tale) renew() {
	t.Events = []Fault{{Do: "renew", Victims: []string{"tls"}, From: at(9), Until: at(9)}}
}

// loseFull has a fault hit all the replicas 8 s after they served a full certificate, which they then lack.
func (t *tale) loseFull(do string) {
	t.full(9, 0, 1, 2, 3)
	t.Faults = []Fault{{Do: do, Victims: []string{"r0", "r1", "r2"}, From: at(18), Until: at(19)}}
	t.serve("r1", "/full/certificate/9", 60, 404, nil)
}

// lackFullAfter has a fault hit some replicas after they served a full certificate. Minutes later r1 answers 503 for it.
func (t *tale) lackFullAfter(do string, victims ...string) {
	t.full(9, 0, 1, 2, 3)
	t.Faults = []Fault{{Do: do, Victims: victims, From: at(18), Until: at(19)}}
	t.serve("r1", "/full/certificate/9", 300, 503, nil)
}

// refill has r1 lose its disk, and at some time answer 503 for a full certificate.
func (t *tale) refill(when int) {
	t.full(9, 0, 1, 2, 3)
	t.strike("wipe", "r1", 40, 41)
	t.serve("r1", "/full/certificate/9", when, 503, nil)
}

func TestPlantedInServing(t *testing.T) {
	checkPlanted(t, []planted{
		{"an archive", "", "", tale{}, func(t *tale) {
			t.strike("wipe", "w3", 1, 2)
			t.redirect("/statement/3")
			t.serve(record.Archive, "/statement/3", 20, 200, t.Entries[2].Statement)
		}},
		{"an archive that lacks it", Durable, "the archive answered", tale{}, func(t *tale) { t.serve(record.Archive, "/statement/3", 20, 404, nil) }},
		{"an archive of another log", OneStatement, "archive served a statement 3", tale{}, func(t *tale) { t.serve(record.Archive, "/statement/3", 20, 200, nil) }},
		{"pruned too soon", Durable, "with the head at 21", tale{}, func(t *tale) { t.redirect("/statement/3") }},
		{"a handover pruned", Durable, "for good", tale{}, func(t *tale) { t.redirect("/handover/2") }},

		{"a proof of consistency", "", "", tale{}, func(t *tale) { t.serve("w1", "/consistency/2/3", 20, 200, t.leaves(3)[64:]) }},
		{"a false one", InOrder, "does not follow", tale{}, func(t *tale) { t.serve("w1", "/consistency/2/3", 20, 200, t.leaves(2)[32:]) }},
		{"a tile", "", "", tale{}, func(t *tale) { t.serve("w1", "/tile/0/000.p/5", 20, 200, t.leaves(5)) }},
		{"a short tile", InOrder, "does not follow", tale{}, func(t *tale) { t.serve("w1", "/tile/0/000.p/5", 20, 200, t.leaves(4)) }},
		{"a bundle without lengths", InOrder, "does not follow", tale{}, func(t *tale) { t.serve("w1", "/tile/entries/000.p/1", 20, 200, t.Entries[0].Statement) }},
		{"another roster served", Consent, "another roster", tale{}, func(t *tale) { t.serve("w1", "/roster/1", 20, 200, bytes.ToUpper(rosterFile)) }},
		{"entries", "", "", tale{}, func(t *tale) { t.serve("w1", "/entries/6/9", 20, 200, t.excerpt(6, t.Entries[5].Payload)) }},
		{"entries from elsewhere", InOrder, "with number 6", tale{}, func(t *tale) { t.serve("w1", "/entries/5/9", 20, 200, t.excerpt(6, nil)) }},
		{"entries with another payload", NothingHidden, "not that of statement 6", tale{}, func(t *tale) { t.serve("w1", "/entries/6/9", 20, 200, t.excerpt(6, change("x"))) }},
		{"no handover", InOrder, "with number 6", tale{}, func(t *tale) { t.serve("w1", "/handover/2", 20, 200, t.excerpt(6, nil)) }},
		{"a head goes back", InOrder, "w1 went back", tale{}, func(t *tale) { t.serve("w1", "/head", 20, 200, t.excerpt(6, nil)) }},

		{"a head that may be kept", Caching, "max-age=10", tale{}, func(t *tale) { t.serve("w1", "/head", 20, 200, t.excerpt(20, nil)); t.last().Cache = "max-age=10" }},
		{"a short run that may be kept", Caching, "ended /entries/6/9", tale{}, func(t *tale) { t.serve("w1", "/entries/6/9", 20, 200, t.excerpt(6, nil)); t.last().Cache = "immutable" }},
		{"a wait in vain that may be kept", Caching, "/entry/31", tale{}, func(t *tale) { t.serve("w1", "/entry/31", 30, 204, nil); t.last().Cache = "max-age=10" }},
		{"no full certificate, which may be kept", Caching, "/full/certificate/31", tale{}, func(t *tale) { t.serve("r0", "/full/certificate/31", 30, 404, nil); t.last().Cache = "" }},
		{"evidence that may be kept", Caching, "/evidence", tale{}, func(t *tale) { t.serve("w1", "/evidence", 20, 200, nil); t.last().Cache = "" }},

		{"a renewal", "", "", tale{}, func(t *tale) { t.renew(); t.serve("r0", "/tls/1", 10, 200, nil); t.serve("r0", "/tls/2", 11, 200, nil) }},
		{"a renewal missed", TLS, "still served certificate 1", tale{}, func(t *tale) { t.renew(); t.serve("r0", "/tls/1", 11, 200, nil) }},
		{"no handshake", TLS, "failed", tale{}, func(t *tale) { t.serve("r0", "/tls/0", 11, 0, nil) }},

		{"a full certificate gone within the hour", Full, "r1 had no full", tale{}, func(t *tale) { t.full(9, 0, 1, 2, 3); t.serve("r1", "/full/certificate/9", 3600, 404, nil) }},
		{"a full certificate that was not synced", Full, "r1 had no full", tale{}, func(t *tale) { t.loseFull("kill") }},
		{"a full certificate that dies with its replica", Full, "r1 had no full", tale{}, func(t *tale) {
			t.full(9, 0, 1, 2, 3)
			t.strike("wipe", "r0", 11, 12)
			t.serve("r1", "/full/certificate/9", 20, 404, nil)
		}},
		{"a full certificate that was rolled back", Full, "r1 had no full", tale{}, func(t *tale) { t.loseFull("rollback") }},
		{"a full certificate that goes with all the disks", "", "", tale{}, func(t *tale) { t.lackFullAfter("wipe", "r0", "r1", "r2") }},
		{"one that goes with two of three", Full, "r1 had no full", tale{}, func(t *tale) { t.lackFullAfter("wipe", "r0", "r1") }},
		{"one that goes with all the processes", Full, "r1 had no full", tale{}, func(t *tale) { t.lackFullAfter("kill", "r0", "r1", "r2") }},
		{"a replica that is filling", "", "", tale{}, func(t *tale) { t.refill(200) }},
		{"one that fills for ever", Full, "r1 had no full", tale{}, func(t *tale) { t.refill(300) }},
		{"a full certificate gone after it", "", "", tale{}, func(t *tale) { t.full(9, 0, 1, 2, 3); t.serve("r1", "/full/certificate/9", 3610, 404, nil) }},
	})
}

func TestWhatARunNeeds(t *testing.T) {
	r := Result{Counts: map[string]int{"handovers": 1}, Violations: []Violation{{Durable, "twice"}}}
	for _, need := range []string{"hand", "handovers:1", "handovers:2", "zones"} {
		r.Need(need)
	}
	if want := []Violation{{Durable, "twice"}, {Coverage, "the record lacks handovers:2"}, {Coverage, "the record lacks zones"}}; !slices.Equal(r.Violations, want) {
		t.Error(r.Violations)
	}
}
