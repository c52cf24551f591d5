package migrate

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// The tests of package e2e convert the folders and exports that earlier releases have really written.

var quiet = slog.New(slog.DiscardHandler)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeLog(t testing.TB, folder disk.FS, name string, records ...[]byte) {
	log, _, err := disk.OpenLog(folder, name, 4<<10)
	check(t, err)
	check(t, log.Rewrite(records...))
}

func readLog(t testing.TB, folder disk.FS, name string) ([][]byte, disk.Origin) {
	_, records, origin, err := disk.OpenMarked(folder, name, 4<<10)
	check(t, err)
	return records, origin
}

// recordV6 is the header of a record that has settled seven statements.
func recordV6(sittingOut byte) []byte {
	return disk.Seal("halden-signing-record/v2", []byte{2, 'w', '0', 7, sittingOut, 0, 0, 0})
}

var (
	draftsHeader = disk.Seal("halden-drafts/v1", []byte{3})
	oldDraft     = wire.Marshal(&draftV6{statement: []byte("a statement"), term: 3})
	oldOrders    = wire.OldLabel{Edition: wire.Edition{Rank: wire.Rank{Ballot: wire.Ballot{Count: 1, Random: 3}, Serial: 5}}, Revision: 2}
	oldEscrow    = disk.Seal(escrowV1, wire.Marshal(&escrowV6{held: oldOrders, blobs: records{[]byte("a page")}}))
)

func folderV6(t testing.TB) *disk.Memory {
	folder := new(disk.Memory)
	writeLog(t, folder, "record", recordV6(0))
	writeLog(t, folder, draftsName, draftsHeader, oldDraft)
	writeLog(t, folder, escrow.LogName, oldEscrow)
	return folder
}

func wantOrders(t *testing.T, folder disk.FS) {
	t.Helper()
	keeper, lost, err := escrow.OpenStore(core.Env{}, disk.Mirrored{FS: folder}, nil)
	check(t, err)
	label := keeper.Held()
	if lost || label == nil || label.Rank != oldOrders.Rank || keeper.Find(cosign.DigestOf([]byte("a page"))) == nil {
		t.Fatalf("the orders are %+v", label)
	}
}

func sitsOut(folder disk.FS) bool { return testnet.Must(witness.Summarize(folder)).SittingOut }

// The power is cut at each write in turn.
func TestAConversionThatIsCutShortLosesNothing(t *testing.T) {
	for works, done := 0, false; !done; works++ {
		folder, left := folderV6(t), works
		folder.OnWrite(func(disk.Op) disk.Fault {
			left--
			if left < 0 {
				return disk.Lost
			}
			return disk.Works
		})
		done = Witness(folder, quiet) == nil
		folder.OnWrite(nil)
		folder.Crash(rand.New(rand.NewPCG(uint64(works), 0)))
		check(t, Witness(folder, quiet))

		wantOrders(t, folder)
		drafts, _ := readLog(t, folder, draftsName)
		if len(drafts) != 2 || !bytes.Equal(drafts[1], slices.Concat(oldDraft, []byte{0, 3, 0, 0})) {
			t.Fatalf("after %d writes the drafts are %q", works, drafts)
		}
		if !sitsOut(folder) {
			t.Fatalf("after %d writes it signs undeclared", works)
		}
		check(t, DeclareNewest(folder))
		check(t, Witness(folder, quiet))
		if sitsOut(folder) {
			t.Fatalf("after %d writes it sits out though it is declared", works)
		}
	}
}

func TestAFolderThatHasLostSomethingCannotBeDeclared(t *testing.T) {
	for name, spoil := range map[string]func(disk.FS){
		"it was sitting out":     func(folder disk.FS) { writeLog(t, folder, "record", recordV6(1)) },
		"its drafts are damaged": func(folder disk.FS) { check(t, folder.Remove(draftsName+".0")) },
		"its promise is damaged": func(folder disk.FS) { writeLog(t, folder, "promise", []byte("damage")) },
		"it was restored after its declaration": func(folder disk.FS) {
			check(t, Witness(folder, quiet))
			check(t, DeclareNewest(folder))
			check(t, witness.DeclareRestore(folder))
		},
		"it was restored after its sit-out": func(folder disk.FS) {
			check(t, Witness(folder, quiet))
			check(t, witness.EndSitOut(folder))
			check(t, Witness(folder, quiet))
			check(t, witness.DeclareRestore(folder))
		},
	} {
		folder := folderV6(t)
		spoil(folder)
		check(t, Witness(folder, quiet))
		if DeclareNewest(folder) == nil || !sitsOut(folder) {
			t.Errorf("%s, and may sign", name)
		}
	}
}

func TestAPresentFolderIsNotWrittenTo(t *testing.T) {
	folder := new(disk.Memory)
	check(t, witness.Create(folder, "w0", testnet.New(1, 1).Keys[0].PublicKey()))
	writeLog(t, folder, draftsName, draftsHeader)
	folder.OnWrite(func(op disk.Op) disk.Fault {
		t.Errorf("it does %+v", op)
		return disk.Works
	})
	check(t, Witness(folder, quiet))
}

// The mark is one write ahead of the files that were put back.
func TestAConversionDoesNotHideARestore(t *testing.T) {
	folder := new(disk.Memory)
	log, _, _, err := disk.OpenMarked(folder, escrow.LogName, escrow.LogSize)
	check(t, err)
	check(t, log.Rewrite(oldEscrow))
	backup := folder.Clone()
	check(t, log.Rewrite(oldEscrow))
	for _, name := range []string{"escrow.0", "escrow.1"} {
		check(t, disk.WriteFile(folder, name, testnet.Must(disk.ReadFile(backup, name))))
	}
	check(t, Witness(folder, quiet))
	if _, origin := readLog(t, folder, escrow.LogName); origin != disk.Restored {
		t.Error("the files pass for the originals")
	}
}

var exportV6 = disk.Seal(exportFormat, wire.Marshal(&records{recordV6(0)}))

func TestAnExportOfVersion6BringsItsEscrow(t *testing.T) {
	if _, err := Export(exportV6, oldEscrow[1:]); err == nil {
		t.Error("it takes a damaged escrow")
	}
	folder := new(disk.Memory)
	check(t, witness.Import(folder, testnet.Must(Export(exportV6, oldEscrow))))
	check(t, Witness(folder, quiet))
	wantOrders(t, folder)
	if !sitsOut(folder) {
		t.Error("it signs undeclared")
	}
	check(t, DeclareNewest(folder))
	present := testnet.Must(witness.Export(folder))
	if !bytes.Equal(testnet.Must(Export(present, nil)), present) {
		t.Error("it changes an export of this release")
	}
}

func FuzzWitnessFiles(f *testing.F) {
	f.Add(oldDraft)
	f.Add(testnet.Must(disk.Unseal(escrowV1, oldEscrow)))
	f.Add(testnet.Must(disk.Unseal(exportFormat, exportV6)))
	f.Fuzz(func(t *testing.T, data []byte) {
		export := func(files [][]byte) [][]byte { return [][]byte{testnet.Must(Export(files[0], nil))} }
		for _, c := range []struct {
			convert func([][]byte) [][]byte
			records [][]byte
		}{
			{convertDrafts, [][]byte{draftsHeader, data}},
			{convertEscrow, [][]byte{disk.Seal(escrowV1, data)}},
			{export, [][]byte{disk.Seal(exportFormat, data)}},
		} {
			once := c.convert(c.records)
			if !slices.EqualFunc(c.convert(once), once, bytes.Equal) {
				t.Errorf("%x is converted twice", data)
			}
		}
	})
}
