package zone

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/internal/userfile"
	"halden.example/halden/snapshot"
)

// EditSyntax describes the text that [ParseEdits] reads.
const EditSyntax = `add NAME [TTL] TYPE DATA       add a record, as a zone file spells it
replace NAME [TTL] TYPE DATA   make these lines the name's only records of that type
remove NAME                    remove all the name's records
remove NAME TYPE               remove those of one type
remove NAME RRSIG TYPE         remove the signatures of one type
remove NAME TYPE DATA          remove one record
advance NAME                   add one to the serial of the name's SOA record`

const (
	defaultTTL = 3600
	maxLine    = 5 * snapshot.MaxRecords // room for the largest record with every byte escaped
	maxChange  = 256 << 20               // no statement has room for more
)

// An rrset names the records that one replace line is about. Signatures count
// with the type that they cover, so replacing that of a DS keeps that of an NSEC.
type rrset struct {
	name           snapshot.Name
	rrtype, covers uint16
}

// ParseEdits reads edits in [EditSyntax], one a line. Empty lines and lines
// that start with # or ; are skipped. A missing TTL is an hour.
func ParseEdits(r io.Reader) ([]snapshot.Edit, error) { return parseEdits(r, false) }

// ParseOpenEdits is [ParseEdits] for edits that go to the authority: an add without a TTL [LeavesTTLOpen].
func ParseOpenEdits(r io.Reader) ([]snapshot.Edit, error) { return parseEdits(r, true) }

func parseEdits(r io.Reader, open bool) ([]snapshot.Edit, error) {
	var edits []snapshot.Edit
	replaced := map[rrset]bool{}
	lines := bufio.NewScanner(userfile.Decode(r))
	lines.Buffer(make([]byte, 256), maxLine)
	number, size := 1, 0
	for ; lines.Scan(); number++ {
		line := strings.TrimRight(strings.TrimLeft(lines.Text(), " \t"+byteOrderMark), "\r")
		if strings.Contains(line, "\x00") {
			return nil, fmt.Errorf("line %d: %w", number, userfile.ErrZeroByte)
		} else if strings.Contains(line, "\r") { // a comment would hide the lines after it
			return nil, fmt.Errorf("line %d: %w", number, errCarriageReturn)
		}
		if line == "" || line[0] == '#' || line[0] == ';' {
			continue
		}
		e, hasTTL, err := parseEdit(line)
		if err != nil {
			// A reader that failed, at a limit for one, has cut this line short.
			if !lines.Scan() && lines.Err() != nil {
				break
			}
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		for _, r := range e.Records {
			if size += len(r.Data) + 3; size > maxChange {
				return nil, fmt.Errorf("line %d: the edits are over the limit of %d MiB: send them in smaller changes", number, maxChange>>20)
			}
		}
		set := rrset{e.Name, e.Type, e.Covers}
		if e.Op == snapshot.Replace && replaced[set] {
			e.Op = snapshot.Add
		} else if e.Op == snapshot.Replace {
			replaced[set] = true
		}
		if open && e.Op == snapshot.Add && !hasTTL {
			e.Type, e.Covers = 0, 0 // see [LeavesTTLOpen]
		}
		if n := len(edits) - 1; n >= 0 && extends(edits[n], e) {
			if edits[n].Records = append(edits[n].Records, e.Records...); len(edits[n].Records) > snapshot.MaxRecords {
				return nil, fmt.Errorf("line %d: the records of %v take over %d bytes", number, e.Name, snapshot.MaxRecords)
			}
		} else if edits = append(edits, e); len(edits) > snapshot.MaxEdits {
			return nil, snapshot.ErrTooManyEdits
		}
	}
	if err := lines.Err(); err == bufio.ErrTooLong {
		return nil, fmt.Errorf("line %d is over %d bytes long", number, maxLine)
	} else if err != nil {
		return nil, fmt.Errorf("reading edits: %w", err)
	}
	if err := Check(edits); err != nil {
		return nil, err
	}
	return edits, nil
}

// extends reports whether e only adds records to those of the edit before it.
func extends(last, e snapshot.Edit) bool {
	if e.Op != snapshot.Add || last.Op != snapshot.Add && last.Op != snapshot.Replace {
		return false
	}
	r := e.Records[0]
	return last.Name == e.Name && last.Records[0].Type == r.Type && last.Records[0].Covers() == r.Covers() &&
		(last.Type == e.Type || e.Type == 0 && last.Records[0].TTL == r.TTL)
}

// Check returns an error if an edit is malformed, or would add a record that a
// DNS server could not load.
func Check(edits []snapshot.Edit) error {
	for _, e := range edits {
		if err := e.Check(); err != nil {
			return err
		}
		for _, r := range e.Records {
			if err := check(e.Name, r); err != nil && e.Op != snapshot.Remove {
				return err
			}
		}
	}
	return nil
}

// cut splits off the first word, in which a backslash escapes a space.
func cut(line string) (word, rest string) {
	for i := 0; i < len(line); i++ {
		switch line[i] {
		case '\\':
			i++
		case ' ', '\t':
			return line[:i], strings.TrimLeft(line[i:], " \t")
		}
	}
	return line, ""
}

func parseEdit(line string) (e snapshot.Edit, hasTTL bool, err error) {
	verb, record := cut(line)
	ops := []snapshot.Op{snapshot.Add, snapshot.Replace, snapshot.Remove, snapshot.Advance}
	i := slices.IndexFunc(ops, func(op snapshot.Op) bool { return strings.EqualFold(op.String(), verb) })
	if i < 0 {
		_, err := splitWords(verb)
		return e, hasTTL, cmp.Or(err, errors.New("its first word is not add, replace, remove or advance")) // unquoted, for it may be a secret
	}
	e.Op = ops[i]
	owner, rest := cut(record)
	if e.Name, err = ParseName(owner); err != nil {
		return e, hasTTL, err
	}
	words, err := splitWords(rest)
	switch {
	case err != nil:
		return e, hasTTL, err
	case len(words) == 0 && (e.Op == snapshot.Remove || e.Op == snapshot.Advance):
		return e, hasTTL, nil
	case e.Op == snapshot.Advance:
		return e, hasTTL, errors.New("advance takes only a name")
	case e.Op == snapshot.Remove && len(words) == 1:
		if strings.EqualFold(words[0], "ANY") {
			return e, hasTTL, errors.New("no record has the type ANY: to remove all, give only the name")
		}
		if e.Type = parseType(words[0]); e.Type == 0 {
			return e, hasTTL, fmt.Errorf("%.40q is not a record type", words[0])
		}
		return e, hasTTL, nil
	case e.Op == snapshot.Remove && len(words) == 2 && parseType(words[0]) == dns.TypeRRSIG && parseType(words[1]) != 0:
		e.Type, e.Covers = dns.TypeRRSIG, parseType(words[1])
		return e, hasTTL, nil
	}
	r, hasTTL, err := parseRecord(e.Name, words)
	if err != nil {
		return e, hasTTL, fmt.Errorf("want %s NAME [TTL] TYPE DATA: %w", verb, err)
	}
	e.Type, e.Covers, e.Records = r.Type, r.Covers(), []snapshot.Record{r}
	return e, hasTTL, nil
}

// FormatEdit returns lines in [EditSyntax] that have the effect of e.
func FormatEdit(e snapshot.Edit) []string {
	var lines []string
	op := e.Op
	// A replace line stands for one RRset. A wider edit is spelt remove, then add.
	wide := op == snapshot.Replace && (e.Type == 0 || e.Type == dns.TypeRRSIG && e.Covers == 0)
	if wide || len(e.Records) == 0 {
		if wide {
			op = snapshot.Remove
		}
		line := fmt.Sprint(op, " ", e.Name)
		for _, rrtype := range []uint16{e.Type, e.Covers} {
			if word := dns.Type(rrtype).String(); rrtype != 0 {
				if parseType(word) != rrtype || rrtype == dns.TypeANY {
					word = fmt.Sprint("TYPE", rrtype)
				}
				line += " " + word
			}
		}
		lines, op = append(lines, line), snapshot.Add
	}
	for _, r := range e.Records {
		if op == snapshot.Remove {
			lines = append(lines, fmt.Sprintf("remove %v %s", e.Name, typeAndData(r)))
		} else {
			lines = append(lines, fmt.Sprintf("%v %v %d %s", op, e.Name, r.TTL, typeAndData(r)))
		}
	}
	return lines
}
