package acceptor

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

const (
	// DraftsName begins the names of the drafts' files.
	DraftsName   = "drafts"
	draftsFormat = "halden-drafts/v1"
	draftsSize   = 32 << 10 // the least room set aside on disk: about thirty empty statements
)

// A draft is a statement that a leader has lodged here. It binds the witness to nothing but
// keeping it, and no signing rule looks at it.
type draft struct {
	wire.Draft                   // with all its changes, and no Parts
	statement  *cosign.Statement // parsed; never nil
	since      time.Time         // when it came, or when the witness started if that is later
}

// Code sets no limits, so that whatever the witness has kept, it can read back.
func (d *draft) Code(c *wire.Codec) {
	c.Bytes(&d.Statement, math.MaxInt)
	wire.Number(c, &d.Ballot.Count)
	c.Fixed(d.Signature[:])
	c.Bytes(&d.Changes, math.MaxInt)
	d.Ballot.Code(c)
}

// hasChanges is false only for a draft that has come back from the mirror: see [payload.Abridge].
func (d *draft) hasChanges() bool { return len(d.Changes) == d.statement.Changes.Size }

// A draftsHeader is the first entry of the drafts' log.
type draftsHeader struct {
	Unused  uint64 // the format has this number, and nothing reads it
	Settled uint64 // up to this number, the ledger stands for drafts that the witness has said that it keeps
}

func (h *draftsHeader) Code(c *wire.Codec) {
	wire.Number(c, &h.Unused)
	c.Optional(&h.Settled)
}

func (h draftsHeader) entry() []byte { return disk.Seal(draftsFormat, wire.Marshal(&h)) }

func parseDraftsHeader(entry []byte) (h draftsHeader, err error) {
	data, err := disk.Unseal(draftsFormat, entry)
	if err == nil {
		err = wire.Unmarshal(data, &h)
	}
	return h, err
}

// mergeDrafts is the [disk.Merge] of the drafts' log.
func mergeDrafts(own, mirrored [][]byte) [][]byte {
	a, err := parseDraftsHeader(own[0])
	b, mirrorErr := parseDraftsHeader(mirrored[0])
	if err != nil || mirrorErr != nil {
		return own
	}
	all := append([][]byte{draftsHeader{Settled: max(a.Settled, b.Settled)}.entry()}, own[1:]...)
	known := func(entry []byte) bool {
		return slices.ContainsFunc(own, func(o []byte) bool {
			return bytes.Equal(o, entry) || len(o) > len(entry) && bytes.Equal(abridgeDraft(o), entry)
		})
	}
	for _, entry := range mirrored[1:] {
		if !known(entry) {
			all = append(all, entry)
		}
	}
	return all
}

// Drafts are those past the last certificate that is known to be synced. Their files are made at the first write.
type Drafts struct {
	draftsHeader
	log  *disk.Log // on disk: the header, and then the drafts, some of which may have been dropped since
	kept []*draft  // by number, and within one by ballot; all are on disk
	// pinned are those that have the changes of a vote. They stay on disk even if they are no longer kept: see pins.go.
	pinned []*draft
	// appendable says that the log has the present header, and that the last write to it worked.
	appendable bool
	appended   int            // drafts, since the log was last rewritten
	lastSize   int            // at least what the last draft took in the log, and so a guess for the next
	written    bool           // the log has a header
	ledger     *ledger.Ledger // whose certificates take the place of drafts
}

// openDrafts keeps what it can read of a damaged store, and reports that some may be lost.
func openDrafts(folder disk.Mirrored, published *ledger.Ledger, now time.Time) (_ *Drafts, lost bool, err error) {
	folder.Abridge = abridgeDraft
	log, entries, err := folder.OpenLog(DraftsName, draftsSize)
	if log == nil {
		return nil, false, fmt.Errorf("lodged statements: %w", err)
	}
	s, lost := &Drafts{log: log, ledger: published}, err != nil
	if len(entries) == 0 {
		return s, lost, nil
	}
	s.draftsHeader, err = parseDraftsHeader(entries[0])
	if errors.Is(err, disk.ErrVersion) {
		log.Close()
		return nil, false, fmt.Errorf("lodged statements: %w", err)
	}
	s.written, lost = true, lost || err != nil
	for _, entry := range entries[1:] {
		if d, err := parseDraft(entry, now); err == nil {
			s.kept = s.with(d)
			s.pinned = append(s.pinned, d) // until the record has shown which are needed
		} else {
			lost = true
		}
	}
	return s, lost, nil
}

func parseDraft(entry []byte, since time.Time) (*draft, error) {
	d := &draft{since: since}
	err := wire.Unmarshal(bytes.Clone(entry), d)
	if err == nil {
		d.statement, err = cosign.ParseStatement(d.Statement)
	}
	return d, err
}

// with returns the drafts that are kept once d is. Of the others at d's number, the highest ballot's stays.
func (s *Drafts) with(d *draft) []*draft {
	kept, rivals := []*draft{d}, 0
	for _, o := range slices.Backward(s.kept) {
		if o.statement.Number == d.statement.Number {
			rivals++
			if rivals > 1 || bytes.Equal(o.Statement, d.Statement) && d.Ballot.Above(o.Ballot) {
				continue
			}
		}
		kept = append(kept, o)
	}
	slices.SortFunc(kept, func(a, b *draft) int {
		return cmp.Or(cmp.Compare(a.statement.Number, b.statement.Number), a.Ballot.Compare(b.Ballot))
	})
	return kept
}

// Keep returns nil only if a draft, which must have all its changes, is on disk. That takes one sync.
func (s *Drafts) Keep(lodged wire.Draft, statement *cosign.Statement, now time.Time) (err error) {
	d := &draft{lodged, statement, now}
	kept := s.with(d)
	if s.appendable && !s.RewriteDue() {
		err = s.log.Append(wire.Marshal(d))
		s.appended++
	} else {
		kept = s.unsettled(kept)
		err = s.rewrite(kept)
	}
	s.appendable = err == nil
	if s.appendable {
		s.kept = kept
		s.lastSize = len(d.Changes) + len(d.Statement) + 2<<10
	}
	return err
}

// RewriteDue reports whether the next draft should begin the log anew, which takes a sync of the ledger. That is before the file
// would have to grow, which is far slower than a write in place, and before a power cut could leave too many drafts for a promise.
func (s *Drafts) RewriteDue() bool {
	u := s.log.Usage()
	isCramped := u.Left < s.lastSize*3/2
	isLong := s.appended >= wire.MaxDrafts && u.Used >= draftsSize*7/8
	return u.Used >= 2*u.Base && (isCramped || isLong)
}

func (s *Drafts) rewrite(drafts []*draft) error {
	entries := [][]byte{s.entry()}
	for _, d := range append(s.pinnedBesides(drafts), drafts...) {
		entries = append(entries, wire.Marshal(d))
	}
	err := s.log.Rewrite(entries...)
	s.appended = 0
	s.written, s.appendable = s.written || err == nil, err == nil
	return err
}

// settle returns nil only if the ledger stands for a draft at that number, which it has passed.
func (s *Drafts) settle(number uint64) error {
	if number <= s.Settled && s.appendable {
		return nil
	}
	if err := s.ledger.Sync(); err != nil {
		return err
	}
	s.Settled = max(s.Settled, s.ledger.Head().Number)
	s.kept = s.unsettled(s.kept)
	return s.rewrite(s.kept)
}

// Holds reports whether d's statement is kept, under d's ballot or a higher one.
func (s *Drafts) Holds(d *wire.Draft) bool {
	return slices.ContainsFunc(s.kept, func(o *draft) bool {
		return o.hasChanges() && !d.Ballot.Above(o.Ballot) && bytes.Equal(o.Statement, d.Statement)
	})
}

// rivals reports whether another draft is kept under d's ballot, at that number. No leader makes two.
func (s *Drafts) rivals(d *wire.Draft, number uint64) bool {
	return slices.ContainsFunc(s.kept, func(o *draft) bool {
		return o.Ballot == d.Ballot && o.statement.Number == number && !bytes.Equal(o.Statement, d.Statement)
	})
}

// Names reports whether a draft names that batch.
func (s *Drafts) Names(batch cosign.Digest) bool {
	return slices.ContainsFunc(s.kept, func(o *draft) bool { return o.statement.Batch == batch })
}

// Changes returns the changes d, if a draft names them.
func (s *Drafts) Changes(d cosign.Digest) []byte {
	for _, o := range s.kept {
		if o.statement.Changes == d && o.hasChanges() {
			return o.Changes
		}
	}
	return nil
}

// KeptSince returns when the first draft of a number came, if one is kept.
func (s *Drafts) KeptSince(number uint64) (since time.Time, isKept bool) {
	for _, d := range s.kept {
		if d.statement.Number == number {
			return d.since, true
		}
	}
	return time.Time{}, false
}

// After lists the drafts past a number. Changes that it leaves out can be fetched.
func (s *Drafts) After(number uint64) (drafts []wire.Draft) {
	for _, o := range s.kept {
		if o.statement.Number <= number {
			continue
		}
		d := o.Draft
		if len(d.Changes) > payload.MaxEnclosed {
			d.Changes = nil
		}
		drafts = append(drafts, d)
	}
	return drafts
}

// DropSettled lets go of the drafts and the pins that the ledger stands for, once that is synced.
func (s *Drafts) DropSettled() { s.kept = s.unsettled(s.kept) }

// unsettled syncs the ledger, and deletes the drafts that its head then stands for. No draft may leave the disk
// sooner: the signers of a certificate may all have answered a claim before they voted.
func (s *Drafts) unsettled(drafts []*draft) []*draft {
	if len(drafts)+len(s.pinned) == 0 || s.ledger.Sync() != nil {
		return drafts
	}
	s.unpinPublished()
	return slices.DeleteFunc(drafts, func(o *draft) bool {
		settled := o.statement.Number <= s.ledger.Head().Number
		if settled {
			s.Settled = max(s.Settled, o.statement.Number)
		}
		return settled
	})
}

func abridgeDraft(entry []byte) []byte {
	d := new(draft)
	return payload.Abridge(entry, d, &d.Changes)
}
