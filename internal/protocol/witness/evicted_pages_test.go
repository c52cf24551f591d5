package witness

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// An evictingDisk fails one sync of the ledger's history. Linux then takes the pages that it could
// not write for clean, so it may drop them at any time, and a read then gives what the disk holds.
type evictingDisk struct {
	*disk.Memory
	failNext bool // sync of history
	evict    bool // the pages of that sync are dropped at once
	synced   int64
}

type evictingFile struct {
	disk.File
	d *evictingDisk
}

func (d *evictingDisk) Create(name string) (disk.File, error) {
	f, err := d.Memory.Create(name)
	if err == nil && strings.HasPrefix(name, "ledger.history.") {
		f = evictingFile{f, d}
	}
	return f, err
}

func (f evictingFile) Sync() error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	if !f.d.failNext {
		f.d.synced = size
		return f.File.Sync()
	}
	if f.d.failNext = false; f.d.evict {
		f.WriteAt(make([]byte, size-f.d.synced), f.d.synced)
	}
	return syscall.EIO
}

// What is read back after a failed sync may be zeros. If those were made durable, the witness
// would say Held, and drop its votes.
func TestBugASyncAfterAFailedOneConfirmsWhatIsGone(t *testing.T) {
	for name, evict := range map[string]bool{"control": false, "evicted": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, 1)
			w := n.nodes[0]
			d := &evictingDisk{Memory: w.disk, evict: evict}
			n.Start(w.name, new(core.BLS), func(env core.Env) core.Machine {
				config := w.Witness.config
				config.FS = d
				var err error
				w.Witness, err = New(env, config)
				n.check(err)
				return w.Witness
			})
			n.Run(2 * time.Second)
			n.check(w.ledger.Sync())

			head := n.advance(n.genesis, 5, w)
			hold := n.certificate(head)
			hold.Hold, d.failNext = true, true
			if n.send(hold, w); d.failNext || len(received[*wire.Held](n, w)) > 0 {
				t.Fatal("the test needs one sync to fail")
			}
			// The disk works from here on.
			head = n.advance(head, 5, w)
			hold = n.certificate(head)
			hold.Hold = true
			n.send(hold, w)
			held := len(received[*wire.Held](n, w)) > 0
			w.settleAt = 0
			n.Run(time.Minute)
			settled := w.record.Settled

			n.restart(w, w.disk)
			if _, err := w.Ledger().CertificateAt(head.Number); held && err != nil {
				t.Errorf("it said that it held certificate %d, and after a restart: %v", head.Number, err)
			}
			n.send(n.certificate(head), w)
			for number := range head.Number {
				if _, err := w.Ledger().Payload(number + 1); err != nil {
					t.Fatalf("it signed %d statements, and dropped its votes up to %d. Now its head is %d, and it has %d votes: %v",
						head.Number, settled, w.Ledger().Head().Number, len(w.record.votes), err)
				}
			}
		})
	}
}
