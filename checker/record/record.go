// Package record is a set of clients that write down all that they send and are
// sent. They verify nothing, which keeps them light; package check does that later.
package record

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Version numbers the format of a record, which is one [Exchange] a line.
const Version = 2

// An Exchange is one request and its answer. Times are Unix milliseconds.
type Exchange struct {
	Version int    `json:"v"`
	Server  string `json:"server"`           // r0, w17, and so on
	Method  string `json:"method,omitempty"` // unless it is GET, or POST with a body
	Path    string `json:"path"`
	Key     string `json:"key,omitempty"`    // of a change
	Token   string `json:"token,omitempty"`  // the name of its token, unless that is the main one
	Sent    string `json:"sent,omitempty"`   // the body of a POST
	Refuse  string `json:"refuse,omitempty"` // why the change must be refused
	Began   int64  `json:"began_ms"`
	Ended   int64  `json:"ended_ms"`
	Status  int    `json:"status,omitempty"` // 0 if no whole answer came
	Body    []byte `json:"body,omitempty"`
	Error   string `json:"error,omitempty"`

	// Completed says that the change left the serial to the authority, which must add "advance .".
	Completed bool `json:"completed,omitempty"`

	// These are headers of the answer.
	Cache      string `json:"cache_control,omitempty"`
	Location   string `json:"location,omitempty"`
	RetryAfter string `json:"retry_after,omitempty"`

	secret string // the token, which is not recorded
}

const timeout = 6 * time.Second

type recorder struct {
	Config
	ctx    context.Context
	client *http.Client
	token  string
	began  time.Time
	prefix string        // of this record's keys
	keys   atomic.Uint64 // how many have been made
	head   atomic.Uint64 // up to here, every statement has been fetched
	all    sync.WaitGroup

	mu  sync.Mutex
	out *json.Encoder
	err error
}

// Run records until ctx ends, or c says so.
func Run(ctx context.Context, c Config, out io.Writer) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	r := &recorder{Config: c, ctx: ctx, began: time.Now(), out: json.NewEncoder(out), prefix: "review-" + rand.Text()[:8]}
	r.client = &http.Client{
		Timeout:       timeout,
		Transport:     &http.Transport{MaxIdleConns: 64 + c.Flood + c.Crowd, MaxIdleConnsPerHost: 16 + c.Flood + c.Crowd, IdleConnTimeout: 3 * time.Second},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	if c.Writes > 0 || c.Flood > 0 || c.Crowd > 0 {
		if err := c.checkPrivacy(); err != nil {
			return err
		}
		token, err := os.ReadFile(c.TokenFile)
		if err != nil {
			return fmt.Errorf("give --token-file, or --writes 0: %w", err)
		}
		r.token = strings.TrimSpace(string(token))
	}

	for i := range c.Replicas {
		r.all.Go(func() { r.followReplica(i) })
		r.all.Go(func() { r.followFull(i) })
		if strings.HasPrefix(c.Replicas[i], "https://") {
			r.all.Go(func() { r.watchTLS(i) })
		}
	}
	if c.Flood > 0 {
		r.all.Go(func() { r.offer(1.0/25, r.flood) })
	}
	if c.Crowd > 0 {
		r.all.Go(func() { r.crowd(); stop() })
	}
	if c.DNS != "" {
		r.all.Go(r.watchLastHop)
	}
	if c.Liar != "" {
		r.all.Go(r.lie)
	}
	r.all.Go(r.followAnyone)
	if c.Primary != "" {
		r.all.Go(r.editPrimary)
		r.all.Go(func() { r.offer(c.Writes, r.submitUnsigned) })
	} else {
		r.all.Go(func() { r.offer(c.Writes, r.submit) })
	}
	r.all.Go(func() { r.every(c.Reads/5, r.readDerived) })
	r.all.Go(func() { r.every(c.Reads, r.read) })
	for r.sleep(200 * time.Millisecond) {
		if _, err := os.Stat(c.endFile); err == nil || c.For > 0 && time.Since(r.began) > c.For {
			stop()
		}
	}
	r.all.Wait()
	return r.err
}

// offer starts f so many times a second, once something has been published, however long the
// earlier ones take. A change is answered only with its statement, and that must not lighten the load.
func (r *recorder) offer(perSecond float64, f func(count int)) {
	for count := 0; perSecond > 0 && r.sleep(time.Duration(float64(time.Second)/perSecond)); count++ {
		if r.head.Load() > 0 {
			r.all.Go(func() { f(count) })
		}
	}
}

// every is like offer, but skips its turn while 200 have not ended.
func (r *recorder) every(perSecond float64, f func(count int)) {
	busy := make(chan struct{}, 200)
	r.offer(perSecond, func(count int) {
		select {
		case busy <- struct{}{}:
			f(count)
			<-busy
		default:
		}
	})
}

// sleep reports whether the recording goes on.
func (r *recorder) sleep(d time.Duration) bool {
	select {
	case <-r.ctx.Done():
	case <-time.After(d):
	}
	return r.ctx.Err() == nil
}

// sleepUntil goes by the date, which moves on while a virtual machine is suspended, as timers do not.
func (r *recorder) sleepUntil(t time.Time) bool {
	for t = t.Round(0); time.Until(t) > 0 && r.sleep(min(time.Until(t), time.Minute)); {
	}
	return r.ctx.Err() == nil
}

// ask makes the request in e, and records it. Nodes are numbered replicas first.
func (r *recorder) ask(node int, e Exchange) Exchange {
	var url string
	if i := node - len(r.Replicas); i < 0 {
		e.Server, url = fmt.Sprint("r", node), r.Replicas[node]
	} else {
		e.Server, url = fmt.Sprint("w", i), r.Witnesses[i]
	}
	return r.exchange(url, e)
}

func (r *recorder) exchange(url string, e Exchange) Exchange {
	e.Began = time.Now().UnixMilli()
	if err := r.send(url, &e); err != nil {
		e.Status, e.Body, e.Error = 0, nil, err.Error()
	}
	r.write(e)
	return e
}

func (r *recorder) write(e Exchange) {
	e.Version, e.Ended = Version, time.Now().UnixMilli()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = r.out.Encode(e)
	}
}

// date says when an order is sent, by the clock of the replica at url.
func (r *recorder) date(order *http.Request, url string) error {
	request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, url+"/time", nil)
	if err != nil {
		return err
	}
	response, err := r.client.Do(request)
	if err != nil {
		return err
	}
	order.Header.Set("Halden-Sent", response.Header.Get("Halden-Time"))
	return response.Body.Close()
}

func (r *recorder) send(url string, e *Exchange) error {
	method := cmp.Or(e.Method, http.MethodGet)
	if e.Sent != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(r.ctx, method, url+e.Path, strings.NewReader(e.Sent))
	if err != nil {
		return err
	}
	// With GetBody, the transport would send a change again if its connection closed, and
	// the record would have only the last answer. Each try must be an exchange of its own.
	request.GetBody = nil
	if e.Path == "/changes" && !e.Completed {
		request.URL.RawQuery = "serial=keep" // the log must hold exactly what was sent
	}
	if strings.HasPrefix(e.Path, "/tokens") {
		if err := r.date(request, url); err != nil {
			return err
		}
	}
	if e.secret != "" {
		request.Header.Set("Authorization", "Bearer "+e.secret)
	}
	if e.Key != "" {
		request.Header.Set("Idempotency-Key", e.Key)
	}
	response, err := r.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	h := response.Header
	e.Status, e.Cache, e.Location, e.RetryAfter = response.StatusCode, h.Get("Cache-Control"), h.Get("Location"), h.Get("Retry-After")
	e.Body, err = io.ReadAll(io.LimitReader(response.Body, 1<<29))
	return err
}
