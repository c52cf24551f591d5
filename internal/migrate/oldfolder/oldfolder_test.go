package oldfolder

import (
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// Each file in testdata has the records of a leader's log, one a line, as 8b69e1c (v5) or a1858023 (v6) wrote them in the simulator.
// The story is the same: the orders are given, the log is compacted, and then forty changes wait in an outage.
func samples(t testing.TB) map[string][][]byte {
	all := map[string][][]byte{}
	for _, path := range testnet.Must(filepath.Glob("testdata/v*.txt")) {
		for line := range strings.FieldsSeq(string(testnet.Must(os.ReadFile(path)))) {
			all[filepath.Base(path)] = append(all[filepath.Base(path)], testnet.Must(base64.StdEncoding.DecodeString(line)))
		}
	}
	if len(all) != 6 {
		t.Fatalf("there are %d samples", len(all))
	}
	return all
}

func folderOf(records [][]byte) disk.FS {
	fs := new(disk.Memory)
	log, _, _ := disk.OpenLog(fs, logName, 1<<10)
	if err := errors.Join(log.Rewrite(records...), log.Close()); err != nil {
		panic(err)
	}
	return fs
}

func TestWhatEarlierReleasesWroteIsReadWhole(t *testing.T) {
	for name, records := range samples(t) {
		f, err := Read(folderOf(records), time.Now(), 600)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		o := f.Orders
		if len(o.Tokens) != 1 || o.Tokens[0].Name != "kept" || o.Tokens[0].Hash != [32]byte{1} ||
			!slices.Equal(o.Tokens[0].Scope, []snapshot.Name{testnet.Must(snapshot.ParseName("kept."))}) {
			t.Errorf("%s has the tokens %+v", name, o.Tokens)
		}
		if o.Proposal == nil || len(o.Approvals) != 2 || len(o.Replicas) != 4 || !slices.Contains(o.Replicas, core.Replica("elsewhere")) {
			t.Errorf("%s has the orders %+v", name, o)
		}
		if old := strings.HasPrefix(name, "v5"); f.Unranked != old || f.Rank.Ballot == (wire.Ballot{}) != old {
			t.Errorf("%s has the rank %v, and unranked is %v", name, f.Rank, f.Unranked)
		}
		var got, want [][16]byte
		for _, c := range f.Changes {
			got = append(got, c.ID)
		}
		for i := 0; i < 40 && strings.Contains(name, "waiting"); i++ {
			want = append(want, snapshot.ChangeID(fmt.Sprint("waiting-", i)))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s has %d waiting changes, which are not the %d that were taken", name, len(got), len(want))
		}
	}
}

func TestALogThatMakesNoSenseIsNotImportedInPart(t *testing.T) {
	records := samples(t)["v6-orders.txt"]
	if _, err := Read(folderOf(append(records, []byte{1})), time.Now(), 600); err == nil {
		t.Error("no error")
	}
	if f, err := Read(new(disk.Memory), time.Now(), 600); f != nil || err != nil {
		t.Errorf("an empty folder gives %v, %v", f, err)
	}
}
