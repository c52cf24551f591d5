package check

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"halden.example/review/format"
	"halden.example/review/record"
)

// The last byte of the flags of a DNS reply.
const (
	plain     = 0
	failure   = 2
	nameError = 3
	validated = 32
)

// answer has the resolver ready, and then the DNS server answer with the TXT records of some changes.
func (t *tale) answer(when int, flags byte, keys ...string) {
	t.hold(when, 200, 1)
	reply := []byte{0, 1, 0x81, flags, 0, 0, 0, byte(len(keys)), 0, 0, 0, 0}
	for _, key := range keys {
		fixed, _ := binary.Append([]byte(name), binary.BigEndian, []uint16{format.TypeTXT, 1, 0, 0, uint16(len(key) + 1)})
		reply = slices.Concat(reply, fixed, text(key).Data)
	}
	t.transferred().Path, t.transferred().Body = "/dns/guest./16", reply
}

// primary has the primary hold, under some serial, the snapshot of statement n.
func (t *tale) primary(serial, n int) {
	s, _ := format.ParseStatement(t.Entries[n-1].Statement)
	t.serve(record.Primary, fmt.Sprint("/axfr/", serial), n, 200, s.Snapshot[:])
}

// force says that the name which statement 9 adds was sent by force.
func (t *tale) force() {
	t.primary(3, 3)
	t.post("x", at(9)-200, 200, `{"number": 9}`)
	t.last().Path, t.last().Sent = "/changes?force=1", `replace forced. 60 TXT "x"`
}

func TestPlantedInTheLastHop(t *testing.T) {
	serials := tale{serials: true}
	adding := func(change []byte) tale {
		return tale{serials: true, payload: func(p []byte) []byte { return append(p, change...) }}
	}
	forced := adding(format.Replacement("x", format.WireName("forced."), text("x")))
	stop := func(t *tale, server string) {
		t.Events = []Fault{{Do: "kill", Victims: []string{server}, From: at(8), Until: at(9)}}
	}
	checkPlanted(t, []planted{
		{"answers", "", "", tale{}, func(t *tale) { t.answer(10, plain, "c9"); t.answer(11, plain, "c11") }},
		{"an answer that nobody signed", LastHop, "no snapshot of the log", tale{}, func(t *tale) { t.answer(10, plain, "x") }},
		{"an answer from two snapshots", LastHop, "no snapshot of the log", tale{}, func(t *tale) { t.answer(10, plain, "c8", "c9") }},
		{"a name denied", LastHop, "no snapshot of the log", tale{}, func(t *tale) { t.answer(10, nameError) }},
		{"an answer ahead of the log", LastHop, "no snapshot of the log", tale{}, func(t *tale) { t.answer(10, plain, "c20") }},
		{"an older answer", LastHop, "from statement 9 to 8", tale{}, func(t *tale) { t.answer(10, plain, "c9"); t.answer(11, plain, "c8") }},
		{"a stale answer", LastHop, "no fresh snapshot", tale{}, func(t *tale) { t.answer(75, plain, "c9") }},
		{"a failure", LastHop, "failed to answer", tale{}, func(t *tale) { t.answer(10, plain, "c9"); t.answer(11, failure) }},
		{"a failure after a restart", "", "", tale{}, func(t *tale) { t.answer(7, plain, "c7"); stop(t, record.DNSServer); t.answer(11, failure) }},
		{"validated", "", "", serials, func(t *tale) { t.primary(9, 9); t.answer(10, validated, "c9") }},
		{"not validated", LastHop, "not validated", serials, func(t *tale) { t.primary(9, 9); t.answer(10, plain, "c9") }},

		{"10 s behind", "", "", serials, func(t *tale) { t.hold(20, 200, 10) }},
		{"12 s behind", LastHop, "out for over 11 s", serials, func(t *tale) { t.hold(20, 200, 8) }},
		{"behind after a restart", "", "", serials, func(t *tale) { stop(t, record.Resolver); t.hold(20, 200, 8) }},
		{"a broken zone held back", "", "", forced, func(t *tale) { t.force(); t.hold(22, 503, 8) }},
		{"a broken zone passed on", LastHop, "signatures are broken", forced, func(t *tale) { t.force(); t.hold(10, 503, 9) }},
		{"ready with a broken zone", LastHop, "newest zone was broken", forced, func(t *tale) { t.force(); t.hold(22, 200, 8) }},
		{"only unguarded with a broken zone", LastHop, "newest zone was broken", forced, func(t *tale) { t.force(); t.holdUnguarded(22, "", 8) }},
		{"only unguarded with a stale zone", LastHop, "no fresh snapshot", tale{}, func(t *tale) { t.holdUnguarded(75, "", 9) }},
		{"unguarded, and said to be stale", "", "", tale{}, func(t *tale) { t.holdUnguarded(75, "\nbesides, a DNS server has not taken it", 9) }},

		{"not the primary's zone", Zones, "not the primary's zone", serials, func(t *tale) { t.primary(9, 8) }},
		{"a serial goes back", Zones, "went back in statement 9", adding(format.Replacement("x", "\x00", soa(2))), func(t *tale) { t.primary(3, 3) }},
		{"the primary is not followed", Zones, "had not reached it", serials, func(t *tale) { t.primary(99, 3); t.hold(40, 503, 30) }},
	})
}
