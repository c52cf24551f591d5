package deposit

import (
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

	// A minute takes 40 KB with 2,000 witnesses and a statement a second. Whatever the
	// authority sends, a box holds at most 64 times fileSize, which is 32 MiB.
	fileSize, perFile = 512 << 10, 1 << 10
	// maxOwed bounds the answers that wait for the disk. The rest are asked for again.
	maxOwed = 64
	// answerSize bounds the certificates of one answer.
	answerSize = wire.MaxSize - 1<<10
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
	wire.List(c, (*[]wire.Deposit)(f), perFile, func(d *wire.Deposit) { d.Code(c) })
}

func nameOf(file uint64) string { return fmt.Sprintf("deposits.%02d", file) }

// A receipt is a [wire.Deposited] that is due once a file has been written.
type receipt struct {
	to           core.Peer
	number, file uint64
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
func (b *Box) Receive(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Deposit:
		b.take(from, *m)
	case *wire.AskDeposits:
		b.answer(from, m)
	default:
		return false
	}
	return true
}

func (b *Box) take(from core.Peer, d wire.Deposit) {
	r := receipt{from, d.Grade.Number, d.Minute % fileCount}
	if len(b.owed) == maxOwed {
		return
	}
	d.Certificate = slices.Clone(d.Certificate)
	f := append(slices.DeleteFunc(b.files[r.file], func(o wire.Deposit) bool { return o.Minute != d.Minute || o.Grade.Number == r.number }), d)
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

func (b *Box) answer(to core.Peer, ask *wire.AskDeposits) {
	above := map[uint64]int{}
	for _, g := range ask.Above {
		above[g.Number] = g.Signers
	}
	answer, size := &wire.Deposits{Nonce: ask.Nonce}, 0
	for _, f := range b.files {
		for _, d := range f {
			if signers, wanted := above[d.Grade.Number]; wanted && d.Grade.Signers > signers && size+len(d.Certificate) <= answerSize {
				delete(above, d.Grade.Number)
				answer.Certificates, size = append(answer.Certificates, d.Certificate), size+len(d.Certificate)
			}
		}
	}
	b.net.Send(answer, to)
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
			b.net.Send(&wire.Deposited{Number: r.number}, r.to)
		}
	}
	return s.err
}
