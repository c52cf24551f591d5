package writeapi

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A client dates no write by its own clock. If that is ahead, a copy that is held up for as long passes for
// new, and can undo a refusal or an order. So it reads the replica's clock first, and again with every answer.

const (
	// timeHeader is in every answer. It is the replica's clock in Unix milliseconds, where Date has only seconds.
	timeHeader = "Halden-Time"
	// readingLasts bounds how far two clocks drift apart: by 6 ms, at 100 in a million.
	readingLasts = time.Minute
	// Behind a front the answers come from the replicas in turn, and one may have a fast clock.
	// So a time that is ahead is believed only when so many answers in a row have given it. One that is behind is
	// safe, but gets every write refused. So that is believed once the next answer has not refuted it.
	aheadInARow = 3
)

func tellTime(w http.ResponseWriter) {
	w.Header().Set(timeHeader, strconv.FormatInt(time.Now().UnixMilli(), 10))
}

func getTime(*http.Request) (any, error) { return struct{}{}, nil }

// clocks holds the last [reading] of each server.
type clocks struct{ sync.Map }

// A reading is what a server's clock said, and when the client learnt that. It is rounded
// down, and old by then, so a request seems older and never newer.
type reading struct {
	said, at time.Time
	precise  bool // it is from timeHeader
	ahead    int  // the answers that were ahead of it, since one last agreed with it
	settled  bool // an answer has agreed with it, so it is not just the client's own clock
	behind   bool // one was behind it
}

func (r reading) doubted() bool { return r.ahead > 0 || r.behind }

func (c *clocks) last(server string) (r reading, recent bool) {
	v, _ := c.Load(server)
	r, found := v.(reading)
	return r, found && time.Since(r.at) < readingLasts
}

// note takes the time from an answer. A proxy gives only Date, and
// the client's own clock is the better guess if it is within [maxAhead] of that.
func (c *clocks) note(response *http.Response, server string) {
	now := time.Now()
	if ms, err := strconv.ParseInt(response.Header.Get(timeHeader), 10, 64); err == nil {
		c.believe(server, reading{said: time.UnixMilli(ms), at: now, precise: true})
	} else if last, recent := c.last(server); !recent || !last.precise {
		date, err := http.ParseTime(response.Header.Get("Date"))
		if err != nil || date.Sub(now).Abs() <= maxAhead {
			date = now
		}
		c.Store(server, reading{said: date, at: now})
	}
}

func (c *clocks) believe(server string, r reading) {
	last, recent := c.last(server)
	expected := r.at
	if !last.at.IsZero() {
		expected = last.said.Add(r.at.Sub(last.at))
	}
	switch off := r.said.Sub(expected); {
	case off > maxAhead && last.ahead+1 < aheadInARow:
		r.said, r.ahead, r.behind = expected.Round(0), last.ahead+1, last.behind
	case off < -maxAhead && !last.doubted():
		r.said, r.behind = expected.Round(0), true
	}
	r.settled = !r.doubted() || recent && last.settled
	c.Store(server, r)
}

// readClock asks a server for the time, unless it has lately told that and was believed. Any answer will do.
// One that disagrees later draws no question, which could keep the writes in step with a front's turns.
func (c *Client) readClock(ctx context.Context, server string) error {
	known := func() bool {
		last, recent := c.clocks.last(server)
		return recent && (last.settled || !last.doubted())
	}
	if known() {
		return nil
	}
	askers := c.lane(server).askers
	select {
	case askers <- struct{}{}:
		defer func() { <-askers }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for range aheadInARow {
		if known() {
			break
		}
		if err := c.askTime(ctx, server); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) askTime(ctx context.Context, server string) error {
	r, err := http.NewRequestWithContext(ctx, "GET", strings.TrimSuffix(server, "/")+"/time", nil)
	if err != nil {
		return err
	}
	response, err := c.send(r, server)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, 4<<10)) // so that the connection is used again
	return err
}

// stamp gives a moment of the client's by the server's clock, which has been read.
func (c *clocks) stamp(r *http.Request, header, server string, sent time.Time) {
	last, _ := c.last(server)
	r.Header.Set(header, strconv.FormatInt(last.said.Add(sent.Sub(last.at)).UnixMilli(), 10))
}
