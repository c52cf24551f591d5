package readapi_test

import (
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

func TestNoCrashTakesBackAHeadThatWasGiven(t *testing.T) {
	log, folder := testlog.New(network), new(disk.Memory)
	log.Ledger = testnet.Must(ledger.Open(folder, network.Roster, ledger.Config{}))
	config := log.Config()
	config.Durable = log.Ledger.Durable
	h := testlog.Handler(config)
	wantKept := func(number uint64) {
		t.Helper()
		status(t, h, "/checkpoint", 200)
		cut := folder.Clone()
		cut.Crash(nil)
		if head := testnet.Must(ledger.Open(cut, network.Roster, ledger.Config{})).Head().Number; head != number {
			t.Fatalf("a power cut takes the head back from %d to %d", number, head)
		}
	}
	log.Grow(3)
	wantKept(3)

	folder.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	log.Grow(5)
	folder.OnWrite(nil)
	for _, path := range []string{"/checkpoint", "/head"} {
		status(t, h, path, 503)
	}
	status(t, h, "/certificate/5", 200)
	testnet.Must(0, log.Ledger.Flush())
	wantKept(5)
}
