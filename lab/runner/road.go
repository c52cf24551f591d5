package runner

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"halden.example/halden/lab/load"
	"halden.example/halden/lab/scenario"
)

// A road carries the clients' HTTP, which does not pass the switch, as if from
// the first authority site. Each way it charges the matrix's delay, and a node that
// is dead or cut off gives no answer at all, not even the kernel's refusal.
type road struct {
	direct http.RoundTripper
	nodes  map[string]int // by host
	world  *scenario.World
	home   int // a node at the clients' site

	mu      sync.Mutex
	faults  []*scenario.Fault // by node
	changed chan struct{}
}

func newRoad(s *scenario.Scenario, w *scenario.World, f *fleet) *road {
	r := &road{
		direct: load.NewTransport(), nodes: map[string]int{}, world: w, home: s.Witnesses,
		faults: make([]*scenario.Fault, s.Nodes()), changed: make(chan struct{}),
	}
	for node, p := range f.processes {
		r.nodes[p.HTTP] = node
	}
	return r
}

func (r *road) set(node int, f *scenario.Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.faults[node] = f; f == nil {
		close(r.changed)
		r.changed = make(chan struct{})
	}
}

func (r *road) fault(node int) (f *scenario.Fault, changed <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.faults[node], r.changed
}

// silent reports whether a fault keeps a node from answering.
func (r *road) silent(node int) bool {
	f, _ := r.fault(node)
	return f != nil && f.Do.Silences()
}

// RoundTrip implements [http.RoundTripper].
func (r *road) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, node := request.Context(), r.nodes[request.URL.Host]
	if err := r.travel(ctx, node, r.world.Delay(r.home, node), true); err != nil {
		return nil, err
	}
	response, err := r.direct.RoundTrip(request)
	if err == nil && request.URL.Path == "/bundle" { // whose replies come one by one
		response.Body = r.relay(ctx, node, response.Body)
	} else if err == nil {
		var body []byte
		body, err = io.ReadAll(response.Body)
		response.Body.Close()
		response.Body = io.NopCloser(bytes.NewReader(body))
	}
	if lost := r.travel(ctx, node, r.world.Delay(node, r.home), false); lost != nil {
		return nil, lost
	} else if err != nil {
		return nil, err
	}
	return response, nil
}

// relay reads a body as it comes, and gives each piece when that has come back from a node.
func (r *road) relay(ctx context.Context, node int, body io.ReadCloser) io.ReadCloser {
	type piece struct {
		data []byte
		sent time.Time
		err  error
	}
	pieces := make(chan piece, 64)
	go func() {
		defer body.Close()
		for buffer := make([]byte, 16<<10); ; {
			n, err := body.Read(buffer)
			select {
			case pieces <- piece{bytes.Clone(buffer[:n]), time.Now(), err}:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	}()
	out, in := io.Pipe()
	stop := context.AfterFunc(ctx, func() { in.CloseWithError(ctx.Err()) })
	go func() {
		for {
			select {
			case p := <-pieces:
				err := r.travel(ctx, node, r.world.Delay(node, r.home)-time.Since(p.sent), false)
				if err == nil {
					_, err = in.Write(p.data)
				}
				if err = cmp.Or(err, p.err); err != nil {
					stop()
					in.CloseWithError(err)
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	return out
}

// travel waits until the way to or from a node is open, and then for its length.
func (r *road) travel(ctx context.Context, node int, delay time.Duration, there bool) error {
	for {
		f, changed := r.fault(node)
		if f != nil && f.Do.Silences() && !(there && f.OneWay) {
			select {
			case <-changed:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if f != nil {
			delay += f.PathDelay()
		}
		return load.SleepUntil(ctx, time.Now().Add(delay))
	}
}
