package zone

import (
	"io"

	"halden.example/halden/internal/userfile"
)

// Whole returns the text of a file, which fails at its end unless that is the end of a line.
// A line that is cut short often still parses: "remove a. DS" becomes "remove a.".
func Whole(file io.Reader) io.Reader { return &wholeLines{text: userfile.Decode(file)} }

type wholeLines struct {
	text io.Reader
	open bool // a line has begun, and not ended
}

func (w *wholeLines) Read(p []byte) (int, error) {
	n, err := w.text.Read(p)
	if n > 0 {
		w.open = p[n-1] != '\n'
	}
	if err == io.EOF && w.open {
		err = userfile.ErrCutShort
	}
	return n, err
}
