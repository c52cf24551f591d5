// Package proof keeps what the log says of some names in a file, which anyone can check offline with the roster.
//
// The file holds no text that is taken on trust: all that a reader is told comes out of certified statements. Its format
// is in docs/spec.md. Begin at [File]. A [Maker] fills one, and [File.Open] checks one.
package proof

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

const (
	// Header begins a file.
	Header = "halden-proof/v1\n"
	// MaxFile bounds one. That is room for the largest statement of a log that states no limit.
	MaxFile = 768 << 20
)

// A File is a proof that has not been checked.
type File struct {
	Names     []snapshot.Name
	Handovers []Part // each with the new roster as a difference from the last
	Records   []Part // each with a proof of some names in the statement's snapshot
	Edits     []Part // each with the statement's payload
	Answers   []Answer
}

// A Part is a certified statement, and bytes that can be checked against it.
type Part struct {
	Excerpt *cosign.Excerpt
	Data    []byte
}

// An Answer is a reply of one of the zone's DNS servers. But for its signatures, it is only the word of whoever saved it.
type Answer struct {
	Server  netip.AddrPort
	Time    time.Time
	Message []byte
}

var text = base64.StdEncoding.Strict()

// Bytes returns the file.
func (f *File) Bytes() []byte {
	out := []byte(Header)
	for _, name := range f.Names {
		out = fmt.Appendln(out, "name", name)
	}
	parts := func(word string, parts []Part) {
		for _, p := range parts {
			out = text.AppendEncode(append(out, word+" "...), p.Excerpt.Bytes())
			out = append(text.AppendEncode(append(out, ' '), p.Data), '\n')
		}
	}
	parts("handover", f.Handovers)
	parts("records", f.Records)
	parts("edits", f.Edits)
	for _, a := range f.Answers {
		out = fmt.Appendln(out, "answer", a.Server, a.Time.UnixMilli(), text.EncodeToString(a.Message))
	}
	return append(out, "end\n"...)
}

// Parse is the inverse of [File.Bytes]. Spaces and empty lines, which mail may add, do not matter.
func Parse(data []byte) (*File, error) {
	lines := bytes.Split(bytes.TrimSpace(data), []byte("\n"))
	if string(bytes.TrimSpace(lines[0]))+"\n" != Header {
		return nil, fmt.Errorf("it does not begin with %q: a later release of halden may read it", strings.TrimSpace(Header))
	}
	last := len(lines) - 1
	if string(bytes.TrimSpace(lines[last])) != "end" {
		return nil, errors.New(`its last line is not "end", so it has been cut short`)
	}
	f := new(File)
	for i := 1; i < last; i++ {
		err := f.add(string(bytes.TrimSpace(lines[i])))
		if err != nil {
			return nil, fmt.Errorf("line %d: %w. If mail has broken its long lines, send it as an attachment", i+1, err)
		}
	}
	return f, nil
}

func (f *File) add(line string) error {
	word, rest, _ := strings.Cut(line, " ")
	switch word {
	case "":
		return nil
	case "name":
		name, err := snapshot.ParseName(rest)
		f.Names = append(f.Names, name)
		return err
	case "handover":
		return addPart(&f.Handovers, rest)
	case "records":
		return addPart(&f.Records, rest)
	case "edits":
		return addPart(&f.Edits, rest)
	case "answer":
		return f.addAnswer(strings.Fields(rest))
	}
	return fmt.Errorf("%.20q begins no line of a proof", word)
}

func addPart(parts *[]Part, fields string) error {
	first, second, _ := strings.Cut(fields, " ")
	excerpt, err := text.DecodeString(first)
	if err != nil {
		return err
	}
	var p Part
	p.Excerpt, err = cosign.ParseExcerpt(excerpt)
	if err != nil {
		return err
	}
	p.Data, err = text.DecodeString(second)
	*parts = append(*parts, p)
	return err
}

func (f *File) addAnswer(fields []string) error {
	if len(fields) != 3 {
		return errors.New("an answer has an address, a time and a message")
	}
	server, badServer := netip.ParseAddrPort(fields[0])
	when, badTime := strconv.ParseInt(fields[1], 10, 48)
	message, badMessage := text.DecodeString(fields[2])
	f.Answers = append(f.Answers, Answer{netip.AddrPortFrom(server.Addr().WithZone(""), server.Port()), time.UnixMilli(when).UTC(), message})
	return cmp.Or(badServer, badTime, badMessage)
}

// ExcerptHeader begins the answers of the read API that [FromExcerpt] takes.
const ExcerptHeader = "halden-excerpt/v1\n"

// FromExcerpt returns the proof in a saved answer to /lookup/NAME, /entry/N or /head. Such an answer
// does not say which name was asked for, so the proof is of all the names that it shows.
func FromExcerpt(data []byte) (*File, error) {
	x, err := cosign.ParseExcerpt(data)
	if err != nil {
		return nil, err
	}
	if len(x.Entries) > 1 {
		return nil, errors.New(`it has several statements: save /entry/N for each, or use "halden history --save"`)
	}
	statement, err := cosign.ParseStatement(x.Entries[0].Statement)
	if err != nil {
		return nil, err
	}
	part := Part{x, x.Entries[0].Attachment}
	if len(part.Data) == 0 {
		part.Data = append([]byte{1}, statement.Snapshot[:]...) // all of the snapshot is hidden
		return &File{Records: []Part{part}}, nil
	}
	partial, err := snapshot.OpenPartial(statement.Snapshot, part.Data)
	if err == nil {
		return &File{Names: slices.Sorted(partial.Names()), Records: []Part{part}}, nil
	}
	_, _, err = statement.SplitPayload(part.Data)
	if err != nil {
		return nil, errors.New("what is attached to its statement is neither a proof of names in it nor its changes")
	}
	f := &File{Edits: []Part{part}}
	err = snapshot.EditedNames(statement.ChangesIn(part.Data), func(name []byte, _ snapshot.Op) { f.Names = append(f.Names, snapshot.Name(name)) })
	return f, err
}
