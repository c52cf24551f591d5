package format

import (
	"bytes"
	"encoding/binary"
)

// SplitSeats returns the indexes of the witnesses whose requests for seats are among some changes, and the other changes.
func SplitSeats(changes []Change) (witnesses []int, others []Change) {
	const requestSize = 82
	for len(changes) > 0 {
		header := changes[0].ID
		count := int(binary.BigEndian.Uint16(header[14:]))
		length := 1 + (count*requestSize+15)/16
		if !bytes.HasPrefix(header[:], []byte("seats/v1")) || length > len(changes) || haveEdits(changes[:length]) {
			others, changes = append(others, changes[0]), changes[1:]
			continue
		}
		var body []byte
		for _, c := range changes[1:length] {
			for i, salt := range header[8:14] {
				c.ID[i] ^= salt
			}
			body = append(body, c.ID[:]...)
		}
		for i := range count {
			witnesses = append(witnesses, int(binary.BigEndian.Uint16(body[i*requestSize:])))
		}
		changes = changes[length:]
	}
	return witnesses, others
}

func haveEdits(changes []Change) bool {
	for _, c := range changes {
		if len(c.Edits) > 0 {
			return true
		}
	}
	return false
}
