package blinder

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
)

// Status has nothing of the zone but numbers that the log shows too, and the serial.
type Status struct {
	Statement uint64 `json:"statement"`  // the last that the blinder has read
	Serial    uint32 `json:"serial"`     // of the last version that came from the primary or the file
	LogSerial uint32 `json:"log_serial"` // of the version that the log shows
	// BehindMS is for how long the log has not been known to show the blinder's newest version, or 0.
	BehindMS int64 `json:"behind_ms"`
	Ready    bool  `json:"ready"`   // the log has shown a version of this blinder's, or gone on past one
	Refused  bool  `json:"refused"` // the last version was

	Key       string    `json:"key,omitempty"`       // the ID of the key in use
	NextKey   string    `json:"next_key,omitempty"`  // of the one that is announced
	TakesOver time.Time `json:"takes_over,omitzero"` // when that one is due

	Names     int    `json:"names"`       // that have an entry
	NamesToDo int    `json:"names_to_do"` // whose passes or entries are still to be made, checked or removed
	Changes   uint64 `json:"changes"`     // that it has submitted
	Repairs   uint64 `json:"repairs"`     // times that it has found the log changed by someone else

	Problem string `json:"problem,omitempty"`
}

// progress is what [run] knows of the status.
type progress struct {
	Status
	certified   time.Time // the last statement's time
	behindSince time.Time

	offeredSerial    uint32
	chased           *uint32 // the log's serial when it was first found ahead, until the zone reaches that; or nil
	changes          uint64
	refused          bool // the last version
	authorityRefuses bool // the last change
}

// slowAfter is how long the log may lack a version, or have a later one, before that is a problem.
const slowAfter = time.Minute

func (r *run) report() {
	e, p := r.editor, &r.progress
	isCurrent := e.stand == shown && e.serial == p.offeredSerial && e.serial == e.head.Serial && !p.refused
	isCurrent = isCurrent && r.judge.Zone() == e.tree.Zone()
	// In a busy zone the slower of two blinders may never come first. It is enough that its zone reaches each serial of the log's.
	isOvertaken := e.stand == passed && !p.refused && p.chased != nil && !zone.Newer(*p.chased, e.serial)
	if isCurrent || isOvertaken {
		p.chased = nil
	}
	if e.stand == passed && p.chased == nil {
		p.chased = new(e.head.Serial)
	}
	if isCurrent || isOvertaken {
		p.behindSince = time.Time{}
	} else {
		p.behindSince = zone.Sooner(p.behindSince, time.Now())
	}
	p.certified = e.at.certified
	p.Status = Status{
		Statement: e.at.number, Serial: p.offeredSerial, LogSerial: e.head.Serial, Ready: p.Ready || isCurrent || isOvertaken, Refused: p.refused,
		NamesToDo: e.strays.size, Changes: p.changes, Repairs: e.repairs, Problem: r.problem(),
	}
	for _, b := range e.books() {
		p.Names, p.NamesToDo = max(p.Names, len(b.names)), p.NamesToDo+len(b.waiting)+b.doubted.size
	}
	if !e.head.Key.IsZero() {
		p.Key = e.head.Key.Key.ID()
	}
	if !e.head.Next.IsZero() {
		p.NextKey, p.TakesOver = e.head.Next.Key.ID(), e.switchTime()
	}
	r.status.Store(new(*p))
}

func (r *run) problem() string {
	e, p := r.editor, &r.progress
	lacks := func(k private.DatedKey) bool { return !k.IsZero() && private.SecretOf(r.Secrets(), k.Key) == nil }
	isSlow := !p.behindSince.IsZero() && time.Since(p.behindSince) > slowAfter
	switch {
	case lacks(e.head.Key):
		return fmt.Sprintf("the log uses the key %s, which this blinder lacks: copy the file of keys to it", e.head.Key.Key.ID())
	case p.refused:
		return fmt.Sprintf("version %d is refused: %s in the data folder says why", p.offeredSerial, DetailsFile)
	case p.authorityRefuses:
		return "the authority refuses the blinder's changes: the blinder's log says why"
	case lacks(e.head.Next):
		return fmt.Sprintf(`the log announces the key %s, which this blinder lacks: copy the file of keys to it or, if the key is not yours, run "halden blinder withdraw"`, e.head.Next.Key.ID())
	case !e.head.Key.IsZero() && e.keyring.Key != e.head.Key.Key:
		return `the log uses a key without a week's notice, so readers refuse it: see "A stolen token" in docs/private-log.md`
	case isSlow && e.stand == passed:
		return fmt.Sprintf(`the log has serial %d, and the zone only %d: raise the serial, or run "halden blinder accept %[2]d"`, e.head.Serial, e.serial)
	case isSlow && e.stand == offered && p.Ready:
		return "a version has been on its way to the log for over a minute"
	case r.acceptance.given && !r.acceptance.covers(p.offeredSerial):
		return fmt.Sprintf("serial %d is accepted, and the zone has %d: accept that one, or remove the file %s in the data folder", r.acceptance.Serial, p.offeredSerial, AcceptFile)
	}
	return ""
}

// Status is safe for concurrent use.
func (b *Blinder) Status() Status {
	p := b.status.Load()
	s := p.Status
	if !p.behindSince.IsZero() {
		s.BehindMS = time.Since(p.behindSince).Milliseconds()
	}
	source := cmp.Or(b.follower.Load().Status(), new(primary.Status))
	s.BehindMS = max(s.BehindMS, source.BehindMS)
	isSlowLoad := !s.Ready && strings.Contains(source.Problem, "on its way")
	switch {
	case s.Problem != "":
	case b.fileFails.Load():
		s.Problem = "the zone's file cannot be read: " + DetailsFile + " in the data folder says why"
	case source.Problem != "" && !isSlowLoad:
		s.Problem = inBlindersWords(source.Problem)
	case s.Statement == 0 && b.logFailed.Load(), s.Ready && time.Since(p.certified) > client.DefaultMaxAge:
		s.Problem = "the blinder has no fresh statement of the log: its own log says why"
	}
	return s
}

// inBlindersWords rewords a problem that package primary has written for a replica.
func inBlindersWords(problem string) string {
	problem = strings.ReplaceAll(problem, "this replica's log", DetailsFile+" in the data folder")
	if start, _, hasAdvice := strings.Cut(problem, ` run "halden serial`); hasAdvice {
		return start + ` run "halden blinder accept" with its serial`
	}
	return problem
}

// withOwnAdvice puts the blinder's way to force a version in place of the gate's.
func withOwnAdvice(refusal error, serial uint32) error {
	reason, _, isForcible := strings.Cut(refusal.Error(), "; if this is meant")
	if !isForcible {
		return refusal
	}
	return fmt.Errorf("%s; if this is meant, run: halden blinder accept %d", reason, serial)
}

// Loading begins the error of [Status.Unready] while the blinder works on its first version.
const Loading = "loading"

// Unready returns why the log may not follow the zone through this blinder now, or nil.
func (s Status) Unready() error {
	switch {
	case s.Problem != "":
		return errors.New(s.Problem)
	case !s.Ready && s.Names == 0 && s.BehindMS < 10_000: // by then a wrong address or key has failed
		return errors.New("waiting for the zone")
	case !s.Ready:
		return fmt.Errorf("%s: %d names to do", Loading, s.NamesToDo)
	}
	return nil
}
