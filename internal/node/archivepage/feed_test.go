package archivepage

import (
	"fmt"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// F5070: the signings after the hijack are more than one feed may read.
func TestNewSigningsPushNoEditOutOfAFeed(t *testing.T) {
	t.Parallel()
	log := testlog.New(testnet.New(4, 3))
	numbers := []uint64{log.Publish("add bank. NS ns.thief.").Number}
	for day := range 10 {
		signature := fmt.Sprintf("replace bank. RRSIG DS 13 1 3600 203001%02d000000 20200101000000 1 . AAAA", day+1)
		var filler snapshot.Change
		for i := range 65 {
			name := testnet.Must(snapshot.ParseName(fmt.Sprint("filler", i)))
			filler.Edits = append(filler.Edits, snapshot.Edit{Op: snapshot.Replace, Name: name, Type: 65280, Records: []snapshot.Record{{Type: 65280, Data: make([]byte, 60000)}}})
		}
		numbers = append(numbers, log.PublishBatch(snapshot.AppendChange(testlog.Changes(signature), filler), nil).Number)
	}
	p := &Page{Ledger: log.Ledger, Edited: func(snapshot.Name) ([]uint64, error) { return numbers, nil }}
	for _, want := range []string{"leaves out the edits up to statement 2", "ns.thief."} {
		f := testnet.Must(p.feedOf("\x04bank\x00"))
		if len(f.Entries) != 1 || !strings.Contains(f.Entries[0].Content, want) {
			t.Errorf("got %v, want %s", f.Entries, want)
		}
	}
}
