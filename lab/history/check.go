package history

import (
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/lab/fakebls"
)

// A Promise is one of the things that a history is checked for.
type Promise string

// The six promises of the design, and four more ways for a run to fail.
const (
	Threshold     Promise = "threshold"
	OneStatement  Promise = "one_statement"
	Durable       Promise = "durable"
	InOrder       Promise = "in_order"
	OnTime        Promise = "on_time"
	NothingHidden Promise = "nothing_hidden"

	Stalled    Promise = "stalled"     // it ended without publishing, although it could have
	FalseBlame Promise = "false_blame" // an honest witness or authority was accused
	Refused    Promise = "refused"     // the authority would not take a truly signed change
	Incomplete Promise = "incomplete"  // the record lacks something that a check needs
)

// A Violation is a broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

func (v Violation) String() string { return string(v.Promise) + ": " + v.Detail }

// Never stands for the wait of something that did not come.
const Never = -1

// Findings are the verdict on a history, and the timings that it shows.
type Findings struct {
	Violations []Violation
	// Waits has, for each tick, the milliseconds until [Probe] had verified the
	// statement with the tick's marker, or [Never].
	Waits []int64
	// Numbers has, for each tick, the statement with its marker, or 0.
	Numbers []uint64
	// Bursts has, for each burst, the milliseconds from its submission until then.
	Bursts []int64
	// Changes has the same for each other change whose next tick is covered, from
	// when it was due.
	Changes []int64
	// Published describes the log, from statement 1.
	Published []Publication
}

// A Publication says when a statement came out, and with how many signers.
type Publication struct {
	Number  uint64
	At      int64 // when a client first accepted it, or a later one
	Signers int   // of the first certificate of it in the record, or 0 if there is none
	// FullAt is when a valid full certificate of it was first served, or 0. FullSigners
	// is the fewest signers of any.
	FullAt      int64
	FullSigners int
	// LeftOut is the most full certificates in a row, up to this one, that lack one
	// witness although it has never lied, and has been free of faults for 15 s.
	LeftOut int
}

// Check tests h against the promises. It trusts nothing in h that it can work
// out: it verifies every certificate and replays the whole log.
func Check(h *History) (*Findings, error) {
	parse, crypto := cosign.ParseRoster, core.Crypto(new(core.BLS))
	if h.Run.FakeBLS {
		parse, crypto = cosign.PeekRoster, new(fakebls.Crypto)
	}
	roster, err := parse([]byte(h.Run.Roster))
	if err != nil {
		return nil, fmt.Errorf("the history's roster: %w", err)
	}
	return CheckWith(h, roster, crypto)
}

// CheckWith is [Check] for a caller that has parsed the roster already, and may
// have signatures of its own.
func CheckWith(h *History, roster *cosign.Roster, crypto core.Crypto) (*Findings, error) {
	if h.Run.Interval <= 0 {
		return nil, fmt.Errorf("the history's interval_ms must be positive")
	}
	c := &checker{History: h, crypto: crypto, reported: map[string]int{}}
	c.index()
	c.replay(roster)
	c.checkCertificates()
	c.checkReads()
	c.checkFulls()
	c.checkReleases()
	c.checkChanges()
	c.checkTicks()
	c.checkStalled(roster)
	c.checkEvidence()
	c.checkBlames()
	return &c.findings, nil
}

type checker struct {
	*History
	crypto   core.Crypto
	findings Findings
	reported map[string]int // by format

	documents   map[ID][]byte
	faultsOf    map[Node][]*Fault
	submissions map[[16]byte]*Submission

	log          []replayed          // log[n] is statement n; log[0] is the empty log
	numberOf     map[[16]byte]uint64 // where each change was published
	unsent       [][16]byte          // published changes that nobody submitted
	certificates map[ID]certificate
	probed       []int64 // probed[n] is when the probe accepted statement n
}

// maxReported keeps one cause, repeated at every tick, from burying the others.
const maxReported = 20

func (c *checker) violate(p Promise, format string, args ...any) {
	switch c.reported[format]++; {
	case c.reported[format] <= maxReported:
		c.findings.Violations = append(c.findings.Violations, Violation{p, fmt.Sprintf(format, args...)})
	case c.reported[format] == maxReported+1:
		c.findings.Violations = append(c.findings.Violations, Violation{p, "and more of the same"})
	}
}

// clock renders a time as the scenario would.
func (c *checker) clock(ms int64) string {
	return fmt.Sprintf("%.3f s", float64(ms-c.Run.Start)/1000)
}
