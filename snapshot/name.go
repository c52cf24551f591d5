package snapshot

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// A Name is the owner of records, in the canonical wire form of RFC 4034:
// length-prefixed labels in lower case, ending with the empty label.
type Name string

const (
	maxName  = 255
	maxLabel = 63
)

var errName = errors.New("a name is not in canonical wire form")

// ParseName reads a name as a zone file spells it, such as "example.org." or
// "a\.b\032c". Case and the final dot make no difference. Unicode means what it does to a
// browser, so "рф" is "xn--p1ai.". Other bytes above 127 are written as escapes.
func ParseName(text string) (Name, error) {
	if !isASCII(text) {
		ascii, err := toASCII(text)
		if err != nil {
			return "", err
		}
		text = ascii
	}
	if text == "." {
		return "\x00", nil
	}
	wire, start := []byte{0}, 0 // wire[start] is the length of the open label
	for i := 0; i < len(text); i++ {
		c := text[i]
		if c == '.' {
			if wire[start] == 0 {
				return "", fmt.Errorf("the name %q has an empty label", text)
			}
			wire, start = append(wire, 0), len(wire)
			continue
		}
		if c == '\\' {
			var width int
			if c, width = unescape(text[i+1:]); width == 0 {
				return "", fmt.Errorf("the name %q has a bad escape", text)
			}
			i += width
		}
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		if wire = append(wire, c); wire[start] == maxLabel {
			return "", fmt.Errorf("the name %q has a label of over %d bytes", text, maxLabel)
		}
		wire[start]++
	}
	if wire[start] != 0 {
		wire = append(wire, 0)
	}
	if text == "" || len(wire) > maxName {
		return "", fmt.Errorf("the name %q is empty or over %d bytes", text, maxName)
	}
	return Name(wire), nil
}

// unescape reads what follows a backslash. The width is 0 if that is malformed.
func unescape(text string) (c byte, width int) {
	switch {
	case text == "":
		return 0, 0
	case text[0] < '0' || text[0] > '9':
		return text[0], 1
	case len(text) >= 3:
		if n, err := strconv.ParseUint(text[:3], 10, 8); err == nil {
			return byte(n), 3
		}
	}
	return 0, 0
}

// String returns the name as a zone file spells it, with the final dot.
func (n Name) String() string {
	if !n.Valid() {
		return strconv.Quote(string(n))
	}
	if len(n) == 1 {
		return "."
	}
	var text strings.Builder
	for ; len(n) > 1; n = n.Parent() {
		for _, c := range []byte(n[1 : 1+n[0]]) {
			switch {
			case c <= ' ' || c > '~':
				fmt.Fprintf(&text, "\\%03d", c)
			case strings.IndexByte(`."\();@$'`, c) >= 0:
				text.Write([]byte{'\\', c})
			default:
				text.WriteByte(c)
			}
		}
		text.WriteByte('.')
	}
	return text.String()
}

// Valid reports whether n is in canonical wire form.
func (n Name) Valid() bool { return n != "" && nameLength([]byte(n)) == len(n) }

// Parent returns a valid name without its first label. The root is its own parent.
func (n Name) Parent() Name {
	if len(n) <= 1 {
		return n
	}
	return n[1+n[0]:]
}

// Within reports whether a valid name is apex or lies below it.
func (n Name) Within(apex Name) bool {
	for len(n) > max(len(apex), 1) {
		n = n.Parent()
	}
	return n == apex
}

// nameLength returns the length of the name at the start of data, or 0 if
// there is none.
func nameLength(data []byte) int {
	data = data[:min(len(data), maxName)]
	for i := 0; i < len(data); {
		n := int(data[i])
		if i++; n == 0 {
			return i
		}
		if n > maxLabel || i+n > len(data) {
			return 0
		}
		for _, c := range data[i : i+n] {
			if 'A' <= c && c <= 'Z' {
				return 0
			}
		}
		i += n
	}
	return 0
}
