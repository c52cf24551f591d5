package cosign

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	excerptHeader = "halden-excerpt/v1\n"

	// MaxEntries bounds the statements in an excerpt.
	MaxEntries = 128
	// MaxExcerpt bounds its bytes. Larger payloads are fetched on their own.
	MaxExcerpt = 16 << 20
)

// An Excerpt is a run of statements with all that it takes to verify them. One
// certificate is enough, since each statement commits to those before it.
type Excerpt struct {
	Before      Frontier // the log before the first statement
	Certificate []byte   // of the last
	Entries     []Entry
}

// An Entry is a statement in an [Excerpt].
type Entry struct {
	Statement  []byte
	Attachment []byte // its payload, the proof of a lookup, or nothing
}

// Bytes returns a header line and then the fields, each after its length.
func (x *Excerpt) Bytes() []byte {
	before := x.Before.Bytes()
	size := len(excerptHeader) + 8 + len(before) + len(x.Certificate)
	for _, e := range x.Entries {
		size += 8 + len(e.Statement) + len(e.Attachment)
	}
	data := appendField(appendField(append(make([]byte, 0, size), excerptHeader...), before), x.Certificate)
	for _, e := range x.Entries {
		data = e.AppendTo(data)
	}
	return data
}

// AppendTo adds the entry to the bytes of an excerpt.
func (e Entry) AppendTo(excerpt []byte) []byte {
	return appendField(appendField(excerpt, e.Statement), e.Attachment)
}

func appendField(data, field []byte) []byte {
	return append(binary.BigEndian.AppendUint32(data, uint32(len(field))), field...)
}

// ParseExcerpt is the inverse of [Excerpt.Bytes]. The result shares memory with data.
func ParseExcerpt(data []byte) (*Excerpt, error) {
	rest, ok := bytes.CutPrefix(data, []byte(excerptHeader))
	next := func() (field []byte) {
		if ok = ok && len(rest) >= 4 && uint64(binary.BigEndian.Uint32(rest)) <= uint64(len(rest)-4); ok {
			end := 4 + int(binary.BigEndian.Uint32(rest))
			field, rest = rest[4:end:end], rest[end:]
		}
		return field
	}
	before, err := ParseFrontier(next())
	x := &Excerpt{Before: before, Certificate: next()}
	for ok && len(rest) > 0 && len(x.Entries) < MaxEntries {
		x.Entries = append(x.Entries, Entry{next(), next()})
	}
	if !ok || err != nil || len(rest) > 0 || len(x.Entries) == 0 || len(data) > MaxExcerpt {
		return nil, errors.New("malformed excerpt, or one of an unknown version")
	}
	return x, nil
}

// A Leaf is a statement in its place in the log.
type Leaf struct {
	Checkpoint
	Statement *Statement
}

// Leaves checks that the statements are the last leaves of the log that c signs,
// and that they say so themselves. c is the excerpt's certificate, once opened.
// The attachments are not checked.
func (x *Excerpt) Leaves(c *Certificate) ([]Leaf, error) {
	leaves, err := x.UncertifiedLeaves()
	if err != nil {
		return nil, err
	}
	for i, l := range leaves {
		if l.Statement.Roster != c.roster.id || l.Statement.Handover != nil && i != len(leaves)-1 {
			return nil, fmt.Errorf("statement %d is not for the roster that certifies it", l.Number)
		}
	}
	if leaves[len(leaves)-1].Checkpoint != c.Checkpoint {
		return nil, fmt.Errorf("the statements are not those of certificate %d", c.Number)
	}
	return leaves, nil
}

// UncertifiedLeaves checks only that each statement follows the one before. Anyone can make
// such statements, so the caller must prove the last to be in a certified log.
func (x *Excerpt) UncertifiedLeaves() ([]Leaf, error) {
	if len(x.Entries) == 0 {
		return nil, errors.New("the excerpt has no statement")
	}
	log, root := x.Before, x.Before.Root()
	leaves := make([]Leaf, len(x.Entries))
	for i, e := range x.Entries {
		s, err := ParseStatement(e.Statement)
		if err != nil {
			return nil, err
		}
		if i > 0 && s.Origin != leaves[0].Origin || s.Number != log.size+1 || s.History != root {
			return nil, fmt.Errorf("statement %d does not follow the one before it", s.Number)
		}
		log = log.Append(LeafHash(e.Statement))
		root = log.Root()
		leaves[i] = Leaf{Checkpoint{s.Origin, s.Number, root}, s}
	}
	return leaves, nil
}
