package ledger_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
)

// A stateFailsOnce gives an error of the system the first time that the saved state is opened.
type stateFailsOnce struct {
	disk.FS
	fail *bool
}

func (s stateFailsOnce) Open(name string) (disk.File, error) {
	if name == "ledger.state" && *s.fail {
		*s.fail = false
		return nil, syscall.EIO
	}
	return s.FS.Open(name)
}

// A ledger that keeps 100 ms, and has pruned before, fails once to read its state. Nothing is damaged.
// It must not take itself for new, and give up all but the last SaveEvery statements when it jumps.
func TestBugOneFailedReadGivesUpAllRetainedHistory(t *testing.T) {
	g := ledgertest.New(testnet.New(4, 3))
	g.Grow(150)
	for name, fail := range map[string]bool{"control": false, "one failed read": true} {
		t.Run(name, func(t *testing.T) {
			m, config := new(disk.Memory), ledger.Config{SaveEvery: 8, Limits: ledger.Limits{Age: 100 * time.Millisecond}}
			l := testnet.Must(ledger.Open(m, g.Tips[0].Roster, config))
			for n := range uint64(140) {
				check(t, g.Publish(l, n+1))
			}
			check(t, errors.Join(l.Sync(), l.Close()))
			before := l.Floor()

			l, err := ledger.Open(stateFailsOnce{m, &fail}, g.Tips[0].Roster, config)
			if err != nil { // to refuse to start would be right
				l = testnet.Must(ledger.Open(m, g.Tips[0].Roster, config))
			}
			check(t, l.Jump(g.Tips[140].Frontier, g.Tips[141].Bytes, g.Tips[141].Snapshot, g.Certificates[141]))
			check(t, errors.Join(l.Sync(), l.Close()))
			l = testnet.Must(ledger.Open(m, g.Tips[0].Roster, config))
			if _, err := l.CertificateAt(100); err != nil {
				t.Errorf("it kept statements %d to 140, and now keeps %d to 141: %v", before, l.Floor(), err)
			}
		})
	}
}

// A jump's records are written, and the process is killed before the state is saved. The node then
// passes that statement in the middle of a run, and finds that it has its certificate. But that lies in a
// segment whose successor says that no earlier one has a later statement, so it must be stored again.
func TestBugPruningDeletesACertificateAboveTheFloor(t *testing.T) {
	g := ledgertest.New(testnet.New(4, 3))
	g.Grow(150)
	const target = 100
	for name, killed := range map[string]bool{"control": false, "killed in a jump": true} {
		t.Run(name, func(t *testing.T) {
			m, config := new(disk.Memory), ledger.Config{SaveEvery: 8, Limits: ledger.Limits{Age: 60 * time.Millisecond}}
			l := testnet.Must(ledger.Open(m, g.Tips[0].Roster, config))
			for n := range uint64(50) {
				check(t, g.Publish(l, n+1))
			}
			if killed {
				var atKill *disk.Memory
				writes := 0
				m.OnWrite(func(disk.Op) disk.Fault {
					if writes++; writes == 2 {
						atKill = m.Clone()
					}
					return disk.Works
				})
				check(t, l.Jump(g.Tips[target-1].Frontier, g.Tips[target].Bytes, g.Tips[target].Snapshot, g.Certificates[target]))
				l = testnet.Must(ledger.Open(atKill, g.Tips[0].Roster, config))
			}
			for n := l.Head().Number + 1; n <= 140; n++ {
				if n != target && n != target+1 {
					check(t, g.Publish(l, n))
				} else if n == target+1 { // one run, and then the hole is looked at, as catching up would
					check(t, l.Publish(g.Tips[target:n+1], g.Certificates[n]))
					if first, count, _ := l.Hole(ledger.Certificates, n, 7); count > 0 {
						check(t, l.AddCertificate(g.Certificates[first]))
					}
					testnet.Must(l.CertificateAt(target))
					check(t, l.Sync())
				}
			}
			holes := l.Holes(ledger.Certificates)
			if _, err := l.CertificateAt(target); err != nil {
				t.Errorf("the floor is %d, %d certificates are known to be missing, and: %v", l.Floor(), holes, err)
			}
		})
	}
}
