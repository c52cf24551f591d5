package readapi_test

import (
	"net/http/httptest"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

func TestNoCrashTakesBackAHeadThatWasGiven(t *testing.T) {
	log, folder := testlog.New(network), new(disk.Memory)
	log.Ledger = testnet.Must(ledger.Open(folder, network.Roster, ledger.Config{}))
	config := log.Config()
	config.Durable = true
	h := testlog.Handler(config)
	wantKept := func(number uint64) {
		t.Helper()
		given := httptest.NewRecorder()
		h.ServeHTTP(given, httptest.NewRequest("GET", "/checkpoint", nil))
		if c, err := cosign.PeekCheckpoint(given.Body.Bytes()); err != nil || c.Number != number {
			t.Fatalf("the checkpoint is %q, want number %d", given.Body, number)
		}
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
	wantKept(3)
	status(t, h, "/head", 503)
	status(t, h, "/certificate/5", 200)
	testnet.Must(0, log.Ledger.Flush())
	wantKept(5)
}
