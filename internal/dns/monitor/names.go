package monitor

import (
	"fmt"
	"strings"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/userfile"
	"halden.example/halden/snapshot"
)

// maxNamesFile is enough for ten million names of the usual length.
const maxNamesFile = 256 << 20

// ReadNames returns the names in a file that has one on each line. A line that begins with # or ; is a comment.
func ReadNames(path string) ([]snapshot.Name, error) {
	data, err := userfile.Text(path, maxNamesFile)
	if err != nil {
		return nil, err
	}
	var names []snapshot.Name
	number := 0
	for line := range strings.Lines(string(data)) {
		text := strings.TrimSpace(line)
		if number++; text == "" || text[0] == '#' || text[0] == ';' {
			continue
		}
		name, err := zone.ParseName(text)
		// A name that is misread has no records, and so would never change.
		if strings.ContainsAny(text, " \t,/") {
			err = fmt.Errorf(`%.80q is not one name: give each a line to itself, and write a space, comma or slash in one as \DDD`, text)
		} else if !strings.HasSuffix(line, "\n") {
			err = fmt.Errorf("the file ends in mid-line, so %.80q may be cut short: end it with a newline", text)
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
