package witness

import (
	"encoding/binary"
	"slices"

	"halden.example/halden/internal/store/disk"
)

// A start from an empty folder may be a mistake, as before the data disk is mounted. Its sit-out says nothing about the
// true folder. So such a record is blank while it sits out and no peer has heard of it: it reads the mirror, and
// leaves that as it found it. It joins the mirror before it signs or keeps anything.

// blankName is a file that holds the number of a blank record's incarnation. It says nothing of any other record.
const blankName = recordName + "-blank"

func (r *record) blankNote() []byte {
	return binary.BigEndian.AppendUint64(nil, r.owner.Incarnation.Number)
}

// mayStayBlank reports whether the record has done nothing that the mirror must know of.
func (r *record) mayStayBlank() bool { return r.SittingOut && r.owner.Incarnation.Nonce == 0 }

// wasLeftBlank reports whether the folder is empty, or its record was blank when it last ran.
func (r *record) wasLeftBlank(isEmpty bool) bool {
	note, _ := disk.ReadFile(r.fsys, blankName) // without it, the mirror only learns of the sit-out sooner
	return r.mayStayBlank() && (isEmpty || slices.Equal(note, r.blankNote()))
}

// noteBlank is for the next start.
func (r *record) noteBlank() error {
	if !r.blank {
		return nil
	}
	return disk.WriteFile(r.fsys, blankName, r.blankNote())
}

// endBlank comes before each save. The acceptor goes first, since a record in the mirror vouches for what is beside it.
func (r *record) endBlank() error {
	if !r.blank || r.mayStayBlank() {
		return nil
	}
	if err := r.joinMirror(); err != nil {
		return mirrorError(err)
	}
	r.blank = false
	return r.fsys.Remove(blankName)
}
