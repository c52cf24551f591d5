package ledger_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

var rebuilding = ledger.Config{SaveEvery: 16, Recent: 4, Rebuilds: true}

// inSegments returns all of the sample in several segments, which a limit has cut short.
func inSegments(t *testing.T) *disk.Memory {
	m := new(disk.Memory)
	config := small
	config.Limits = ledger.Limits{Bytes: 1}
	config.LeastAge = 1 << 62 // so nothing is pruned
	l := openWith(t, m, config)
	check(t, errors.Join(sample().Publish(l, 60), l.Sync(), l.Close()))
	if len(segmentsOf(m)) < 10 {
		t.Fatal("the segments are", segmentsOf(m))
	}
	return m
}

func flip(t *testing.T, m *disk.Memory, name string, offset int64) {
	data := testnet.Must(disk.ReadFile(m, name))
	_, err := testnet.Must(m.Open(name)).WriteAt([]byte{data[offset] ^ 1}, offset)
	check(t, err)
}

func historyBytes(m *disk.Memory) (total int) {
	for _, segment := range segmentsOf(m) {
		total += len(testnet.Must(disk.ReadFile(m, fmt.Sprint("ledger.history.", segment))))
	}
	return total
}

// F5092
func TestALedgerThatCannotJumpRebuildsItsState(t *testing.T) {
	for _, losesIndex := range []bool{false, true} {
		m := inSegments(t)
		flip(t, m, "ledger.state", 60)
		for _, name := range testnet.Must(m.List()) {
			if losesIndex && strings.HasPrefix(name, "ledger.index.") {
				check(t, m.Remove(name))
			}
		}
		before := historyBytes(m)
		for range 2 { // the second start has the new state
			l := openWith(t, m, rebuilding)
			expect(t, l, 60, 0)
			check(t, errors.Join(l.Sync(), l.Close()))
		}
		if historyBytes(m) != before {
			t.Errorf("history had %d bytes, and has %d", before, historyBytes(m))
		}
	}
}

// A record that was mended long ago leaves its damaged bytes where they were.
func TestARebuildGoesOnPastDamage(t *testing.T) {
	m, l := published(t, 60)
	check(t, l.Close())
	flip(t, m, "ledger.history.0", 2000)
	l = open(t, m)
	for n := uint64(1); n <= 60; n++ {
		l.Statement(n) // which lists what is damaged
		l.Payload(n)
		l.CertificateAt(n)
	}
	if l.Holes(ledger.Statements)+l.Holes(ledger.Certificates) == 0 {
		t.Fatal("nothing is damaged")
	}
	fillHoles(t, l)
	check(t, errors.Join(l.Sync(), l.Close()))

	flip(t, m, "ledger.state", 60)
	l = openWith(t, m, rebuilding)
	expect(t, l, 60, 0)
}
