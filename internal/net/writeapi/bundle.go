package writeapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"halden.example/halden/internal/protocol/authority"
)

// A bundle is many requests in one, which share a connection and the cost of HTTP, and nothing else.
// Each is answered as it would be alone, as soon as its answer is known. This file is the replica's end.

const (
	bundleRoute = "POST /bundle"
	maxBundle   = 1 << 20
	bundleType  = "application/jsonl"
	// perTurn is how many requests of a bundle the machine sees before its other work. To take a change costs it some 20 µs.
	perTurn = 64
)

// An item is one line of a bundle: POST /changes or, with Ask, GET /changes/KEY?wait=1.
type item struct {
	Key string `json:"key"`

	Edits     string `json:"edits,omitempty"`  // as text
	Binary    []byte `json:"binary,omitempty"` // or as [binaryType]
	Force     bool   `json:"force,omitempty"`
	Serial    string `json:"serial,omitempty"`
	Async     bool   `json:"async,omitempty"`      // allowed, and has no effect
	Sent      *int64 `json:"sent,omitempty"`       // [sentHeader]
	FirstSent *int64 `json:"first_sent,omitempty"` // [firstSentHeader]

	Ask bool   `json:"ask,omitempty"`
	Sum string `json:"sum,omitempty"`
}

// A reply is one line of the answer.
type reply struct {
	Index  int `json:"index"` // of the item, from 0
	Status int `json:"status"`
	Receipt
	Error string `json:"error,omitempty"`
	Sum   string `json:"sum,omitempty"` // [queuedHeader]
}

// parseBundle refuses all of a bundle in which it cannot tell what each item asks for.
func parseBundle(body []byte) (items []item, err error) {
	lines := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte("\uFEFF"))))
	lines.DisallowUnknownFields()
	for {
		var it item
		if err = lines.Decode(&it); err == io.EOF {
			return items, nil
		} else if err = cmp.Or(err, it.check()); err != nil {
			return nil, &Refusal{http.StatusBadRequest, fmt.Sprintf("nothing in the bundle was done, because of its request %d: %v", len(items)+1, err)}
		}
		items = append(items, it)
	}
}

func (it *item) check() error {
	switch text, binary := it.Edits != "", len(it.Binary) > 0; {
	case it.Key == "":
		return errors.New(`it has no "key"`)
	case it.Ask == (text || binary), text && binary:
		return errors.New(`it must have exactly one of "edits", "binary" and "ask"`)
	case it.Serial != "" && it.Serial != "keep":
		return errors.New(`"serial" can only be "keep"`)
	case strings.ContainsRune(it.Edits, utf8.RuneError): // which the decoder has put in
		return errors.New(`its edits are not UTF-8: write other bytes as \\DDD`)
	}
	return nil
}

func (it *item) size() int { return len(it.Edits) + len(it.Binary) }

// change reads an item that does not ask.
func (it *item) change(by bearer, from string) (c *change, err error) {
	c = &change{by: by, from: from, key: trimKey(it.Key), force: it.Force, keepSerial: it.Serial == "keep"}
	if err = checkKey(c.key); err == nil && it.Sent != nil {
		c.sent, err = timeAt(*it.Sent, sentHeader)
	}
	if err == nil && it.FirstSent != nil {
		c.firstSent, err = timeAt(*it.FirstSent, firstSentHeader)
	}
	if err == nil && it.Edits != "" {
		c.edits, err = parseEdits("", []byte(it.Edits), 0)
	} else if err == nil {
		c.edits, err = parseEdits(binaryType, it.Binary, 0)
	}
	return c, err
}

func (s Server) postBundle(w http.ResponseWriter, r *http.Request) {
	_, err := s.forBearers(func(r *http.Request, by bearer) (any, error) {
		body, err := readChanges(r, maxBundle)
		if err != nil {
			return nil, err
		}
		items, err := parseBundle(body)
		if err == nil {
			b := &bundle{Server: s, by: by, items: items, w: w, answered: make([]bool, len(items)), open: len(items)}
			b.serve(r.Context(), r.RemoteAddr)
		}
		return nil, err
	})(r)
	if err != nil {
		beginAnswer(w)
		fail(w, r, err)
	}
}

// A bundle is one that is being answered, by one goroutine.
type bundle struct {
	Server
	by    bearer
	items []item

	w        http.ResponseWriter
	unsent   bytes.Buffer // replies
	answered []bool       // by item
	open     int          // how many are not

	waiting []asked   // the items that ask, and are not answered
	handed  []*change // those that the replica has been given
}

type asked struct {
	index int
	question
	standing // when last seen
}

type taken struct {
	index  int
	change *change
	verdict
}

// serve answers every item exactly once.
func (b *bundle) serve(ctx context.Context, from string) {
	verdicts := make(chan *taken, len(b.items)) // so the machine never waits
	changed, limit := b.Replica.Ledger().Changed(), time.After(waitLimit)
	b.begin(ctx, from, verdicts)
	b.review(ctx, true)
	for b.open > 0 {
		if len(verdicts) == 0 {
			b.flush()
		}
		select {
		case t := <-verdicts:
			b.finish(t)
		case <-changed:
			changed = b.Replica.Ledger().Changed()
			b.review(ctx, true)
		case <-limit:
			b.review(ctx, false)
		case <-ctx.Done():
			b.abandon(b.handed...)
			for i, answered := range b.answered {
				if !answered {
					b.answer(i, Receipt{}, ctx.Err())
				}
			}
		}
	}
	b.flush()
}

// begin lists the questions, and hands the changes to the replica.
func (b *bundle) begin(ctx context.Context, from string, verdicts chan<- *taken) {
	var changes []int
	for i, it := range b.items {
		if !it.Ask {
			changes = append(changes, i)
		} else if q, err := b.by.asks(it.Key, it.Sum); err != nil {
			b.answer(i, Receipt{}, err)
		} else {
			b.waiting = append(b.waiting, asked{index: i, question: q})
		}
	}
	d, o := b.doorOf(b.by), b.newOutlook(ctx)
	admitted := d.enter(len(changes))
	for some := range slices.Chunk(changes, perTurn) {
		var passed []int
		for _, i := range some {
			if admitted && d.isOpenTo(b.items[i].size()) {
				passed = append(passed, i)
			} else {
				b.answer(i, Receipt{}, authority.ErrBusy)
			}
		}
		b.hand(ctx, b.read(ctx, passed, from, o), d, verdicts)
		d.leave(len(some))
	}
}

// read prepares the changes at those indexes, and answers any that the replica need not see.
func (b *bundle) read(ctx context.Context, indexes []int, from string, o *outlook) (changes []*taken) {
	for _, i := range indexes {
		c, err := b.items[i].change(b.by, from)
		if err == nil {
			err = b.advance(c, o)
		}
		if err != nil {
			b.logRefusal(c, err)
			b.answer(i, Receipt{}, err)
		} else if t := (&taken{i, c, verdict{err: b.confirmRights(b.by, o, b.prepare(c))}}); t.err != nil {
			b.finish(t)
		} else {
			changes = append(changes, t)
		}
	}
	return changes
}

// hand shows the machine changes in one turn. If it has room for none, the door shuts.
func (b *bundle) hand(ctx context.Context, changes []*taken, d *door, verdicts chan<- *taken) {
	if len(changes) == 0 {
		return
	}
	err := b.inTurn(ctx, func() {
		busy, shortest := 0, maxBundle
		for _, t := range changes {
			shortest = min(shortest, b.items[t.index].size())
			b.handed = append(b.handed, t.change)
			b.take(ctx, t.change, func(v verdict) {
				if t.verdict = v; errors.Is(v.err, authority.ErrBusy) {
					busy++
				}
				verdicts <- t
			})
		}
		if busy == len(changes) {
			d.shut(shortest)
		}
	})
	if err != nil {
		for _, t := range changes {
			b.answer(t.index, Receipt{}, err)
		}
	}
}

// inTurn is like Do, for one bundle at a time. So the machine gets to its timers however many there are.
func (s Server) inTurn(ctx context.Context, f func()) error {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
		return s.Do(ctx, f)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *bundle) finish(t *taken) {
	receipt, err := b.conclude(t.change, t.verdict)
	receipt, err = b.explain(t.change, receipt, err)
	b.answer(t.index, receipt, err)
}

// review answers the questions whose changes are published. With wait, it keeps those whose changes are
// waiting. The rest take the long way.
func (b *bundle) review(ctx context.Context, wait bool) {
	var waiting, doubtful []asked
	for some := range slices.Chunk(b.waiting, perTurn) {
		err := b.inTurn(ctx, func() {
			for i := range some {
				some[i].standing = b.standing(some[i].question)
			}
		})
		for _, a := range some {
			switch {
			case err != nil || a.number != 0 && !a.supplanted:
				b.answer(a.index, Receipt{Number: a.number}, err)
			case wait && a.known && !a.supplanted:
				waiting = append(waiting, a)
			default:
				doubtful = append(doubtful, a)
			}
		}
	}
	if b.waiting = waiting; len(doubtful) > 0 {
		b.flush()
	}
	o := b.newOutlook(ctx)
	for some := range slices.Chunk(doubtful, perTurn) {
		b.lookUpTogether(ctx, some, o)
	}
}

// lookUpTogether answers questions that may each take a round trip to the leader.
func (b *bundle) lookUpTogether(ctx context.Context, questions []asked, o *outlook) {
	receipts := make([]Receipt, len(questions))
	errs := make([]error, len(questions))
	var all sync.WaitGroup
	for i, a := range questions {
		all.Go(func() { receipts[i], errs[i] = b.lookUp(ctx, a.question, false, o) })
	}
	all.Wait()
	for i, a := range questions {
		b.answer(a.index, receipts[i], errs[i])
	}
}

func (b *bundle) answer(index int, receipt Receipt, err error) {
	r := reply{Index: index, Status: http.StatusOK, Receipt: receipt}
	if err != nil {
		r = reply{Index: index, Status: statusOf(err), Error: err.Error()}
	} else if receipt.Number == 0 {
		r.Status = http.StatusAccepted
	}
	if queued, ok := errors.AsType[*queuedError](err); ok {
		r.Sum = queued.sum
	}
	r.Key = b.items[index].Key
	b.answered[index], b.open = true, b.open-1
	_ = json.NewEncoder(&b.unsent).Encode(&r) // every reply can be encoded
}

// flush sends the replies so far. The header goes with the first, so that its time is fresh.
func (b *bundle) flush() {
	if b.unsent.Len() == 0 && b.open > 0 {
		return
	}
	beginAnswer(b.w)
	b.w.Header().Set("Content-Type", bundleType)
	b.w.Header().Set("X-Accel-Buffering", "no") // or nginx would hold replies back
	// A failed write means that the client has gone, which ends the request's context.
	if _, _ = b.unsent.WriteTo(b.w); b.open > 0 {
		_ = http.NewResponseController(b.w).Flush()
	}
}
