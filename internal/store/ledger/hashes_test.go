package ledger_test

import (
	"errors"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

func entryAt(n uint64) ledger.Entry {
	return ledger.Entry{Statement: long().Tips[n].Bytes, Payload: long().Tips[n].Payload()}
}

func jumpTo(l *ledger.Ledger, n uint64) error {
	g := long()
	return l.Jump(g.Tips[n-1].Frontier, g.Tips[n].Bytes, g.Tips[n].Snapshot, g.Certificates[n])
}

// A jump and a fill store the hashes of their frontier that the ledger lacks. One that it only
// failed to read may have more in its record, and below the floor that would never come back.
func TestAFailedReadDoesNotShortenAKeptHash(t *testing.T) {
	t.Parallel()
	m, limits := new(disk.Memory), ledger.Limits{Age: 10 * time.Millisecond}
	l := openLimited(t, m, limits)
	check(t, errors.Join(long().Publish(l, 55), l.Sync()))
	for name, write := range map[string]func(*ledger.Ledger) error{
		"jump": func(l *ledger.Ledger) error { return jumpTo(l, 57) },
		"fill": func(l *ledger.Ledger) error { return l.Fill(long().Tips[53].Frontier, []ledger.Entry{entryAt(54)}) },
	} {
		for failing, reads := 1, 1; failing <= reads; failing++ {
			m := m.Clone()
			l := openLimited(t, m, limits)
			reads = 0
			m.OnRead(func(disk.Op) disk.Fault {
				if reads++; reads == failing {
					return disk.Lost
				}
				return disk.Works
			})
			write(l)
			m.OnRead(nil)
			if _, err := l.ProveTree(l.Head().Number, 29); err != nil {
				t.Fatalf("after read %d of a %s has failed: %v", failing, name, err)
			}
		}
	}
}

// A jump takes a while, and the head may move meanwhile. Segments then end, and are even pruned,
// between any two of its steps.
func TestAJumpKeepsItsHandoversWhileSegmentsEnd(t *testing.T) {
	t.Parallel()
	g, archive := long(), openLimited(t, new(disk.Memory), ledger.Limits{})
	check(t, g.Publish(archive, 150))
	for _, limits := range []ledger.Limits{{Age: 4 * time.Millisecond}, {Bytes: 3000}} {
		for pause := range 3 {
			for to := uint64(60); to < 70; to++ {
				l := openLimited(t, new(disk.Memory), limits)
				check(t, g.Publish(l, 9))
				steps := []func() error{
					func() error { return l.AddProof(29, g.Tips[9].Checkpoint, testnet.Must(archive.ProveTree(29, 9))) },
					func() error {
						return l.AddHandover(g.Tips[28].Frontier, entryAt(29), g.Certificates[29], g.Tips[29].Roster)
					},
					func() error { return l.AddProof(to, g.Tips[29].Checkpoint, testnet.Must(archive.ProveTree(to, 29))) },
				}
				for i, step := range steps {
					if check(t, step()); i == pause {
						check(t, g.Publish(l, []uint64{11, 26}[to%2]))
					}
				}
				check(t, errors.Join(jumpTo(l, to), g.Publish(l, 150)))
				_, err1 := l.Payload(29)
				_, err2 := l.CertificateAt(29)
				_, err3 := l.FrontierAt(28)
				_, err4 := l.ProveTree(29, 7)
				_, err5 := l.ProveTree(150, 29)
				if err := errors.Join(err1, err2, err3, err4, err5); err != nil {
					t.Fatalf("with %v, a pause after step %d and a jump to %d: %v", limits, pause, to, err)
				}
			}
		}
	}
}
