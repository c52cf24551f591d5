// Package check holds a record of a run against Halden's promises, which are
// numbered here as in docs/threat-model.md.
package check

import (
	"math"
	"slices"

	"halden.example/review/format"
	"halden.example/review/record"
)

// A Story is all that is known of a run. Any part but the roster may be missing.
// Times are Unix milliseconds.
type Story struct {
	Roster    []byte
	Exchanges []record.Exchange
	Releases  []Release
	Audited   bool // the releases are all that there were
	// Mixed means that replicas run the release before for a part of the time. That may
	// take a moment to learn of a token, or to save a full certificate.
	Mixed   bool
	Policy  format.Policy // the resolver's, if it has one
	Clients []Client
	// Events are what was done to other things than nodes: the resolver, a DNS server, a TLS certificate.
	Events []Fault

	// The rest is from the lab's history, whose package documents it.
	Run         Run
	Faults      []Fault
	Ticks       []Tick
	Submissions []Submission
	Reads       []Read
	Entries     []Entry
	Documents   []Document
	Polls       []Poll
	Fulls       []FullRead
}

// A Release lists the witnesses that signed one stamp, by their own audit logs.
type Release struct {
	Number          uint64
	Time            int64 `json:"time_ms"`
	Statement, Root []byte
	Witnesses       []byte // a bitmap
}

func (r Release) has(w int) bool { return w/8 < len(r.Witnesses) && r.Witnesses[w/8]>>(w%8)&1 == 1 }

// A Run says what the lab played.
type Run struct {
	Roster    string
	Witnesses []string
	Replicas  int
	Interval  int64 `json:"interval_ms"`
	Start     int64 `json:"start_ms"`
	End       int64 `json:"end_ms"`
	Drained   int64 `json:"drained_ms"` // until when it went on with no new load, if it ended with a backlog
	FakeBLS   bool  `json:"fake_bls"`
}

// A Fault is something that the lab did to nodes.
type Fault struct {
	Do, How string
	Victims []string
	From    int64 `json:"from_ms"`
	Until   int64 `json:"until_ms"`
	Offset  int64 `json:"offset_ms"`
	Age     int64 `json:"age_ms"`
}

// A Tick is a moment at which a statement was due, with its marker's key.
type Tick struct {
	At      int64 `json:"at_ms"`
	Covered bool
	Marker  string
}

// A Submission is a change that a client sent.
type Submission struct {
	Key    string
	Change []byte
	Sent   int64 `json:"sent_ms"`
	Acked  int64 `json:"acked_ms"`
	Number uint64
	Burst  bool

	text     string // as the recorder sent it
	refused  bool   // every answer to it was a refusal, or it had to be refused
	deferred bool   // some answer to it was 429
	lastTry  int64  // when the recorder last sent it unconfirmed, unless it had to be refused
}

// A Read is what one of the lab's clients accepted, or failed to get.
type Read struct {
	Kind, Client, Server, Error string
	Began                       int64 `json:"began_ms"`
	At                          int64 `json:"at_ms"`
	Number                      uint64
	Certificate, Answer         string
	Statement, Name             []byte
}

// An Entry is a statement with its payload.
type Entry struct{ Statement, Payload []byte }

// A Document is a certificate or a file of evidence.
type Document struct {
	ID   string
	Data []byte
}

// A FullRead is a full certificate that a replica served to the lab.
type FullRead struct {
	Server, Certificate string
	At                  int64 `json:"at_ms"`
	Number              uint64
}

// A Poll is a witness's answer when the lab asked it for evidence.
type Poll struct {
	Server   string
	At       int64 `json:"at_ms"`
	Evidence []string
}

const (
	second    = 1000
	freshness = 5 * second
	deadline  = 3 * second
	calm      = 15 * second // what a network gets to recover
	window    = 8
	never     = math.MaxInt64
)

func (f Fault) during(from, until int64) bool {
	return f.From <= until && (f.Until == 0 || f.Until >= from)
}

// throughout reports whether the fault was surely in force all that time.
func (f Fault) throughout(from, until int64) bool {
	return f.From+onset <= from && (f.Until == 0 || f.Until > until)
}

func (f Fault) byAuthority() bool { return f.Do == "lie" && f.Victims[0][0] == 'r' }

// faulty reports whether any fault hit a node from one time to another.
func (c *checker) faulty(node string, from, until int64) bool {
	return slices.ContainsFunc(c.faultsOf[node], func(f Fault) bool { return f.during(from, until) })
}

// disturbed reports whether anything was done to a server that is no node, from one time to another.
func (c *checker) disturbed(server string, from, until int64) bool {
	return slices.ContainsFunc(c.Events, func(f Fault) bool { return slices.Contains(f.Victims, server) && f.during(from, until) })
}

// liar reports whether a node was dishonest at any point from one time to another.
func (c *checker) liar(node string, from, until int64) bool {
	return slices.ContainsFunc(c.faultsOf[node], func(f Fault) bool { return f.Do == "lie" && f.during(from, until) })
}

// first returns when the authority began to tell any of some lies.
func (c *checker) first(lies ...string) int64 {
	from := int64(never)
	for _, f := range c.Faults {
		if f.byAuthority() && slices.Contains(lies, f.How) {
			from = min(from, f.From)
		}
	}
	return from
}

func hashOf(b []byte) (h format.Hash) {
	copy(h[:], b)
	return h
}
