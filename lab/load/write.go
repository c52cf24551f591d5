package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/scenario"
)

// spareSenders is how many more ordinary changes may be unanswered than were answered in the last 3 s. Each
// holds goroutines and a connection to every replica. The bound grows with an authority that keeps up.
const spareSenders = 4096

// senders send requests, each until it is answered.
type senders struct {
	send func(*scenario.Request)
	all  sync.WaitGroup

	mu       sync.Mutex
	spare    int                 // less those that are busy with ordinary changes
	answered []time.Time         // when each such change was, in the last 3 s
	queue    []*scenario.Request // that wait for a sender
	queued   int                 // how many have had to
}

// add returns at once. Markers and bursts never wait for a sender.
func (s *senders) add(r *scenario.Request) {
	if r.Marker || r.Burst {
		s.all.Go(func() { s.send(r) })
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, r)
	if s.dispatch(); len(s.queue) > 0 {
		s.queued++
	}
}

// dispatch starts as many senders as the bound allows. The caller holds the lock.
func (s *senders) dispatch() {
	for len(s.answered) > 0 && time.Since(s.answered[0]) > scenario.Deadline {
		s.answered = s.answered[1:]
	}
	for len(s.queue) > 0 && s.spare+len(s.answered) > 0 {
		r := s.queue[0]
		s.queue, s.spare = s.queue[1:], s.spare-1
		s.all.Go(func() {
			s.send(r)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.answered, s.spare = append(s.answered, time.Now()), s.spare+1
			s.dispatch()
		})
	}
}

// write has each submission sent as it comes due, until playing ends. The senders go on until sending does.
func (l *Load) write(playing, sending context.Context, senders *senders, start time.Time, say func(string, ...any)) {
	writer := &writeapi.Client{Servers: l.replicas(), Token: l.Token, PlainHTTP: true, HTTP: l.road}
	writer.Queued = func(key string) { l.Recorder.Taken(key, now()) }
	submissions := l.traffic.Submissions()
	outbox := scenario.NewOutbox(submissions)
	var turn sync.Mutex // at the outbox
	senders.send = func(r *scenario.Request) {
		defer l.unanswered.Add(-int64(1 + len(r.Riders)))
		if sending.Err() == nil && l.submit(sending, writer, r, say) {
			turn.Lock()
			defer turn.Unlock()
			for _, next := range outbox.Confirmed(r) {
				senders.add(next)
			}
		}
	}
	for i, s := range submissions {
		if SleepUntil(playing, start.Add(s.At)) != nil {
			return
		}
		l.unanswered.Add(1)
		turn.Lock()
		r := outbox.Due(i)
		l.Recorder.Submit(history.Submission{Key: s.Key, Due: start.Add(s.At).UnixMilli(), Burst: s.Burst, Held: r == nil})
		turn.Unlock()
		if r != nil {
			senders.add(r)
		}
	}
}

// submit reports whether r was confirmed.
func (l *Load) submit(ctx context.Context, writer *writeapi.Client, r *scenario.Request, say func(string, ...any)) bool {
	l.Recorder.Sent(r.Key, r.Bytes(), now(), r.Riders)
	receipt, err := writer.Submit(ctx, r.Key, r.Edits)
	if err == nil {
		l.Recorder.Taken(r.Key, now())
		l.Recorder.Confirmed(r.Key, receipt.Number)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.confirmed = max(l.confirmed, receipt.Number)
	} else if refusal, ok := errors.AsType[*writeapi.Refusal](err); ok {
		if l.Scenario.Signed() {
			l.Recorder.Refused(r.Key, refusal.Error())
		}
		say("the authority refused %s: %v", r.Key, refusal)
	}
	return err == nil
}
