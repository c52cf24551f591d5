package check

import (
	"net/http"
	"slices"
	"strings"

	"halden.example/review/format"
	"halden.example/review/record"
)

// polling is how often a replica asks the primary, if it hears no NOTIFY.
const polling = 30 * second

// checkPrimary requires each snapshot to be the primary's zone of the same serial, record for
// record, unless the recorder broke it by force. Serials must not go back, and must keep up.
func (c *checker) checkPrimary() {
	versions := map[uint32]format.Hash{}
	for _, e := range c.Exchanges {
		if e.Server != record.Primary || e.Status != http.StatusOK {
			continue
		}
		serial, due := uint32(numberOf(e)), e.Ended+polling+deadline
		versions[serial], c.signedZone = hashOf(e.Body), true
		if due < c.lastFollowed {
			c.require("versions of the primary that had to be published or passed", c.log[c.headAt(due)].snapshot.Serial() >= serial,
				Zones, "the primary had serial %d at %s, and the log had not reached it 33 s later", serial, clock(e.Ended))
		}
	}
	if !c.signedZone {
		return
	}
	for n := uint64(1); n <= c.head(); n++ {
		p, last := c.log[n], c.log[n-1]
		serial := p.snapshot.Serial()
		if p.broken = c.forced(p.snapshot); p.snapshot == last.snapshot {
			continue
		}
		if serial < last.snapshot.Serial() {
			c.violate(Zones, "the serial went back in statement %d", n)
		}
		if root, known := versions[serial]; known && !p.broken {
			c.require("snapshots held against the primary's zone", p.snapshot.Root() == root, Zones, "statement %d has serial %d, and not the primary's zone of that serial", n, serial)
		}
	}
}

// forced reports whether a snapshot has a name that the recorder added by force, and so without a signature.
func (c *checker) forced(snapshot *format.Trie) bool {
	i := slices.IndexFunc(c.Exchanges, func(e record.Exchange) bool { return strings.HasSuffix(e.Path, "?force=1") })
	if i < 0 {
		return false
	}
	records, _ := snapshot.Lookup(format.WireName(strings.Fields(c.Exchanges[i].Sent)[1]))
	return len(records) > 0
}
