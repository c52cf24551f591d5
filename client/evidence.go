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
	// ordinaryEvidence is what any server may send. More takes a stamp of the authority's: see [Client.allowance].
	ordinaryEvidence = 64 << 20
	// A payload up to this size is no reason for more.
	largePayload = 1 << 20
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

// allowance returns how much evidence to take from a server whose answer was cut off in a
// file that begins thus, or 0 for no more than before. The file must accuse a statement with
// a large payload, which the authority has stamped and which is not known to be published.
// Then it may take three times that payload: a third more for base64, and the rest for its proof.
func (c *Client) allowance(ctx context.Context, beginning []byte) int {
	e, err := cosign.ParseEvidence(beginning)
	if err != nil || e.Kind != cosign.HiddenChange || len(e.Stamps) == 0 || len(e.Statements) == 0 {
		return 0
	}
	stamp := &e.Stamps[0]
	statement, err := cosign.ParseStatement(e.Statements[0])
	if err != nil || statement.PayloadSize() <= largePayload || cosign.LeafHash(e.Statements[0]) != stamp.Statement ||
		!slices.ContainsFunc(c.Rosters(), func(r *cosign.Roster) bool { return r.CheckStamp(stamp) == nil }) ||
		c.isPublished(ctx, stamp.Checkpoint) {
		return 0
	}
	return ordinaryEvidence + 3*statement.PayloadSize()
}

// isPublished reports whether some server proves a checkpoint to be of the mark's log.
func (c *Client) isPublished(ctx context.Context, checkpoint cosign.Checkpoint) bool {
	mark, p := c.Mark(), c.quick()
	if mark == nil || mark.Number <= checkpoint.Number {
		return mark != nil && mark.Checkpoint == checkpoint
	}
	p.tries = 1
	proved, _ := race(ctx, c, p, func(s server) (bool, error) { return true, s.prove(checkpoint, mark.Checkpoint) })
	return proved
}

// addLargeEvidence asks a server again, and gives it as long as limit takes at a megabyte
// a second. It reports whether that has brought evidence of a hidden change.
func (c *Client) addLargeEvidence(ctx context.Context, view *View, limit int) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(limit)*time.Microsecond)
	defer cancel()
	files, _, _ := server{Client: c, ctx: ctx, url: view.Server}.evidence(limit) // the view has its error
	found, _ := c.checkEvidence(files)
	for _, e := range found {
		if !slices.ContainsFunc(view.Evidence, func(had *cosign.Evidence) bool { return had.Kind == e.Kind && had.Number == e.Number }) {
			view.Evidence = append(view.Evidence, e)
		}
	}
	return slices.ContainsFunc(found, func(e *cosign.Evidence) bool { return e.Kind == cosign.HiddenChange })
}
