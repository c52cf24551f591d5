// Package monitor watches the log for the owner of a domain.
//
// Witnesses make sure that the authority changes nothing in secret. Whether a
// change was wanted, only the owner can say. A monitor replays every statement on
// its own copy of the snapshot, so it misses no change, not even one that was
// undone a second later. What counts as a change to a name is in dependencies.go. A light
// monitor has no copy, and reads the edits instead (light.go).
//
// Begin at monitor.go.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

// A Kind is what an [Event] reports.
type Kind string

const (
	Records    Kind = "records"    // those of a watched name, and those that it rests on, when watching starts
	Change     Kind = "change"     // to a watched name, one below it, or a record that they rest on
	Unexpected Kind = "unexpected" // records that were not as [Monitor.Expected] has them, when that was given, or whose signatures have expired
	Served     Kind = "dns"        // records that the zone's DNS servers give otherwise than the log, from package compare
	Uncovered  Kind = "uncovered"  // names that are no longer watched, or not in full
	Evidence   Kind = "evidence"   // that the authority cheated
	Server     Kind = "server"     // one is down, stale or lying
	Checked    Kind = "checked"    // the end of a pass
)

// An Event is something that the owner should hear of.
type Event struct {
	Kind    Kind      `json:"kind"`
	Number  uint64    `json:"number,omitempty"`
	Time    time.Time `json:"time,omitzero"` // by which the statement had been made
	Name    string    `json:"name,omitempty"`
	For     string    `json:"for,omitempty"` // the watched name that rests on Name, if that is not watched itself
	Removed []string  `json:"removed,omitempty"`
	Added   []string  `json:"added,omitempty"`
	Edits   []string  `json:"edits,omitempty"` // in place of those two, from a light monitor that did not have the name's records
	// How the name's records now depart from the expected ones, or the served ones from the log's.
	Unexpected []string `json:"unexpected,omitempty"`
	Missing    []string `json:"missing,omitempty"`
	Signed     bool     `json:"signed,omitempty"` // the zone's key has signed served records that differ
	// Below is a delegation above a watched name that has no records. Those are then the child zone's, and not in the log.
	Below  string `json:"below,omitempty"`
	Server string `json:"server,omitempty"`
	Text   string `json:"text,omitempty"`
	File   string `json:"file,omitempty"` // the evidence, for "halden verify"

	Step *Step `json:"-"` // of a change
}

// A Step is a statement with its payload, and the zone before and after it if the monitor has that.
type Step struct {
	Entry         *client.Entry
	Before, After *snapshot.Snapshot
}

// A Monitor is for one goroutine, but for [Monitor.RecordsAt].
type Monitor struct {
	Client *client.Client
	Names  []snapshot.Name
	// Expected, which may be nil, is for some of Names. Their changes are reported only if they depart from it.
	Expected Expected
	// Signatures has it also report the signer's routine work: see substance.go.
	Signatures bool
	Store      client.Store // keeps its place between runs; may be nil
	// Replay has a monitor without a place start at statement 1, not at the head.
	Replay bool
	// Light has it keep only the names that it watches, and those that they rest on. It cannot be given with Replay.
	Light bool
	// Forget lets Names leave out some that the stored place is for.
	Forget bool
	// Retain has it go on watching those, unless Forget is set: see [Monitor.Unlisted]. With neither, it refuses the place.
	Retain bool
	// NewOnly has a run that adds names report the records of those alone, and not of all.
	NewOnly bool
	Report  func(Event)
	// Flush, which may be nil, fails unless all that was reported has been delivered. The monitor
	// reads on meanwhile and repeats no report, but does not store its place.
	Flush func() error
	// Reached, which may be nil, is given each zone that a whole monitor reaches.
	Reached func(number uint64, zone *snapshot.Snapshot)

	at          cosign.Checkpoint        // of the last statement that was reported on
	stamped     *cosign.Certificate      // see [Monitor.noteStamp]
	first       cosign.Checkpoint        // at which this run has begun
	firstStamp  *cosign.Certificate      // of that; nil until it is needed
	lapses      map[snapshot.Name]string // the last that was reported of each name: see expiry.go
	view        *view                    // of its snapshot; nil before the first pass
	since       map[snapshot.Name]uint64 // in a light monitor, for each name that it keeps, the statement of its proof, or unproved
	loadedNames string                   // the file of names that came with the place, until takeNames has read it
	lostMark    bool                     // the client had no mark when a pass began, so the one that it has now says nothing of the place
	fresh       bool                     // this pass has seen a fresh statement
	inZone      bool                     // an earlier pass has found all of Names in the zone. A change of its apex is reported as any other
	apex        snapshot.Name            // as that pass has found it
	unlisted    []snapshot.Name          // those of Names that the last list has left out
	cutShort    map[snapshot.Name]bool   // the names of which it has reported that they lead too far
	moved       bool                     // the place differs from the stored one
	changes     int                      // how many have been reported
	compared    bool                     // all of Expected has been held against the view
	departed    map[snapshot.Name]bool   // until then, the names whose departure a change has reported
	reported    map[charge]bool
	watched     map[snapshot.Name]snapshot.Name // each of Names, to itself; nil until it is first needed
	listed      string                          // Names as the place has them; "" until that is first needed
	added       []snapshot.Name                 // those that a list has added to the view, until their records have been reported
	recent      recent
}

// patience is how long a pass keeps asking for a statement that is known to be published.
const patience = 2 * time.Minute

// Pass compares the servers, and reports what has happened up to the highest statement
// that is known. An error means that the owner cannot be told that all is well.
func (m *Monitor) Pass(ctx context.Context) error {
	m.noteMark()
	return m.conclude(ctx, m.Client.Survey(ctx))
}

// noteMark comes before the servers move the client's mark.
func (m *Monitor) noteMark() {
	m.lostMark = m.lostMark || m.Client.Mark() == nil
	m.noteStamp(m.Client.Mark())
}

// conclude is the rest of a pass, once the servers have been compared.
func (m *Monitor) conclude(ctx context.Context, views []client.View) error {
	m.fresh = false
	if !m.survey(ctx, views) {
		return errors.New("no server has a valid head")
	}
	err := m.start(ctx)
	if err == nil {
		// What has been reported is stored even if the rest could not be had.
		err = m.catchUp(ctx)
		if err == nil {
			m.reportDepartures()
			m.reportCutShort()
			m.reportLapses(ctx)
		}
		err = errors.Join(err, m.saveIfMoved())
	}
	m.noteFork(err)
	if err != nil {
		return err
	}
	if !m.fresh {
		return fmt.Errorf("%w at every server: later changes may be hidden", client.ErrStale)
	}
	if err := checkEvidenceRead(views); err != nil {
		return err
	}
	if err := m.checkInZone(ctx); err != nil {
		return err
	}
	m.Report(Event{Kind: Checked, Number: m.at.Number})
	return m.deliver()
}

// catchUp reports on the statements up to the client's mark. A light monitor then looks up what
// has come to matter, and between those lookups takes the statements that have come meanwhile.
func (m *Monitor) catchUp(ctx context.Context) error {
	err := m.replay(ctx, m.Client.Mark().Number)
	if err != nil || !m.Light {
		return err
	}
	giveUp := time.Now().Add(patience)
	for {
		done, err := m.learnSome(ctx)
		switch {
		case err != nil:
			return err
		case done:
			return m.reportAdded(ctx)
		case time.Now().After(giveUp):
			return errors.New("what the watched names rest on changes faster than a light monitor can look it up")
		}
		err = m.replay(ctx, m.Client.Mark().Number)
		if err != nil {
			return err
		}
	}
}

// survey reports on the servers. It returns false if none has a valid head.
func (m *Monitor) survey(ctx context.Context, views []client.View) (valid bool) {
	for _, view := range views {
		for _, e := range view.Evidence {
			m.reportEvidence(e, view.Server)
		}
		if fork, ok := errors.AsType[*client.ForkError](view.Err); ok {
			m.reportFork(fork, view.Server)
		} else if view.Err != nil && ctx.Err() == nil {
			m.Report(Event{Kind: Server, Server: view.Server, Text: view.Err.Error()})
		}
		valid, m.fresh = valid || view.Head != nil, m.fresh || view.Fresh
	}
	return valid
}

// checkEvidenceRead fails if evidence may have been missed.
func checkEvidenceRead(views []client.View) error {
	for _, view := range views {
		if view.Unjoined != nil {
			return fmt.Errorf("%s has a valid certificate of statement %d, and no server shows that it is of this log: the log may have forked", view.Server, view.Unjoined.Number)
		}
		if view.Unread != nil {
			return fmt.Errorf("%s has evidence against a statement %d that was stamped and is not in the log, and it could not be fetched: get %[1]s/evidence, for \"halden verify\"",
				view.Server, view.Unread.Number)
		}
	}
	if !slices.ContainsFunc(views, func(view client.View) bool { return view.Whole }) {
		return errors.New("no server has said what evidence it holds")
	}
	return nil
}

// date notes whether a statement that this pass reaches is fresh.
func (m *Monitor) date(e *client.Entry) { m.fresh = m.fresh || m.Client.CheckFresh(e) == nil }

// A charge is one way in which one key of the authority's has cheated.
type charge struct {
	kind cosign.EvidenceKind
	key  string
}

// reportEvidence reports one file for each charge, since every server may have its own.
func (m *Monitor) reportEvidence(e *cosign.Evidence, server string) {
	if m.reported == nil {
		m.reported = map[charge]bool{}
	}
	c := charge{kind: e.Kind}
	if accused, err := cosign.Accused(m.Client.Rosters(), e); err == nil {
		c.key = accused.Authority
	}
	if !m.reported[c] {
		m.reported[c] = true
		m.Report(evidenceEvent(e, server))
	}
}

func (m *Monitor) reportFork(fork *client.ForkError, server string) {
	if fork.Evidence != nil {
		m.reportEvidence(fork.Evidence, server)
	} else {
		m.Report(ForkEvent(fork, server))
	}
}

// ForkEvent returns the report of a fork.
func ForkEvent(fork *client.ForkError, server string) Event {
	if e := fork.Evidence; e != nil {
		return evidenceEvent(e, server)
	}
	return Event{Kind: Evidence, Number: fork.Number, Server: server, Text: fork.Error(), File: string(fork.Proof())}
}

func evidenceEvent(e *cosign.Evidence, server string) Event {
	return Event{Kind: Evidence, Number: e.Number, Server: server, Text: e.String(), File: string(e.Bytes())}
}

// noteFork reports an error at once if it is a fork, since no server need show that again.
func (m *Monitor) noteFork(err error) {
	fork, forked := errors.AsType[*client.ForkError](err)
	if forked {
		m.reportFork(fork, "")
		m.deliver() // if that fails, so does the end of the pass
	}
}

// start finds the monitor's place, the first time. From then on the monitor never leaves out a statement, whatever
// becomes of its store. So start fails only without a place: the end of the pass meets any other problem again.
func (m *Monitor) start(ctx context.Context) error {
	if m.view == nil {
		err := m.findPlace(ctx)
		if err != nil {
			return err
		}
		m.saveIfMoved()
	}
	m.noteFork(m.reportAdded(ctx))
	return nil
}

func (m *Monitor) findPlace(ctx context.Context) error {
	if m.Light && m.Replay {
		return errors.New("a light monitor starts at the head")
	}
	if err := checkLight(m.Light, len(m.Names)); err != nil {
		return err
	}
	if err := m.load(); err != nil {
		return err
	}
	switch {
	case m.view != nil:
		m.takeNames(ctx)
		m.remember(nil)
		m.showZone()
		return nil
	case m.Light:
		return m.startLight(ctx)
	case m.Replay:
		m.view = m.viewOf(snapshot.Empty())
		return nil
	}
	s, head, err := m.Client.Snapshot(ctx)
	if err != nil {
		return err
	}
	m.at, m.view, m.moved = head.Checkpoint, m.viewOf(s), true
	m.date(head)
	m.noteStamp(head.Certificate)
	m.noteFirst(head.Checkpoint)
	m.remember(nil)
	m.reportRecords(ctx, m.Names, head.Time())
	m.showZone()
	return nil
}

func checkLight(light bool, names int) error {
	if light && names > MaxLightNames {
		return fmt.Errorf("a light monitor watches at most %d names", MaxLightNames)
	}
	return nil
}

func (m *Monitor) follower() *client.Follower {
	if m.lostMark {
		return m.Client.Follow(m.at)
	}
	return m.Client.Resume(m.at)
}

func (m *Monitor) replay(ctx context.Context, head uint64) error {
	follower := m.follower()
	if err := follower.CheckPlace(ctx); err != nil {
		return err
	}
	follower.Patience = patience
	for m.at.Number < head {
		e, err := follower.Next(ctx)
		if err != nil {
			return fmt.Errorf("fetching statement %d: %w", m.at.Number+1, err)
		}
		if err := m.take(ctx, e); err != nil {
			m.Report(Event{Kind: Evidence, Number: e.Number, Server: e.Server, Text: "a hidden change was certified: " + err.Error()})
			return err
		}
		m.date(e)
	}
	return nil
}

// take moves on by one statement, unless its changes are not what it says. Its reports leave before anything else is fetched.
func (m *Monitor) take(ctx context.Context, e *client.Entry) error {
	before := m.changes
	defer func() {
		if m.changes > before {
			m.deliver() // if that fails, so does the end of the pass
		}
	}()
	err := m.takeChanges(ctx, e)
	if err == nil {
		m.reportLapses(ctx)
	}
	return err
}

func (m *Monitor) takeChanges(ctx context.Context, e *client.Entry) error {
	if m.Light {
		return m.takeEdits(ctx, e)
	}
	next, err := e.Apply(m.view.Snapshot)
	if err == nil {
		m.advance(ctx, e, next)
	}
	return err
}
