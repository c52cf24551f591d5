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

func merit(number, ballot uint64) wire.Merit {
	return wire.Merit{Grade: wire.Grade{Number: number}, Rank: wire.Ballot{Generation: 1, Count: ballot}}
}

// give reports whether the box confirms a deposit of that size, under the ballot 2.
func give(b *deposit.Box, o *outbox, minute, number uint64, size int) bool {
	seal := wire.Seal{Writ: wire.Writ{Ballot: merit(number, 2).Rank}}
	o.sent = nil
	b.Receive("@r", &wire.Deposit{Minute: minute, Grade: wire.Grade{Number: number}, Seal: seal, Certificate: bytes.Repeat([]byte{byte(number)}, size)})
	b.Wake()
	return len(o.sent) == 1
}

func TestWhatIsConfirmedOutlastsAPowerCutAndAnHour(t *testing.T) {
	o, fs := new(outbox), new(disk.Memory)
	b := deposit.Open(core.Env{Net: o}, fs, nil)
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
	b, o.sent = deposit.Open(core.Env{Net: o}, fs, testnet.Must(fs.List())), nil
	b.Receive("@r", &wire.Search{Above: []wire.Merit{merit(59, 1), merit(60, 2), merit(59+hour, 1)}})
	if got := bytes.Join(o.sent[0].(*wire.Deposits).Certificates, nil); !bytes.Equal(got, []byte{59, byte(59 + hour)}) {
		t.Errorf("it gave %v", got)
	}
}

func TestTheAuthorityCannotFillTheDisk(t *testing.T) {
	o, fs := new(outbox), new(disk.Memory)
	b := deposit.Open(core.Env{Net: o}, fs, nil)
	for n := range uint64(200) {
		give(b, o, n/100*64, n, 16000)
	}
	for _, name := range testnet.Must(fs.List()) {
		most := map[string]int{"deposits.00": 513 << 10, "deposits-log.0": 128 << 10, "deposits-log.1": 128 << 10}[name]
		if size := len(testnet.Must(disk.ReadFile(fs, name))); size > most {
			t.Errorf("it keeps %d bytes in %s", size, name)
		}
	}
}

// The deposits fill the log several times over, and each write in turn is the last before a power cut, or fails alone.
func TestNoFaultOfAWriteLosesWhatIsConfirmed(t *testing.T) {
	for at := range 2 * 100 {
		o, fs, writes := new(outbox), new(disk.Memory), 0
		b := deposit.Open(core.Env{Net: o}, fs, nil)
		fs.OnWrite(func(disk.Op) disk.Fault {
			if writes++; writes == at/2 || writes > at/2 && at%2 == 0 {
				return disk.Lost
			}
			return disk.Works
		})
		ask := new(wire.Search)
		for n := range uint64(40) {
			if give(b, o, n/15, n, 3000) {
				ask.Above = append(ask.Above, merit(n, 1))
			}
		}
		fs.OnWrite(nil)
		fs.Crash(nil)
		b, o.sent = deposit.Open(core.Env{Net: o}, fs, testnet.Must(fs.List())), nil
		b.Receive("@r", ask)
		if got := len(o.sent[0].(*wire.Deposits).Certificates); got != len(ask.Above) || at%2 == 1 && got < 39 {
			t.Fatalf("fault %d: it has %d of the %d that it confirmed", at, got, len(ask.Above))
		}
	}
}
