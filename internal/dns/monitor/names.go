package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"github.com/miekg/dns"
	"golang.org/x/net/idna"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/userfile"
	"halden.example/halden/snapshot"
)

// MaxList bounds a file of names or of expected records. It is enough for ten million names of the usual length.
const MaxList = 256 << 20

// A name that is misread has no records, and so would never change. So what may be more than a name is refused.
var (
	beforeComment = regexp.MustCompile(`^(\\.|[^#;])*`)
	plainName     = regexp.MustCompile(`^(\\.|[-\w.]|(^|\.)\*(\.|$)|\d/\d)*$`) // a slash only as in RFC 2317
	hasUnicode    = regexp.MustCompile(`[[:^ascii:]]`)
)

// isTypographic reports whether r is a mark outside ASCII, and none of the five that RFC 5892 allows in a name.
func isTypographic(r rune) bool {
	return r > unicode.MaxASCII && unicode.In(r, unicode.P, unicode.Sm) && !strings.ContainsRune("\u00b7\u05f3\u05f4\u0f0b\u30fb", r)
}

// isUsual spares nearly all names the expressions above, which take seconds for a million.
func isUsual(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && r != '-' && r != '.'
	})
}

// ParseName reads a name to watch.
func ParseName(text string) (snapshot.Name, error) {
	name, err := zone.ParseName(text)
	if isUsual(text) {
		return name, err
	}
	judged := text
	if hasUnicode.MatchString(text) {
		if err != nil {
			return "", err
		}
		judged = strings.ReplaceAll(name.String(), `\`, " ") // the mapping may have made punctuation, and such a text has no escapes
		if mapped, _ := idna.ToUnicode(judged); strings.ContainsFunc(mapped, isTypographic) {
			judged = mapped // which Punycode would hide
		}
	}
	if !plainName.MatchString(judged) {
		return "", fmt.Errorf(`%.80q is not one name: give each an argument or a line to itself, and write a space or a punctuation mark in one as \DDD`, text)
	}
	return name, err
}

// Spell returns a name as [ReadNames] takes it.
func Spell(name snapshot.Name) string {
	var text strings.Builder
	for ; name != name.Parent(); name = name.Parent() {
		for _, c := range []byte(name[1 : 1+name[0]]) {
			if 'a' <= c && c <= 'z' || '0' <= c && c <= '9' || c == '-' || c == '_' {
				text.WriteByte(c)
			} else {
				fmt.Fprintf(&text, `\%03d`, c)
			}
		}
		text.WriteByte('.')
	}
	return cmp.Or(text.String(), ".")
}

// checkInZone fails if a watched name can have no records, because it lies beside the log's zone.
func (m *Monitor) checkInZone(ctx context.Context) error {
	if m.inZone {
		return nil
	}
	m.apex = m.findApex(ctx)
	err := CheckInZone(m.Names, m.apex)
	if err != nil && !m.Retain {
		return fmt.Errorf("%w with --forget", err)
	}
	m.inZone = err == nil && m.apex != ""
	return err
}

// CheckInZone fails if one of some names lies beside a zone.
func CheckInZone(names []snapshot.Name, apex snapshot.Name) error {
	for _, name := range names {
		if isBeside(name, apex) {
			return fmt.Errorf("%v is not in the log's zone, %v, so nothing of it is watched: write it in full, or leave it out", name, apex)
		}
	}
	return nil
}

// isBeside reports whether neither a name nor any below it is in the zone, if there is one.
func isBeside(name, apex snapshot.Name) bool {
	return apex != "" && !name.Within(apex) && !apex.Within(name)
}

// findApex returns "" if the log shows none. A light monitor has the apex if any of its names is in the zone.
func (m *Monitor) findApex(ctx context.Context) (apex snapshot.Name) {
	if !m.Light {
		return zone.FindApex(m.view.Snapshot)
	}
	for name, records := range m.view.All() {
		if has(records, dns.TypeSOA) && (apex == "" || len(name) < len(apex)) {
			apex = name
		}
	}
	if apex != "" {
		return apex
	}
	return AskApex(ctx, m.Client)
}

// AskApex returns "" if the zone is the root, or the servers show none.
func AskApex(ctx context.Context, c *client.Client) snapshot.Name {
	outside, ok := errors.AsType[*client.OutsideError](c.CheckInZone(ctx, "\x00"))
	if !ok {
		return ""
	}
	return outside.Zone
}

// ReadNames returns the names in a file that has one on each line. A # or ; begins a comment.
func ReadNames(path string) ([]snapshot.Name, error) {
	data, err := userfile.Text(path, MaxList)
	if err != nil {
		return nil, err
	}
	var names []snapshot.Name
	number := 0
	for line := range strings.Lines(string(data)) {
		text := strings.TrimSpace(line)
		if !isUsual(text) {
			text = strings.TrimSpace(beforeComment.FindString(line))
		}
		if number++; text == "" {
			continue
		}
		name, err := ParseName(text)
		if err != nil && len(names) == 0 { // unquoted, for the file may be a secret that was named by mistake
			err = errors.New(`this is not one name: give each a line to itself, and write a space or a punctuation mark in one as \DDD`)
		} else if err == nil && !strings.HasSuffix(line, "\n") {
			err = errors.New("the file ends in mid-line, so its last name may be cut short: end it with a newline")
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, number, err)
		}
		names = append(names, name)
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("%s has no names", path)
	}
	return names, nil
}
