// Package userfile reads the files that people hand to halden. Any of them may be a huge
// one that was named by mistake, or may have come through Windows or mail.
package userfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Small is the limit for a file that has none of its own, such as a key or a configuration.
const Small = 1 << 20

// Bytes returns a file as it is, if that is at most limit bytes long.
func Bytes(path string, limit int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := Read(f, limit)
	return data, about(path, err)
}

// Read returns all of r, if that is at most limit bytes.
func Read(r io.Reader, limit int) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(r, int64(limit)+1))
	if len(data) > limit {
		return nil, fmt.Errorf("it is over the limit of %d bytes: check that it is the right file", limit)
	}
	return data, err
}

var plainLines = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "")

// PlainLines returns UTF-8 text with line feeds for line ends, and without byte-order marks.
func PlainLines(text []byte) string { return plainLines.Replace(string(text)) }

// Text is [Bytes] for a file that people edit. It returns UTF-8 whose lines end in line feeds.
func Text(path string, limit int) ([]byte, error) {
	data, err := Bytes(path, limit)
	if err != nil {
		return nil, err
	}
	if data, err = io.ReadAll(Decode(bytes.NewReader(data))); bytes.IndexByte(data, 0) >= 0 {
		err = ErrZeroByte
	}
	return []byte(PlainLines(data)), about(path, err)
}

// ErrCutShort is about text whose last line would mean something else if part of it were missing.
var ErrCutShort = errors.New("the last line has no newline at its end, so the text may have been cut short: if it is whole, add the newline")

// ErrZeroByte is about what should be text.
var ErrZeroByte = errors.New("the text has a zero byte, so it is damaged, or is UTF-16 without a byte-order mark: save it as UTF-8")

// Exact is [Bytes] for text that is hashed or signed, such as a roster, and must pass [CheckExact].
func Exact(path string, limit int) ([]byte, error) {
	data, err := Bytes(path, limit)
	if err != nil {
		return nil, err
	}
	return data, about(path, CheckExact(data))
}

// CheckExact says how an editor or a transfer has altered text whose every byte counts, if that shows.
func CheckExact(text []byte) error {
	has := func(mark string) bool { return bytes.Contains(text, []byte(mark)) }
	begins := func(mark string) bool { return bytes.HasPrefix(text, []byte(mark)) }
	var harm string
	switch {
	case len(text) == 0:
		return nil
	case begins("\xff\xfe") || begins("\xfe\xff"):
		harm = "it is in UTF-16, with a byte-order mark"
	case has("\x00"):
		return ErrZeroByte
	case begins("\ufeff"):
		harm = "it begins with a byte-order mark"
	case has("\r"):
		harm = "its lines end in carriage returns (CRLF)"
	case text[len(text)-1] != '\n':
		harm = "its last line has no newline, so it may have been cut short"
	case begins("\n") || bytes.HasSuffix(text, []byte("\n\n")):
		harm = "it begins or ends with an empty line"
	case has(" \n") || has("\t\n"):
		harm = "a line ends in a space"
	default:
		return nil
	}
	return errors.New(harm + ", and every byte of it counts: undo that, or get the file again")
}

// about names the file in an error that does not.
func about(path string, err error) error {
	if _, named := errors.AsType[*os.PathError](err); err == nil || named {
		return err
	}
	return fmt.Errorf("%s: %w", path, err)
}

// Decode drops a byte-order mark, and makes UTF-8 of what that calls UTF-16. Other text passes as it is.
func Decode(r io.Reader) io.Reader {
	if text, ok := r.(*bytes.Reader); ok { // spare a short text 8 KiB of buffers
		if first, err := text.ReadByte(); err != nil || text.UnreadByte() == nil && first < utf8.RuneSelf {
			return r
		}
	}
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}
