package zone

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"halden.example/halden/internal/userfile"
)

// An entry is a record or a directive of a zone file (RFC 1035, section 5.1), without its
// brackets and comments.
type entry struct {
	line     int      // on which it begins
	indented bool     // so it names no owner
	words    []string // with their quotes and escapes
}

const byteOrderMark = "\ufeff"

var errCarriageReturn = errors.New("a carriage return is in the middle of a line: end lines with a line feed")

// invisible has the characters that come with pasted text, and that BIND would make part of a name.
var invisible = map[rune]string{
	'\ufeff': "a byte-order mark, as where two files were joined: remove it",
	'\u00a0': "a no-break space: put a plain one in its place",
	'\u200b': "a zero-width space: remove it",
}

// An entryReader splits text into entries.
type entryReader struct {
	in    io.ByteReader
	lines int // that have ended
	word  []byte
}

// next returns the next entry, or [io.EOF]. With an error too, the entry has its line.
func (r *entryReader) next() (e entry, err error) {
	var open, size int
	var quoted, escaped, comment, returned bool
	for column := 0; ; column++ {
		c, err := r.in.ReadByte()
		if ended := err == io.EOF; ended {
			c = '\n'
		} else if err != nil {
			return entry{line: r.lines + 1}, err
		}
		if column == 0 && open == 0 {
			e.line, e.indented = r.lines+1, c == ' ' || c == '\t'
		}
		if returned && c != '\n' && c != '\r' {
			return e, errCarriageReturn
		}
		switch returned = c == '\r' && !quoted && !escaped; {
		case c == 0:
			return e, userfile.ErrZeroByte
		case c == '\n' && (quoted || escaped):
			return e, errors.New("a line ends within quotes, or after a backslash")
		case c == '\n' && open > 0 && err != nil:
			return e, errors.New("a bracket is never closed")
		case c == '\n':
			r.endWord(&e)
			r.lines, column, comment = r.lines+1, -1, false
			if open == 0 && len(e.words) > 0 {
				return e, nil
			} else if err != nil {
				return e, err
			}
		case comment:
		case escaped || quoted || !isSeparator(c):
			quoted, escaped = quoted != (c == '"' && !escaped), c == '\\' && !escaped
			if r.word, size = append(r.word, c), size+1; size > maxLine {
				return e, fmt.Errorf("a record is over %d bytes long", maxLine)
			} else if c >= utf8.RuneSelf && !quoted {
				if last, _ := utf8.DecodeLastRune(r.word); invisible[last] != "" {
					return e, fmt.Errorf("the text has %s", invisible[last])
				}
			}
		case c == ')' && open == 0:
			return e, errors.New("a bracket is closed that was never opened")
		default:
			r.endWord(&e)
			if comment = c == ';'; c == '(' {
				open++
			} else if c == ')' {
				open--
			}
		}
	}
}

func isSeparator(c byte) bool {
	return c == ' ' || c == '\t' || c == '\r' || c == ';' || c == '(' || c == ')'
}

func (r *entryReader) endWord(e *entry) {
	if len(r.word) > 0 {
		e.words, r.word = append(e.words, string(r.word)), r.word[:0]
	}
}

// splitWords returns the words of one line.
func splitWords(line string) ([]string, error) {
	e, err := (&entryReader{in: strings.NewReader(line)}).next()
	if err == io.EOF {
		err = nil
	}
	return e.words, err
}

// splitAtQuotes makes a word of each string in quotes, though no space sets it apart.
func splitAtQuotes(words []string) (split []string) {
	if !slices.ContainsFunc(words, func(word string) bool { return strings.Contains(word, `"`) }) {
		return words
	}
	for _, word := range words {
		for word != "" {
			end := indexUnescaped(word, `"`)
			if end == 0 {
				end = indexUnescaped(word[1:], `"`) + 2 // an entry's quotes are in pairs
			} else if end < 0 {
				end = len(word)
			}
			split, word = append(split, word[:end]), word[end:]
		}
	}
	return split
}
