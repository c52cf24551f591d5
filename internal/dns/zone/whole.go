package zone

import (
	"errors"
	"io"

	"halden.example/halden/internal/userfile"
)

var errCutShort = errors.New("the last line has no newline at its end, so the text may have been cut short: if it is whole, add the newline")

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
		err = errCutShort
	}
	return n, err
}
