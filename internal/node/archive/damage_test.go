package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
)

func TestADamagedIndexGivesNoAnswer(t *testing.T) {
	t.Parallel()
	flipAfter := func(text string, offset int) func([]byte) {
		return func(file []byte) {
			for at := range file {
				if bytes.HasPrefix(file[at:], []byte(text)) {
					file[at+offset] ^= 1
				}
			}
		}
	}
	ownChild := func(file []byte) {
		for size, n := os.Getpagesize(), 2; n < len(file)/size; n++ {
			const branch = 1
			if page := file[n*size:]; binary.NativeEndian.Uint16(page[8:]) == branch {
				binary.NativeEndian.PutUint64(page[16*binary.NativeEndian.Uint16(page[10:])+8:], uint64(n))
			}
		}
	}
	for name, c := range map[string]struct {
		damage  func([]byte)
		running bool
	}{
		"a bit of how far it has come":   {damage: flipAfter("\xffreached", 12)},
		"that, while it runs":            {damage: flipAfter("\xffreached", 12), running: true},
		"a bit of a name":                {damage: flipAfter("\x04shop\x00", 4)},
		"a bit of a name, while it runs": {damage: flipAfter("\x04shop\x00", 4), running: true},
		"a page that is its own child":   {damage: ownChild},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, data, edits := newLog(), t.TempDir(), []string{"add shop. NS ns.first."}
			for i := range 500 {
				edits = append(edits, fmt.Sprintf("add d%d. NS ns.first.", i))
			}
			l.Publish(edits...)
			a := run(t, data, l.Serve(t))
			if a.await("/edited/1/2/shop", "200 2\n"); !c.running {
				a.stop()
			}
			path := filepath.Join(data, indexFile)
			contents, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
			defer file.Close()
			c.damage(contents)
			if must(file.Write(contents)); !c.running {
				a = run(t, data, l.Serve(t))
			}
			l.Publish("replace shop. NS ns.thief.")
			a.await("/edited/1/3/shop", "200 2\n3\n")
		})
	}
}

func TestASoundIndexOutlastsARestart(t *testing.T) {
	t.Parallel()
	data, origin := t.TempDir(), newLog().Serve(t)
	a := run(t, data, origin)
	a.await("/edited/1/1/a", "200 1\n")
	a.stop()
	again := must(Open(Config{Roster: network.Roster, Servers: []string{origin}, Data: data}))
	defer again.Close()
	must(os.Stat(filepath.Join(data, indexFile)))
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
