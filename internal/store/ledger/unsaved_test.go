package ledger_test

import (
	"strings"
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// While its state cannot be saved, say for lack of room for a second copy of a large zone, a ledger
// goes on until maxUnindexed places wait. Then it refuses every write, and tells the operator to make
// room. So a write that is refused must start a save too.
func TestBugALedgerThatCouldNotSaveNeverWritesAgain(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, most := range map[string]uint64{"control": 400_000, "until it refuses": 600_000} {
		t.Run(name, func(t *testing.T) {
			network, m := testnet.New(4, 3), new(disk.Memory)
			l := testnet.Must(ledger.Open(m, network.Roster, ledger.Config{}))
			// The ledger verifies no certificate, so one signature will do for all.
			certificate := *network.Certify(l.Head().Checkpoint, 1)
			publish := func(count int) error {
				tips := []*ledger.Tip{l.Head()}
				for range count {
					tips = append(tips, testnet.Must(tips[len(tips)-1].Next(nil, nil, nil)))
				}
				certificate.Checkpoint = tips[count].Checkpoint
				return l.Publish(tips[1:], &certificate)
			}
			check(t, publish(1000))

			m.OnWrite(func(op disk.Op) disk.Fault {
				if strings.HasPrefix(op.Name, "ledger.state") {
					return disk.Lost
				}
				return disk.Works
			})
			for l.Head().Number < most && publish(5000) == nil { // in runs, only to be quick
			}
			m.OnWrite(nil)

			for _, when := range []string{"with room on the disk", "after a restart too"} {
				var err error
				for range 100 {
					l.Presync()
					check(t, l.Sync())
					if err = publish(1); err == nil {
						break
					}
				}
				if err != nil {
					t.Errorf("%s, it stays at statement %d: %v", when, l.Head().Number, err)
				}
				check(t, l.Close())
				l = testnet.Must(ledger.Open(m, network.Roster, ledger.Config{}))
			}
		})
	}
}
