package full

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	fileFormat = "halden-full/v1"
	fileCount  = 64 // one for each minute of keptFor, and a few to spare
)

// files keeps each minute's certificates in a file of their own, and uses it again
// 64 minutes later. A file that is damaged leaves a gap that the other replicas fill.
type files struct{ fs disk.FS }

func minuteOf(unixMilli int64) int64 { return unixMilli / time.Minute.Milliseconds() }

func fileOf(minute int64) string { return fmt.Sprintf("full.%02d", minute%fileCount) }

// A file is the contents of one.
type file []*held

func (f *file) Code(c *wire.Codec) {
	wire.List(c, (*[]*held)(f), 1<<16, func(h **held) {
		if *h == nil {
			*h = new(held)
		}
		wire.Number(c, &(*h).number)
		wire.Number(c, &(*h).time)
		c.Hash(&(*h).roster)
		c.Bytes((*[]byte)(&(*h).absent), cosign.MaxWitnesses/8)
		c.Bytes(&(*h).bytes, cosign.MaxCertificate)
	})
}

// load returns what the intact files hold, in rising order. They were checked before
// they were written, and a certificate does not become false with age.
func (f *files) load() (all []*held) {
	for minute := range int64(fileCount) {
		data, err := disk.ReadFile(f.fs, fileOf(minute))
		if err == nil {
			data, err = disk.Unseal(fileFormat, data)
		}
		var contents file
		if err == nil && wire.Unmarshal(data, &contents) == nil {
			all = append(all, contents...)
		}
	}
	slices.SortFunc(all, func(a, b *held) int { return cmp.Compare(a.number, b.number) })
	return all
}

// save writes the files of some minutes, with all that belongs in each. After a wrong time,
// that is of more than one minute.
func (f *files) save(minutes []int64, all []*held) error {
	for _, minute := range minutes {
		contents := file(slices.DeleteFunc(slices.Clone(all), func(h *held) bool { return minuteOf(h.time)%fileCount != minute%fileCount }))
		if err := disk.WriteFile(f.fs, fileOf(minute), disk.Seal(fileFormat, wire.Marshal(&contents))); err != nil {
			return err
		}
	}
	return nil
}
