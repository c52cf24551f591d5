package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"halden.example/halden/snapshot"
)

// checkReads tests what clients accepted against the log.
func (c *checker) checkReads() {
	c.probed = make([]int64, len(c.log))
	followed := map[string]uint64{}
	lookups := map[string][]*Read{}
	var lookers []string
	fetches := 0
	for i := range c.Reads {
		r := &c.Reads[i]
		if r.Kind == Fetch {
			fetches++
			if r.Error != "" {
				c.violate(Durable, "%s did not serve statement %d: %s", r.Server, r.Number, r.Error)
			}
		}
		if r.Error != "" {
			continue
		}
		if r.Kind == Follow {
			if last, ok := followed[r.Client]; ok && r.Number != last+1 {
				c.violate(InOrder, "%s took statement %d after %d", r.Client, r.Number, last)
			}
			followed[r.Client] = r.Number
		}
		if !c.checkAccepted(r) {
			continue
		}
		if p := &c.findings.Published[r.Number-1]; r.Kind != Fetch && (p.At == 0 || r.At < p.At) {
			p.At = r.At
		}
		if r.Kind == Follow && r.Client == Probe && c.probed[r.Number] == 0 {
			c.probed[r.Number] = r.At
		}
		if r.Kind == Lookup {
			c.checkLookup(r)
			if lookups[r.Client] == nil {
				lookers = append(lookers, r.Client)
			}
			lookups[r.Client] = append(lookups[r.Client], r)
		}
	}
	for _, client := range lookers {
		c.checkForward(lookups[client])
	}
	published := c.findings.Published
	for i := len(published) - 2; i >= 0; i-- {
		if next := published[i+1].At; published[i].At == 0 || next != 0 && next < published[i].At {
			published[i].At = next
		}
	}
	if c.head() > 0 && fetches == 0 && c.anyReplicaWell() {
		c.violate(Incomplete, "nothing was fetched at the end, so nothing shows that statements last")
	}
}

func (c *checker) anyReplicaWell() bool {
	for i := range c.Run.Replicas {
		if !c.faulty(Replica(i), c.Run.End-CalmMS, forever) {
			return true
		}
	}
	return false
}

// checkAccepted reports whether r is of the log, under a valid certificate.
func (c *checker) checkAccepted(r *Read) bool {
	cert, ok := c.certificates[r.Certificate]
	switch {
	case !ok:
		c.violate(Threshold, "%s accepted statement %d without a certificate", r.Client, r.Number)
	case cert.err != nil:
		c.violate(Threshold, "%s accepted statement %d under certificate %s: %v", r.Client, r.Number, r.Certificate, cert.err)
	case r.Number == 0 || cert.Number < r.Number:
		c.violate(Threshold, "%s accepted statement %d under a certificate of %d", r.Client, r.Number, cert.Number)
	case r.Number > c.head():
		c.violate(Incomplete, "%s accepted statement %d, but the entries end at %d", r.Client, r.Number, c.head())
	case r.Statement != c.log[r.Number].leaf:
		c.violate(OneStatement, "%s accepted from %s another statement %d than the log has", r.Client, r.Server, r.Number)
	default:
		return true
	}
	return false
}

// AnswerOf names the records of one name, in the snapshot's order. It is the
// [ID] of a line "type ttl data\n" for each, with the data in hex.
func AnswerOf(records []snapshot.Record) ID {
	if len(records) == 0 {
		return ""
	}
	var text []byte
	for _, r := range records {
		text = fmt.Appendf(text, "%d %d %x\n", r.Type, r.TTL, r.Data)
	}
	return IDOf(text)
}

func (c *checker) checkLookup(r *Read) {
	if AnswerOf(c.log[r.Number].snapshot.Lookup(snapshot.Name(r.Name))) != r.Answer {
		c.violate(NothingHidden, "%s accepted records of %q that snapshot %d does not have", r.Client, r.Name, r.Number)
	}
	if age := r.Began - c.certificates[r.Certificate].Time; c.Run.MaxAge > 0 && age > c.Run.MaxAge {
		c.violate(InOrder, "%s accepted a head that was %d ms old", r.Client, age)
	}
}

// checkForward tests one client's look-ups, which may overlap in time: none may
// be answered from an older snapshot than one that had ended before it began.
func (c *checker) checkForward(lookups []*Read) {
	slices.SortStableFunc(lookups, func(a, b *Read) int { return cmp.Compare(a.At, b.At) })
	highest := make([]uint64, len(lookups)+1) // among the first i
	for i, r := range lookups {
		highest[i+1] = max(highest[i], r.Number)
		ended := sort.Search(i, func(j int) bool { return lookups[j].At >= r.Began })
		if r.Number < highest[ended] {
			c.violate(InOrder, "%s went back from statement %d to %d", r.Client, highest[ended], r.Number)
		}
	}
}
