package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"halden.example/halden/cosign"
)

const (
	// maxFiles bounds the evidence from one server that is worth checking.
	maxFiles = 64
	// ordinaryEvidence is what any server may send. More takes a stamp of the authority's: see [Client.accused].
	ordinaryEvidence = 64 << 20
)

// evidence returns the server's files of evidence, unchecked. If the answer is cut off, the
// whole ones come with the error, and rest is the beginning of the next, up to its payload.
func (s server) evidence(limit int) (files [][]byte, rest []byte, err error) {
	body, err := s.open("/evidence", limit)
	if err != nil {
		return nil, nil, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	files = cosign.SplitEvidence(data)
	if err != nil {
		err = fmt.Errorf("GET /evidence: %w; fetch it yourself, for \"halden verify\"", err)
		if last := len(files) - 1; last >= 0 {
			files, rest = files[:last], files[last][:bytes.Index(files[last], []byte("\npayload "))+1]
		}
	}
	return files[:min(len(files), maxFiles)], rest, err
}

// checkEvidence returns those files that hold against any roster that the client knows.
func (c *Client) checkEvidence(files [][]byte) (found []*cosign.Evidence, err error) {
	for _, file := range files {
		e, problem := cosign.ParseEvidence(file)
		if problem == nil {
			_, problem = cosign.Accused(c.Rosters(), e)
		}
		if err = cmp.Or(err, problem); problem == nil {
			found = append(found, e)
		}
	}
	return found, err
}

// A reading is what came of asking one server for its evidence.
type reading struct {
	found   []*cosign.Evidence
	cut     []byte // the beginning of the file in which the answer broke off
	failure error  // why the answer is not whole
	problem error  // why one of its files does not hold
}

func (s server) readEvidence(limit int) (r reading) {
	files, rest, err := s.evidence(limit)
	r.cut, r.failure = bytes.Clone(rest), err
	r.found, r.problem = s.checkEvidence(files)
	return r
}

// accused returns the statement in which a file that begins thus finds a hidden change, if
// the authority has stamped that statement and it is not in the log. Otherwise it returns nil.
// No server can make that up against an honest authority whose log is moving.
func (c *Client) accused(ctx context.Context, beginning []byte) *cosign.Statement {
	e, err := cosign.ParseEvidence(beginning)
	if err != nil || e.Kind != cosign.HiddenChange || len(e.Stamps) == 0 || len(e.Statements) == 0 {
		return nil
	}
	stamp := &e.Stamps[0]
	statement, err := cosign.ParseStatement(e.Statements[0])
	if err != nil || cosign.LeafHash(e.Statements[0]) != stamp.Statement ||
		!slices.ContainsFunc(c.Rosters(), func(r *cosign.Roster) bool { return r.CheckStamp(stamp) == nil }) ||
		c.isPublished(ctx, stamp.Checkpoint) {
		return nil
	}
	return statement
}

// isPublished reports whether some server proves a checkpoint to be of the mark's log. One
// that is past the mark has as long to be published as its stamp stays fresh.
func (c *Client) isPublished(ctx context.Context, checkpoint cosign.Checkpoint) bool {
	if mark := c.Mark(); mark == nil || mark.Number < checkpoint.Number {
		wait, cancel := context.WithTimeout(ctx, cosign.Freshness)
		defer cancel()
		c.FollowFrom(checkpoint.Number).fetch(wait) // which moves the mark, or does not
	}
	mark, p := c.Mark(), c.quick()
	if mark == nil || mark.Number <= checkpoint.Number {
		return mark != nil && mark.Checkpoint == checkpoint
	}
	p.tries = 1
	proved, _ := race(ctx, c, p, func(s server) (bool, error) { return true, s.prove(checkpoint, mark.Checkpoint) })
	return proved
}

// addLargeEvidence asks a server again, and reports whether that has brought evidence of a
// hidden change. It allows three times the accused statement's payload, a third more for base64
// and the rest for its proof, and as long as that takes at a megabyte a second.
func (c *Client) addLargeEvidence(ctx context.Context, view *View, accused *cosign.Statement) bool {
	limit := ordinaryEvidence + 3*accused.PayloadSize()
	ctx, cancel := context.WithTimeout(ctx, time.Duration(limit)*time.Microsecond)
	defer cancel()
	found := server{Client: c, ctx: ctx, url: view.Server}.readEvidence(limit).found // the view has its error
	for _, e := range found {
		if !slices.ContainsFunc(view.Evidence, func(had *cosign.Evidence) bool { return had.Kind == e.Kind && had.Number == e.Number }) {
			view.Evidence = append(view.Evidence, e)
		}
	}
	return slices.ContainsFunc(found, func(e *cosign.Evidence) bool { return e.Kind == cosign.HiddenChange })
}
