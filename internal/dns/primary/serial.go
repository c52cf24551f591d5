package primary

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// A version is published only if its serial is higher than any before.
//
// A change takes the serial that it writes in the SOA record. An edit that only advances the serial takes none, so that
// the primary's next version still goes out. The highest serial taken is therefore the published one, with two exceptions,
// and for those it is kept among the authority's orders:
//
//   - It is higher after a serial was put back. The leader escrows that order before it takes the change.
//   - It is lower after an advance. The log shows that, and the followers renew an order of it for as long as it lasts.
//     For one that cannot read the log back to that order, the advanced serials count as taken: that can hold a version up, and never publishes one twice.

const (
	// An order is made at most once in noteEvery statements, since each goes to every witness. A pruned log keeps 600.
	noteEvery = 60
	// A replica that starts reads at most lookBack statements.
	lookBack = 3600
)

// ErrNotYet is the error of [Config.Changes] for a statement that the replica is still fetching.
var ErrNotYet = errors.New("the statement has not been fetched yet")

// Orders keeps the highest serial, as [writeapi.Primary] does.
type Orders interface {
	// Serial returns the order as it was at some time after the call.
	Serial(context.Context) (writeapi.SerialOrder, error)
	// NoteSerial replaces the order, if that is still old.
	NoteSerial(ctx context.Context, old, next writeapi.SerialOrder) error
}

// A tally is the highest serial that was taken up to a statement.
type tally struct {
	order   writeapi.SerialOrder // from which it was counted
	number  uint64               // of the statement; 0 if nothing is counted yet
	highest uint32
	kept    uint32 // what an order must say: also the serials that were put back, or are about to be
	last    author // of the last change
	seen    bool   // a change was read that takes highest, so that is no advanced serial
	pending bool   // highest may be too high, for want of statements that the replica is still fetching
}

// An author is what a change's edits show of who made it.
type author int

const (
	unknown  author = iota // the change cannot be read, or is a tag of version 6
	editor                 // it takes no serial
	sender                 // it writes the SOA record once, as a zone that is sent by hand does
	follower               // see [versionEdits]
)

// A counter keeps a tally up to date. It is safe for concurrent use.
type counter struct {
	Config
	mu   sync.Mutex
	last tally
}

// count returns the tally up to statement number at least. published is that one's zone, and has an SOA record.
func (c *counter) count(ctx context.Context, published *snapshot.Snapshot, number uint64) (tally, error) {
	order, err := c.Orders.Serial(ctx) // after the zone, so it covers any put-back that has made that zone
	if err != nil {
		return tally{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// Only the operator's order says what the log does not. Any other stands in for statements, and may count an advanced serial.
	t := c.last
	if t.number == 0 || t.order.Resets != order.Resets || t.number < order.AsOf {
		t = tally{number: order.AsOf, highest: order.Highest}
	}
	if t.order != order {
		t.kept = order.AtLeast(t.highest)
	}
	t.order = order
	// Read back to there. Unless those statements take a serial, before is the one that was published ahead of them.
	var taken []uint32
	n, before, isLast := number, serialOf(published, c.Zone), true
	for ; n > t.number && number-n < lookBack; n-- {
		changes, err := c.Changes(n)
		if err != nil {
			t.pending = errors.Is(err, ErrNotYet) && len(taken) == 0
			break // or else it is pruned
		}
		for _, change := range slices.Backward(changes) {
			serials, advances, by := serialsOf(change.Edits, c.Zone)
			if isLast {
				t.last, isLast = by, false
			}
			if taken = append(taken, serials...); len(taken) == 0 {
				before -= advances
			}
		}
	}
	if n > t.number || t.number == 0 && !order.Given {
		if len(taken) > 0 {
			before = taken[len(taken)-1]
		}
		if t.highest = order.AtLeast(before); isLast {
			t.last = unknown
		}
		t.kept, t.seen = t.highest, false
	}
	for _, serial := range slices.Backward(taken) {
		if serial == t.highest || zone.Newer(serial, t.highest) {
			t.highest, t.seen = serial, true
		}
		if zone.Newer(serial, t.kept) {
			t.kept = serial
		}
	}
	if t.number = max(t.number, number); !t.pending {
		c.last = t
	}
	return t, nil
}

// note makes an order of the tally, if the present order and the published serial would not give it.
func (c *counter) note(ctx context.Context) error {
	published, number, err := c.Authority.Published(ctx)
	if err != nil || number == 0 || !hasSOA(published, c.Zone) {
		return err
	}
	serial := serialOf(published, c.Zone)
	t, err := c.count(ctx, published, number)
	if err != nil || t.pending || t.order.AtLeast(serial) == t.kept || t.order.AsOf != 0 && number < t.order.AsOf+noteEvery {
		return err
	}
	c.Log.Info("noting the highest serial among the orders", "serial", t.kept, "published", serial)
	return c.Orders.NoteSerial(ctx, t.order, writeapi.SerialOrder{Given: true, Highest: t.kept, AsOf: number, Resets: t.order.Resets})
}

// serialsOf returns the serials that a change takes, how often it advances the serial, and who made it.
// A version that goes out under another serial writes its own first: see [versionEdits].
func serialsOf(edits []snapshot.Edit, apex snapshot.Name) (taken []uint32, advances uint32, by author) {
	var written []uint32
	tagged := false
	for _, e := range edits {
		if e.Name != apex {
			continue
		}
		if e.Op == snapshot.Advance {
			advances++
		}
		for i := range e.Records {
			switch soa := zone.SOA(apex, e.Records[i:i+1]); {
			case soa != nil && e.Op != snapshot.Remove:
				written, tagged = append(written, soa.Serial), tagged || soa.Mbox == "tag."
			case soa != nil && soa.Mbox == "tag.": // version 6 has no order, and lists so the serials that were taken
				taken = append(taken, soa.Serial)
			}
		}
	}
	if len(written) > 0 {
		taken = append(taken, written[max(len(written)-2, 0)])
	}
	if tagged {
		return taken, advances, unknown
	}
	return taken, advances, min(editor+author(len(written)), follower)
}

func hasSOA(s *snapshot.Snapshot, apex snapshot.Name) bool {
	return zone.SOA(apex, s.Lookup(apex)) != nil
}

// serialOf returns that of a zone.
func serialOf(s *snapshot.Snapshot, apex snapshot.Name) uint32 {
	return zone.SOA(apex, s.Lookup(apex)).Serial
}

// soaEdit returns the edit that writes the SOA record of a zone, with some serial.
func soaEdit(s *snapshot.Snapshot, apex snapshot.Name, serial uint32) snapshot.Edit {
	records := slices.DeleteFunc(s.Lookup(apex), func(r snapshot.Record) bool { return r.Type != dns.TypeSOA })
	data := slices.Clone(records[0].Data)
	be.PutUint32(data[len(data)-20:], serial) // the first of five numbers
	records[0].Data = data
	return snapshot.Edit{Op: snapshot.Replace, Name: apex, Type: dns.TypeSOA, Records: records}
}

// sameRecords reports whether two zones differ in no more than their serials.
func sameRecords(a, b *snapshot.Snapshot, apex snapshot.Name) bool {
	return recordsOf(a, apex) == recordsOf(b, apex)
}
