package deposit_test

import (
	"bytes"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/deposit"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// outbox is a network that only notes what is sent.
type outbox struct {
	core.Net
	sent []wire.Message
}

func (o *outbox) Send(m wire.Message, _ ...core.Peer) { o.sent = append(o.sent, m) }

// give reports whether the box confirms a deposit of that size.
func give(b *deposit.Box, o *outbox, minute, number uint64, size int) bool {
	o.sent = nil
	b.Receive("@r", &wire.Deposit{Minute: minute, Grade: wire.Grade{Number: number, Signers: 5}, Certificate: bytes.Repeat([]byte{byte(number)}, size)})
	b.Wake()
	return len(o.sent) == 1
}

func TestWhatIsConfirmedOutlastsAPowerCutAndAnHour(t *testing.T) {
	o, fs := new(outbox), new(disk.Memory)
	b := deposit.Open(o, fs, nil)
	hour := uint64(time.Hour / time.Second)
	for n := uint64(59); n <= 59+hour; n++ {
		if !give(b, o, n/60, n, 1) {
			t.Fatal("it did not confirm", n)
		}
	}
	fs.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	if give(b, o, 61, 60+hour, 1) {
		t.Error("it confirmed what the disk refused")
	}
	fs.OnWrite(nil)
	fs.Crash(nil)
	b, o.sent = deposit.Open(o, fs, testnet.Must(fs.List())), nil
	b.Receive("@r", &wire.AskDeposits{Above: []wire.Grade{{Number: 59, Signers: 4}, {Number: 60, Signers: 5}, {Number: 59 + hour, Signers: 4}}})
	if got := bytes.Join(o.sent[0].(*wire.Deposits).Certificates, nil); !bytes.Equal(got, []byte{59, byte(59 + hour)}) {
		t.Errorf("it gave %v", got)
	}
}

func TestTheAuthorityCannotFillTheDisk(t *testing.T) {
	o, fs := new(outbox), new(disk.Memory)
	b := deposit.Open(o, fs, nil)
	for n := range uint64(200) {
		give(b, o, n/100*64, n, 16000)
	}
	if names := testnet.Must(fs.List()); len(names) != 1 || len(testnet.Must(disk.ReadFile(fs, names[0]))) > 513<<10 {
		t.Errorf("it keeps too much, in %v", names)
	}
}
