package resolver

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/snapshot"
)

// proofTimeout allows for a dead server or two, and then a full certificate.
const proofTimeout = 4 * time.Second

// UndecidedError is the Extended DNS Error that comes with SERVFAIL for [light.ErrUndecided].
// It tells the guard that the log has answered, and has no delegation of the name.
const UndecidedError = dns.ExtendedErrorCodeNotSupported

var errTooManyQuestions = errors.New("too many questions are waiting for proofs")

// A Light answers a DNS server's questions as the zone's authoritative server, from proofs.
type Light struct {
	base    *Resolver // never run; its current version has only the apex, and is what the last probe found
	recent  *recentProofs
	waiting waitingList
	workers sync.WaitGroup // those of the waiting list

	explainOnce sync.Once // logs the first [light.ErrUndecided]

	lie      chan error    // takes the first
	timedOut chan struct{} // holds a value once a request has, until [Light.keepUp] takes it
}

// OpenLight is like [Open]. A data folder may serve the two in turn.
func OpenLight(config Config) (*Light, error) {
	config.http = lightHTTP(config.Pins)
	base, err := open(config, func(r *Resolver) error { return r.mirror.clear() })
	if err != nil {
		return nil, err
	}
	return &Light{
		base: base, recent: newRecentProofs(), waiting: waitingList{patience: proofTimeout},
		lie: make(chan error, 1), timedOut: make(chan struct{}, 1),
	}, nil
}

// Addr returns the address at which questions are answered.
func (l *Light) Addr() string { return l.base.Addr() }

// Run is like [Resolver.Run].
func (l *Light) Run(ctx context.Context) error {
	defer l.base.folder.Close()
	defer l.base.mirror.close()
	defer l.base.overflow.close()
	l.base.config.Log.Info("listening for questions", "address", l.Addr())
	defer l.workers.Wait()
	serving, stopServing := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		defer stopServing()
		answer := func(q *dnsserver.Query) { l.answer(serving, q) }
		return l.base.port.ServeQueries(serving, dnsserver.Handlers{Query: answer, Other: refuse})
	})
	group.Go(func() error { l.keepUp(serving); return nil })
	group.Go(func() error { l.base.watchSilence(serving); return nil })
	group.Go(func() error { l.base.watchClosing(serving); return nil })
	var cheated error
	select {
	case lie := <-l.lie:
		cheated = l.base.stop(ctx, lie)
	case <-serving.Done():
		if len(l.lie) > 0 {
			cheated = l.base.stop(ctx, <-l.lie)
		}
	}
	stopServing()
	return errors.Join(cheated, group.Wait())
}

// answer replies at once if recent proofs decide the answer, and otherwise has the question wait for one.
func (l *Light) answer(ctx context.Context, q *dnsserver.Query) {
	if !l.base.desk.admit(q) {
		return
	}
	now := time.Now()
	own := l.recent.takeOwnProof(q.Name, now)
	if own || !l.answerFromRecent(q) {
		l.wait(ctx, waiter{q.Defer(), now, own})
	}
}

// answerFromRecent reports whether it has replied.
func (l *Light) answerFromRecent(q *dnsserver.Query) bool {
	reply, head, err := l.recent.reply(q.Name, l.base.desk.typeToAsk(q), time.Now())
	if errors.Is(err, light.ErrIncomplete) || l.base.client.CheckFresh(head) != nil {
		return false
	}
	l.send(q, reply, err)
	return true
}

func (l *Light) send(q *dnsserver.Query, reply *light.Reply, err error) {
	if l.base.stopped.Load() {
		err = errors.New(string(cheated))
	}
	if errors.Is(err, light.ErrUndecided) {
		l.explainOnce.Do(func() {
			l.base.config.Log.Warn("answering SERVFAIL for every such name", "name", q.Name, "reason", err)
		})
		q.Fail(dns.RcodeServerFailure, UndecidedError)
		return
	}
	if err == nil {
		l.recent.hints().Note(reply)
	}
	// Nobody here has checked the zone's chain, so a resolver must not deny one name from the proof for another.
	if err == nil && q.DNSSEC && l.base.config.Signer == nil {
		keepFromCaches(reply.Answers, dns.TypeNSEC)
		keepFromCaches(reply.Proofs, dns.TypeNSEC, dns.TypeNSEC3)
		if len(reply.Proofs) > 0 {
			keepFromCaches(reply.Authority, dns.TypeSOA)
		}
	}
	l.base.desk.send(q, reply, err)
}

func (l *Light) fail(waiters []waiter, err error) {
	for _, w := range waiters {
		l.send(w.Query, nil, err)
	}
}

func (l *Light) wait(ctx context.Context, waiters ...waiter) {
	dropped, start := l.waiting.add(time.Now(), waiters...)
	if start {
		l.workers.Go(func() { l.work(ctx) })
	}
	l.fail(dropped, errTooManyQuestions)
}

// work answers waiting questions until there are none.
func (l *Light) work(ctx context.Context) {
	for {
		batch, dropped := l.waiting.take(time.Now())
		l.fail(dropped, errTooManyQuestions)
		if len(batch) == 0 {
			return
		}
		if ctx.Err() != nil {
			l.fail(batch, ctx.Err())
			continue
		}
		batch = slices.DeleteFunc(batch, func(w waiter) bool { return !w.own && l.answerFromRecent(w.Query) })
		if left := l.answerBatch(ctx, batch); len(left) > 0 {
			l.wait(ctx, left...)
		}
	}
}

// answerBatch makes one request, which must decide the newest question and may decide the others. It returns those that are left.
func (l *Light) answerBatch(ctx context.Context, batch []waiter) (left []waiter) {
	if len(batch) == 0 {
		return nil
	}
	var names []snapshot.Name
	for _, w := range slices.Backward(batch) {
		if !slices.Contains(names, w.Name) {
			names = append(names, w.Name)
		}
	}
	proof, failure := l.prove(ctx, names[0], names[1:]...)
	for _, w := range batch {
		var reply *light.Reply
		err, needed := failure, w.Name == names[0]
		if failure == nil {
			if l.answerFromRecent(w.Query) {
				continue
			}
			reply, err = l.replyFrom(ctx, proof, w.Query)
		}
		if needed || failure == nil && !errors.Is(err, light.ErrIncomplete) {
			l.send(w.Query, reply, err)
		} else {
			left = append(left, w)
		}
	}
	return left
}

// replyFrom is [light.ReplyFrom]. If that leaves open whether the name exists, it tries the proof of a name that was seen below it.
// A DNS server needs that to validate a delegation below an empty non-terminal, and has asked for the delegation by then.
func (l *Light) replyFrom(ctx context.Context, proof *client.Proof, q *dnsserver.Query) (*light.Reply, error) {
	rrtype := l.base.desk.typeToAsk(q)
	reply, err := light.ReplyFrom(proof.Partial, q.Name, rrtype)
	below := l.recent.hints().Below(q.Name)
	if !errors.Is(err, light.ErrUndecided) || below == "" {
		return reply, err
	}
	proof, err = l.prove(ctx, below)
	if err != nil {
		return nil, err
	}
	return light.ReplyFrom(proof.Partial, q.Name, rrtype)
}

// prove returns a fresh proof that decides every question about a name, and perhaps about further ones.
func (l *Light) prove(ctx context.Context, name snapshot.Name, further ...snapshot.Name) (*client.Proof, error) {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	proof, err := proveAnswers(ctx, l.base.client, name, further...)
	switch {
	case err == nil:
		l.recent.add(name, proof, time.Now())
	case isLie(err):
		l.stopFor(err)
	case ctx.Err() != nil:
		select {
		case l.timedOut <- struct{}{}:
		default:
		}
	}
	if l.base.stopped.Load() {
		return nil, errors.New(string(cheated))
	}
	return proof, err
}

func (l *Light) stopFor(lie error) {
	if !l.base.stopped.Swap(true) {
		l.lie <- lie
	}
}

// keepUp asks for the head, without a deadline, in two cases. One is that a request has run out of time: to fetch and check a new
// roster may take longer than any question waits. The other is that no proof has come lately: no server can take a light resolver
// back behind its mark, so the mark must stay near the head.
func (l *Light) keepUp(ctx context.Context) {
	for {
		pause := l.base.freshFor() / 2
		if l.base.fallenBack.Load() {
			pause = l.base.checkEvery()
		}
		select {
		case <-ctx.Done():
			return
		case <-l.timedOut:
			l.base.config.http.CloseIdleConnections() // a firewall may have forgotten them all
		case <-time.After(pause):
			if time.Since(l.recent.lastRenewed()) < pause {
				l.warnIfAgeing()
				continue
			}
		}
		if _, err := l.base.client.Head(ctx); isLie(err) {
			l.stopFor(err)
		}
		l.warnIfAgeing()
	}
}

func (l *Light) warnIfAgeing() {
	if news := l.base.lastNews(); time.Since(news) >= l.base.freshFor() && !l.base.fallenBack.Load() && !l.base.isClosed() {
		l.base.config.Log.Error(string(ageing), "serving_stops_at", news.Add(l.base.config.MaxAge).Format(time.RFC3339))
	}
}

// proveAnswers passes over a server whose proof leaves out the name, or the zone's own.
func proveAnswers(ctx context.Context, c *client.Client, name snapshot.Name, further ...snapshot.Name) (*client.Proof, error) {
	return c.Prove(ctx, name, func(p *snapshot.Partial) error { return light.Check(p, name) }, further...)
}

// ProveApex returns the name of a log's zone and that name's records, for one request.
func ProveApex(ctx context.Context, c *client.Client) (snapshot.Name, []snapshot.Record, error) {
	proof, err := proveAnswers(ctx, c, "\x00")
	if err != nil {
		return "", nil, err
	}
	apex, err := light.Apex(proof.Partial)
	if err != nil {
		return "", nil, err
	}
	records, _ := proof.Lookup(apex)
	return apex, records, nil
}

// IsUndecided reports whether the "halden resolver" at an address gives [UndecidedError] for a name that its zone lacks.
func IsUndecided(ctx context.Context, address, apex string) bool {
	question := new(dns.Msg).SetQuestion("halden_absent."+strings.TrimPrefix(apex, "."), dns.TypeA).SetEdns0(1232, false)
	reply, _, err := (&dns.Client{Timeout: 2 * proofTimeout}).ExchangeContext(ctx, question, address)
	return err == nil && dnsserver.HasExtendedError(reply, UndecidedError)
}
