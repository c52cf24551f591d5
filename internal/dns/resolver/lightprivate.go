package resolver

import (
	"context"
	"slices"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/snapshot"
)

// A light resolver of a private log asks its servers for labels, and not for names. Each proof
// shows the key and all of a question's entries together, so an answer is of one statement.

// answerFromEntries replies at once if recent proofs and the passes decide the answer, and otherwise has the question wait.
func (l *Light) answerFromEntries(ctx context.Context, w waiter) {
	if !l.concludeFromRecent(ctx, &w) {
		l.wait(ctx, w.deferred())
	}
}

// concludeFromRecent reports false if the question needs a proof, and then adds to its labels.
func (l *Light) concludeFromRecent(ctx context.Context, w *waiter) bool {
	var t try
	renewed := l.recent.read(time.Now(), func(cache *light.Cache, head *client.Entry) bool {
		t = l.base.desk.try(*w, cache.Apex(), cache.Lookup, head.AsOf)
		return l.base.client.CheckFresh(head) == nil
	})
	if !renewed || w.own {
		w.labels = reader.Union(w.labels, t.labels())
		return false
	}
	return l.conclude(ctx, w, t)
}

// conclude is like [Light.concludeFromRecent], given the try. Passes come first, since they name further labels.
func (l *Light) conclude(ctx context.Context, w *waiter, t try) bool {
	if t.lacksEntries() {
		w.labels = reader.Union(w.labels, t.labels())
	}
	if t.lacksEntries() && !t.lacksPasses() {
		return false
	}
	l.base.desk.conclude(ctx, &l.base.workers, *w, t, l.answerFromEntries)
	return true
}

// answerBatchFromEntries is [Light.answerBatch] for a private log.
func (l *Light) answerBatchFromEntries(ctx context.Context, batch []waiter) (left []waiter) {
	var open []waiter // the newest first
	var further []snapshot.Name
	for _, w := range slices.Backward(batch) {
		if !l.concludeFromRecent(ctx, &w) {
			open = append(open, w)
			further = reader.Union(further, w.labels)
		}
	}
	if len(open) == 0 {
		return nil
	}
	proof, err := l.request(ctx, "", func(ctx context.Context) (*client.Proof, error) {
		return reader.Prove(ctx, l.base.client, open[0].labels, further...)
	})
	if err != nil {
		l.fail(open[:1], err)
		left = open[1:]
	} else {
		logApex, _ := light.Apex(proof.Partial) // which Prove has checked
		for _, w := range open {
			w.own = false
			if !l.conclude(ctx, &w, l.base.desk.try(w, logApex, proof.Lookup, proof.Head.AsOf)) {
				left = append(left, w)
			}
		}
	}
	slices.Reverse(left)
	return left
}

// watchKeys looks at a private log's apex, also while no question comes.
func (l *Light) watchKeys(ctx context.Context) {
	for running := l.base.opener != nil; running; {
		pause := l.base.freshFor() / 2
		_, err := l.probe(ctx)
		if err != nil {
			pause = l.base.checkEvery()
		}
		running = sleep(ctx, pause)
	}
}

// checkKind ends the resolver if its first proof of an apex shows a private log and it is for a public one, or the reverse.
func (l *Light) checkKind(proof *client.Proof) {
	if l.kindChecked.Load() {
		return
	}
	apex, err := light.Apex(proof.Partial)
	if err != nil || l.kindChecked.Swap(true) {
		return
	}
	err = reader.CheckKind(l.base.config.Private, apex)
	if err != nil {
		l.wrongKind <- err
	}
}

// Greet asks for one proof, so that a resolver for the wrong kind of log ends without waiting for a question.
func (l *Light) Greet(ctx context.Context) { l.probe(ctx) }
