package writeapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// This file is the client's end of bundles. It only carries requests: what to repeat, and where, is up to client.go.

const (
	// maxAlone is how many changes and questions are under way to one server before more are bundled.
	maxAlone = 16
	// maxBundled is the largest change that is. A bundle stays within [heavyBody], so it waits behind no zone.
	maxBundled = 16 << 10
	// A bundle gathers for this long. Questions can wait longer, since their statements are yet to come, and each
	// bundle of them holds a connection until then: about 30 in all.
	gatherChanges, gatherQuestions = 10 * time.Millisecond, 50 * time.Millisecond
	// aloneFor is how long a server gets no bundle after refusing one, as an old replica or a strict proxy does.
	aloneFor = time.Minute
	// maxAskers is how many requests ask a server for the time at once. The others wait, and will have no need.
	maxAskers = 4
)

// A lane is a client's way to one server.
type lane struct {
	underWay atomic.Int64 // requests that could be bundled
	askers   chan struct{}
	prober   prober

	mu                 sync.Mutex
	changes, questions *parcel   // the bundles that are gathering, or nil
	refused            time.Time // when the server last refused a bundle
}

func (c *Client) lane(server string) *lane {
	l, found := c.lanes.Load(server)
	if !found {
		l, _ = c.lanes.LoadOrStore(server, &lane{askers: make(chan struct{}, maxAskers)})
	}
	return l.(*lane)
}

// A parcel is a bundle at the client.
type parcel struct {
	riders []*rider
	size   int
}

// A rider is one request in a parcel.
type rider struct {
	ctx    context.Context
	line   []byte
	result chan result // has room for the one that comes
}

// A result is an answer, or why there is none.
type result struct {
	status int
	body   []byte
	sum    string // [queuedHeader]
	err    error
}

var errGoAlone = errors.New("the server takes no bundles")

// carry is like [Client.send]. But while the server has many requests, r goes in a bundle as it, unless that is nil.
func (c *Client) carry(r *http.Request, server string, it *item) (*http.Response, error) {
	if it == nil {
		return c.send(r, server)
	}
	l := c.lane(server)
	defer l.underWay.Add(-1)
	if l.underWay.Add(1) <= maxAlone {
		return c.send(r, server)
	}
	dated := *it
	dated.Sent, dated.FirstSent = millisecondsIn(r, sentHeader), millisecondsIn(r, firstSentHeader)
	line, err := json.Marshal(&dated)
	if err != nil {
		return nil, err
	}
	own := &rider{r.Context(), append(line, '\n'), make(chan result, 1)}
	l.board(own, it.Ask, func(p *parcel) { c.deliver(p, server) })
	select {
	case <-r.Context().Done():
		return nil, fmt.Errorf("%s: %w", server, r.Context().Err())
	case got := <-own.result:
		if got.err == errGoAlone {
			return c.send(r, server)
		} else if got.err != nil {
			return nil, got.err
		}
		return got.response(), nil
	}
}

// response returns the answer as it would have come alone.
func (r result) response() *http.Response {
	response := &http.Response{StatusCode: r.status, Status: http.StatusText(r.status), Body: io.NopCloser(bytes.NewReader(r.body))}
	if r.sum != "" {
		response.Header = http.Header{queuedHeader: {r.sum}}
	}
	return response
}

func millisecondsIn(r *http.Request, header string) *int64 {
	if ms, err := strconv.ParseInt(r.Header.Get(header), 10, 64); err == nil {
		return &ms
	}
	return nil
}

// board puts a rider in the parcel that is gathering. It has deliver called for a new one, when that has gathered.
func (l *lane) board(r *rider, asks bool, deliver func(*parcel)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.refused) < aloneFor {
		r.result <- result{err: errGoAlone}
		return
	}
	gathering, gather := &l.changes, gatherChanges
	if asks {
		gathering, gather = &l.questions, gatherQuestions
	}
	if *gathering == nil || (*gathering).size+len(r.line) > heavyBody {
		p := new(parcel)
		*gathering = p
		time.AfterFunc(gather, func() {
			l.mu.Lock()
			if *gathering == p {
				*gathering = nil
			}
			l.mu.Unlock()
			deliver(p)
		})
	}
	p := *gathering
	p.riders, p.size = append(p.riders, r), p.size+len(r.line)
}

// deliver sends a parcel, and gives a result to each rider that is still wanted.
func (c *Client) deliver(p *parcel, server string) {
	var riders []*rider // by index, and nil once answered
	body := make([]byte, 0, p.size)
	for _, r := range p.riders {
		if r.ctx.Err() == nil {
			riders, body = append(riders, r), append(body, r.line...)
		}
	}
	if len(riders) == 0 {
		return
	}
	rest := c.exchange(body, server, func(index int, got result) {
		if index >= 0 && index < len(riders) && riders[index] != nil {
			riders[index].result <- got
			riders[index] = nil
		}
	})
	if l := c.lane(server); rest.err == errGoAlone {
		l.mu.Lock()
		l.refused = time.Now()
		l.mu.Unlock()
	}
	for _, r := range riders {
		if r != nil {
			r.result <- rest
		}
	}
}

// exchange passes on each reply to a bundle as it comes, and returns the result of the requests that got none.
func (c *Client) exchange(body []byte, server string, each func(index int, got result)) (rest result) {
	ctx, cancel := context.WithTimeout(context.Background(), limitOfAttempt(maxBundled))
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, "POST", strings.TrimSuffix(server, "/")+"/bundle", bytes.NewReader(body))
	if err != nil {
		return result{err: errGoAlone}
	}
	r.GetBody = nil // as for a change
	r.Header.Set("Authorization", "Bearer "+c.Token)
	r.Header.Set("Content-Type", bundleType)
	response, err := c.send(r, server)
	if err != nil {
		return result{err: err}
	}
	defer response.Body.Close()
	if status := response.StatusCode; status != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 4<<10))
		if status/100 == 2 {
			return result{err: fmt.Errorf("%s: the answer to a bundle is not a Halden replica's", server)}
		} else if status == http.StatusTooManyRequests || status >= 500 {
			return result{status: status, body: reason}
		}
		return result{err: errGoAlone} // nothing was done, and each request will get a refusal of its own if one is due
	}
	lines := bufio.NewScanner(io.LimitReader(response.Body, maxAnswer))
	for lines.Buffer(nil, maxAnswer); lines.Scan(); {
		var got reply
		if json.Unmarshal(lines.Bytes(), &got) != nil || got.Status == 0 {
			break
		} else if got.Status/100 == 2 {
			each(got.Index, result{status: got.Status, body: bytes.Clone(lines.Bytes())})
		} else {
			each(got.Index, result{status: got.Status, body: []byte(got.Error), sum: got.Sum})
		}
	}
	return result{err: fmt.Errorf("%s: the answer to a bundle broke off: %w", server, cmp.Or(lines.Err(), io.ErrUnexpectedEOF))}
}
