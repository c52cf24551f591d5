package record

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"halden.example/review/format"
)

// Forced goes before the recorder's name, in the one that it adds to break a signed zone.
const Forced = "forced-"

// delegation returns one of the five whose DS records come and go.
func delegation(count int) string { return fmt.Sprint("d", count%5, ".") }

// editPrimary changes the signed zone at its signer twice a second, and records each version.
// After every 60th it breaks the published zone by force, and leaves it so for 15 s.
func (r *recorder) editPrimary() {
	const update, classIN, classAny = 5 << 11, 1, 255
	edit := func(name string, kind, class uint16, ttl uint16, data string) []byte {
		fixed, _ := binary.Append([]byte(format.WireName(name)), binary.BigEndian, []uint16{kind, class, 0, ttl, uint16(len(data))})
		return append(fixed, data...)
	}
	for count := 1; r.sleep(2 * pause); count++ {
		edits := [][]byte{
			edit(r.Name, format.TypeTXT, classAny, 0, ""), edit(r.Name, format.TypeTXT, classIN, 5, "\x08"+rand.Text()[:8]),
			edit(delegation(count), format.TypeDS, classAny, 0, ""),
		}
		if count%3 != 0 {
			digest := format.Sum([]byte(rand.Text()))
			edits = append(edits, edit(delegation(count), format.TypeDS, classIN, 5, "\x00\x01\x0d\x02"+string(digest[:])))
		}
		// Whether the update was made shows in the transfer.
		converse(r.Primary, message(update, ".", format.TypeSOA, edits...), func([]byte) (bool, error) { return true, nil })
		r.transfer(Primary, r.Primary)
		if count%60 == 0 && r.sleep(2*time.Second) {
			change := r.change(0)
			change.Path, change.Sent = "/changes?force=1", strings.Replace(change.Sent, r.Name, Forced+r.Name, 1)+"advance .\n"
			r.settle(change)
			r.sleep(15 * time.Second)
		}
	}
}

// submitUnsigned edits the signed zone by hand, which must be refused.
func (r *recorder) submitUnsigned(int) {
	change := r.change(0)
	change.Refuse = Unsigned
	r.settle(change)
}
