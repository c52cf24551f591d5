// Package history records what happened in a run, as seen from outside the
// nodes, and checks that record against Halden's promises.
//
// # On disk
//
// A history is a folder of JSON lines, made so that anyone can check it with a
// program of their own. Each file holds one type of this package, one value a
// line, in no particular order unless the type says so:
//
//	run.jsonl          one [Run]: the roster, the interval, the start and the end
//	faults.jsonl       each [Fault], and so who was dishonest when
//	ticks.jsonl        each [Tick], and whether it was covered
//	submissions.jsonl  each [Submission] of a change, and its acknowledgement
//	reads.jsonl        each [Read]: what a client was served, and if it accepted it
//	entries.jsonl      each distinct statement that was served, as an [Entry]
//	documents.jsonl    each distinct certificate and evidence file, as a [Document]
//	fulls.jsonl        each [Full] certificate that a replica served
//	releases.jsonl     the pieces that witnesses released, one [Release] a round
//	polls.jsonl        each [Poll] of a witness for evidence
//	blames.jsonl       each [Blame]: whom a leader accused of lying
//
// Times are Unix milliseconds by the lab's own clock, and zero means never.
// Bytes and hashes are in standard base64. A node is "w" and a witness's
// position in [Run.Witnesses], or "r" and a replica's number, both from 0.
package history

import (
	"strconv"

	"halden.example/halden/cosign"
)

// Version numbers the format of the files.
const Version = 1

// A History is the whole record of a run.
type History struct {
	Run         Run
	Faults      []Fault
	Ticks       []Tick
	Submissions []Submission
	Reads       []Read
	Entries     []Entry
	Documents   []Document
	Fulls       []Full
	Releases    []Release
	Polls       []Poll
	Blames      []Blame
}

// A Run says what was played.
type Run struct {
	Version int    `json:"version"`
	Roster  string `json:"roster"` // the first roster; later ones are in the log
	// Witnesses names every witness: the first roster's in order, then those
	// that joined later.
	Witnesses []string `json:"witnesses"`
	Replicas  int      `json:"replicas"`
	Interval  int64    `json:"interval_ms"`
	Start     int64    `json:"start_ms"` // the scenario's time 0
	End       int64    `json:"end_ms"`   // when its duration was over; final fetches come later
	// Drained is set if changes were still unpublished [DeadlineMS] after End. The
	// clients then went on sending those, and no others, until this time.
	Drained int64 `json:"drained_ms,omitempty"`
	// Queued counts the changes that left late, because the lab had too many unanswered.
	Queued int `json:"queued,omitempty"`
	// OneReplicaFrom is set if the scenario needs only one able replica. That is enough from this time
	// to the end: from the start, or from 5 s after the able ones last became a minority.
	OneReplicaFrom int64 `json:"one_replica_from_ms,omitempty"`
	// MaxAge is the age of the oldest certificate that a look-up may accept, if
	// the clients were given one.
	MaxAge int64 `json:"max_age_ms,omitempty"`
	// FakeBLS says that signatures are the simulator's cheap ones, not BLS.
	FakeBLS bool `json:"fake_bls,omitempty"`
}

// A Node names a witness or a replica.
type Node string

// Witness names the witness at position i of [Run.Witnesses].
func Witness(i int) Node { return Node("w" + strconv.Itoa(i)) }

// Replica names replica i.
func Replica(i int) Node { return Node("r" + strconv.Itoa(i)) }

// IsReplica reports whether n names a replica.
func (n Node) IsReplica() bool { return n != "" && n[0] == 'r' }

// A Fault is one occurrence of a scenario's fault, with its victims chosen.
type Fault struct {
	Do      string `json:"do"`            // as in a scenario file; "lie" makes the victims dishonest
	How     string `json:"how,omitempty"` // the kind of lie
	Victims []Node `json:"victims"`
	From    int64  `json:"from_ms"`
	Until   int64  `json:"until_ms,omitempty"`  // when it was undone
	Offset  int64  `json:"offset_ms,omitempty"` // of a skew
	Age     int64  `json:"age_ms,omitempty"`    // of a rollback
}

// A Tick is a moment at which a statement was due.
type Tick struct {
	At      int64  `json:"at_ms"`
	Covered bool   `json:"covered"` // worked out from the faults alone
	Marker  string `json:"marker"`  // the key of the change submitted half an interval before
}

// A Submission is a change that was sent to the authority, however many times.
type Submission struct {
	Key    string `json:"key"`                // the idempotency key, from which the change's id follows
	Change []byte `json:"change"`             // as it must appear in a payload, id included
	Due    int64  `json:"due_ms,omitempty"`   // when the scenario had it sent; Sent is later if the client was slow
	Sent   int64  `json:"sent_ms"`            // 0 if it still waited in the lab at the end
	Acked  int64  `json:"acked_ms,omitempty"` // when it was taken. The client sends it until it is published, which must be soon
	Number uint64 `json:"number,omitempty"`   // the statement that holds it, if the authority said so
	Burst  bool   `json:"burst,omitempty"`
	// Held says that it is a signed change, and had to wait until those on which it builds were confirmed.
	Held bool `json:"held,omitempty"`
	// Within is the key of the change that carried its edits, if it was not sent by itself.
	Within  string `json:"within,omitempty"`
	Refused string `json:"refused,omitempty"` // the authority's reason; noted only in a signed zone
	// Inherited is set if the change still waited when an equivocation ended the log. It is when the last leader began.
	Inherited int64 `json:"inherited_ms,omitempty"`
}

// The kinds of [Read].
const (
	// Follow is a follower's taking of the next statement. One client's reads are
	// listed in the order in which it made them.
	Follow = "follow"
	// Lookup is the look-up of a name, with its proof.
	Lookup = "lookup"
	// Fetch is a request, after the run, for a published statement and its
	// certificate, to a replica or a signer that is free of faults. It must succeed.
	Fetch = "fetch"
)

// Probe is the follower at the first authority site, by which ticks are timed.
const Probe = "probe"

// A Read is one thing that a client asked for, and what came of it.
type Read struct {
	Kind   string `json:"kind"`
	Client string `json:"client"`
	Server Node   `json:"server,omitempty"`
	Began  int64  `json:"began_ms,omitempty"`
	At     int64  `json:"at_ms"` // when the client had verified it, or given up
	// Error is why nothing was accepted. If it is empty, the client accepted what
	// the fields below describe; if not, they describe what it refused, if known.
	Error       string      `json:"error,omitempty"`
	Number      uint64      `json:"number,omitempty"`
	Certificate ID          `json:"certificate,omitempty"` // of Number, or of a later statement that proves it
	Statement   cosign.Hash `json:"statement,omitzero"`    // its leaf hash

	Name   []byte `json:"name,omitempty"`   // looked up, in canonical wire form
	Answer ID     `json:"answer,omitempty"` // see [AnswerOf]; empty if the name is absent
}

// An Entry is a statement with its payload: the batch, then the changes. The
// entries must include every statement from the first to the newest accepted.
type Entry struct {
	Statement []byte `json:"statement"`
	Payload   []byte `json:"payload,omitempty"`
}

// An ID names some bytes by the first 12 bytes of their SHA-256, in hex.
type ID string

// A Document is a certificate or an evidence file, as it was served.
type Document struct {
	ID   ID     `json:"id"`
	Data []byte `json:"data"`
}

// A Full is a replica's answer to a request for a statement's full certificate.
// Requests that it had none for are left out.
type Full struct {
	Server      Node   `json:"server"`
	At          int64  `json:"at_ms"` // when a client at the first authority site had verified it
	Number      uint64 `json:"number"`
	Certificate ID     `json:"certificate"`
}

// A Release lists the witnesses whose audit logs say that they released a piece
// for one stamp. Only the signing rules write there: what a liar signs behind
// their back is not listed.
type Release struct {
	Number    uint64      `json:"number"`
	Time      int64       `json:"time_ms"` // in the stamp
	Statement cosign.Hash `json:"statement"`
	Root      cosign.Hash `json:"root"`
	// Witnesses has bit i%8 of byte i/8 set for position i of [Run.Witnesses].
	Witnesses cosign.Set `json:"witnesses"`
}

// A Poll is a witness's answer when it was asked for evidence against the
// authority. Requests that it did not answer are left out.
type Poll struct {
	Server   Node  `json:"server"`
	At       int64 `json:"at_ms"` // when it was asked
	Evidence []ID  `json:"evidence,omitempty"`
}

// A Blame lists the witnesses that a replica's view of the tree showed as
// caught lying.
type Blame struct {
	By        Node   `json:"by"`
	At        int64  `json:"at_ms"`
	Witnesses []Node `json:"witnesses"`
}
