// Package format reads and verifies Halden's public formats. It is a second
// implementation, written from docs/spec.md and docs/spec-snapshot.md alone, and
// has no code or library in common with the first but Go's own.
package format

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

// A Hash is a SHA-256.
type Hash [32]byte

func (h Hash) String() string { return base64.StdEncoding.EncodeToString(h[:]) }

// Sum hashes its parts, joined.
func Sum(parts ...[]byte) Hash {
	h := sha256.New()
	for _, p := range parts {
		h.Write(p)
	}
	return Hash(h.Sum(nil))
}

// A reader takes text or bytes from the front of its input. After the first
// error it returns zeros, so a parser need only look at the end.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) require(ok bool, format string, args ...any) {
	if !ok && r.err == nil {
		r.err, r.rest = fmt.Errorf(format, args...), nil
	}
}

func (r *reader) more() bool { return len(r.rest) > 0 }

func (r *reader) end() error {
	r.require(!r.more(), "%d bytes after the end", len(r.rest))
	return r.err
}

// take returns n bytes or, after an error, up to 128 zeros.
func (r *reader) take(n int) []byte {
	if r.require(n >= 0 && n <= len(r.rest), "it is cut short"); r.err != nil {
		return make([]byte, max(0, min(n, 128)))
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) at(prefix string) bool {
	return len(r.rest) >= len(prefix) && string(r.rest[:len(prefix)]) == prefix
}

func (r *reader) literal(s string) {
	r.require(r.at(s), "%q is missing", s)
	r.take(len(s))
}

func (r *reader) line() string {
	n := 0
	for n < len(r.rest) && r.rest[n] != '\n' {
		n++
	}
	line := string(r.take(n))
	r.literal("\n")
	return line
}

// fields reads a line of a keyword and n values.
func (r *reader) fields(keyword string, n int) []string {
	r.literal(keyword + " ")
	values := strings.Split(r.line(), " ")
	if r.require(len(values) == n, "%s needs %d values", keyword, n); r.err != nil {
		return make([]string, n)
	}
	return values
}

func (r *reader) value(keyword string) string { return r.fields(keyword, 1)[0] }

func (r *reader) decimal(s string) uint64 {
	n, err := strconv.ParseUint(s, 10, 62)
	r.require(err == nil && strconv.FormatUint(n, 10) == s, "%q is not a number", s)
	return n
}

// base64 decodes s to size bytes, or to any number if size is 0.
func (r *reader) base64(s string, size int) []byte {
	b, err := base64.StdEncoding.DecodeString(s)
	if r.require(err == nil && base64.StdEncoding.EncodeToString(b) == s && (size == 0 || len(b) == size), "bad base64 %.20q", s); r.err != nil {
		return make([]byte, size)
	}
	return b
}

func (r *reader) hash(s string) Hash { return Hash(r.base64(s, len(Hash{}))) }

func (r *reader) field() []byte { return r.take(int(binary.BigEndian.Uint32(r.take(4)))) }

func (r *reader) number(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if r.require(n > 0 && n == len(binary.AppendUvarint(nil, v)) && v <= limit, "a bad number"); r.err != nil {
		return 0
	}
	r.take(n)
	return v
}

func sized(to, data []byte) []byte {
	return append(binary.AppendUvarint(to, uint64(len(data))), data...)
}
