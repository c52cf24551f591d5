package primary

import (
	"encoding/base32"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A tag is two or three edits of the SOA record, of which the last undoes the others:
//
//	replace APEX SOA ROOT. tag. SERIAL CLEAN VOID LEAD UNTAGGED  the tally's version
//	remove  APEX SOA ROOT. tag. SERIAL EXACT BACK FORGOTTEN 0    a record for each zone that was sent, if any was
//	replace APEX SOA ...                                         the record to publish
const tagMailbox = "tag."

var rootLabel = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

// edits returns the tag that holds t, for a change that leaves the zone as target.
func (t tally) edits(target *snapshot.Snapshot, apex snapshot.Name) []snapshot.Edit {
	bit := map[bool]uint32{true: 1}
	record := func(z sentZone, refresh, retry bool, expire, minimum uint32) snapshot.Record {
		_, r, _ := zone.Record(&dns.SOA{ // it is well-formed
			Hdr: dns.RR_Header{Name: apex.String(), Rrtype: dns.TypeSOA, Class: dns.ClassINET},
			Ns:  rootLabel.EncodeToString(z.root[:]) + ".", Mbox: tagMailbox, Serial: z.serial, Refresh: bit[refresh], Retry: bit[retry], Expire: expire, Minttl: minimum,
		})
		return r
	}
	first := record(t.lastVersion(), t.clean, t.void, t.lead, bit[t.untagged])
	edits := []snapshot.Edit{{Op: snapshot.Replace, Name: apex, Type: dns.TypeSOA, Records: []snapshot.Record{first}}}
	if len(t.sent) > 0 {
		list := snapshot.Edit{Op: snapshot.Remove, Name: apex, Type: dns.TypeSOA}
		for _, z := range t.sent {
			list.Records = append(list.Records, record(z, z.exact, z.takenBack, bit[z.forgotten], 0))
		}
		edits = append(edits, list)
	}
	return append(edits, soaEdit(target, apex))
}

// readTag returns the tally of the tag that ends a change, if one does.
func readTag(edits []snapshot.Edit, apex snapshot.Name) (t tally, ok bool) {
	cut := func(op snapshot.Op) (records []snapshot.Record) {
		if n := len(edits) - 1; n >= 0 && edits[n].Op == op && edits[n].Name == apex && edits[n].Type == dns.TypeSOA {
			records, edits = edits[n].Records, edits[:n]
		}
		return records
	}
	last, list, first := cut(snapshot.Replace), cut(snapshot.Remove), cut(snapshot.Replace)
	soa := zone.SOA(apex, first)
	if last == nil || soa == nil {
		return tally{}, false
	}
	if t.serial = soa.Serial; soa.Mbox == tagMailbox { // the first tags had the primary's own record here
		t.version, t.clean, t.void, t.lead = rootIn(soa), soa.Refresh == 1, soa.Retry == 1, soa.Expire
		t.untagged = soa.Minttl == 1
	}
	for _, r := range list {
		if soa = zone.SOA(apex, []snapshot.Record{r}); soa == nil || soa.Mbox != tagMailbox {
			return tally{}, false
		}
		t.list(sentZone{serial: soa.Serial, root: rootIn(soa), exact: soa.Refresh == 1, takenBack: soa.Retry == 1, forgotten: soa.Expire == 1})
	}
	return t, true
}

// rootIn returns the root that a record of a tag names, or zero.
func rootIn(soa *dns.SOA) (root snapshot.Hash) {
	if data, err := rootLabel.DecodeString(strings.TrimSuffix(soa.Ns, ".")); err == nil && len(data) == len(root) {
		copy(root[:], data)
	}
	return root
}

// soaEdit returns the edit that gives a zone the SOA record of s.
func soaEdit(s *snapshot.Snapshot, apex snapshot.Name) snapshot.Edit {
	records := slices.DeleteFunc(s.Lookup(apex), func(r snapshot.Record) bool { return r.Type != dns.TypeSOA })
	return snapshot.Edit{Op: snapshot.Replace, Name: apex, Type: dns.TypeSOA, Records: records}
}

// writtenSerial returns the serial that a change leaves, if it writes one out. With a tag, that is the primary's own.
func writtenSerial(edits []snapshot.Edit, apex snapshot.Name) (serial uint32, written, tagged bool) {
	if t, ok := readTag(edits, apex); ok {
		return t.serial, true, true
	}
	for _, e := range edits {
		if e.Name != apex || e.Op == snapshot.Remove {
			continue
		}
		if e.Op == snapshot.Advance && written {
			serial++
		} else if soa := zone.SOA(apex, e.Records); soa != nil {
			serial, written = soa.Serial, true
		}
	}
	return serial, written, false
}
