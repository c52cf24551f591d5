package primary

import (
	"slices"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// maxSent bounds the zones that a sighting lists, and so a tag to about 20 KB.
const maxSent = 256

// A tally says which versions may have been published: those up to serial, and the zones in sent. No other has.
// Each tag holds one.
type tally struct {
	serial  uint32
	version snapshot.Hash // the root of the version with that serial, if it is known
	lead    uint32        // how far serial is above every version and zone that is not named here, at the least
	sent    []sentZone    // those above serial, and those that put the published serial back; all, once it is void
	clean   bool          // a version has replaced the zone, and no change by hand has followed

	// The published serial has been put back below serial since. So the primary's may begin anew, and the next
	// version that is found to be published takes its place, however low. Until then it holds, for the primary may not have.
	void bool

	// No version has had a tag yet, and serial is only the one that was published when a replica first looked.
	// Then sent also has the zones up to that, and an unknown one for the part of the log that was not read.
	untagged bool
}

// A sentZone is what a change by hand has left that wrote out a serial. It may be a version with that serial, or a lower one.
type sentZone struct {
	serial uint32
	root   snapshot.Hash // zero if it is not known: then it may be any of those versions

	// It is a version with this very serial. Or if it is unknown, the serials have begun anew since: see [Follower.sentAs].
	exact     bool
	forgotten bool // it is no zone, but stands for old ones up to its serial that are pruned, or too many to list
	shared    bool // another change followed it in its statement, and no tag has listed it yet
	takenBack bool // the published serial has been put back below it since, so it shows nothing of the present serials
}

// is reports whether the zone is that version, under its own serial or a higher one.
func (z sentZone) is(version *snapshot.Snapshot, apex snapshot.Name) bool {
	return !zone.Newer(serialOf(version, apex), z.serial) && withSerial(version, apex, z.serial).Root() == z.root
}

func (z sentZone) unknown() bool { return z.root == snapshot.Hash{} }

// mayBe reports whether the zone is that version, or is not known and may be.
func (z sentZone) mayBe(version *snapshot.Snapshot, apex snapshot.Name) bool {
	if !z.unknown() {
		return z.is(version, apex)
	}
	return !zone.Newer(serialOf(version, apex), z.serial)
}

func (z sentZone) same(other sentZone) bool { return z.serial == other.serial && z.root == other.root }

// lastVersion returns the tally's version as a zone to list.
func (t tally) lastVersion() sentZone {
	return sentZone{serial: t.serial, root: t.version, exact: true}
}

// unnamedUpTo returns the highest serial that a version or zone may have had which the tally does not name.
func (t tally) unnamedUpTo() uint32 { return t.serial - t.lead }

// with returns the tally once a version has been published too.
func (t tally) with(version *snapshot.Snapshot, apex snapshot.Name) tally {
	own, unnamed := serialOf(version, apex), t.unnamedUpTo()
	for _, z := range append([]sentZone{t.lastVersion()}, t.sent...) {
		if z.root != version.Root() && !zone.Newer(z.serial, own) && zone.Newer(z.serial, unnamed) {
			unnamed = z.serial
		}
	}
	if t.lead = 0; zone.Newer(own, unnamed) {
		t.lead = own - unnamed
	}
	t.serial, t.version, t.void, t.untagged = own, version.Root(), false, false
	t.sent = slices.DeleteFunc(slices.Clone(t.sent), func(z sentZone) bool { return !z.shared && !zone.Newer(z.serial, own) })
	return t
}

// list adds a zone. Beyond [maxSent], the two lowest become one that is not known.
func (t *tally) list(z sentZone) {
	t.sent = slices.Clone(t.sent)
	if i := slices.IndexFunc(t.sent, z.same); i >= 0 {
		old := t.sent[i]
		z.exact, z.forgotten, z.shared = z.exact && old.exact, z.forgotten && old.forgotten, z.shared || old.shared
		t.sent[i] = z
	} else if t.sent = append(t.sent, z); len(t.sent) > maxSent {
		slices.SortStableFunc(t.sent, func(a, b sentZone) int { return int(int32(a.serial - b.serial)) })
		t.sent = t.sent[1:]
		t.sent[0] = sentZone{serial: t.sent[0].serial, takenBack: t.untagged && t.sent[0].takenBack}
	}
}

// add notes a zone that was sent by hand, which takes back every zone with a higher serial.
// If that voids the tally, its version is listed too, to outlast it.
func (t *tally) add(z sentZone) {
	if zone.Newer(t.serial, z.serial) {
		if t.void = true; t.version != (snapshot.Hash{}) {
			t.list(t.lastVersion())
		}
	}
	if t.takeBack(z.serial) || t.void || t.untagged || z.shared || z.serial != t.serial {
		t.list(z)
	} else if z.root != t.version {
		t.lead = 0
	}
}

// takeBack marks the zones above a serial, and reports whether there are any.
func (t *tally) takeBack(serial uint32) (found bool) {
	t.sent = slices.Clone(t.sent)
	for i, z := range t.sent {
		if zone.Newer(z.serial, serial) {
			t.sent[i].takenBack, found = true, true
		}
	}
	return found
}
