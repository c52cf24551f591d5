package history

import (
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

const (
	start = 1_800_000_000_000
	ticks = 30
	name  = snapshot.Name("\x07example\x00")
)

var network = testnet.New(5, 4)

// A story writes the history of a small network that keeps every promise,
// unless a test interferes.
type story struct {
	*Recorder
	frontier cosign.Frontier
	snapshot *snapshot.Snapshot
	stamps   []cosign.Stamp // by number, from 1 at index 0

	changes   func(n uint64, submitted []byte) []byte
	statement func(*cosign.Statement)
	stamp     func(*cosign.Stamp)
}

func at(n uint64) int64 { return start + int64(n)*1000 }

func marker(key string) []byte {
	return snapshot.AppendChange(nil, snapshot.Change{ID: snapshot.ChangeID(key), Edits: []snapshot.Edit{{
		Op: snapshot.Replace, Name: name, Type: 16, Records: []snapshot.Record{{Type: 16, Data: []byte("\x03" + key)}},
	}}})
}

func guest(key string, names ...snapshot.Name) []byte {
	change := snapshot.Change{ID: snapshot.ChangeID(key)}
	for _, name := range names {
		change.Edits = append(change.Edits, snapshot.Edit{Op: snapshot.Remove, Name: name, Type: 1})
	}
	return snapshot.AppendChange(nil, change)
}

func (s *story) tell() *History {
	s.Recorder, s.snapshot = NewRecorder(network.Roster, 3, 1000), snapshot.Empty()
	for n := uint64(1); n <= ticks; n++ {
		s.publish(n)
	}
	h := s.History()
	h.Run.Start, h.Run.End = start, at(ticks)+DeadlineMS
	last := h.Reads[len(h.Reads)-2]
	last.Kind, last.Client, last.At = Fetch, "fetcher", h.Run.End+100
	h.Reads = append(h.Reads, last)
	return h
}

func (s *story) publish(n uint64) {
	key := fmt.Sprintf("m%02d", n)
	changes := marker(key)
	s.Submit(Submission{Key: key, Change: changes, Sent: at(n) - 500, Acked: at(n) - 450})
	s.h.Ticks = append(s.h.Ticks, Tick{At: at(n), Covered: true, Marker: key})
	if s.changes != nil {
		changes = s.changes(n, changes)
	}
	s.snapshot = testnet.Must(s.snapshot.Apply(changes))
	statement := &cosign.Statement{
		Origin: testnet.Origin, Number: n, History: s.frontier.Root(),
		Snapshot: s.snapshot.Root(), Changes: cosign.DigestOf(changes), Roster: network.Roster.ID(),
	}
	if s.statement != nil {
		s.statement(statement)
	}
	leaf := s.Entry(statement.Bytes(), changes)
	s.frontier = s.frontier.Append(leaf)
	checkpoint := cosign.Checkpoint{Origin: testnet.Origin, Number: n, Root: s.frontier.Root()}
	stamp := network.Authority.Stamp(checkpoint, leaf, network.Roster.ID(), at(n))
	if s.stamp != nil {
		s.stamp(&stamp)
	}
	s.stamps = append(s.stamps, stamp)
	for w := range 4 {
		s.Release(w, n, stamp.Time, leaf, stamp.Root)
	}
	read := Read{
		Kind: Follow, Client: Probe, Server: Replica(0), Began: at(n) + 150, At: at(n) + 200,
		Number: n, Statement: leaf, Certificate: s.Document(network.Certify(checkpoint, stamp.Time).Bytes()),
	}
	s.Read(read)
	read.Kind, read.Client, read.Name, read.Answer = Lookup, "resolver", []byte(name), AnswerOf(s.snapshot.Lookup(name))
	s.Read(read)
	s.Poll(Witness(0), at(n))
}

// follow and lookup return the reads of statement n.
func follow(h *History, n int) *Read { return &h.Reads[2*n-2] }
func lookup(h *History, n int) *Read { return &h.Reads[2*n-1] }

// rival returns a stamp on another statement at number n.
func (s *story) rival(n uint64) cosign.Stamp {
	stamp := s.stamps[n-1]
	stamp.Root[0]++
	stamp.Statement[0]++
	return network.Authority.Stamp(stamp.Checkpoint, stamp.Statement, stamp.Roster, stamp.Time)
}

// split has the authority show witness 4 a rival of statement n.
func (s *story) split(n uint64) {
	rival := s.rival(n)
	s.Release(4, n, rival.Time, rival.Statement, rival.Root)
	s.h.Faults = append(s.h.Faults, Fault{Do: "lie", How: "equivocate", Victims: []Node{"r0", "r1", "r2"}, From: at(n) - 1})
}

// prove has every poll from a given time on return evidence of the rival of n.
func (s *story) prove(n uint64, from int64) {
	id := s.Document(evidenceOf(s.stamps[n-1], s.rival(n)))
	for i := range s.h.Polls {
		if s.h.Polls[i].At >= from {
			s.h.Polls[i].Evidence = []ID{id}
		}
	}
}

func evidenceOf(a, b cosign.Stamp) []byte { return cosign.NewTwoStamps(&a, &b).Bytes() }
