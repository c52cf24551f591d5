package ledger_test

import (
	"errors"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

func zero(m *disk.Memory, name string, offset int64) error {
	_, err := testnet.Must(m.Open(name)).WriteAt(make([]byte, 4096), offset)
	return err
}

func losses(l *ledger.Ledger) (lost, listed [2]uint64) {
	listed = [2]uint64{l.Holes(ledger.Statements), l.Holes(ledger.Certificates)} // before any read below adds to them
	for lack := range lost {
		for n := uint64(1); n <= l.Head().Number; n++ {
			if l.Lacks(ledger.Lack(lack), n) {
				lost[lack]++
			}
		}
	}
	return lost, listed
}

// wantLossesListed requires that the ledger has lost something, and that all of that is in holes.
func wantLossesListed(t *testing.T, l *ledger.Ledger) {
	t.Helper()
	if lost, listed := losses(l); lost == [2]uint64{} || listed[0] < lost[0] || listed[1] < lost[1] {
		t.Errorf("it has lost %v, and lists %v", lost, listed)
	}
}

func TestAScrubFindsWhatNobodyHasRead(t *testing.T) {
	for name, damage := range map[string]func(*disk.Memory) error{
		"a page of the index": func(m *disk.Memory) error { return zero(m, "ledger.index.0", 0) },
		"a page of history":   func(m *disk.Memory) error { return zero(m, "ledger.history.0", 16<<10) },
	} {
		t.Run(name, func(t *testing.T) {
			m, now := new(disk.Memory), time.Unix(1, 0)
			l := openLimited(t, m, ledger.Limits{})
			check(t, errors.Join(long().Publish(l, 150), l.Sync(), l.Close()))
			scrub := func(l *ledger.Ledger) {
				for range 4 {
					l.Scrub(now)
				}
			}

			stopped := m.Clone()
			check(t, damage(stopped))
			if l = openLimited(t, stopped, ledger.Limits{}); l.Unread() != 150 {
				t.Errorf("at its start, %d are unread", l.Unread())
			}
			scrub(l)
			wantLossesListed(t, l)

			l = openLimited(t, m, ledger.Limits{})
			if scrub(l); l.Unread()+l.Holes(ledger.Statements)+l.Holes(ledger.Certificates) > 0 {
				t.Fatal("a sound ledger is in doubt")
			}
			check(t, damage(m))
			now = now.Add(7 * 24 * time.Hour)
			scrub(l)
			wantLossesListed(t, l)
		})
	}
}

// Some of those bytes are in bases, on which later records depend.
func TestAScrubFindsAnyDamagedByte(t *testing.T) {
	t.Parallel()
	sound := new(disk.Memory)
	l := openLimited(t, sound, ledger.Limits{})
	check(t, errors.Join(long().Publish(l, 150), l.Sync(), l.Close()))
	history := testnet.Must(disk.ReadFile(sound, "ledger.history.0"))
	for at := 200; at < len(history)/2; at += 211 {
		m := sound.Clone()
		l := openLimited(t, m, ledger.Limits{})
		testnet.Must(testnet.Must(m.Open("ledger.history.0")).WriteAt([]byte{^history[at]}, int64(at)))
		l.Scrub(time.Unix(1, 0))
		if lost, listed := losses(l); listed[0] < lost[0] || listed[1] < lost[1] {
			t.Fatalf("with byte %d it has lost %v, and lists %v", at, lost, listed)
		}
	}
}

func TestWhatFillsTheLastHoleIsSynced(t *testing.T) {
	m, keys := new(disk.Memory), testnet.New(4, 3)
	l := testnet.Must(ledger.Open(m, keys.Roster, ledger.Config{}))
	first := testnet.Must(l.Head().Next(nil, nil, nil))
	second := testnet.Must(first.Next(nil, nil, nil))
	check(t, errors.Join(l.Publish([]*ledger.Tip{first, second}, keys.Certify(second.Checkpoint, 2)), l.Sync(), l.AddCertificate(keys.Certify(first.Checkpoint, 1))))
	l.Hole(ledger.Certificates, 2, 10) // which takes it off the list
	before := l.Unsynced()
	if l.Settle(); !before || l.Unsynced() {
		t.Errorf("it is unsynced: %v, and after settling: %v", before, l.Unsynced())
	}
	m.Crash(nil)
	if testnet.Must(ledger.Open(m, keys.Roster, ledger.Config{})).Lacks(ledger.Certificates, 1) {
		t.Error("a power cut has opened the hole again")
	}
}
