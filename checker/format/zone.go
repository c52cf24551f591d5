package format

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// A Zone gathers the records of a zone transfer (RFC 5936). The zero value is empty.
type Zone struct {
	records map[string][]Record
	soas    int
}

// Complete reports whether the SOA record has come again, which ends a transfer.
func (z *Zone) Complete() bool { return z.soas == 2 }

// Add takes the answers in one DNS message.
func (z *Zone) Add(message []byte) error {
	if z.records == nil {
		z.records = map[string][]Record{}
	}
	reply, err := ParseReply(message)
	if err == nil && reply.Code != 0 {
		return fmt.Errorf("the DNS server answered with code %d", reply.Code)
	}
	for i, record := range reply.Records {
		if record.Type == TypeSOA {
			z.soas++
		}
		if !z.Complete() {
			z.records[reply.Names[i]] = append(z.records[reply.Names[i]], record)
		}
	}
	return err
}

// Snapshot returns the snapshot that has exactly the zone's records.
func (z *Zone) Snapshot() (t *Trie) {
	for name, records := range z.records {
		slices.SortFunc(records, compare)
		t, _ = t.set(0, name, records) // nothing is hidden
	}
	return t
}

// Serial returns that of the root's SOA record, or 0.
func (t *Trie) Serial() uint32 {
	records, _ := t.Lookup("\x00")
	for _, r := range records {
		if r.Type == TypeSOA && len(r.Data) >= 20 {
			return binary.BigEndian.Uint32(r.Data[len(r.Data)-20:])
		}
	}
	return 0
}
