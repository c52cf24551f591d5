package witness

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	recordName   = "record"
	recordFormat = "halden-signing-record/v1"
	// recordSize is the room set aside on disk: about a hundred quiet statements.
	recordSize = 128 << 10
)

// A standing is the first entry of a signing record: what the witness must
// remember besides its votes.
type standing struct {
	Name string
	// Settled is the number up to which the votes have been dropped, because the
	// ledger held those statements, certified and synced.
	Settled uint64
	// SittingOut says that the witness has lost its memory, and does not know yet
	// how far it may have signed. Then Barred is set to that number.
	SittingOut bool
	Barred     uint64
	// Exported says that the record has moved to another machine.
	Exported bool
}

func (s *standing) Code(c *wire.Codec) {
	c.String(&s.Name, wire.MaxName)
	wire.Number(c, &s.Settled)
	c.Bool(&s.SittingOut)
	wire.Number(c, &s.Barred)
	c.Bool(&s.Exported)
}

// A record is the witness's memory of what it has signed. A vote is a statement
// that it signed or signed on top of, kept as the proposal that brought it.
type record struct {
	standing
	log *disk.Log

	votes   []*wire.Proposal       // in the order in which they were cast
	voted   map[uint64]cosign.Hash // the statement of each vote, by number
	highest uint64                 // the highest number voted at
	size    int                    // of the votes, in bytes

	// unsaved says that memory is ahead of the disk. A write that fails may
	// still have happened, so nothing is ever taken back from memory.
	unsaved bool
}

// errNoRecord means that the folder is empty, or as good as empty.
var errNoRecord = errors.New("the data folder has no usable signing record")

// openRecord reads the signing record. If it is missing or damaged, the error is
// errNoRecord, and the record returned is an unsaved one that sits out.
func openRecord(fsys disk.FS) (*record, error) {
	log, entries, err := disk.OpenLog(fsys, recordName, recordSize)
	if err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return nil, fmt.Errorf("signing record: %w", err)
	}
	var r *record
	if err == nil {
		r, err = parseRecord(entries)
	}
	if errors.Is(err, disk.ErrVersion) {
		log.Close()
		return nil, err
	}
	if err != nil {
		r, err = emptyDiskRecord(), fmt.Errorf("%w: %w", errNoRecord, err)
	}
	r.log = log
	return r, err
}

func newRecord(s standing) *record {
	return &record{standing: s, voted: map[uint64]cosign.Hash{}, unsaved: true}
}

func parseRecord(entries [][]byte) (*record, error) {
	if len(entries) == 0 {
		return nil, errors.New("there is none")
	}
	header, err := disk.Unseal(recordFormat, entries[0])
	if err != nil {
		return nil, fmt.Errorf("signing record: %w", err)
	}
	r := newRecord(standing{})
	if err := wire.Unmarshal(header, &r.standing); err != nil {
		return nil, fmt.Errorf("its first entry is malformed: %w", err)
	}
	for _, entry := range entries[1:] {
		// A copy, so that one vote does not keep the whole file in memory.
		vote := new(wire.Proposal)
		if err := wire.Unmarshal(bytes.Clone(entry), vote); err != nil {
			return nil, fmt.Errorf("a vote is malformed: %w", err)
		}
		if _, twice := r.voted[vote.Stamp.Number]; twice {
			return nil, fmt.Errorf("it has two votes at number %d", vote.Stamp.Number)
		}
		r.remember(vote)
	}
	r.unsaved = false
	return r, nil
}

func (r *record) entries() [][]byte {
	entries := [][]byte{disk.Seal(recordFormat, wire.Marshal(&r.standing))}
	for _, vote := range r.votes {
		entries = append(entries, wire.Marshal(vote))
	}
	return entries
}

func (r *record) remember(vote *wire.Proposal) {
	r.votes = append(r.votes, vote)
	r.voted[vote.Stamp.Number] = vote.Stamp.Statement
	r.highest = max(r.highest, vote.Stamp.Number)
	r.size += len(vote.Statement) + len(vote.Changes) + 512 // stamp and padding
}

// cast adds the votes that are new, and returns nil only if all are on disk.
// That takes one sync, or none if nothing is new.
func (r *record) cast(votes []*wire.Proposal) error {
	var fresh [][]byte
	for _, vote := range votes {
		if _, known := r.voted[vote.Stamp.Number]; !known {
			r.remember(vote)
			fresh = append(fresh, wire.Marshal(vote))
		}
	}
	if r.unsaved {
		return r.save()
	}
	if len(fresh) == 0 {
		return nil
	}
	err := r.log.Append(fresh...)
	r.unsaved = err != nil
	return err
}

// save replaces the record on disk with the one in memory.
func (r *record) save() error {
	err := r.log.Rewrite(r.entries()...)
	r.unsaved = err != nil
	return err
}

// settle drops the votes up to head, which must be in a ledger that has been
// synced: a signer promises to keep what it signed.
func (r *record) settle(head uint64) error {
	r.Settled = max(r.Settled, head)
	if r.Barred <= r.Settled {
		r.Barred = 0
	}
	kept := slices.DeleteFunc(r.votes, func(v *wire.Proposal) bool { return v.Stamp.Number <= head })
	r.votes, r.size = nil, 0
	clear(r.voted)
	for _, vote := range kept {
		r.remember(vote)
	}
	return r.save()
}
