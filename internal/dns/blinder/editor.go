package blinder

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// The log is the only memory that blinders share. These rules keep it right, and keep them from undoing each other's work:
//
//  1. Each change is made to one snapshot, and is refused if the log has moved on.
//  2. One change has all of a version under the key in use, with its serial. That must be above the log's.
//  3. A blinder writes under the log's own serial only if it has seen the log equal to its version. So it mends damage, and never fights another zone.
//  4. Entries under a key that is not in use may come in many changes. The key takes over with the last.
//  5. A blinder leaves alone the entries under a key that the head names, if it lacks that key. It removes those under any other.

const (
	// A change of a first load has about loadEdits, which take 30 MB. Later ones that no version needs have about
	// sideEdits, which take under half a second at 50 Mbit/s, since a takedown may wait behind them.
	loadEdits = 150_000
	sideEdits = 10_000

	// Readers get dateSlack more than the notice, since an announcement is published some time after its date.
	dateSlack   = time.Hour
	switchAfter = private.Notice + dateSlack
)

// A position is the log at one statement.
type position struct {
	number    uint64
	certified time.Time
	snapshot  *snapshot.Snapshot
}

// An editor works out the changes that make the log show the zone. It has no clock and no network.
type editor struct {
	logApex snapshot.Name
	policy  gate.Policy
	folder  disk.FS
	log     *slog.Logger

	tree    *private.Tree
	serial  uint32   // of the tree's version
	stand   standing // of that version
	forced  bool     // the operator has accepted that version
	trusted bool     // the log has shown a version that the policy has taken, so that the policy has seen all losses since

	at      position
	head    private.Head // of at; without keys if it has none that may be used
	keyring private.Keyring
	inUse   *book                  // for head.Key; nil if there is none, or its secret is lacking
	coming  *book                  // for head.Next, or for the first key; likewise
	strays  backlog[snapshot.Name] // entries that are to go, since they are under no key of the head
	repairs uint64
}

// A standing says how the blinder's version is related to the log.
type standing int

const (
	idle    standing = iota // there is no version, or it has been refused
	offered                 // it is to be published
	shown                   // the log has been seen equal to it
	passed                  // the log has a later serial
)

func newEditor(zoneName snapshot.Name, policy gate.Policy, folder disk.FS, log *slog.Logger) *editor {
	return &editor{
		logApex: private.LogApex(zoneName), policy: policy, folder: folder, log: log,
		tree: private.NewTree(zoneName), head: private.Head{Zone: zoneName},
		at: position{snapshot: snapshot.Empty()},
	}
}

func (e *editor) books() []*book {
	return slices.DeleteFunc([]*book{e.inUse, e.coming}, func(b *book) bool { return b == nil })
}

// offer takes a version that the policy has passed.
func (e *editor) offer(version *snapshot.Snapshot, forced bool) {
	changed := e.tree.Move(version)
	for _, b := range e.books() {
		b.await(changed)
	}
	e.serial, _ = zone.SerialOf(version)
	e.stand, e.forced = offered, forced
}

// fill makes about a tenth of a second's passes, and reports whether there were any to make.
func (e *editor) fill() bool {
	for _, b := range e.books() {
		if b.isComplete() {
			continue
		}
		if err := b.enter(512 * runtime.GOMAXPROCS(0)); err != nil {
			e.log.Warn("cannot keep passes on the disk, so the next start will be slow", "reason", err)
		}
		return true
	}
	return false
}

// see takes a later position of the log, and the secrets that the blinder has now.
func (e *editor) see(at position, secrets []*private.Secret) error {
	if apex := zone.FindApex(at.snapshot); apex != e.logApex {
		return errOtherLog(e.logApex)
	}
	before, oldHead, oldBooks := e.at.snapshot, e.head, e.books()
	e.at = at
	e.readHead(secrets)
	coming := e.head.Next.Key
	if e.head.Key.IsZero() {
		coming = cmp.Or(private.SecretOf(secrets, e.keyring.Key), secrets[0]).Key()
	}
	e.inUse, e.coming = e.bookFor(private.SecretOf(secrets, e.head.Key.Key)), e.bookFor(private.SecretOf(secrets, coming))
	if e.coming == e.inUse {
		e.coming = nil
	}
	for d := range snapshot.Differences(before, at.snapshot) {
		e.doubt(d.Name, d.New)
	}
	// Entries change hands only if a key comes or goes. The end of a first load is neither.
	endsLoad := oldHead.Key.IsZero() && e.inUse != nil
	sameKeys := oldHead.Next.Key == e.head.Next.Key && (oldHead.Key.Key == e.head.Key.Key || endsLoad)
	if before.Len() > 0 && !(sameKeys && slices.Equal(oldBooks, e.books())) {
		e.reassign()
	}
	if !slices.Equal(oldBooks, e.books()) {
		e.dropOldPasses()
	}
	return nil
}

// reassign looks again at each entry that no book has a name for.
func (e *editor) reassign() {
	for owner, records := range e.at.snapshot.All() {
		if l, _ := labelOf(owner, e.logApex); !e.inUse.has(l) && !e.coming.has(l) {
			e.doubt(owner, records)
		}
	}
}

// readHead passes over a key that is neither the registry's nor announced. The blinder then puts back the key that readers know.
func (e *editor) readHead(secrets []*private.Secret) {
	head, err := private.ReadHead(e.logApex, e.at.snapshot.Lookup(e.logApex))
	if err != nil {
		e.head = private.Head{Zone: e.head.Zone}
		return
	}
	e.keyring, err = e.keyring.Admit(head, e.at.certified)
	if err != nil && private.SecretOf(secrets, head.Key.Key) == nil && private.SecretOf(secrets, e.keyring.Key) != nil {
		head = private.Head{Zone: head.Zone}
	}
	e.head = head
}

// bookFor returns the present book of a secret, or a new one, or nil for nil.
func (e *editor) bookFor(secret *private.Secret) *book {
	if secret == nil {
		return nil
	}
	for _, b := range e.books() {
		if b.key == secret.Key() {
			return b
		}
	}
	b := &book{
		key: secret.Key(), logApex: e.logApex, tree: e.tree, passes: openPasses(e.folder, secret),
		names: map[label]snapshot.Name{}, unknown: map[label]struct{}{},
	}
	b.await(e.tree.Names())
	return b
}

func (e *editor) dropOldPasses() {
	files, _ := e.folder.List()
	for _, file := range files {
		if strings.HasPrefix(file, passesPrefix) && !slices.ContainsFunc(e.books(), func(b *book) bool { return b.passes.fileName() == file }) {
			_ = e.folder.Remove(file) // it only takes room
		}
	}
}

// doubt notes that the log has new records at a name.
func (e *editor) doubt(owner snapshot.Name, records []snapshot.Record) {
	e.strays.remove(owner, owner)
	l, isLabel := labelOf(owner, e.logApex)
	isUnder := func(key private.Key) bool {
		return isLabel && key != private.Key{} && len(records) > 0 && records[0].TTL == key.Tag()
	}
	for _, b := range [...]*book{e.inUse, e.coming} {
		if isLabel && b.has(l) {
			b.doubted.add(l, owner)
			return
		}
	}
	for _, b := range [...]*book{e.inUse, e.coming} {
		if b != nil && isUnder(b.key) {
			b.unknown[l] = struct{}{}
			return
		}
	}
	if len(records) > 0 && owner != e.logApex && !isUnder(e.head.Key.Key) && !isUnder(e.head.Next.Key) {
		e.strays.add(owner, owner)
	}
}

// errOtherZone refuses a version by rule 3.
var errOtherZone = errors.New("the log has other entries under the same serial: raise the serial")

// plan returns the next change, in the order of the labels, or none. An error refuses the version that was offered.
func (e *editor) plan() ([]snapshot.Edit, error) {
	if e.stand == idle || e.inUse == nil && e.stand == passed || e.inUse != nil && !e.inUse.isComplete() {
		return nil, nil
	}
	head := e.head
	var edits []snapshot.Edit
	if e.inUse != nil {
		found, mayWrite, err := e.planVersion()
		if !mayWrite {
			return nil, err
		}
		head.Serial, edits = e.serial, e.editsOf(found)
	}
	// Readers do not believe a date that is too early, and a blinder that starts later must not either.
	if seen := e.keyring.Next; seen.Key == head.Next.Key && seen.Announced.Sub(head.Next.Announced) > dateSlack/2 {
		head.Next = seen
	}
	room := sideEdits
	if e.inUse == nil {
		room = loadEdits
	} else if head != e.head || edits != nil {
		room = 1 + len(edits) // enough for the same names under the coming key
	}
	// Only a first load is in a hurry. Otherwise all labels are known first, so that each change keeps to one part of the trie.
	if e.coming != nil && (e.inUse == nil || e.coming.isComplete()) {
		found, all := e.coming.corrections(e.at.snapshot, room, e.inUse)
		edits, room = append(edits, e.editsOf(found)...), room-len(found)
		if all && e.isDue() {
			head = private.Head{Zone: head.Zone, Serial: e.serial, Key: private.DatedKey{Key: e.coming.key, Announced: cmp.Or(e.head.Next.Announced, e.at.certified)}}
		}
	}
	if e.inUse != nil {
		for owner := range e.strays.all() {
			if room <= 0 {
				break
			}
			// One that was found before its name was entered is the book's.
			if l, _ := labelOf(owner, e.logApex); e.inUse.has(l) || e.coming.has(l) {
				e.strays.remove(owner, owner)
				continue
			}
			edits = append(edits, snapshot.Edit{Op: snapshot.Remove, Name: owner})
			room--
		}
	}
	slices.SortFunc(edits, func(a, b snapshot.Edit) int { return cmp.Compare(a.Name, b.Name) })
	return append(edits, e.headEdits(head)...), nil
}

// planVersion returns what the log lacks under the key in use, and whether rules 2 and 3 let this blinder write.
func (e *editor) planVersion() (found []correction, mayWrite bool, err error) {
	isSame, isNewer := e.serial == e.head.Serial, zone.Newer(e.serial, e.head.Serial)
	if !isSame && !(e.stand == offered && (isNewer || e.forced)) {
		e.stand = passed
		return nil, false, nil
	}
	found, _ = e.inUse.corrections(e.at.snapshot, math.MaxInt, e.coming)
	switch {
	case isSame && found == nil:
		e.stand, e.trusted = shown, true
	case e.stand == shown:
		e.repairs++
		e.log.Warn("someone else has changed the log's entries, and this blinder puts them back: find out who has a token", "entries", len(found))
	case isSame: // even if it is forced, since another blinder would put its own entries back
		err = errOtherZone
	case !e.trusted && !e.forced:
		err = e.checkLosses(found)
	}
	if err != nil {
		e.stand = idle
	}
	return found, err == nil, err
}

// isDue reports whether the coming key may take over.
func (e *editor) isDue() bool {
	if e.head.Key.IsZero() {
		return true
	}
	return e.keyring.Next.Key == e.coming.key && !e.at.certified.Before(e.switchTime())
}

// switchTime goes by the later of the log's date and the one that this blinder has seen, since readers may go by either.
func (e *editor) switchTime() time.Time {
	return slices.MaxFunc([]time.Time{e.keyring.Next.Announced, e.head.Next.Announced}, time.Time.Compare).Add(switchAfter)
}

func (e *editor) editsOf(found []correction) (edits []snapshot.Edit) {
	for _, c := range found {
		edits = append(edits, c.Edit)
		if c.trimmed {
			e.log.Warn("a name has over 63 KiB of records and glue, and some are left out", "name", c.name)
		}
	}
	return edits
}

// headEdits writes only what differs, so a new serial is one short edit.
func (e *editor) headEdits(head private.Head) []snapshot.Edit {
	if head == e.head {
		return nil
	}
	isZones := func(r snapshot.Record) bool { return r.Type == dns.TypeSOA || r.Type == dns.TypeNS }
	have := e.at.snapshot.Lookup(e.logApex)
	kept := slices.DeleteFunc(slices.Clone(have), func(r snapshot.Record) bool { return !isZones(r) })
	return snapshot.Difference{Name: e.logApex, Old: have, New: append(kept, slices.DeleteFunc(head.Records(), isZones)...)}.Edits()
}
