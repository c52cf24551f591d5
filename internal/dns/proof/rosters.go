package proof

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/cosign"
)

// A roster of 2,000 witnesses takes 600 kB, and a handover changes few of its lines. So a proof holds each
// new roster as a difference, in which the line "= FIRST COUNT" stands for so many lines of the old one.

func rosterDifference(old, next []byte) (difference []byte) {
	oldLines, lines := slices.Collect(bytes.Lines(old)), slices.Collect(bytes.Lines(next))
	places := map[string]int{}
	for i, line := range oldLines {
		places[string(line)] = i
	}
	for len(lines) > 0 {
		first, kept := places[string(lines[0])]
		if !kept {
			difference, lines = append(difference, lines[0]...), lines[1:]
			continue
		}
		count := 1
		for count < len(lines) && first+count < len(oldLines) && bytes.Equal(lines[count], oldLines[first+count]) {
			count++
		}
		difference, lines = fmt.Appendln(difference, "=", first, count), lines[count:]
	}
	return difference
}

func applyDifference(old, difference []byte) (next []byte, _ error) {
	oldLines := slices.Collect(bytes.Lines(old))
	for line := range bytes.Lines(difference) {
		if line[0] != '=' {
			next = append(next, line...)
			continue
		}
		var first, count uint32
		_, err := fmt.Sscanf(string(line), "= %d %d\n", &first, &count)
		if err != nil || uint64(first)+uint64(count) > uint64(len(oldLines)) || len(next) > cosign.MaxRoster {
			return nil, errors.New("its roster is malformed")
		}
		next = append(next, bytes.Join(oldLines[first:first+count], nil)...)
	}
	return next, nil
}
