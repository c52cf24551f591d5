package zone

import (
	"errors"
	"fmt"
	"io"
)

// An entry is a record or a directive of a zone file (RFC 1035, section 5.1), without its
// brackets and comments. The library is only ever shown one entry, on one line: left to a
// whole file, it ends in silence at a stray bracket, and joins the words of two lines.
type entry struct {
	line     int      // on which it begins
	indented bool     // so it names no owner
	words    []string // with their quotes and escapes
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
			return e, err
		}
		if column == 0 && open == 0 {
			e.line, e.indented = r.lines+1, c == ' ' || c == '\t'
		}
		if returned && c != '\n' && c != '\r' {
			return e, errors.New("a carriage return is in the middle of a line: end lines with a line feed")
		}
		switch returned = c == '\r' && !quoted && !escaped; {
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
