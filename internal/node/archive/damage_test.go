package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// F2038
func TestADamagedIndexGivesNoAnswer(t *testing.T) {
	t.Parallel()
	const last = 4 + len(partFormat) + 1 + 15 // the low byte of [span.Last]
	reached := func(file []byte) { file[last] ^= 1 }
	shop := hashOf([]byte("\x04shop\x00"))
	name := func(file []byte) {
		file[bytes.LastIndex(file, shop[:])+15] ^= 1
	}
	for name, c := range map[string]struct {
		damage  func([]byte)
		running bool
	}{
		"a bit of how far it has come":   {damage: reached},
		"that, while it runs":            {damage: reached, running: true},
		"a bit of a name":                {damage: name},
		"a bit of a name, while it runs": {damage: name, running: true},
		"the length of its head":         {damage: func(file []byte) { file[0] = 0xff }},
		"zeros":                          {damage: func(file []byte) { clear(file) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, data, edits := newLog(), t.TempDir(), []string{"add shop. NS ns.first."}
			for i := range 500 {
				edits = append(edits, fmt.Sprintf("add d%d. NS ns.first.", i))
			}
			l.Publish(edits...)
			l.Publish()
			a := run(t, data, l.Serve(t))
			if a.await("/edited/1/3/shop", "200 2\n"); !c.running { // so the first part is written
				a.stop()
			}
			path := must(filepath.Glob(filepath.Join(data, indexFolder, "*")))[0]
			contents := must(os.ReadFile(path))
			c.damage(contents)
			if must(0, os.WriteFile(path, contents, 0o600)); !c.running {
				a = run(t, data, l.Serve(t))
			}
			l.Publish("replace shop. NS ns.thief.")
			a.await("/edited/1/4/shop", "200 2\n4\n")
		})
	}
}

func TestASoundIndexOutlastsARestartUnlessItIsOfAnotherLog(t *testing.T) {
	t.Parallel()
	var folders []string
	for _, edit := range []string{"add a. TXT x", "add b. TXT x"} {
		l, data := newLog(), t.TempDir()
		l.Publish(edit)
		l.Publish()
		a := run(t, data, l.Serve(t))
		a.await("/edited/1/3/a", "200 1\n")
		a.stop()
		folders = append(folders, data)
	}
	parts := func(data string) int {
		a := must(Open(Config{Roster: network.Roster, Servers: []string{"http://127.0.0.1:1"}, Data: data}))
		defer a.Close()
		return len(a.index.parts)
	}
	if parts(folders[0]) != 1 {
		t.Error("the index is gone")
	}
	must(0, os.RemoveAll(filepath.Join(folders[1], indexFolder)))
	must(0, os.Rename(filepath.Join(folders[0], indexFolder), filepath.Join(folders[1], indexFolder)))
	if parts(folders[1]) != 0 {
		t.Error("another log's index is kept")
	}
}

func TestADamagedMarkIsFetchedAgain(t *testing.T) {
	t.Parallel()
	l, data := newLog(), t.TempDir()
	l.HandOver(testnet.Generation(2, 3, 2))
	for _, name := range []string{"", "mark", "handover-2", "roster-2"} {
		if name != "" {
			must(0, os.Truncate(filepath.Join(data, name), 60))
		}
		head := l.Publish().Number
		a := run(t, data, l.Serve(t))
		a.await("/readyz", whole(head))
		a.stop()
	}
}

// F5092
func TestAnArchiveWithADamagedStateNeedsNoServer(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	l, data := newLog(), t.TempDir()
	for i := range 5 { // more than a ledger would scan
		var change snapshot.Change
		for j := range 240 {
			name := must(snapshot.ParseName(fmt.Sprint("name", j, ".")))
			record := snapshot.Record{Type: 65280, Data: bytes.Repeat([]byte{byte(i)}, 60000)}
			change.Edits = append(change.Edits, snapshot.Edit{Op: snapshot.Replace, Name: name, Records: []snapshot.Record{record}})
		}
		l.PublishBatch(snapshot.AppendChange(nil, change), nil)
	}
	first := run(t, data, l.Serve(t))
	first.await("/readyz", whole(6))
	first.stop()
	must(0, os.WriteFile(filepath.Join(data, "ledger.state"), []byte("damaged"), 0o600))

	a := must(Open(Config{Roster: network.Roster, Servers: []string{"http://127.0.0.1:1"}, Data: data}))
	defer a.Close()
	if got := a.ledger.Head().Checkpoint; got != l.Ledger.Head().Checkpoint {
		t.Errorf("its head is %d", got.Number)
	}
}
