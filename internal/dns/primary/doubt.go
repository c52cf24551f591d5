package primary

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// Once the operator has lowered the highest serial, either of two servers may still have the zone that was replaced,
// under any serial. So nothing of a server's is published until it is believed, and the order keeps which are.
//
// A server is believed if the order means it, or once it has been seen with the records of the new zone.
// An order means the server that it names. One that names none means the only server whose serial has gone back for it,
// unless its records speak against that.

var roles = [2]string{"primary", "standby"}

// mayBeOld says why a server is not followed, and what to do.
func mayBeOld(server int32, serial, highest uint32) error {
	return fmt.Errorf(`the %s has serial %d, and may still have a zone from before "halden serial", so it is not followed: give it the present zone or, if its own is right, run "halden serial %d --from %[1]s"`,
		roles[server], serial, highest)
}

// nameOf returns what stands for a server in the order.
func (c *counter) nameOf(server int32) writeapi.Source {
	return writeapi.SourceAt([2]string{c.Address, c.Standby}[server])
}

func (c *counter) believes(server int32, o writeapi.SerialOrder) bool {
	return o.Resets == 0 || o.Believed == writeapi.BothServers || o.Believed == c.nameOf(server) || c.believed[server].Load() == o.Resets
}

// whoIsBelieved returns what the order is to say, with what this replica has seen.
func (c *counter) whoIsBelieved(o writeapi.SerialOrder) writeapi.Source {
	switch first, second := c.believes(0, o), c.believes(1, o); {
	case o.Resets == 0 || !first && !second:
		return o.Believed
	case first && second:
		return writeapi.BothServers
	case first:
		return c.nameOf(0)
	}
	return c.nameOf(1)
}

// doubts reports whether a server is not believed, by the order of the last look.
func (f *Follower) doubts(server int32) bool {
	if t := f.counted.Load(); t != nil {
		return len(f.servers) > 1 && !f.counter.believes(server, t.order)
	}
	return len(f.servers) > 1 && f.resets.Load() > 0
}

// A sighting is what one server has said.
type sighting struct {
	serial  *uint32 // its last answer, or nil
	answers bool    // it has answered the last question
	fall    *fall   // nil unless its serial has gone back, and neither an order nor a version has answered that
}

// A fall is a serial's going back.
type fall struct {
	from, to uint32
	highest  uint32 // the lowest that the highest serial has been since
}

// isFor reports whether the serial has gone most of the way to the order's. That of a signer which has lost its journal goes back too.
func (f *fall) isFor(o writeapi.SerialOrder) bool {
	return f != nil && int32(f.to-o.Highest) <= int32(f.from-f.to) && (o.Replaced == 0 || int32(f.to-o.Highest) <= int32(o.Replaced-f.to))
}

// sight takes in a server's answer, and reports whether its serial has changed.
func (f *Follower) sight(server int32, serial uint32, answers bool) (changed bool) {
	f.sighted.Lock()
	defer f.sighted.Unlock()
	s, t := &f.sightings[server], f.counted.Load()
	if s.answers = answers; !answers {
		return false
	}
	switch {
	case t == nil:
	case s.serial != nil && zone.Newer(*s.serial, serial):
		s.fall = &fall{*s.serial, serial, t.highest}
	case s.fall == nil:
	case zone.Newer(s.fall.highest, t.highest):
		s.fall = &fall{s.fall.from, s.fall.to, t.highest}
	case s.fall.highest != t.highest && !zone.Newer(t.highest, serial): // it keeps up with the versions
		s.fall = nil
	}
	changed, s.serial = s.serial != nil && *s.serial != serial, &serial
	return changed
}

func (f *Follower) lastSightings() [2]sighting {
	f.sighted.Lock()
	defer f.sighted.Unlock()
	return f.sightings
}

func (f *Follower) forgetFall(server int32) {
	f.sighted.Lock()
	defer f.sighted.Unlock()
	f.sightings[server].fall = nil
}

// A standing is a published zone, and the tally up to it.
type standing struct {
	tally
	zone *snapshot.Snapshot
	last *snapshot.Snapshot // a believed server's version that this replica has found published since the order, or nil
}

func (f *Follower) standing(ctx context.Context) (_ standing, ok bool) {
	published, number, err := f.Authority.Published(ctx)
	if err != nil || number == 0 || !hasSOA(published, f.Zone) {
		return standing{}, false
	}
	t, err := f.counter.count(ctx, published, number)
	return standing{t, published, f.counter.foundBy(t)}, err == nil && !t.pending && t.number == number // or else the order is ahead of that zone
}

// A found is a version of a server that was believed, which a look has published or found published.
type found struct {
	zone   *snapshot.Snapshot
	resets uint64 // of the order at that look
	number uint64 // of a statement that has it
}

// foundBy returns the last such version, if it was found after a tally's order and by its statement.
// That a version follows the order in the log says nothing: it may have been on its way.
func (c *counter) foundBy(t tally) *snapshot.Snapshot {
	if last := c.lastVersion.Load(); last != nil && last.resets == t.order.Resets && last.number <= t.number {
		return last.zone
	}
	return nil
}

// isNew reports whether the published zone is a believed server's or was sent by hand while none is believed, and the highest serial is surely that zone's.
// A replica that cannot read the log back may have counted one from before the order.
func (f *Follower) isNew(now standing) bool {
	o := now.order.Uncovered()
	isSure := now.seen || now.last != nil && serialOf(now.last, f.Zone) == now.highest || now.highest == o.Highest && (o.Replaced == 0 || zone.Newer(o.Replaced, now.highest))
	return isSure && (!o.Awaits || now.last != nil || now.sent != snapshot.Hash{} && now.sent != writeapi.NoZone && o.Believed == writeapi.NoServer)
}

// repeatOrder is for after a version was published. If the operator has set the highest serial while that was on its way,
// the version has raised it again, so the order is given anew. If that fails, the status asks the operator to.
func (f *Follower) repeatOrder(ctx context.Context, number uint64) {
	for range 3 {
		old, err := f.Orders.Serial(ctx)
		if err == nil && (old.Resets == f.resets.Load() || old.AsOf >= number) {
			return
		} else if err == nil {
			next := writeapi.SerialOrder{Given: true, Highest: old.Uncovered().Highest, AsOf: number, Resets: old.Resets + 1}
			next.Replaced, next.Believed, next.Awaits, next.Sent = old.Replaced, old.Believed, true, writeapi.NoZone
			f.Orders.NoteSerial(ctx, old, next) // the next turn tells
		}
	}
}

// inquire looks for a reason to believe a server, whenever that is in doubt.
func (f *Follower) inquire(ctx context.Context, server int32) {
	var (
		last  comparison
		least *uint32 // its lowest serial since then: a busy server is always ahead, so the log need only have reached that
	)
	for sleep(ctx, probeEvery) {
		both := f.lastSightings()
		own, other := both[server], both[1-server]
		if !f.doubts(server) || !own.answers {
			continue
		}
		now, ok := f.standing(ctx)
		if !ok {
			continue
		} else if f.counter.believes(server, now.order) { // by another replica's note, or a newer order
			f.wake()
			sleep(ctx, aheadFor)
			continue
		}
		if least == nil || zone.Newer(*least, *own.serial) {
			least = own.serial
		}
		reached := func(serial uint32) bool { return f.isNew(now) && !zone.Newer(serial, now.highest) } // so its records can tell
		isOpen := now.order.Believed == writeapi.NoServer && !f.counter.believes(1-server, now.order)   // whom the order means
		isMeant, bothFell := isOpen && own.fall.isFor(now.order) && !other.fall.isFor(now.order), own.fall.isFor(now.order) && other.fall.isFor(now.order)
		next := comparison{resets: now.order.Resets, serial: *own.serial, highest: now.highest, began: time.Now()}
		mayBeAlike := isOpen && other.answers && zone.Newer(*own.serial, now.highest) && (*other.serial == *own.serial || bothFell)
		if !next.isDueAfter(last) || !reached(*least) && !mayBeAlike && !isMeant {
			continue
		}
		version, err := f.wholeOf(ctx, server)
		next.took = time.Since(next.began)
		switch last, least = next, nil; {
		case err != nil:
			last = comparison{}
			sleep(ctx, aheadFor)
		case isMeant && !reached(serialOf(version, f.Zone)) && !f.mayUndo(version, now, own.fall):
			f.believe(ctx, now.order, server)
		case mayBeAlike && !f.mayUndo(version, now, own.fall) && f.isAlike(ctx, version, 1-server, bothFell):
			f.believe(ctx, now.order, 0, 1)
		case f.isInStep(ctx, version, now):
			f.believe(ctx, now.order, server)
		case isMeant:
			f.forgetFall(server)
		}
	}
}

// A comparison is one of a server's whole zone with the new one.
type comparison struct {
	resets          uint64
	serial, highest uint32
	began           time.Time
	took            time.Duration // for the transfer
}

// isDueAfter gives comparisons a [restFactor]th of the time, unless the operator has acted. A zone can be mended under the same serial.
func (c comparison) isDueAfter(last comparison) bool {
	rest := restFactor * last.took
	if c.serial == last.serial && c.highest == last.highest {
		rest = max(rest, compareEvery)
	}
	return c.resets != last.resets || zone.Newer(last.serial, c.serial) || c.began.Sub(last.began) >= rest
}

func (f *Follower) believe(ctx context.Context, o writeapi.SerialOrder, servers ...int32) {
	for _, server := range servers {
		f.counter.believed[server].Store(o.Resets)
		f.forgetFall(server)
		f.Log.Info(`a server has no zone from before "halden serial"`, "server", roles[server])
	}
	f.wake()
	f.counter.note(ctx) // if that fails, [Follower.keepSerial] does it
}

// wholeOf returns a server's zone as it would be published.
func (f *Follower) wholeOf(ctx context.Context, server int32) (*snapshot.Snapshot, error) {
	version, _, err := f.servers[server].transfer(ctx, nil, nil)
	if err != nil {
		return nil, err
	}
	return zone.Publishable(version, nil)
}

// mayUndo reports whether a zone by hand has put the serial back, and a version is no more like it than like the one that it has replaced.
// Where the records favour neither, the server must have gone back to the very serial of the order. fell may be nil.
func (f *Follower) mayUndo(version *snapshot.Snapshot, now standing, fell *fall) bool {
	old := f.counter.lastVersion.Load()
	if isPutBack := zone.Newer(now.order.Replaced, serialOf(now.zone, f.Zone)); !isPutBack || old == nil {
		return isPutBack
	}
	toOld, toNew := len(unlike(old.zone, version)), len(unlike(now.zone, version))
	return toOld < toNew || toOld == toNew && (fell == nil || fell.to != now.order.Highest)
}

// isAlike reports whether the other server has a version's records, and its serial unless both have gone back. Then an order can mean no other zone.
func (f *Follower) isAlike(ctx context.Context, version *snapshot.Snapshot, other int32, bothFell bool) bool {
	its, err := f.wholeOf(ctx, other)
	return err == nil && (bothFell || serialOf(its, f.Zone) == serialOf(version, f.Zone)) && len(unlike(its, version)) == 0
}

// isInStep reports whether a version has no serial above the highest, and at each name the records of the new zone.
// That may be busy, so the zones count that are published from before the transfer until aheadFor after it.
func (f *Follower) isInStep(ctx context.Context, version *snapshot.Snapshot, before standing) bool {
	if version.Root() == before.sent && f.isNew(before) { // edits by hand may have followed it
		return true
	}
	if !f.isNew(before) {
		return false
	}
	names, end := unlike(before.zone, version), time.Now().Add(aheadFor)
	for now, ok := before, true; ; now, ok = f.standing(ctx) {
		if ok && now.order.Resets == before.order.Resets && f.isNew(now) {
			names = slices.DeleteFunc(names, func(name snapshot.Name) bool {
				return sameData(now.zone.Lookup(name), version.Lookup(name)) || now.last != nil && sameData(now.last.Lookup(name), version.Lookup(name))
			})
			if len(names) == 0 && !zone.Newer(serialOf(version, f.Zone), now.highest) {
				return true
			}
		}
		if time.Now().After(end) || !sleep(ctx, probeEvery) {
			return false
		}
	}
}

// unlike returns the names at which two zones differ in more than their signers' own records.
func unlike(a, b *snapshot.Snapshot) (names []snapshot.Name) {
	for d := range snapshot.Differences(a, b) {
		if !sameData(d.Old, d.New) {
			names = append(names, d.Name)
		}
	}
	return names
}

// bindsSigningState is the type of the records in which BIND notes how far it has signed a zone.
const bindsSigningState = 65534

func sameData(a, b []snapshot.Record) bool {
	return slices.EqualFunc(dataOf(a), dataOf(b), snapshot.Record.Equal)
}

// dataOf returns records without what two signers of one zone make differently.
func dataOf(records []snapshot.Record) (data []snapshot.Record) {
	for _, r := range records {
		switch r.Type {
		case dns.TypeRRSIG, dns.TypeNSEC, dns.TypeNSEC3, dns.TypeZONEMD, bindsSigningState:
			continue
		case dns.TypeSOA:
			r.Data = slices.Concat(r.Data[:len(r.Data)-20], r.Data[len(r.Data)-16:]) // without the serial
		case dns.TypeNSEC3PARAM:
			r.TTL, r.Data = 0, r.Data[:min(len(r.Data), 4)] // without the salt
		}
		data = append(data, r)
	}
	return data
}
