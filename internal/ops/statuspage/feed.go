package statuspage

import (
	"context"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	machineTimeout = 3 * time.Second
	leaderTimeout  = 700 * time.Millisecond
	// leadersWordLasts rides out a lost message, and not a lost leader.
	leadersWordLasts = 3 * time.Second
)

// A feed is something that the leader knows best.
type feed[T any] struct {
	page   *Page
	tree   bool // tells the feeds' messages apart
	period time.Duration
	take   func() *T // on the machine's goroutine

	own, best shared[*T]
	forOthers shared[[]byte]

	answers chan []byte // the newest from the leader
	heard   *T          // with heardAt, under best's lock
	heardAt time.Time
}

func (f *feed[T]) init(p *Page, tree bool, period time.Duration, take func() *T) {
	// A little short, so that a reader who comes once a period always gets news.
	f.page, f.tree, f.period, f.take, f.answers = p, tree, period*9/10, take, make(chan []byte, 1)
}

func (p *Page) do(f func()) error {
	ctx, cancel := context.WithTimeout(context.Background(), machineTimeout)
	defer cancel()
	return p.Do(ctx, f)
}

// local returns what this replica knows.
func (f *feed[T]) local() (*T, error) {
	return f.own.get(f.period, func() (v *T, err error) {
		err = f.page.do(func() { v = f.take() })
		return v, err
	})
}

// get returns what the leader knows or, if none answers, what this replica does.
func (f *feed[T]) get() (*T, error) {
	own, err := f.page.reports.local()
	if err != nil {
		return nil, err
	}
	if !own.Status.Leading && own.Status.Leader != "" {
		if v, _ := f.best.get(f.period, func() (*T, error) { return f.ask(own.Status.Leader), nil }); v != nil {
			return v, nil
		}
	}
	return f.local()
}

// ask returns nil if no leader has answered lately.
func (f *feed[T]) ask(leader core.Peer) *T {
	select {
	case <-f.answers: // came too late for the last question, who knows how long ago
	default:
	}
	if f.page.do(func() { f.page.Send(&wire.AskOverview{Tree: f.tree}, leader) }) == nil {
		select {
		case body := <-f.answers:
			if v := new(T); unpack(body, v) == nil {
				f.heard, f.heardAt = v, time.Now()
			}
		case <-time.After(leaderTimeout):
		}
	}
	if time.Since(f.heardAt) > f.period+leadersWordLasts {
		f.heard = nil
	}
	return f.heard
}

// receive is called on the machine's goroutine, so it leaves all work to others.
func (f *feed[T]) receive(from core.Peer, m wire.Message) {
	if m, ok := m.(*wire.Overview); ok {
		select {
		case f.answers <- m.Body:
		default:
		}
		return
	}
	select {
	case f.page.answering <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-f.page.answering }()
		// If anything fails the standby hears nothing, and says so.
		if body, err := f.forOthers.get(f.period/4, packed(f.local)); err == nil && len(body) < wire.MaxSize-16 {
			_ = f.page.do(func() { f.page.Send(&wire.Overview{Tree: f.tree, Body: body}, from) })
		}
	}()
}

// Receive takes the messages that replicas' pages exchange, and reports whether m
// was one. It is for the machine's goroutine.
func (p *Page) Receive(from core.Peer, m wire.Message) bool {
	var tree bool
	switch m := m.(type) {
	case *wire.AskOverview:
		tree = m.Tree
	case *wire.Overview:
		tree = m.Tree
	default:
		return false
	}
	switch {
	case !from.IsReplica():
	case tree:
		p.places.receive(from, m)
	default:
		p.reports.receive(from, m)
	}
	return true
}
