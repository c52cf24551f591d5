package writeapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/snapshot"
)

// waitLimit is how long ?wait=1 waits, before it answers 202 without a number.
const waitLimit = 3 * time.Second

// parseEdits reads the body of a change.
func parseEdits(contentType string, body []byte, limit snapshot.Limit) (edits []snapshot.Edit, err error) {
	if media, _, _ := mime.ParseMediaType(contentType); media != binaryType {
		edits, err = zone.ParseOpenEdits(bytes.NewReader(body))
	} else if edits, err = limit.ParseEdits(body); err == nil {
		err = zone.Check(edits)
	}
	if err != nil {
		return nil, &Refusal{http.StatusBadRequest, err.Error()}
	}
	return edits, nil
}

// readChanges is like [readBody], but reads on past the limit, or the sender may not get to read the refusal.
func readChanges(r *http.Request, limit int) ([]byte, error) {
	body, err := readBody(r, limit)
	if statusOf(err) == http.StatusRequestEntityTooLarge {
		_, _ = io.CopyN(io.Discard, r.Body, cosign.MaxBatch)
	}
	return body, err
}

func (s Server) limit() snapshot.Limit {
	if s.Limit == nil {
		return 0
	}
	return s.Limit()
}

// trimKey does to a key what HTTP does to a header, so that it is the same key in a bundle or a URL.
func trimKey(key string) string { return strings.Trim(key, " ") }

func (s Server) postChange(r *http.Request, by bearer) (any, error) {
	query := r.URL.Query()
	c := &change{
		by: by, from: r.RemoteAddr, key: trimKey(r.Header.Get(keyHeader)),
		force: query.Get("force") == "1", keepSerial: query.Get("serial") == "keep",
	}
	if err := s.readChange(r, c); err != nil {
		s.logRefusal(c, err)
		return nil, err
	}
	receipt, err := s.submit(r.Context(), c)
	return s.explain(c, receipt, err)
}

// readChange fills in the times and the edits.
func (s Server) readChange(r *http.Request, c *change) (err error) {
	if err := checkKey(c.key); err != nil {
		return err
	}
	if c.sent, err = sentAt(r); err != nil {
		return err
	}
	if c.firstSent, err = timeIn(r, firstSentHeader); err != nil {
		return err
	}
	limit := s.limit()
	body, err := readChanges(r, c.by.maxBody(limit))
	if statusOf(err) == http.StatusRequestEntityTooLarge && !c.by.limited() {
		return fmt.Errorf("%w: send it in smaller changes, %s", err, zone.OrRaiseLimit)
	} else if err != nil {
		return err
	}
	c.large = isLarge(int64(len(body)))
	if c.edits, err = parseEdits(r.Header.Get("Content-Type"), body, limit); err != nil {
		return err
	}
	return s.advance(c, s.newOutlook(r.Context()))
}

// explain adds to an outcome what its sender should know.
func (s Server) explain(c *change, receipt Receipt, err error) (Receipt, error) {
	if c.breaksSOA && statusOf(err) == http.StatusUnprocessableEntity {
		err = fmt.Errorf("%w. A change to a signed zone must bring a signed SOA record with a higher serial, or DNS servers do not fetch it; to send it all the same, give --serial keep (in the API, ?serial=keep)", err)
	}
	receipt.Warning = zone.ExpiryWarning(expiryOf(c.edits), time.Now())
	if err == nil {
		s.noteUnmatched(&receipt, c)
	}
	return receipt, err
}

// A change is one request to make one. It goes through [Server.prepare], [Server.take] and [Server.conclude].
type change struct {
	by         bearer
	from, key  string
	edits      []snapshot.Edit
	sent       time.Time // zero if it does not say
	firstSent  time.Time // likewise: see [firstSentHeader]
	force      bool
	large      bool // its request ends once the leader has queued it, and [queuedWait] has passed
	keepSerial bool // the sender wants no serial advanced for it

	encoded *bulk.Piece // if not nil, the whole change, and edits has only its first
	count   int         // of the edits in that

	openSerial bool            // the sender has left the serial to the authority
	breaksSOA  bool            // and the edit that advances it is in a signed zone
	advanced   bool            // edits, and not otherwise, is the form that advances the serial
	otherwise  []snapshot.Edit // without that edit if edits has it, and else with it; or nil

	id       [16]byte              // set by prepare
	prepared *authority.Submission // likewise, unless that fails
}

// A verdict is what the replica says of a change.
type verdict struct {
	number uint64
	err    error
}

// submit takes one change to the replica, and waits.
func (s Server) submit(ctx context.Context, c *change) (Receipt, error) {
	v, given := verdict{err: s.prepare(c)}, make(chan verdict, 1)
	if c.by == hiddenPrimary {
		c.edits = nil // nothing is said of them to it, and those of a zone are gigabytes that would wait for minutes
	}
	if v.err == nil {
		v.err = s.Do(ctx, func() { s.take(ctx, c, func(v verdict) { given <- v }) })
	}
	if v.err == nil {
		select {
		case v = <-given:
		case <-ctx.Done():
			v.err = ctx.Err()
			s.abandon(c)
		}
	}
	if c.large && errors.Is(v.err, authority.ErrPending) {
		v = s.awaitQueued(ctx, c)
	}
	return s.conclude(c, v)
}

// prepare logs the change first, so that none is ever published without a line that says whose it was.
func (s Server) prepare(c *change) (err error) {
	c.id = c.by.changeID(c.key)
	s.log(slog.LevelInfo, c, "a change is submitted",
		slog.String("from", c.from), slog.Bool("force", c.force), slog.Int("edits", max(c.count, len(c.edits))), slog.String("names", firstNames(c.edits)))
	c.prepared, err = c.submission()
	return err
}

// log goes straight to the handler, since a logger would walk the stack for each line.
func (s Server) log(level slog.Level, c *change, message string, more ...slog.Attr) {
	if ctx := context.Background(); s.Log.Enabled(ctx, level) {
		line := slog.NewRecord(time.Now(), level, message, 0)
		line.AddAttrs(slog.String("token", c.by.label), slog.String("key", c.key), slog.String("id", hex.EncodeToString(c.id[:])))
		line.AddAttrs(more...)
		_ = s.Log.Handler().Handle(ctx, line) // as a logger would
	}
}

// take runs on the machine's thread, and so does done, which must not wait.
func (s Server) take(ctx context.Context, c *change, done func(verdict)) {
	if err := ctx.Err(); err != nil {
		done(verdict{err: err})
		return
	}
	c.prepared.HasHungUp = func() bool { return isConnClosed(ctx) }
	if c.by == hiddenPrimary { // its date is by the steady clock
		c.prepared.Age = max(time.Since(c.sent), 1)
	} else if !c.sent.IsZero() {
		c.prepared.Age = max(s.steps.age(c.sent), 1)
	}
	if !c.firstSent.IsZero() {
		c.prepared.FirstAge = s.steps.age(c.firstSent)
	}
	s.Replica.Take(c.prepared, func(err error) {
		number, _ := s.Replica.Receipt(c.id)
		done(verdict{number, err})
	})
}

// abandon ends the requests of changes whose sender has gone. Otherwise one could be queued long after, and undo a later change.
func (s Server) abandon(changes ...*change) {
	for some := range slices.Chunk(changes, perTurn) {
		_ = s.Do(context.Background(), func() { // it fails only if the replica has stopped
			for _, c := range some {
				s.Replica.Abandon(c.prepared)
			}
		})
	}
}

// conclude turns a verdict into the answer, and logs a refusal.
func (s Server) conclude(c *change, v verdict) (Receipt, error) {
	receipt, err := Receipt{Key: c.key}, v.err
	if err == nil {
		receipt.Number = v.number
	}
	if errors.Is(err, authority.ErrPending) {
		err = &queuedError{hex.EncodeToString(c.question().sum)}
	}
	s.logRefusal(c, err)
	return receipt, err
}

// logRefusal logs an outcome, if it is one.
func (s Server) logRefusal(c *change, err error) {
	level, status := slog.LevelWarn, statusOf(err)
	if status/100 != 4 || status == http.StatusTooManyRequests {
		return
	}
	if status == http.StatusPreconditionFailed || status == http.StatusConflict && strings.HasPrefix(c.key, ZoneKey) {
		level = slog.LevelInfo // this is how senders of whole zones take turns
	}
	c.id, c.key = c.by.changeID(c.key), fmt.Sprintf("%.255s", c.key) // it may have been refused for its key
	s.log(level, c, "a change is refused", slog.Any("reason", err))
}

func (c *change) submission() (*authority.Submission, error) {
	if err := c.by.allows(c.edits, c.force); err != nil {
		return nil, err
	}
	s, err := c.encode()
	if err != nil {
		return nil, err
	}
	s.Early = c.large
	if c.by.token != nil {
		s.SentWith(c.by.token)
	}
	if base, named := c.base(); named {
		if s.MadeFrom(base); !c.keepSerial {
			s.MustRaiseSerial()
		}
	}
	for _, edits := range [][]snapshot.Edit{c.otherwise, spelledOut(c.edits), spelledOut(c.otherwise)} {
		if edits != nil && c.encoded == nil {
			s.Or(snapshot.Change{ID: c.id, Edits: edits})
		}
	}
	if c.otherwise != nil && c.encoded == nil && !c.advanced {
		s.RefusedAs(snapshot.Change{ID: c.id, Edits: c.otherwise})
	}
	c.otherwise = nil
	return s, nil
}

func (c *change) encode() (*authority.Submission, error) {
	if c.encoded == nil {
		return authority.NewSubmission(core.Work{}, snapshot.Change{ID: c.id, Edits: c.edits}, c.force)
	}
	defer c.encoded.Bytes() // the checksum vouches for them until they have a digest
	return authority.EncodedSubmission(core.Work{}, c.encoded.Bytes(), c.force)
}

// base returns the root of the snapshot from which c is a difference, if its key names one.
func (c *change) base() (snapshot.Hash, bool) {
	rest, isZone := strings.CutPrefix(c.key, ZoneKey)
	if !isZone {
		return snapshot.Hash{}, false
	}
	root, _, _ := strings.Cut(rest, " ")
	base, err := tlog.ParseHash(root)
	return base, err == nil
}

const loggedNames = 8

// firstNames lists up to loggedNames that edits touch. The statement has them all, by the change's ID.
func firstNames(edits []snapshot.Edit) string {
	var names []string
	for i, e := range edits {
		if i > 0 && e.Name == edits[i-1].Name || slices.Contains(names, e.Name.String()) {
			continue
		}
		if len(names) == loggedNames {
			return strings.Join(names, " ") + " ..."
		}
		names = append(names, e.Name.String())
	}
	return strings.Join(names, " ")
}

// expiryOf returns when the first of the signatures that edits add expires.
func expiryOf(edits []snapshot.Edit) (first time.Time) {
	for _, e := range edits {
		if e.Op != snapshot.Remove {
			first = zone.Sooner(first, zone.FirstExpiryOf(e.Records))
		}
	}
	return first
}

func (s Server) getChange(r *http.Request, by bearer) (any, error) {
	query := r.URL.Query()
	q, err := by.asks(r.PathValue("key"), query.Get("sum"))
	if err != nil {
		return nil, err
	}
	if query.Get("wait") != "1" {
		return s.lookUp(r.Context(), q, false, s.newOutlook(r.Context()))
	}
	limited, cancel := context.WithTimeout(r.Context(), waitLimit)
	defer cancel()
	receipt, err := s.lookUp(r.Context(), q, true, s.newOutlook(limited))
	if errors.Is(err, context.DeadlineExceeded) {
		err = errNoLeader
	}
	return receipt, err
}

var (
	errNoLeader   = fmt.Errorf("%w: no leader has answered in time", authority.ErrUnavailable)
	errNoChange   = &Refusal{http.StatusNotFound, "no recent change has this key"}
	errSupplanted = &Refusal{http.StatusNotFound, "a different change has this key now"}
)

// lookUp says that there is no such change only if that was so at some time after the outlook was made.
func (s Server) lookUp(ctx context.Context, q question, wait bool, o *outlook) (Receipt, error) {
	receipt, known, err := s.receipt(ctx, q, wait)
	if err != nil || receipt.Number != 0 || known && s.Replica.Serving() {
		return receipt, err
	}
	if err := o.catchUp(); err != nil {
		return receipt, err
	}
	if receipt, known, err = s.receipt(ctx, q, wait && !known); err != nil || known {
		return receipt, err
	}
	if err := s.await(ctx, func(done func(error)) { s.Replica.AskGate(q.id, done) }); err != nil {
		return receipt, err
	}
	denial, err := ask(ctx, s, func() error {
		if s.standing(q).supplanted {
			return cmp.Or(s.Replica.KnowsAllKeys(), error(errSupplanted))
		}
		return cmp.Or(s.Replica.Lacks(q.id), error(errNoChange))
	})
	return receipt, cmp.Or(err, denial)
}

// A question is about the change with an ID, and with a sum if that is not empty.
type question struct {
	key string // as the sender spelled it
	id  [16]byte
	sum []byte
}

func (b bearer) asks(key, hexSum string) (question, error) {
	sum, err := hex.DecodeString(hexSum)
	if err != nil || len(sum) != 0 && len(sum) != 16 {
		return question{}, &Refusal{http.StatusBadRequest, "a sum is 32 hexadecimal digits, from the header " + queuedHeader}
	}
	return question{key, b.changeID(trimKey(key)), sum}, nil
}

// question returns the one about exactly c, which has been prepared.
func (c *change) question() question {
	sum := c.prepared.Sum()
	return question{c.key, c.id, sum[:]}
}

// A standing is what the replica knows of a change.
type standing struct {
	number            uint64
	known, supplanted bool
}

// standing runs on the machine's thread.
func (s Server) standing(q question) (a standing) {
	a.number, a.known = s.Replica.Receipt(q.id)
	a.supplanted = len(q.sum) > 0 && s.Replica.Supplanted(q.id, [16]byte(q.sum))
	return a
}

// receipt looks up a change by its key, and its sum if that is given. With wait, it waits up to waitLimit for its number.
func (s Server) receipt(ctx context.Context, q question, wait bool) (receipt Receipt, known bool, err error) {
	for limit := time.After(waitLimit); ; {
		changed := s.Replica.Ledger().Changed()
		a, err := ask(ctx, s, func() standing { return s.standing(q) })
		if a.supplanted && a.number != 0 {
			return Receipt{}, false, errSupplanted
		}
		a.known = a.known && !a.supplanted // the other may have been dropped long ago
		receipt = Receipt{Key: q.key, Number: a.number}
		if err != nil || a.number != 0 || !a.known || !wait {
			return receipt, a.known, err
		}
		select {
		case <-changed:
		case <-limit:
			return receipt, a.known, nil
		case <-ctx.Done():
			return receipt, a.known, ctx.Err()
		}
	}
}

// A Primary makes the changes of the hidden primary at an address, from within a replica.
// They meet the same gate as any others. Its methods are like a [Client]'s, but try once.
type Primary struct {
	Server  Server
	Address string
}

// Submit is like [Client.Submit].
func (p Primary) Submit(ctx context.Context, key string, edits []snapshot.Edit) (Receipt, error) {
	return p.send(ctx, &change{key: key, edits: edits, sent: time.Now()})
}

// SubmitDelta is [Primary.Submit] for edits that may be too many to hold.
func (p Primary) SubmitDelta(ctx context.Context, key string, d zone.Delta) (Receipt, error) {
	encoded, count := d.Change(hiddenPrimary.changeID(key))
	return p.send(ctx, &change{key: key, edits: d.First(loggedNames + 1), encoded: &encoded, count: count, sent: time.Now()})
}

// IsFetchingZone is [authority.Replica.IsFetchingZone].
func (p Primary) IsFetchingZone(ctx context.Context) bool {
	is, _ := ask(ctx, p.Server, p.Server.Replica.IsFetchingZone)
	return is
}

// Supply gives the replica the bytes that [Primary.SubmitDelta] would, in case it is fetching those. It submits nothing.
func (p Primary) Supply(ctx context.Context, key string, d zone.Delta) error {
	if err := p.Server.Do(ctx, p.Server.Replica.AwaitSupply); err != nil {
		return err
	}
	encoded, _ := d.Change(hiddenPrimary.changeID(key))
	data := encoded.Bytes()
	digest := cosign.DigestOf(data)
	return p.Server.Do(context.WithoutCancel(ctx), func() { p.Server.Replica.Supply(digest, data) })
}

func (p Primary) send(ctx context.Context, c *change) (Receipt, error) {
	c.by = hiddenPrimary
	c.from = p.Address
	c.large = true
	c.keepSerial = true
	receipt, err := p.Server.submit(ctx, c)
	if status := statusOf(err); status/100 == 4 && status != http.StatusTooManyRequests {
		err = &Refusal{status, err.Error()}
	}
	if _, queued := errors.AsType[*queuedError](err); queued {
		receipt.Number, err = p.Server.awaitNumber(ctx, c.question())
	}
	return receipt, err
}

// Wait is like [Client.Wait].
func (p Primary) Wait(ctx context.Context, key string) (uint64, error) {
	return p.Server.awaitNumber(ctx, question{key: key, id: hiddenPrimary.changeID(key)})
}
