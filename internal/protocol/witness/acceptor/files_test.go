package acceptor

import (
	"bytes"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/ballot"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

func FuzzRecords(f *testing.F) {
	promised := wire.Ballot{Generation: 1, Count: 4}
	first := testnet.Must(ledger.Genesis(testnet.New(1, 1).Roster).Next(nil, nil, nil))
	f.Add(wire.Marshal(&promiseRecord{Promise: ballot.Promise{Promised: promised}, warrant: wire.Warrant{Ballot: promised}, hasDrafts: true, hasOrders: true}))
	f.Add(wire.Marshal(&draftsHeader{1, 2}))
	f.Add(wire.Marshal(&draft{Draft: wire.Draft{Ballot: promised, Statement: first.Bytes, Changes: []byte("changes")}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := parsePromiseRecord(disk.Seal(promiseFormat, data)); err == nil && !bytes.Equal(wire.Marshal(&p), data) {
			t.Errorf("the promise %x has two encodings", data)
		}
		if h, err := parseDraftsHeader(disk.Seal(draftsFormat, data)); err == nil && !bytes.Equal(wire.Marshal(&h), data) {
			t.Errorf("the header %x has two encodings", data)
		}
		parseDraft(data, time.Time{})
	})
}
