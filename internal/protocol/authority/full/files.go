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
	// votesFile has those that the replica has voted for, and of which it does not know the outcome.
	votesFile = "full.votes"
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

// read returns what a file holds, if it is intact. That was checked before
// it was written, and a certificate does not become false with age.
func (f *files) read(name string) file {
	data, err := disk.ReadFile(f.fs, name)
	if err == nil {
		data, err = disk.Unseal(fileFormat, data)
	}
	var contents file
	if err != nil || wire.Unmarshal(data, &contents) != nil {
		return nil
	}
	return contents
}

func (f *files) write(name string, contents file) error {
	return disk.WriteFile(f.fs, name, disk.Seal(fileFormat, wire.Marshal(&contents)))
}

// load returns those that were served, in rising order.
func (f *files) load() (all []*held) {
	for minute := range int64(fileCount) {
		all = append(all, f.read(fileOf(minute))...)
	}
	slices.SortFunc(all, func(a, b *held) int { return cmp.Compare(a.number, b.number) })
	return all
}

// add writes the file of each added certificate's minute, with all that belongs in it. After a wrong time,
// that is of more than one minute.
func (f *files) add(added, served []*held) error {
	var minutes []int64
	for _, h := range added {
		minutes = append(minutes, minuteOf(h.time)%fileCount)
	}
	slices.Sort(minutes)
	for _, minute := range slices.Compact(minutes) {
		contents := slices.DeleteFunc(slices.Concat(served, added), func(h *held) bool { return minuteOf(h.time)%fileCount != minute })
		if err := f.write(fileOf(minute), contents); err != nil {
			return err
		}
	}
	return nil
}
