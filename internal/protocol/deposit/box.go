// Package deposit is a witness's part in keeping the last hour's full certificates, so that those outlast
// the disks of all the replicas. Nobody can make one again. The replica's part, and the rules, are in package full.
package deposit

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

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
	// maxOwed bounds the answers that wait for the disk. The rest are asked for again.
	maxOwed = 64
	// answerSize bounds the certificates of one answer, and leaves room for their seals.
	answerSize = wire.MaxSize - 16<<10
)

// A Box keeps the deposits of a witness. It does not look into them: the replica that takes one back checks it.
type Box struct {
	net    core.Net
	fs     disk.FS
	files  [fileCount]file // what each holds, once all is written
	owed   []receipt       // for deposits that are not being written yet, oldest first
	saving *saving         // nil unless a file is being written
}

// A file holds the deposits of one minute, in the order in which they came.
type file []wire.Deposit

func (f *file) Code(c *wire.Codec) {
	wire.List(c, (*[]wire.Deposit)(f), perFile, func(d *wire.Deposit) { (*wire.OldDeposit)(d).Code(c) })
	// The seals come last, so that version 6 can read all that its own leaders have given.
	if c.More(slices.ContainsFunc(*f, func(d wire.Deposit) bool { return d.Seal != wire.Seal{} })) {
		for i := range *f {
			(*f)[i].Seal.Code(c)
		}
	}
}

func nameOf(file uint64) string { return fmt.Sprintf("deposits.%02d", file) }

// A receipt is a [wire.Deposited] that is due once a file has been written.
type receipt struct {
	wire.Deposited
	to   core.Peer
	file uint64
}

// saving is a write in the background.
type saving struct {
	job      *disk.Job
	receipts []receipt
	err      error // valid once the job is done
}

// Open returns a box with what the intact files hold. names lists the folder.
func Open(net core.Net, fsys disk.FS, names []string) *Box {
	b := &Box{net: net, fs: fsys}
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
	return b
}

// Receive handles m if it is for the box, and reports whether it was. Only replicas send those kinds.
// The caller has checked any seal, and made its promise.
func (b *Box) Receive(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Deposit:
		b.take(from, *m)
	case *wire.OldDeposit:
		b.take(from, wire.Deposit(*m))
	case *wire.Search:
		b.net.Send(b.answer(m.Nonce, m.Above), from)
	case *wire.AskDeposits:
		var above []wire.Merit
		for _, g := range m.Above {
			above = append(above, wire.Merit{Grade: g})
		}
		answer := b.answer(m.Nonce, above)
		answer.Seals = nil
		b.net.Send(answer, from)
	default:
		return false
	}
	return true
}

func (b *Box) take(from core.Peer, d wire.Deposit) {
	r := receipt{wire.Deposited{Number: d.Grade.Number, Rank: d.Seal.Rank()}, from, d.Minute % fileCount}
	if len(b.owed) == maxOwed {
		return
	}
	// No deposit gives way to one of a lower rank.
	if i := slices.IndexFunc(b.files[r.file], func(o wire.Deposit) bool { return o.Grade.Number == r.Number && o.Seal.Rank().Above(r.Rank) }); i >= 0 {
		if !bytes.Equal(b.files[r.file][i].Certificate, d.Certificate) {
			return
		}
		d.Seal = b.files[r.file][i].Seal
	}
	d.Certificate = slices.Clone(d.Certificate)
	f := append(slices.DeleteFunc(b.files[r.file], func(o wire.Deposit) bool { return o.Minute != d.Minute || o.Grade.Number == r.Number }), d)
	size := 0
	for _, o := range f {
		size += len(o.Certificate)
	}
	for ; size > fileSize || len(f) > perFile; f = slices.Delete(f, 0, 1) {
		size -= len(f[0].Certificate)
	}
	if b.files[r.file] = f; !slices.Contains(b.owed, r) {
		b.owed = append(b.owed, r)
	}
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
			answer.Certificates, answer.Seals, size = append(answer.Certificates, d.Certificate), append(answer.Seals, d.Seal), size+len(d.Certificate)
		}
	}
	return answer
}

// Wake writes the files that have changed, one at a time and in the background, and confirms what is on the disk.
// It returns the error of any write that has just failed.
func (b *Box) Wake() error {
	err := b.endSaving()
	for b.saving == nil && len(b.owed) > 0 {
		s, next := new(saving), b.owed[0].file
		b.owed = slices.DeleteFunc(b.owed, func(r receipt) bool {
			if r.file == next {
				s.receipts = append(s.receipts, r)
			}
			return r.file == next
		})
		contents := slices.Clone(b.files[next])
		b.saving = s
		s.job = b.fs.Background(func() { s.err = disk.WriteFile(b.fs, nameOf(next), disk.Seal(fileFormat, wire.Marshal(&contents))) })
		err = cmp.Or(b.endSaving(), err)
	}
	return err
}

// endSaving confirms a write that has ended, or returns its error. The replica then asks again.
func (b *Box) endSaving() error {
	s := b.saving
	if s == nil || !s.job.Done() {
		return nil
	}
	if b.saving = nil; s.err == nil {
		for _, r := range s.receipts {
			b.net.Send(&r.Deposited, r.to)
		}
	}
	return s.err
}
