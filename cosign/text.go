package cosign

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxNumber bounds numbers and times, so that tlog's arithmetic cannot overflow.
const maxNumber = 1<<62 - 1

var b64 = base64.StdEncoding.Strict()

// A scanner reads the lines of a text format, and accepts only one spelling of
// each value. It keeps the first error, after which its results mean nothing.
// Errors do not quote the input, which may be a secret that was named by mistake.
type scanner struct {
	rest  []byte
	count int // of lines read
	err   error
}

func (s *scanner) fail(format string, args ...any) {
	if s.err == nil {
		s.rest, s.err = nil, fmt.Errorf("line %d: %s", s.count, fmt.Sprintf(format, args...))
	}
}

// line returns the next line, without its newline.
func (s *scanner) line() []byte {
	s.count++
	line, rest, ok := bytes.Cut(s.rest, []byte("\n"))
	if !ok {
		s.fail("missing, or does not end in a newline")
		return nil
	}
	s.rest = rest
	return line
}

// expect reads a line that must be exactly text.
func (s *scanner) expect(text string) {
	if line := s.line(); string(line) != text {
		s.fail("want %q", text)
	}
}

// at reports whether the first field of the next line is key.
func (s *scanner) at(key string) bool {
	return len(s.rest) > len(key) && string(s.rest[:len(key)]) == key && s.rest[len(key)] == ' '
}

// fields reads a line made of key and exactly len(into) values.
func (s *scanner) fields(key string, into [][]byte) {
	found := s.at(key)
	_, line, more := bytes.Cut(s.line(), []byte(" "))
	for i := range into {
		into[i], line, more = bytes.Cut(line, []byte(" "))
		found = found && len(into[i]) > 0
	}
	if !found || more {
		s.fail("want %q and %d value(s), with one space before each", key, len(into))
	}
}

// field reads a line made of key and one value.
func (s *scanner) field(key string) []byte {
	var value [1][]byte
	s.fields(key, value[:])
	return value[0]
}

// end returns the first error, or one of its own if lines are left.
func (s *scanner) end() error {
	if len(s.rest) > 0 {
		s.fail("unexpected text after it")
	}
	return s.err
}

func (s *scanner) number(text []byte, least, most uint64) uint64 {
	n, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || len(text) > 1 && text[0] == '0' || n < least || n > most {
		s.fail("want a number from %d to %d without leading zeros", least, most)
		return 0
	}
	return n
}

// appendBase64 decodes text onto dst.
func (s *scanner) appendBase64(dst, text []byte) []byte {
	out, err := b64.AppendDecode(dst, text)
	// Even the strict decoder skips carriage returns, which the length betrays.
	if err != nil || b64.EncodedLen(len(out)-len(dst)) != len(text) {
		s.fail("want standard padded base64")
		return dst
	}
	return out
}

// fixed decodes text, which must fill dst exactly.
func (s *scanner) fixed(dst, text []byte) {
	var buffer [128]byte
	if value := s.appendBase64(buffer[:0], text); copy(dst, value) != len(dst) || len(value) != len(dst) {
		s.fail("want base64 of %d bytes, found %d", len(dst), len(value))
	}
}

func (s *scanner) hash(text []byte) (h Hash) {
	s.fixed(h[:], text)
	return h
}

func (s *scanner) origin(text []byte) string {
	origin := string(text)
	if len(origin) > maxOrigin || !isKeyName(origin) {
		s.fail("the origin must be 1 to %d bytes of UTF-8 without spaces or plus signs", maxOrigin)
	}
	return origin
}

const maxOrigin = 255

// isKeyName reports whether name can name a key of a signed note.
func isKeyName(name string) bool {
	return name != "" && utf8.ValidString(name) && !strings.ContainsFunc(name, func(r rune) bool {
		return r <= ' ' || r == '+' || unicode.IsSpace(r)
	})
}
