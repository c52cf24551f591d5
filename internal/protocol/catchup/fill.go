package catchup

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

const (
	maxFills  = 16
	fillTries = 4
	// fillLasts bounds the wait for an old large payload, which may be gone. What has come of it buys its [slowTransfer] more.
	fillLasts = 5 * time.Minute

	// Filling in the background starts one to three times fillBackoff after a hole is
	// found or a try has failed. Nodes that come back together then sign first, and
	// do not all fill at once.
	fillBackoff = 2 * time.Second
	// tendEvery paces it to some 60 KB and 16 pairings a second.
	tendEvery = 400 * time.Millisecond
	// A year would take three weeks at that pace. So while over longHole numbers lack something, the rest is only longRest
	// for each question, and certificates are asked for in longAsks questions at once. That is under 600 KB and 200 pairings a second.
	longHole = 3600
	longRest = 40 * time.Millisecond
	longAsks = 4
)

// fillSize is how many numbers one question covers, by what they lack.
var fillSize = [2]int{ledger.Statements: wire.MaxEntries, ledger.Certificates: wire.MaxCertificates}

// A fill is the fetching of something below the head.
type fill struct {
	task
	lack    ledger.Lack // statements or certificates
	first   uint64      // the first number
	count   int         // how many numbers
	wanted  bool        // by a reader, who needs the certificate too
	extra   bool        // it goes along with a sweep's fill, for numbers below that one's
	entries *entries    // verified, and waiting for a payload

	others      []*source // outside the pool, and yet to be asked: the archives, or those whom a search has come to
	led         bool      // the first of others is asked before the pool; the rest only after it
	archived    bool      // one of others has answered
	searchUntil time.Time // when a search gives up; zero unless it is one, which does not ask the pool
	visitAt     time.Time // a search looks up no address before this
}

// holeSweep is the sweep, from the head down, over the holes of one kind. A hole that nobody can fill takes hours
// to pass, and newer ones must not wait for that. So two cursors take turns at each failure, and one stays near the top.
// Nor must they wait for a long hole that can be filled, so the near cursor also gets a turn after [longRun] fills.
type holeSweep struct {
	at      time.Time     // when the next fill may start; zero while there are no holes
	cursors [2]uint64     // the deep one and the near one; 0 to start from the top
	misses  int           // the fills that have failed. While that is odd, it is the near cursor's turn
	fill    *fill         // the one under way, or nil
	rest    time.Duration // after that one
	run     int           // the fills that have succeeded since a cursor last took its turn
	leads   int           // for how many more fills an archive is asked first
	search  search        // for an archive
}

// nearMisses of the near cursor send it back to the top.
const nearMisses = 4

// longRun fills take half a minute at most.
const longRun = 64

func (t *holeSweep) cursor() *uint64 { return &t.cursors[t.misses%2] }

func (c *Catchup) wantOld(n uint64) {
	if n == 0 || len(c.fills) >= maxFills || slices.ContainsFunc(c.fills, func(f *fill) bool { return f.wanted && f.first == n }) {
		return
	}
	if c.ledger.Lacks(ledger.Statements, n) {
		c.fills = append(c.fills, &fill{lack: ledger.Statements, first: n, count: 1, wanted: true, others: slices.Clone(c.archives)})
	} else if _, err := c.ledger.CertificateAt(n); errors.Is(err, ledger.ErrMissing) {
		c.fills = append(c.fills, &fill{lack: ledger.Certificates, first: n, count: 1, wanted: true, others: slices.Clone(c.archives)})
	}
}

func (c *Catchup) wakeFills(now time.Time) time.Time {
	for lack := range c.sweeps {
		c.tend(now, ledger.Lack(lack))
	}
	next := core.Never
	for _, f := range slices.Clone(c.fills) {
		if at, over := c.wakeFill(now, f); over {
			c.endFill(now, f)
		} else {
			next = core.Earliest(next, at)
		}
	}
	for lack, t := range c.sweeps {
		if f := t.search.fill; f != nil && f.tries == 0 {
			next = core.Earliest(next, now.Add(lookEvery))
		}
		if !c.isSweeping(ledger.Lack(lack)) && !t.at.IsZero() {
			next = core.Earliest(next, t.at)
		}
	}
	return next
}

func (c *Catchup) backOff(now time.Time) time.Time {
	return now.Add(fillBackoff + time.Duration(c.env.Rand.Int64N(int64(2*fillBackoff))))
}

// tend starts on the next hole, if it is time.
func (c *Catchup) tend(now time.Time, lack ledger.Lack) {
	t := &c.sweeps[lack]
	switch {
	case c.isSweeping(lack) || now.Before(t.at):
	case c.ledger.Holes(lack) == 0:
		*t = holeSweep{}
	case t.at.IsZero() || c.target > c.head+cosign.Window:
		t.at = c.backOff(now)
	default:
		c.sweepOn(now, lack)
	}
}

func (c *Catchup) isSweeping(lack ledger.Lack) bool {
	return c.sweeps[lack].fill != nil || slices.ContainsFunc(c.fills, func(f *fill) bool { return f.extra && f.lack == lack })
}

// sweepOn starts the fills for the next numbers of a hole. The highest decides how the sweep goes on, and a later pass finds what the others miss.
func (c *Catchup) sweepOn(now time.Time, lack ledger.Lack) {
	t := &c.sweeps[lack]
	asks := 1
	isLong := c.ledger.Holes(lack) > longHole
	if isLong && lack == ledger.Certificates {
		asks = longAsks // an answer with statements may be cut short, which would leave many small holes
	}
	t.at, t.rest = now.Add(lookEvery), tendEvery
	if isLong {
		t.rest = time.Duration(asks) * longRest
	}
	first, left, next := c.ledger.Hole(lack, cmp.Or(*t.cursor(), math.MaxUint64), asks*fillSize[lack])
	*t.cursor() = next
	for left > 0 {
		count := min(left, fillSize[lack])
		left -= count
		f := &fill{lack: lack, first: first + uint64(left), count: count, extra: t.fill != nil, others: slices.Clone(c.archives), led: t.leads > 0}
		t.fill, c.fills = cmp.Or(t.fill, f), append(c.fills, f)
	}
}

func (c *Catchup) endFill(now time.Time, f *fill) {
	c.fills = slices.DeleteFunc(c.fills, func(other *fill) bool { return other == f })
	if t := &c.sweeps[f.lack]; t.fill == f {
		t.fill, t.at = nil, c.backOff(now)
		if f.done {
			t.at = now.Add(t.rest)
			t.succeeded(f)
		} else {
			t.failed()
			if t.misses >= searchAfter {
				c.searchFor(now, &t.search, f)
			}
		}
	} else if t.search.fill == f {
		t.search.end(now, f.done)
	}
	f.done = true
}

func (t *holeSweep) succeeded(f *fill) {
	// Going over it again tells the ledger what is whole, and finds what a short answer left out.
	*t.cursor() = f.first + uint64(f.count) - 1
	t.run++
	if t.run == longRun {
		t.cursors = [2]uint64{*t.cursor(), 0}
		t.misses = t.misses | 1
		t.run = 0
	}
	switch {
	case !f.archived:
		t.leads = 0
	case f.led:
		t.leads--
	default:
		t.leads = archiveLeads
	}
}

func (t *holeSweep) failed() {
	t.run, t.leads = 0, 0
	t.misses++
	if t.misses%(2*nearMisses) == 0 {
		t.cursors[1] = 0
	}
}

func (c *Catchup) wakeFill(now time.Time, f *fill) (next time.Time, over bool) {
	if e := f.entries; e != nil {
		e.fetcher.also = peersOf(c.archives)
		file, ok, err := c.spool(now, e)
		if err == nil && !ok {
			f.done = now.Sub(f.since) < fillLasts+slowTransfer(c.config.Fetcher.ProgressOf(e.large.Batch)) && !c.withheld(now, f)
			return now.Add(recruitEvery), !f.done
		}
		if err == nil {
			err = c.ledger.FillWith(e.before, e.list, file)
		}
		if file != "" {
			c.release(e.large)
		}
		if errors.Is(err, ledger.ErrStoring) {
			return now.Add(recruitEvery), false
		} else if err != nil {
			c.refused(now, err)
		} else {
			c.status.Filled += len(e.list)
		}
		return core.Never, true
	}
	switch spent := f.spent(now); {
	case f.done:
		return core.Never, true
	case !f.searchUntil.IsZero():
		return c.wakeSearch(now, f)
	case len(f.others) > 0 && (spent || f.led && f.tries == 0):
		c.askOther(now, f, 0)
		return f.askAt, false
	case spent:
		return core.Never, true
	}
	return c.ask(now, &f.task, c.questionFor(f)), false
}

func (c *Catchup) questionFor(f *fill) question {
	q := question{number: f.first + uint64(f.count) - 1, replicas: true}
	if f.lack == ledger.Statements {
		q.message = &wire.AskEntries{First: f.first, Count: f.count, Old: true}
		q.take = taking(func(_ *source, m *wire.Entries) error { return c.takeOld(f, m) })
	} else {
		q.message = &wire.AskCertificates{First: f.first, Count: f.count}
		q.take = taking(func(_ *source, m *wire.Certificates) error { return c.takeCertificates(f, m) })
	}
	return q
}

// spent reports whether a task in the background is done, or has had its tries.
func (t *task) spent(now time.Time) bool {
	return t.done || !now.Before(t.askAt) && (t.tries >= fillTries || !t.since.IsZero() && now.Sub(t.since) > callLasts)
}

// takeOld verifies old statements against the ones after them. In the middle of a
// hole there are none, and it takes their certificate.
func (c *Catchup) takeOld(f *fill, m *wire.Entries) error {
	e, err := chain(m.Before, m.List)
	if err != nil {
		return err
	}
	last := f.first + uint64(f.count) - 1
	if e.checkpoint.Number != last || len(e.list) > f.count {
		return errors.New("other statements than were asked for")
	}
	root, err := c.ledger.RootAt(last)
	known := err == nil
	if known && root != e.checkpoint.Root {
		return errors.New("statements of another log")
	}
	if !known || f.wanted {
		roster, err := c.ledger.RosterAt(last)
		if err == nil {
			err = c.certify(e, roster, m.Certificate)
		} else {
			err = errUseless
		}
		if err == nil {
			c.addCertificate(e.certificate)
		} else if !known || !errors.Is(err, errUseless) {
			return err
		}
	}
	f.entries = e
	return checkFull(e, f.count)
}

func (c *Catchup) takeCertificates(f *fill, m *wire.Certificates) error {
	result, next := errUseless, f.first
	for _, data := range m.List {
		claim, err := cosign.PeekCheckpoint(data)
		if err != nil || claim.Number < next || claim.Number-f.first >= uint64(f.count) {
			return errors.New("other certificates than were asked for")
		}
		next = claim.Number + 1
		roster, err := c.ledger.RosterAt(claim.Number)
		if err != nil {
			continue
		}
		certificate, err := cosign.ParseCertificate(roster, data)
		if err == nil {
			err = c.env.Crypto.CheckCertificate(roster, certificate)
		}
		if err == nil {
			c.addCertificate(certificate)
			result = nil
		} else if !errors.Is(err, cosign.ErrOtherRoster) {
			return err
		}
	}
	return result
}

func (c *Catchup) addCertificate(certificate *cosign.Certificate) {
	if err := c.ledger.AddCertificate(certificate); err != nil {
		c.refused(c.env.Clock.Now(), err)
	}
}
