package history

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
)

// IDOf returns the name of data.
func IDOf(data []byte) ID {
	sum := sha256.Sum256(data)
	return ID(hex.EncodeToString(sum[:12]))
}

// A Recorder builds a [History]. It is safe for concurrent use.
type Recorder struct {
	mu          sync.Mutex
	h           History
	documents   map[ID]bool
	entries     map[cosign.Hash]bool
	submissions map[string]int
	releases    map[round]int
}

// A round is a [Release] without its witnesses.
type round struct {
	number          uint64
	time            int64
	statement, root cosign.Hash
}

// NewRecorder starts the history of a network. Joiners names the witnesses that
// only later rosters list.
func NewRecorder(roster *cosign.Roster, replicas int, intervalMS int64, joiners ...string) *Recorder {
	run := Run{Version: Version, Roster: string(roster.Bytes()), Replicas: replicas, Interval: intervalMS}
	for i := range roster.Witnesses {
		run.Witnesses = append(run.Witnesses, roster.Witnesses[i].Name)
	}
	run.Witnesses = append(run.Witnesses, joiners...)
	return &Recorder{
		h:           History{Run: run},
		documents:   map[ID]bool{},
		entries:     map[cosign.Hash]bool{},
		submissions: map[string]int{},
		releases:    map[round]int{},
	}
}

// History returns the record. Nothing may be recorded afterwards, but the
// caller may fill in what it knows only now: the run's start and end, the
// faults and the ticks.
func (r *Recorder) History() *History {
	r.mu.Lock()
	defer r.mu.Unlock()
	return &r.h
}

// Submit records a change before it is first sent, and again, under the same
// key, whenever more is known of it.
func (r *Recorder) Submit(s Submission) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i, ok := r.submissions[s.Key]; ok {
		s.Inherited = r.h.Submissions[i].Inherited
		r.h.Submissions[i] = s
		return
	}
	r.submissions[s.Key] = len(r.h.Submissions)
	r.h.Submissions = append(r.h.Submissions, s)
}

// Sent notes that a change that was submitted is about to leave, with the edits of the riders.
func (r *Recorder) Sent(key string, change []byte, at int64, riders []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.h.Submissions[r.submissions[key]]
	s.Change, s.Sent = change, at
	for _, rider := range riders {
		s := &r.h.Submissions[r.submissions[rider]]
		s.Within, s.Sent = key, at
	}
}

// Refused notes why the authority would not take a change.
func (r *Recorder) Refused(key, reason string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Submissions[r.submissions[key]].Refused = reason
}

// Unrelease strikes out what a witness has signed at a number.
func (r *Recorder) Unrelease(witness int, number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, o := range r.h.Releases {
		if o.Number == number {
			o.Witnesses.Remove(witness)
		}
	}
}

// Inherited sets [Submission.Inherited] to since, for each change that still waits.
func (r *Recorder) Inherited(since int64, waits func(key string) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.h.Submissions {
		if s := &r.h.Submissions[i]; waits(s.Key) {
			s.Inherited = since
		}
	}
}

// Queued notes how many changes had to wait for a sender.
func (r *Recorder) Queued(changes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Run.Queued = changes
}

// Taken notes when a change that was submitted was first said to be waiting.
func (r *Recorder) Taken(key string, at int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.h.Submissions[r.submissions[key]]
	s.Acked = cmp.Or(s.Acked, at)
}

// Confirmed notes the statement that a change was said to be in.
func (r *Recorder) Confirmed(key string, number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Submissions[r.submissions[key]].Number = number
}

// Drained notes when the clients stopped waiting for the backlog that the run had left.
func (r *Recorder) Drained(at int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Run.Drained = at
}

// Document keeps a certificate or an evidence file, once, and returns its name.
func (r *Recorder) Document(data []byte) ID {
	id := IDOf(data)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.documents[id] {
		r.documents[id] = true
		r.h.Documents = append(r.h.Documents, Document{id, data})
	}
	return id
}

// Entry keeps a statement with its payload, once, and returns its leaf hash.
func (r *Recorder) Entry(statement, payload []byte) cosign.Hash {
	leaf := tlog.RecordHash(statement)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.entries[leaf] {
		r.entries[leaf] = true
		r.h.Entries = append(r.h.Entries, Entry{statement, payload})
	}
	return leaf
}

// Read records what a client was served.
func (r *Recorder) Read(read Read) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Reads = append(r.h.Reads, read)
}

// Full records the full certificate that a replica served for a statement.
func (r *Recorder) Full(server Node, at int64, number uint64, certificate []byte) {
	f := Full{server, at, number, r.Document(certificate)}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Fulls = append(r.h.Fulls, f)
}

// Poll records the evidence files that a witness served, which may be none.
func (r *Recorder) Poll(server Node, at int64, evidence ...[]byte) {
	p := Poll{Server: server, At: at}
	for _, e := range evidence {
		p.Evidence = append(p.Evidence, r.Document(e))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Polls = append(r.h.Polls, p)
}

// Blame records a replica's accusations.
func (r *Recorder) Blame(b Blame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Blames = append(r.h.Blames, b)
}

// Release records that a witness released a piece.
func (r *Recorder) Release(witness int, number uint64, timeMS int64, statement, root cosign.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := round{number, timeMS, statement, root}
	i, ok := r.releases[key]
	if !ok {
		i = len(r.h.Releases)
		r.releases[key] = i
		r.h.Releases = append(r.h.Releases, Release{number, timeMS, statement, root, cosign.NewSet(len(r.h.Run.Witnesses))})
	}
	r.h.Releases[i].Witnesses.Add(witness)
}

// Audit records every release in a witness's audit log, whose lines are
// "number time_ms statement_hash root". A last line without its newline is
// ignored: the witness was killed before it could release that piece.
func (r *Recorder) Audit(witness int, log io.Reader) error {
	lines := bufio.NewReader(log)
	for n := 1; ; n++ {
		line, err := lines.ReadString('\n')
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		key, ok := parseAuditLine(line)
		if !ok {
			return fmt.Errorf("audit log of witness %d, line %d: %.200q is not a number, a time and two hashes", witness, n, line)
		}
		r.Release(witness, key.number, key.time, key.statement, key.root)
	}
}

func parseAuditLine(line string) (round, bool) {
	fields := strings.Fields(line)
	if len(fields) != 4 {
		return round{}, false
	}
	number, err1 := strconv.ParseUint(fields[0], 10, 64)
	time, err2 := strconv.ParseInt(fields[1], 10, 64)
	statement, err3 := tlog.ParseHash(fields[2])
	root, err4 := tlog.ParseHash(fields[3])
	return round{number, time, statement, root}, err1 == nil && err2 == nil && err3 == nil && err4 == nil
}
