package catchup

import (
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

const (
	// largePayload is the most that travels with its statement. One path
	// would take many round trips over more, so that comes from many peers instead.
	largePayload = 16 << 10

	// bytesPerSource says how many peers a transfer is worth, up to manySources.
	bytesPerSource = 48 << 10
	manySources    = 24
)

// slowTransfer is the time that size bytes take at 400 KB a second, which many peers should
// beat.
func slowTransfer(size int) time.Duration { return time.Duration(size/(400<<10)) * time.Second }

// entries is a run of statements that follow one another.
type entries struct {
	before      cosign.Frontier     // of the log before the first
	list        []ledger.Entry      // never empty
	last        *cosign.Statement   // the last of list, parsed
	checkpoint  cosign.Checkpoint   // after the last
	certificate *cosign.Certificate // of checkpoint, once it has been verified
	bytes       int                 // of the statements and their changes
	plain       bool                // none has a batch or a handover

	large   *cosign.Statement // the one whose payload is still to come, if any
	fetcher fetcher           // paces the requests for that payload

	// If batchAt is not 0, that statement's batch has been prepared, and its entry
	// holds only the changes.
	batchAt uint64
	batch   ledger.Batch // see batchAt
}

// chain checks that an answer hangs together. It is the published log if its
// checkpoint is, which the caller must find out.
func chain(before []byte, list []wire.Entry) (*entries, error) {
	frontier, err := cosign.ParseFrontier(before)
	if err != nil || len(list) == 0 {
		return nil, errors.New("a run must have a frontier and statements")
	}
	e := &entries{before: frontier, plain: true}
	for _, entry := range list {
		s, err := cosign.ParseStatement(entry.Statement)
		if err != nil {
			return nil, err
		}
		if s.Number != frontier.Size()+1 {
			return nil, errors.New("its statements are out of order")
		}
		if len(entry.Payload) == 0 && s.PayloadSize() > 0 && e.large == nil {
			e.large = s
		} else if _, _, err := s.SplitPayload(entry.Payload); err != nil {
			return nil, err
		}
		frontier = frontier.Append(cosign.LeafHash(entry.Statement))
		e.list, e.last = append(e.list, ledger.Entry(entry)), s
		e.plain = e.plain && s.Batch.Size == 0 && s.Handover == nil
		e.bytes += len(entry.Statement) + max(s.Changes.Size, len(entry.Payload))
	}
	e.checkpoint = cosign.Checkpoint{Origin: e.last.Origin, Number: frontier.Size(), Root: frontier.Root()}
	return e, nil
}

// certify checks that roster has certified e.
func (c *Catchup) certify(e *entries, roster *cosign.Roster, data []byte) error {
	if e.last.Roster != roster.ID() || len(data) == 0 {
		return errUseless
	}
	certificate, err := cosign.ParseCertificate(roster, data)
	if err != nil {
		return err
	}
	if certificate.Checkpoint != e.checkpoint {
		return errors.New("the certificate is of other statements")
	}
	if err := c.env.Crypto.CheckCertificate(roster, certificate); err != nil {
		return err
	}
	e.certificate = certificate
	return nil
}

// complete reports whether e, which has been verified, has all its payloads. If
// not, it has the large one fetched.
func (c *Catchup) complete(now time.Time, e *entries) bool {
	s := e.large
	if s == nil {
		return true
	}
	batch, changes := c.fetch(now, &e.fetcher, s.Number, s.Batch), c.fetch(now, &e.fetcher, s.Number, s.Changes)
	if len(batch)+len(changes) < s.PayloadSize() {
		e.fetcher.asked(now)
		return false
	}
	if len(changes) > 0 {
		batch = c.env.Work.Concat(batch, changes)
	}
	e.list[s.Number-e.before.Size()-1].Payload, e.large = batch, nil
	c.release(s)
	return true
}

// spool is complete for old statements. A [heavy] batch goes to a file, whose name it returns, and its entry holds only the changes.
func (c *Catchup) spool(now time.Time, e *entries) (file string, ok bool, err error) {
	s := e.large
	if s == nil || s.Batch.Size <= heavy || c.config.Fetcher.Get(s.Batch) != nil {
		return "", c.complete(now, e), nil
	}
	if now.Before(e.fetcher.askAt) {
		return "", false, nil
	}
	defer e.fetcher.asked(now)
	file, err = c.config.Fetcher.Spool(s.Batch, s.Number, c.sourcesOf(now, &e.fetcher, s.Number, s.Batch))
	changes := c.fetch(now, &e.fetcher, s.Number, s.Changes)
	if file == "" || len(changes) < s.Changes.Size {
		return "", false, err
	}
	e.list[s.Number-e.before.Size()-1].Payload = changes
	return file, true, nil
}

// prepare is complete for statements that are to be applied.
func (c *Catchup) prepare(now time.Time, e *entries) bool {
	s := e.large
	if c.config.Prepare == nil {
		return !c.leavesToJump(now, s) && c.complete(now, e)
	}
	defer e.fetcher.asked(now)
	changes := c.fetch(now, &e.fetcher, s.Number, s.Changes)
	if e.batchAt == 0 {
		batch, ok := c.config.Prepare(s.Batch, func() []byte {
			if c.leavesToJump(now, s) {
				return nil
			}
			return c.fetch(now, &e.fetcher, s.Number, s.Batch)
		})
		if !ok {
			return false
		}
		e.batchAt, e.batch = s.Number, batch
	}
	if len(changes) < s.Changes.Size {
		return false
	}
	e.list[s.Number-e.before.Size()-1].Payload, e.large = changes, nil
	c.release(s)
	return true
}

// release lets go of a large batch that has been handed on, which would otherwise stay in
// memory for half a minute. One that is also being read back stays for that.
func (c *Catchup) release(s *cosign.Statement) {
	if other := c.readBack.awaits(); s.Batch.Size > ledger.LargeBatch && (other == nil || other.Batch != s.Batch) {
		c.config.Fetcher.Drop(s.Batch)
	}
}

// A fetcher paces the requests to package fetch.
type fetcher struct {
	since time.Time   // of the first request; zero before it
	askAt time.Time   // no request is made before this
	also  []core.Peer // asked before those of the pool
}

func (f *fetcher) asked(now time.Time) {
	if !now.Before(f.askAt) {
		f.askAt = now.Add(recruitEvery)
	}
}

// fetch returns what d names if it is here, and otherwise gives the fetcher more peers.
func (c *Catchup) fetch(now time.Time, f *fetcher, number uint64, d cosign.Digest) []byte {
	if data := c.config.Fetcher.Get(d); data != nil || d.Size == 0 || now.Before(f.askAt) {
		return data
	}
	c.config.Fetcher.Fetch(d, number, c.sourcesOf(now, f, number, d))
	return nil
}

// sourcesOf returns the peers to ask for d.
func (c *Catchup) sourcesOf(now time.Time, f *fetcher, number uint64, d cosign.Digest) []core.Peer {
	if f.since.IsZero() {
		f.since = now
	}
	// The fetcher does not say which peers fail it, so the longer it takes, the more it gets.
	waited := now.Sub(f.since)
	want := min(2+d.Size/bytesPerSource+int(waited/time.Second), manySources)
	overdue := waited > time.Second+slowTransfer(d.Size)
	if c.Behind() {
		overdue = overdue || c.tally.overdue
		c.tally.overdue = overdue
	}
	peers := slices.Clone(f.also)
	for _, s := range c.peerPool.ready(now, number, want, overdue || c.fillsUnlisted(number)) {
		peers = append(peers, s.peer)
	}
	return peers
}
