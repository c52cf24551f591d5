package witness

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/acceptor"
	"halden.example/halden/internal/store/disk"
)

const (
	recordName   = "record"
	recordFormat = "halden-signing-record/v2"
	// recordSize is the room set aside on disk: about a hundred quiet statements.
	recordSize = 128 << 10
)

// A recordHeader is the first entry of a signing record: what the witness must
// remember besides its votes.
type recordHeader struct {
	Name string // of the witness, so that no other takes the record for its own
	// Settled is the number up to which the votes may be dropped, because the
	// ledger had passed them, certified and synced. Those in its holes stay.
	Settled uint64
	// SittingOut says that the witness has lost its memory, and does not know yet
	// how far it may have signed.
	SittingOut bool
	// Barred is how far it may have signed, once a certificate has shown that, or 0.
	Barred uint64
	// BarredBy is the generation of that certificate's roster. It is 0 again once the
	// head has reached Barred under that roster.
	BarredBy uint64
	// Exported says that the record has moved to another machine.
	Exported bool
	// Excused is how far it may have forgotten signatures with its operator's consent: see
	// [EndSitOut]. It is 0 again once Settled has passed it, and is then left out on disk.
	Excused uint64
}

// untilItSigns is the value of Excused before the witness knows where the log stands.
const untilItSigns = math.MaxInt64

func (s *recordHeader) Code(c *wire.Codec) {
	c.String(&s.Name, wire.MaxName)
	wire.Number(c, &s.Settled)
	c.Bool(&s.SittingOut)
	wire.Number(c, &s.Barred)
	wire.Number(c, &s.BarredBy)
	c.Bool(&s.Exported)
	c.Optional(&s.Excused)
}

// A vote is a statement that the witness signed, or signed on top of.
type vote struct {
	Stamp     cosign.Stamp  // the authority's, of Statement
	Statement []byte        // its bytes
	Changes   []byte        // all that the statement's changes line names; but see [payload.Abridge]
	Batch     cosign.Digest // which is in a file of its own: see [payload.Batches]

	// inDraft says that Changes are left out on disk, because a pinned draft or the synced ledger has them.
	inDraft bool

	parsed     []seats.Request // see [vote.requests]
	parsedSize int             // of the changes from which those were read
}

// Code sets no limits, so that whatever the rules let the witness sign, it can read back.
func (v *vote) Code(c *wire.Codec) {
	c.Stamp(&v.Stamp)
	c.Bytes(&v.Statement, math.MaxInt)
	c.Bytes(&v.Changes, math.MaxInt)
	c.Digest(&v.Batch)
}

// entry returns v as it is written.
func (v *vote) entry() []byte {
	written := *v
	if v.inDraft {
		written.Changes = nil
	}
	return wire.Marshal(&written)
}

// A record is the witness's memory of what it has signed.
type record struct {
	recordHeader
	owner      owner
	savedOwner []byte // its encoding on disk; nil if the folder has never had one

	fsys   disk.FS
	log    *disk.Log // on disk: the header, and then the votes
	mirror *disk.Log // the same again, written second, or nil: see mirror.go

	mirrorFolder disk.FS          // or nil
	mirrored     wire.Incarnation // the one that it names
	blank        bool             // it writes nothing to the mirror yet: see blank.go
	joinMirror   func() error     // the acceptor's; nil without a mirror

	votes   []*vote          // in the order in which they were cast
	voted   map[uint64]*vote // the same, by number
	highest uint64           // the highest number voted at
	size    int              // of the votes, in bytes

	conflicts []*cosign.Evidence // between its votes and the mirror's, at the start

	// unsaved says that memory is ahead of the disk. A write that fails may
	// still have happened, so nothing is ever taken back from memory.
	unsaved bool
	// restored says that SittingOut was set when the record was opened, because its files are a copy.
	restored bool
}

// errNoRecord means that the folder is empty, or as good as empty.
var errNoRecord = errors.New("the data folder has no usable signing record")

// openRecord reads the signing record. If it is missing or damaged, the error is errNoRecord, and the record
// returned is an unsaved one that sits out. One that was restored from a backup is unsaved too, and sits
// out or is in doubt.
func openRecord(fsys disk.FS) (*record, error) {
	r, origin, err := readRecord(fsys)
	switch {
	case r == nil || r.SittingOut:
	case r.savedOwner == nil: // nothing says of which key it is
		r.sitOut()
	case mayBeOld(origin):
		r.sitOut()
		r.restored = true
		if neverUsed(r) {
			r.spare(vouchedUnless(r, 0))
		}
	}
	return r, err
}

// readRecord is [openRecord], but takes the files at their word.
func readRecord(fsys disk.FS) (*record, disk.Origin, error) {
	log, entries, origin, damage := disk.OpenMarked(fsys, recordName, recordSize)
	if log == nil {
		return nil, 0, fmt.Errorf("signing record: %w", damage)
	}
	var r *record
	if damage == nil {
		r, damage = parseRecord(entries)
	}
	o, err := readOwner(fsys)
	if errors.Is(err, disk.ErrCorrupt) {
		damage, err = cmp.Or(damage, err), nil
	}
	if errors.Is(damage, disk.ErrVersion) {
		err = damage
	} else if damage != nil {
		r, damage = emptyDiskRecord(), fmt.Errorf("%w: %w", errNoRecord, damage)
	}
	if err != nil {
		log.Close()
		return nil, 0, err
	}
	r.fsys, r.log = fsys, log
	if o != nil {
		r.owner, r.savedOwner = *o, wire.Marshal(o)
	}
	return r, origin, damage
}

// doubtMildly has the witness sit out if its sample shows that the log has gone on without it.
func (r *record) doubtMildly() {
	if !r.SittingOut && !r.inDoubt() {
		r.owner.Unless = r.reach() + 1
		r.owner.Mild = true
		r.unsaved = true
	}
}

// sitOut begins a sit-out that nothing spares.
func (r *record) sitOut() {
	r.SittingOut = true
	r.Excused = 0
	r.restored = false
	r.unsaved = true
}

// spare takes back the sit-out of a record that is a copy, on the condition in unless: see [owner].
func (r *record) spare(unless uint64) {
	r.SittingOut = false
	r.restored = false
	r.owner.Unless = unless
	r.owner.Mild = false
}

// lastStamped returns the time of the newest vote, or since if that is later.
func (r *record) lastStamped(since time.Time) time.Time {
	for _, v := range r.votes {
		if stamped := time.UnixMilli(v.Stamp.Time); stamped.After(since) {
			since = stamped
		}
	}
	return since
}

func newRecord(s recordHeader) *record {
	return &record{recordHeader: s, voted: map[uint64]*vote{}, unsaved: true}
}

func parseRecord(entries [][]byte) (*record, error) {
	if len(entries) == 0 {
		return nil, errors.New("there is none")
	}
	header, err := disk.Unseal(recordFormat, entries[0])
	if err != nil {
		return nil, fmt.Errorf("signing record: %w", err)
	}
	r := newRecord(recordHeader{})
	if err := wire.Unmarshal(header, &r.recordHeader); err != nil {
		return nil, fmt.Errorf("its first entry is malformed: %w", err)
	}
	for _, entry := range entries[1:] {
		// A copy, so that one vote does not keep the whole file in memory.
		v := new(vote)
		if err := wire.Unmarshal(bytes.Clone(entry), v); err != nil {
			return nil, fmt.Errorf("a vote is malformed: %w", err)
		}
		if _, twice := r.voted[v.Stamp.Number]; twice {
			return nil, fmt.Errorf("it has two votes at number %d", v.Stamp.Number)
		}
		r.remember(v)
	}
	r.unsaved = false
	return r, nil
}

func (r *record) entries() [][]byte {
	entries := [][]byte{disk.Seal(recordFormat, wire.Marshal(&r.recordHeader))}
	for _, v := range r.votes {
		entries = append(entries, v.entry())
	}
	return entries
}

func (r *record) remember(v *vote) {
	r.votes = append(r.votes, v)
	r.voted[v.Stamp.Number] = v
	r.highest = max(r.highest, v.Stamp.Number)
	r.size += len(v.Statement) + len(v.Changes) + 512 // stamp and padding
}

func (r *record) setVotes(votes []*vote) {
	r.votes, r.size = nil, 0
	clear(r.voted)
	for _, v := range votes {
		r.remember(v)
	}
}

// restoreChanges gives the votes that were read at the start the changes that they have left in drafts.
func (r *record) restoreChanges(drafts *acceptor.Drafts) {
	var bare []*vote
	var statements [][]byte
	for _, v := range r.votes {
		if len(v.Changes) == 0 {
			bare = append(bare, v)
			statements = append(statements, v.Statement)
		}
	}
	for i, changes := range drafts.Repin(statements) {
		if changes != nil {
			bare[i].Changes, bare[i].inDraft = changes, true
		}
	}
}

// reach returns the highest number that the record has dealt with.
func (r *record) reach() uint64 { return max(r.highest, r.Settled) }

// names reports whether a vote names that batch.
func (r *record) names(batch cosign.Digest) bool {
	return slices.ContainsFunc(r.votes, func(v *vote) bool { return v.Batch == batch })
}

// cast adds the votes that are new, and returns nil only if all are on disk.
// That takes one sync, or none if nothing is new.
func (r *record) cast(votes []*vote) error {
	var fresh [][]byte
	for _, v := range votes {
		if _, known := r.voted[v.Stamp.Number]; !known {
			r.remember(v)
			fresh = append(fresh, v.entry())
		}
	}
	if r.unsaved {
		return r.save()
	}
	if len(fresh) == 0 {
		return nil
	}
	return r.write((*disk.Log).Append, fresh)
}

// save replaces the record on disk with the one in memory.
// The write renews the mark, so a doubt must be on disk before it. An owner without a mark would pass for a restore.
func (r *record) save() (err error) {
	err = r.endBlank()
	if err == nil && r.inDoubt() {
		err = r.saveOwner()
	}
	if err == nil {
		err = r.write((*disk.Log).Rewrite, r.entries())
	}
	if err == nil {
		err = r.saveOwner()
	}
	r.unsaved = err != nil
	return err
}

// write puts entries in the log, and then in its mirror.
func (r *record) write(how func(*disk.Log, ...[]byte) error, entries [][]byte) error {
	err := how(r.log, entries...)
	if err == nil && r.mirror != nil && !r.blank {
		err = mirrorError(how(r.mirror, entries...))
	}
	r.unsaved = err != nil
	return err
}

func (r *record) close() error {
	if r.mirror == nil {
		return r.log.Close()
	}
	return errors.Join(r.log.Close(), r.mirror.Close())
}

// settle drops the votes up to head, which must be in a ledger that has been synced, but
// for those that it lacks: a signer promises to keep what it signed.
func (r *record) settle(head uint64, lacked ...*vote) error {
	r.Settled = max(r.Settled, head)
	if r.Barred <= r.Settled && r.BarredBy == 0 {
		r.Barred = 0
	}
	if r.Excused <= r.Settled {
		r.Excused = 0
	}
	r.setVotes(slices.DeleteFunc(r.votes, func(v *vote) bool { return v.Stamp.Number <= head && !slices.Contains(lacked, v) }))
	return r.save()
}

// requests returns those that the vote's statement carries.
func (v *vote) requests() []seats.Request {
	if v.parsedSize != len(v.Changes) {
		v.parsed = seats.In(v.Changes)
		v.parsedSize = len(v.Changes)
	}
	return v.parsed
}

// stampAt returns the stamp of the vote at a number, or nil.
func (r *record) stampAt(number uint64) *cosign.Stamp {
	if v := r.voted[number]; v != nil {
		return &v.Stamp
	}
	return nil
}
