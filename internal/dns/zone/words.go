package zone

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/miekg/dns"
)

// This file reads single words of a zone file.

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// unquote drops the quotes around a word, if it has them.
func unquote(word string) string {
	if len(word) > 1 && word[0] == '"' && word[len(word)-1] == '"' {
		return word[1 : len(word)-1]
	}
	return word
}

// appendUnescaped appends text, with a byte for each \X and \DDD.
func appendUnescaped(dst []byte, text string) ([]byte, error) {
	for {
		before, rest, found := strings.Cut(text, `\`)
		if dst = append(dst, before...); !found {
			return dst, nil
		}
		if rest != "" && !isDigit(rest[0]) {
			dst, text = append(dst, rest[0]), rest[1:]
		} else if n, err := strconv.ParseUint(rest[:min(3, len(rest))], 10, 8); err == nil && len(rest) >= 3 {
			dst, text = append(dst, byte(n)), rest[3:]
		} else {
			return dst, errors.New(`an escape is neither \X nor \DDD up to 255`)
		}
	}
}

// packLabels returns the labels of a name in wire form. Only an absolute name has the empty one at its end.
func packLabels(word string) (wire []byte, absolute bool, err error) {
	switch {
	case word == "@":
		return nil, false, nil
	case word == ".":
		return []byte{0}, true, nil
	case word == "" || indexUnescaped(word, `"`) >= 0:
		return nil, false, errors.New("a name is empty or has quotes")
	}
	wire = make([]byte, 0, len(word)+32)
	for rest := word; rest != ""; {
		label, start := rest, len(wire)
		dot := indexUnescaped(rest, ".")
		if dot >= 0 {
			label, rest = rest[:dot], rest[dot+1:]
		}
		if wire, err = appendUnescaped(append(wire, 0), label); err != nil {
			return nil, false, err
		}
		size := len(wire) - start - 1
		if size < 1 || size > 63 {
			return nil, false, fmt.Errorf("the name %.80q has a label that is empty or over 63 bytes long", word)
		}
		if wire[start] = byte(size); dot < 0 {
			return wire, false, nil
		}
	}
	return append(wire, 0), true, nil
}

var timeUnits = map[byte]uint64{'s': 1, 'm': 60, 'h': 3600, 'd': 86400, 'w': 7 * 86400}

// parseSeconds reads a time such as 5400 or 1h30m.
func parseSeconds(word string) (uint32, error) {
	if n, err := strconv.ParseUint(word, 10, 32); err == nil {
		return uint32(n), nil
	}
	var total uint64
	for rest := strings.ToLower(word); ; {
		after := strings.TrimLeft(rest, "0123456789")
		n, err := strconv.ParseUint(rest[:len(rest)-len(after)], 10, 32)
		if err != nil || after == "" || timeUnits[after[0]] == 0 {
			break
		}
		if total += n * timeUnits[after[0]]; total > math.MaxUint32 {
			break
		}
		if rest = after[1:]; rest == "" {
			return uint32(total), nil
		}
	}
	return 0, fmt.Errorf("%.40q is too large, or is not a time such as 5400 or 1h30m", word)
}

// parseType returns 0 for what is not the name of a type.
func parseType(word string) uint16 {
	word = strings.ToUpper(word)
	if digits, ok := strings.CutPrefix(word, "TYPE"); ok {
		if n, err := strconv.ParseUint(digits, 10, 16); err == nil {
			return uint16(n)
		}
	}
	if rrtype, ok := dns.StringToType[word]; ok {
		return rrtype
	}
	return moreTypes[word]
}

func formatType(rrtype uint16) string {
	for name, number := range moreTypes {
		if number == rrtype {
			return name
		}
	}
	return dns.Type(rrtype).String()
}
