package ledger_test

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// BenchmarkHandover is what a statement waits for when all 2,000 keys are new.
func BenchmarkHandover(b *testing.B) {
	old, next := testnet.New(2000, 1400), testnet.Generation(2, 2000, 1400).Roster
	file, handover := next.Bytes(), old.Approve(next)
	for _, name := range []string{"unvetted", "vetted"} {
		b.Run(name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				present := testnet.Must(cosign.LoadRoster(old.Roster.Bytes(), old.Roster.Checked()))
				var v ledger.Vetter
				for now := time.Now(); name == "vetted" && testnet.Must(v.Vet(present, file, time.Second, now)) == nil; {
					now = v.Wake(now)
				}
				b.StartTimer()
				testnet.Must(ledger.Genesis(present).Next(file, nil, handover))
				v.Wake(time.Now()) // it holds the outcome until here
			}
		})
	}
}
