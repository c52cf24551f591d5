// Package deposit keeps the last hour's full certificates at a witness, for a leader of release 0.7.1.
// Later leaders keep them among the replicas, and no witness then opens a box.
package deposit

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	fileFormat = "halden-deposits/v1"
	fileCount  = 64 // one for each minute of an hour, and a few to spare

	// A minute takes 50 KB with 2,000 witnesses and a statement a second. Whatever the
	// authority sends, a box holds at most 64 times fileSize, which is 32 MiB.
	fileSize, perFile = 512 << 10, 1 << 10
	// Most witnesses take a deposit each second, so it goes to a log, for one sync. The files are written when that is full.
	// It has between logSize and twice that, so that they do not all write theirs together.
	logName, logSize = "deposits-log", 32 << 10
	// maxOwed bounds the answers that wait for the disk. The rest are asked for again.
	maxOwed = 64
	// answerSize bounds the certificates of one answer, and leaves room for their seals.
	answerSize = wire.MaxSize - 16<<10
)

// A Box keeps the deposits of a witness. It does not look into them: the replica that takes one back checks it.
type Box struct {
	net     core.Net
	fs      disk.FS
	files   [fileCount]file   // what each holds, once all is written
	log     *disk.Log         // has the deposits that the files lack; nil if it cannot be opened
	stale   map[uint64]bool   // the files that lack any
	unsound bool              // the log must be begun anew
	owed    []acknowledgement // for deposits that are not being written yet, oldest first
	saving  *saving           // nil unless some are being written
}

// A file holds the deposits of one minute, in the order in which they came.
type file []wire.Deposit

func (f *file) Code(c *wire.Codec) {
	wire.List(c, (*[]wire.Deposit)(f), perFile, func(d *wire.Deposit) {
		wire.Number(c, &d.Minute)
		wire.Number(c, &d.Grade.Number)
		wire.Number(c, &d.Grade.Signers)
		c.Bytes(&d.Certificate, cosign.MaxCertificate)
	})
	if c.More(slices.ContainsFunc(*f, func(d wire.Deposit) bool { return d.Seal != wire.Seal{} })) {
		for i := range *f {
			(*f)[i].Seal.Code(c)
		}
	}
}

func nameOf(file uint64) string { return fmt.Sprintf("deposits.%02d", file) }

// An acknowledgement is a [wire.Deposited] that is due once the deposit has been written.
type acknowledgement struct {
	wire.Deposited
	to     core.Peer
	record []byte // for the log
}

// saving is a write in the background.
type saving struct {
	job              *disk.Job
	acknowledgements []acknowledgement
	files            map[uint64]file // that take the log's place; nil if the log takes the deposits
	err              error           // valid once the job is done
}

// Open returns a box with what the intact files hold. names lists the folder.
func Open(env core.Env, fsys disk.FS, names []string) *Box {
	b := &Box{net: env.Net, fs: fsys, stale: map[uint64]bool{}}
	for i := range uint64(fileCount) {
		if !slices.Contains(names, nameOf(i)) {
			continue
		}
		data, err := disk.ReadFile(fsys, nameOf(i))
		if err == nil {
			data, err = disk.Unseal(fileFormat, data)
		}
		if err != nil || wire.Unmarshal(data, &b.files[i]) != nil {
			b.files[i] = nil
		}
	}
	log, records, err := disk.OpenLog(fsys, logName, logSize+int(disk.Checksum([]byte(env.Self))%logSize))
	b.log, b.unsound = log, err != nil
	for _, record := range records {
		// The file may have been used again since, if a crash came before the log was emptied.
		var d wire.Deposit
		if wire.Unmarshal(record, &d) == nil && (b.stale[d.Minute%fileCount] || !b.files[d.Minute%fileCount].outdates(d)) {
			b.keep(d)
		}
	}
	return b
}

// outdates reports whether f is of a later minute than d.
func (f file) outdates(d wire.Deposit) bool {
	return len(f) > 0 && f[0].Minute != d.Minute && f[0].Grade.Number > d.Grade.Number
}

// Receive handles m if it is for the box, and reports whether it was. Only replicas send those kinds.
// The caller has checked any seal, and made its promise.
func (b *Box) Receive(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Deposit:
		b.take(from, *m)
	case *wire.Search:
		b.net.Send(b.answer(m.Nonce, m.Above), from)
	default:
		return false
	}
	return true
}

func (b *Box) take(from core.Peer, d wire.Deposit) {
	r := acknowledgement{wire.Deposited{Number: d.Grade.Number, Rank: d.Seal.Rank()}, from, wire.Marshal(&d)}
	owed := slices.ContainsFunc(b.owed, func(o acknowledgement) bool { return o.to == from && bytes.Equal(o.record, r.record) })
	if !owed && len(b.owed) < maxOwed && b.keep(d) {
		b.owed = append(b.owed, r)
	}
}

// keep reports whether the box now has that certificate, in memory.
func (b *Box) keep(d wire.Deposit) bool {
	at := d.Minute % fileCount
	f := b.files[at]
	// No deposit gives way to one of a lower rank.
	if i := slices.IndexFunc(f, func(o wire.Deposit) bool {
		return o.Grade.Number == d.Grade.Number && o.Seal.Rank().Above(d.Seal.Rank())
	}); i >= 0 {
		if !bytes.Equal(f[i].Certificate, d.Certificate) {
			return false
		}
		d.Seal = f[i].Seal
	}
	d.Certificate = slices.Clone(d.Certificate)
	f = append(slices.DeleteFunc(f, func(o wire.Deposit) bool { return o.Minute != d.Minute || o.Grade.Number == d.Grade.Number }), d)
	size := 0
	for _, o := range f {
		size += len(o.Certificate)
	}
	for ; size > fileSize || len(f) > perFile; f = slices.Delete(f, 0, 1) {
		size -= len(f[0].Certificate)
	}
	b.files[at], b.stale[at] = f, true
	return true
}

// answer has the best deposit of each statement, if that is above the asker's.
func (b *Box) answer(nonce uint64, above []wire.Merit) *wire.Deposits {
	best := map[uint64]wire.Deposit{}
	for _, f := range b.files {
		for _, d := range f {
			if old, found := best[d.Grade.Number]; slices.ContainsFunc(above, func(m wire.Merit) bool { return m.Number == d.Grade.Number && d.Merit().Compare(m) > 0 }) &&
				(!found || d.Merit().Compare(old.Merit()) > 0) {
				best[d.Grade.Number] = d
			}
		}
	}
	answer, size := &wire.Deposits{Nonce: nonce}, 0
	for _, m := range above {
		if d, found := best[m.Number]; found && size+len(d.Certificate) <= answerSize {
			delete(best, m.Number)
			answer.Certificates = append(answer.Certificates, d.Certificate)
			answer.Seals = append(answer.Seals, d.Seal)
			size = size + len(d.Certificate)
		}
	}
	return answer
}

// Wake writes the new deposits in the background, and confirms what is on the disk.
// It returns the error of any write that has just failed.
func (b *Box) Wake() error {
	err := b.endSaving()
	if b.saving != nil || len(b.owed) == 0 {
		return err
	}
	s := &saving{acknowledgements: b.owed}
	b.saving, b.owed = s, nil
	if b.unsound || b.log == nil || b.log.Full() {
		s.files = map[uint64]file{}
		for i := range b.stale {
			s.files[i] = slices.Clone(b.files[i])
		}
		clear(b.stale)
	}
	s.job = b.fs.Background(func() { s.err = s.write(b.fs, b.log) })
	return cmp.Or(b.endSaving(), err)
}

func (s *saving) write(fsys disk.FS, log *disk.Log) error {
	if s.files == nil {
		var records [][]byte
		for _, r := range s.acknowledgements {
			records = append(records, r.record)
		}
		return log.Append(records...)
	}
	for _, i := range slices.Sorted(maps.Keys(s.files)) {
		if err := disk.WriteFile(fsys, nameOf(i), disk.Seal(fileFormat, wire.Marshal(new(s.files[i])))); err != nil {
			return err
		}
	}
	if log == nil {
		return nil
	}
	return log.Rewrite()
}

// endSaving confirms a write that has ended, or returns its error. The replica then asks again.
func (b *Box) endSaving() error {
	s := b.saving
	if s == nil || !s.job.Done() {
		return nil
	}
	b.saving = nil
	if s.err == nil {
		for _, r := range s.acknowledgements {
			b.net.Send(&r.Deposited, r.to)
		}
		b.unsound = false
		return nil
	}
	for i := range s.files {
		b.stale[i] = true
	}
	return s.err
}
