// Package timeline records when a node reached each step of each statement, and what it had spent by then.
// It watches the node's messages and syncs from outside, so the protocol knows nothing of it. Package
// lab/phases makes a table of the records of all nodes.
//
// Begin with [Event]. steps.go says which message shows which step.
package timeline

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// Variable names the file to which a node adds its timeline. It is unset by default, since the file grows
// without bound. Set it to learn why ticks are slow: journal/where-the-time-goes-by-phase.md has the cost.
const Variable = "HALDEN_TIMELINE"

// A Step is something that happens to a statement at one node.
type Step string

// The steps of a witness. For each of three questions, it gets that and then answers.
const (
	GotDraft       Step = "got-draft"
	Kept           Step = "kept"
	GotProposal    Step = "got-proposal"
	Signed         Step = "signed"
	GotCertificate Step = "got-certificate"
	Held           Step = "held"
)

// The steps of a replica.
const (
	Summoned  Step = "summoned" // it asks the other replicas for the lead
	Claimed   Step = "claimed"  // it asks the witnesses for it
	Drafted   Step = "drafted"
	Stamped   Step = "stamped"
	Certified Step = "certified"

	// These name the witnesses whose answers have just come.
	HeardKept   Step = "heard-kept"
	HeardSigned Step = "heard-signed"
	HeardHeld   Step = "heard-held"
)

// Served is the last step of any node: the statement is the head of its ledger.
const Served Step = "served"

// Spent is what a process has spent since it began.
type Spent struct {
	CPU     time.Duration // of all its threads, sending included
	Sending time.Duration // in calls that send a message
	Disk    time.Duration // while a sync was under way
	Core    time.Duration // while the protocol's thread was ready to run, and had no core
}

// Since returns what was spent after earlier.
func (s Spent) Since(earlier Spent) Spent {
	return Spent{s.CPU - earlier.CPU, s.Sending - earlier.Sending, s.Disk - earlier.Disk, s.Core - earlier.Core}
}

// An Event is one line of a timeline. Only the first time that a process reaches a step of a statement is one.
type Event struct {
	Step   Step
	Number uint64
	At     time.Time
	Spent
	Waking    time.Duration // the last part of Core: how long the process took to get a core for this step
	Witnesses []core.Peer
}

// times lists the durations in the order of the file.
func (e *Event) times() []*time.Duration {
	return []*time.Duration{&e.CPU, &e.Sending, &e.Disk, &e.Core, &e.Waking}
}

// Append adds the event's line to dst. All times are in microseconds.
func (e *Event) Append(dst []byte) []byte {
	dst = fmt.Appendf(dst, "%s %d %d", e.Step, e.Number, e.At.UnixMicro())
	for _, d := range e.times() {
		dst = strconv.AppendInt(append(dst, ' '), d.Microseconds(), 10)
	}
	for _, w := range e.Witnesses {
		dst = append(append(dst, ' '), w...)
	}
	return append(dst, '\n')
}

// Parse returns the events of a timeline, without any line that a kill or a power cut has torn.
func Parse(file []byte) (events []Event) {
	for line := range bytes.Lines(file) {
		if e, whole := parseLine(string(line)); whole {
			events = append(events, e)
		}
	}
	return events
}

func parseLine(line string) (e Event, whole bool) {
	fields, times := strings.Fields(line), e.times()
	numbers := make([]int64, 2+len(times))
	if len(fields) <= len(numbers) || !strings.HasSuffix(line, "\n") {
		return e, false
	}
	for i := range numbers {
		n, err := strconv.ParseInt(fields[1+i], 10, 64)
		if err != nil {
			return e, false
		}
		numbers[i] = n
	}
	e.Step, e.Number, e.At = Step(fields[0]), uint64(numbers[0]), time.UnixMicro(numbers[1])
	for i, d := range times {
		*d = time.Duration(numbers[2+i]) * time.Microsecond
	}
	for _, name := range fields[1+len(numbers):] {
		e.Witnesses = append(e.Witnesses, core.Peer(name))
	}
	return e, true
}
