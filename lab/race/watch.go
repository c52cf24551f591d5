package race

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sort"
	"sync"
	"time"

	"github.com/miekg/dns"
)

// pollEvery is how exact the times are.
const pollEvery = 20 * time.Millisecond

func poll(ctx context.Context, look func()) {
	for ; ctx.Err() == nil; time.Sleep(pollEvery) {
		look()
	}
}

func askSerial(ctx context.Context, server string) (uint32, error) {
	answer, _, err := (&dns.Client{Timeout: 10 * time.Second}).ExchangeContext(ctx, new(dns.Msg).SetQuestion(apex, dns.TypeSOA), server)
	if err != nil {
		return 0, err
	}
	for _, record := range answer.Answer {
		if soa, ok := record.(*dns.SOA); ok {
			return soa.Serial, nil
		}
	}
	return 0, fmt.Errorf("%s has no zone", server)
}

// A watch notes when a DNS server first answers with each serial.
type watch struct {
	name string

	mu   sync.Mutex
	seen []sighting // with rising serials
}

type sighting struct {
	at     time.Time
	serial uint32
}

func watchSerial(ctx context.Context, name, server string) *watch {
	w := &watch{name: name}
	var last uint32
	go poll(ctx, func() {
		if serial, _ := askSerial(ctx, server); serial > last { // a server that is silent has no news
			w.mu.Lock()
			defer w.mu.Unlock()
			last, w.seen = serial, append(w.seen, sighting{time.Now(), serial})
		}
	})
	return w
}

// reach waits until the server has had that serial or a later one, and returns when that was.
func (w *watch) reach(ctx context.Context, serial uint32, patience time.Duration) (time.Time, error) {
	for began := time.Now(); time.Since(began) < patience && ctx.Err() == nil; time.Sleep(pollEvery) {
		w.mu.Lock()
		seen := w.seen
		w.mu.Unlock()
		if i := sort.Search(len(seen), func(i int) bool { return seen[i].serial >= serial }); i < len(seen) {
			return seen[i].at, nil
		}
	}
	return time.Time{}, fmt.Errorf("%s has not served the serial %d after %v: see the logs, or give more --patience", w.name, serial, patience)
}

// gaps are the times between a replica's new certificates, from its first on.
type gaps struct {
	mu   sync.Mutex
	last time.Time
	most time.Duration
}

func watchGaps(ctx context.Context, url string) *gaps {
	g, client := new(gaps), &http.Client{Timeout: 10 * time.Second}
	var last []byte
	go poll(ctx, func() {
		response, err := client.Get(url + "/checkpoint")
		if err != nil {
			return
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if checkpoint, _, _ := bytes.Cut(body, []byte("\n\n")); err == nil && response.StatusCode == http.StatusOK && !bytes.Equal(checkpoint, last) {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.most, g.last, last = g.sofar(), time.Now(), checkpoint
		}
	})
	return g
}

func (g *gaps) sofar() time.Duration {
	if g.last.IsZero() {
		return 0
	}
	return max(g.most, time.Since(g.last))
}

// longest returns the longest gap since the last call, the present one included.
func (g *gaps) longest() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	most := g.sofar()
	g.most = 0
	return most
}
