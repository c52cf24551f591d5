package resolver

import (
	"context"
	"errors"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/snapshot"
)

// These bound a light resolver's memory, whatever its DNS server asks and its servers send.
const (
	maxProving   = 32  // questions for which a request is out. Their largest answers must leave the collector half of the heap
	maxQuestions = 256 // those, and the ones that wait their turn
	// proofTimeout allows for a dead server or two, and then a full certificate.
	proofTimeout = 4 * time.Second
)

var errTooManyQuestions = errors.New("too many questions are waiting for proofs")

// A Light answers a DNS server's questions as the zone's authoritative server, each from a proof.
type Light struct {
	base   *Resolver // never run; its current version has only the apex, and is what the last probe found
	recent recentProofs

	questions, proving chan struct{} // a value for each that is counted
	lie                chan error    // takes the first
	timedOut           chan struct{} // holds a value once a question has, until [Light.persevere] takes it
}

// OpenLight is like [Open]. A data folder may serve the two in turn.
func OpenLight(config Config) (*Light, error) {
	config.http = lightHTTP()
	base, err := open(config, func(r *Resolver) error { return r.mirror.clear() })
	if err != nil {
		return nil, err
	}
	return &Light{
		base:      base,
		questions: make(chan struct{}, maxQuestions), proving: make(chan struct{}, maxProving),
		lie: make(chan error, 1), timedOut: make(chan struct{}, 1),
	}, nil
}

// Addr returns the address at which questions are answered.
func (l *Light) Addr() string { return l.base.Addr() }

// Run is like [Resolver.Run]. While nobody asks it anything, it asks nothing.
func (l *Light) Run(ctx context.Context) error {
	defer l.base.folder.Close()
	defer l.base.mirror.close()
	defer l.base.overflow.close()
	l.base.config.Log.Info("listening for questions", "address", l.Addr())
	serving, stopServing := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		defer stopServing()
		return l.base.port.Serve(serving, l.desk(serving), nil)
	})
	group.Go(func() error { l.persevere(serving); return nil })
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

// desk returns one that answers from proofs, until ctx ends.
func (l *Light) desk(ctx context.Context) desk {
	return l.base.newDesk(func(name snapshot.Name, rrtype uint16, dnssec bool) (*dns.Msg, error) {
		proof, err := l.prove(ctx, name)
		if err != nil {
			return nil, err
		}
		return light.Answer(proof.Partial, name, rrtype, dnssec)
	})
}

// prove returns a fresh proof that decides every question about a name.
func (l *Light) prove(ctx context.Context, name snapshot.Name) (proof *client.Proof, err error) {
	if proof = l.recent.find(name, time.Now()); proof == nil || l.base.client.CheckFresh(proof.Head) != nil {
		proof, err = l.fetch(ctx, name)
	}
	if l.base.stopped.Load() {
		return nil, errors.New(string(cheated))
	}
	return proof, err
}

func (l *Light) fetch(ctx context.Context, name snapshot.Name) (*client.Proof, error) {
	select {
	case l.questions <- struct{}{}:
		defer func() { <-l.questions }()
	default:
		return nil, errTooManyQuestions
	}
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	select {
	case l.proving <- struct{}{}:
		defer func() { <-l.proving }()
	case <-ctx.Done():
		return nil, errTooManyQuestions
	}
	proof, err := proveAnswers(ctx, l.base.client, name)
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
	return proof, err
}

func (l *Light) stopFor(lie error) {
	if !l.base.stopped.Swap(true) {
		l.lie <- lie
	}
}

// persevere asks for the head, without a deadline, whenever a question has run out of time. To fetch
// and check a new roster may take longer than any question waits.
func (l *Light) persevere(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.timedOut:
		}
		l.base.config.http.CloseIdleConnections() // a firewall may have forgotten them all
		if _, err := l.base.client.Head(ctx); isLie(err) {
			l.stopFor(err)
		}
	}
}

// proveAnswers passes over a server whose proof leaves out a name, or the zone's own.
func proveAnswers(ctx context.Context, c *client.Client, name snapshot.Name) (*client.Proof, error) {
	return c.Prove(ctx, name, func(p *snapshot.Partial) error { return light.Check(p, name) })
}

// ProveApex returns the name of a log's zone, for one request.
func ProveApex(ctx context.Context, c *client.Client) (snapshot.Name, error) {
	proof, err := proveAnswers(ctx, c, "\x00")
	if err != nil {
		return "", err
	}
	return light.Apex(proof.Partial)
}
