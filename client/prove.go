package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

// The excerpt at /answer/ has at most maxProved bytes, and for a referral to "com." about half of ordinaryProved.
const maxProved, ordinaryProved = 256 << 10, 16 << 10

// maxHedges is about how many requests for proofs are out only because another is overdue, or lags. Under a flood
// all are overdue, in a stopped log all lag, and to repeat each at every server would multiply the memory that they take.
const maxHedges = 8

var errNotCanonical = errors.New("the name is not in canonical form: make it with snapshot.ParseName")

// A Proof shows some names of a fresh head's snapshot.
type Proof struct {
	*snapshot.Partial
	Head *Entry
	Size int // the bytes that it came in
	// Bytes is what [snapshot.OpenPartial] took.
	Bytes []byte
}

// Prove asks for all the names that a DNS server reads to answer questions about one: those above it, their glue, the
// targets of its aliases, and the NSEC or NSEC3 records. The server chooses them, so enough must fail if one is missing.
// The next server is then asked. enough may be called from several goroutines, even after Prove has returned.
//
// That takes one request, which also brings the proof that the head extends the mark. A handover or a policy takes more.
//
// The server is asked to show as much for the further names too. It may leave any of those out, and enough should not mind.
func (c *Client) Prove(ctx context.Context, name snapshot.Name, enough func(*snapshot.Partial) error, further ...snapshot.Name) (*Proof, error) {
	if !name.Valid() {
		return nil, errNotCanonical
	}
	floor, err := c.floor()
	if err != nil {
		return nil, err
	}
	mark, p := floor.number, c.forHead()
	p.places = c.hedging
	return race(ctx, c, p, func(s server) (*Proof, error) {
		defer s.takeTurnsIfLarge()()
		proof, consistency, err := s.proofFor(mark, name, further...)
		if hasStatus(err, http.StatusNotFound) { // the proof is too large, or the server makes none
			return nil, final{err}
		}
		if err == nil {
			err = enough(proof.Partial)
		}
		if err != nil {
			return nil, err
		}
		if len(consistency) > 0 {
			s.enclosed = map[string][]byte{fmt.Sprintf("/consistency/%d/%d", mark, proof.Head.Number): consistency}
		}
		return proof, s.acceptNewest(proof.Head, floor)
	})
}

// takeTurnsIfLarge has s wait, once it has heard more than an ordinary proof, until no other
// try at that server holds as much. So a server cannot make every call hold maxProved bytes.
// A try that is cancelled stops waiting, or such tries would pile up behind a slow one.
func (s *server) takeTurnsIfLarge() (done func()) {
	stored, _ := s.large.LoadOrStore(s.url, make(chan struct{}, 1))
	turn, heard := stored.(chan struct{}), s.heard
	total, hasTurn := 0, false
	s.heard = func(bytes int) {
		heard(bytes)
		total += bytes
		if total <= ordinaryProved || hasTurn {
			return
		}
		select {
		case turn <- struct{}{}:
			hasTurn = true
		case <-s.ctx.Done():
		}
	}
	return func() {
		if hasTurn {
			<-turn
		}
	}
}

// proofFor fetches a proof with a certified head, and does not hold that against the mark.
func (s server) proofFor(mark uint64, name snapshot.Name, further ...snapshot.Name) (_ *Proof, consistency []byte, err error) {
	asking := s
	asking.also = alsoHeader(further)
	data, err := asking.get(fmt.Sprintf("/answer/%d/%s", mark, inPath(name)), maxProved)
	if err != nil {
		return nil, nil, err
	}
	head, attached, err := s.openHead(data)
	if err != nil {
		return nil, nil, err
	}
	const hashSize = len(cosign.Hash{})
	if len(attached) == 0 || len(attached) <= int(attached[0])*hashSize {
		return nil, nil, errors.New("its proof is cut short")
	}
	end := 1 + int(attached[0])*hashSize
	partial, err := snapshot.OpenPartial(head.Statement.Snapshot, attached[end:])
	return &Proof{partial, head, len(data), attached[end:]}, attached[1:end], err
}

// maxAlso bytes of a header leave room for the rest of a request, in the 8 KiB that a node or nginx takes.
const maxAlso = 2 << 10

// alsoHeader spells as many names as fit.
func alsoHeader(names []snapshot.Name) string {
	var header []byte
	for _, name := range names {
		text := name.String()
		if len(header)+len(text) < maxAlso {
			header = append(append(header, text...), ' ')
		}
	}
	return strings.TrimSpace(string(header))
}

// inPath spells a name as the end of a URL.
func inPath(name snapshot.Name) string { return url.PathEscape(strings.TrimSuffix(name.String(), ".")) }
