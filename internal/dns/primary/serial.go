package primary

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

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
//
// A version with the highest serial itself is either the one that took it, or is passed over and must raise an alarm.
// So if a zone by hand took that serial, its root is kept with it. The operator's order takes a serial for no zone,
// unless the last change to take one took that very serial.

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
	kept    uint32        // what an order must say: also the serials that were put back, or are about to be
	sent    snapshot.Hash // the root of the zone that has taken highest; zero if that was a primary's version, or is not known; or [writeapi.NoZone]
	last    author        // of the last change
	seen    bool          // a change was read that takes highest, so that is no advanced serial
	pending bool          // highest may be too high, for want of statements that the replica is still fetching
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
	believed    [2]atomic.Uint64      // for each server, the operator's last order after which this replica has come to believe it
	lastVersion atomic.Pointer[found] // nil unless there are two servers
	mu          sync.Mutex
	last        tally
}

// count returns the tally up to statement number at least. published is that one's zone, and has an SOA record.
func (c *counter) count(ctx context.Context, published *snapshot.Snapshot, number uint64) (tally, error) {
	order, err := c.Orders.Serial(ctx) // after the zone, so it covers any put-back that has made that zone
	if err != nil {
		return tally{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// Only the operator's order says what the log does not. Any other stands in for statements.
	t := c.last
	if t.number == 0 || t.order.Resets != order.Resets || t.number < order.AsOf {
		t = tally{number: order.AsOf, highest: order.Uncovered().Highest, sent: order.Sent}
		if t.pending = t.sent == writeapi.NoZone; t.pending && t.number <= number {
			t.sent, t.pending = c.lastTaker(t.highest, t.number)
		}
	}
	if t.number < order.Until {
		t = c.readOn(t, order.Uncovered(), order.Published, order.Until)
	}
	if t = c.readOn(t, order, serialOf(published, c.Zone), number); !t.pending {
		c.last = t
	}
	return t, nil
}

// lastTaker returns [tally.sent] if the last serial that was taken up to a statement is the given one, and otherwise [writeapi.NoZone].
func (c *counter) lastTaker(serial uint32, number uint64) (sent snapshot.Hash, fetching bool) {
	for n := number; n > 0 && number-n < lookBack; n-- {
		changes, root, err := c.Changes(n)
		if err != nil {
			return writeapi.NoZone, errors.Is(err, ErrNotYet)
		}
		for _, change := range slices.Backward(changes) {
			switch serials, _, by := serialsOf(change.Edits, c.Zone); {
			case len(serials) == 0:
			case !slices.Contains(serials, serial):
				return writeapi.NoZone, false
			case by == sender:
				return root, false
			default:
				return snapshot.Hash{}, false
			}
		}
	}
	return writeapi.NoZone, false
}

// readOn adds the statements up to a number, whose zone has that serial. The order stands in for any that cannot be read.
func (c *counter) readOn(t tally, order writeapi.SerialOrder, serial uint32, number uint64) tally {
	if t.order != order {
		t.order, t.kept = order, order.AtLeast(t.highest)
	}
	type take struct {
		serial uint32
		sent   snapshot.Hash
	}
	// Read back to the tally. Unless those statements take a serial, before is what was published ahead of them.
	var taken []take
	n, before, isLast, fetching := number, take{serial: serial}, true, false
	for ; n > t.number && number-n < lookBack; n-- {
		changes, root, err := c.Changes(n)
		if err != nil {
			fetching = errors.Is(err, ErrNotYet)
			break // or else it is pruned
		}
		if len(taken) == 0 {
			before.sent = root
		}
		for _, change := range slices.Backward(changes) {
			serials, advances, by := serialsOf(change.Edits, c.Zone)
			if isLast {
				t.last, isLast = by, false
			}
			for _, serial := range serials {
				if taken = append(taken, take{serial: serial}); by == sender {
					taken[len(taken)-1].sent = root
				}
			}
			if len(taken) > 0 {
				before = taken[len(taken)-1]
			} else if advances > 0 {
				before = take{serial: before.serial - advances}
			}
		}
	}
	if n > t.number || t.number == 0 && !t.order.Given {
		if highest := t.order.AtLeast(before.serial); highest != t.highest || t.number == 0 || t.sent == writeapi.NoZone && highest == before.serial {
			if t.highest, t.sent = highest, (snapshot.Hash{}); highest == before.serial {
				t.sent = before.sent
			}
		}
		if t.kept, t.seen, t.pending = t.highest, false, fetching; isLast {
			t.last = unknown
		}
	}
	for _, one := range slices.Backward(taken) {
		if one.serial == t.highest || zone.Newer(one.serial, t.highest) {
			t.highest, t.sent, t.seen, t.pending = one.serial, one.sent, true, false
		}
		if zone.Newer(one.serial, t.kept) {
			t.kept = one.serial
		}
	}
	t.number = max(t.number, number)
	return t
}

// note makes an order of the tally, if the present order and the published zone would not give it.
func (c *counter) note(ctx context.Context) error {
	published, number, err := c.Authority.Published(ctx)
	if err != nil || number == 0 || !hasSOA(published, c.Zone) {
		return err
	}
	t, err := c.count(ctx, published, number)
	if err != nil || t.pending || t.number != number {
		return err
	}
	old, serial := t.order, serialOf(published, c.Zone)
	next := writeapi.SerialOrder{Given: true, Highest: t.highest, AsOf: number, Resets: old.Resets}
	next.Sent, next.Replaced, next.Believed, next.Awaits = t.sent, old.Replaced, c.whoIsBelieved(old), old.Awaits && c.foundBy(t) == nil
	if t.kept != t.highest {
		next = next.Covering(t.kept, published, number)
	}
	shown := old.Until == 0 && old.AtLeast(serial) == t.highest && t.kept == t.highest && t.mayBeOf(old.Sent, published.Root())
	shown = shown && next.Believed == old.Believed && next.Awaits == old.Awaits
	// Replicas that have other addresses for one server may take turns to note it, so that is never urgent.
	if urgent := next.Believed != old.Believed && min(next.Believed, old.Believed) <= writeapi.BothServers; !urgent && (shown || old.AsOf != 0 && number < old.AsOf+noteEvery) {
		return nil
	}
	c.Log.Info("noting the highest serial among the orders", "serial", t.highest, "published", serial)
	return c.Orders.NoteSerial(ctx, old, next)
}

// mayBeOf reports whether a zone with one of those roots may be the one that has taken the highest serial.
func (t tally) mayBeOf(roots ...snapshot.Hash) bool {
	return t.sent == snapshot.Hash{} || slices.Contains(roots, t.sent)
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
