// Package client reads a Halden log from servers that it does not trust.
//
// Give it one roster and any mix of replicas, witnesses and caches:
//
//	c, err := client.New(client.Config{Roster: roster, Servers: urls})
//	answer, err := c.Lookup(ctx, name)
//
// All that it returns has been verified. A server that lies, lags or hangs is
// passed over for the next, so one good server in the list is enough.
//
// The client keeps a mark: the highest certificate that it has accepted. It
// accepts nothing that is not proved to be of the same log as the mark, and no
// head below it. It follows handovers from the roster that it was given, and once
// it has seen one, the old roster can certify nothing later. With a [Store], both
// outlast the process, and hold for all the clients that share it.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

// DefaultMaxAge is the default of [Config.MaxAge].
const DefaultMaxAge = time.Minute

// A Config needs a roster and a server. The rest is optional.
type Config struct {
	Roster  *cosign.Roster
	Servers []string // base URLs, the preferred first; a user and password in one are sent, and never shown
	// Store, if not nil, remembers how far the log has come, so that no server can turn a later run back. It is off
	// because it needs a place to write, and costs two small reads for each head. Set it in any program that runs more
	// than once. The gain was not measured, and no journal entry is about the choice; the cost is from
	// journal/bugs/F42-a-second-process-turns-the-mark-back.md.
	Store Store

	// Policy, if not nil, is asked of the signers on top of the roster's threshold. The
	// client then waits for full certificates, which come about a second later and only
	// from replicas and their caches. While none meets the policy it stays where it
	// is, and its errors are [cosign.ErrPolicy] and say what is missing.
	//
	// With it, not even the authority and a threshold together get a statement past the witnesses that it names; there is
	// no figure for that. It is off because the client stops while those are away, and waits 1,225 ms in place of 243
	// (simulated, with 2,000 witnesses). Set it if you trust some witnesses more than the threshold. See
	// journal/a-policy-has-one-gate.md and journal/full-certificates.md.
	Policy *cosign.Policy

	// MaxAge is the age beyond which a head is stale.
	MaxAge time.Duration
	// Parallel is the number of servers that are asked at once, by default one.
	// More cost requests, and save the time that it takes to notice a failure.
	//
	// Raise it if time matters more than requests. The gain was not measured. See journal/one-format-for-every-reader.md.
	Parallel int
	// Hedge is how long an answer may be overdue before one more server is asked,
	// by default 250 ms.
	Hedge time.Duration

	// Pager, if not nil, keeps the snapshots that [Client.Snapshot] returns. Otherwise they are in memory.
	Pager *snapshot.Pager

	HTTP *http.Client     // makes the requests; its CheckRedirect is not used
	Log  *slog.Logger     // hears of servers that fail
	Now  func() time.Time // the clock by which age is judged
}

// A Client is safe for concurrent use. A call returns no head below one that was returned before it began.
type Client struct {
	config     Config
	servers    []string                 // as they are shown
	logins     map[string]*url.Userinfo // for each of those, what has been taken out of it, or nil
	preferred  atomic.Int64             // the server that last answered first
	unmet      atomic.Pointer[error]    // what the policy is waiting for, or nil
	complaints sync.Map                 // the keys of the warnings that were lately logged
	large      sync.Map                 // a channel for each server's URL: see [server.takeTurnsIfLarge]
	overtaken  sync.Map                 // for each claim's channel, the stamp of its head: see [Client.claimTurn]
	hedging    chan struct{}            // a value for each call of [Client.Prove] that may ask all servers: see maxHedges

	noLaterHead, noFullerCertificate excuses

	unjoined    atomic.Pointer[cosign.Certificate] // see [Client.settleUnjoined]
	apex        atomic.Pointer[snapshot.Name]      // the name of the log's zone, once it is proved
	withoutZone atomic.Pointer[snapshot.Hash]      // the last snapshot that was found to have no SOA record

	// writing is held by the one goroutine that has, or waits for, the store's lock. It is
	// taken before mu, so a process that is paused with that lock keeps no call past its deadline.
	writing sync.Mutex

	mu    sync.Mutex
	terms []term              // the pinned roster, then one for each handover
	mark  *cosign.Certificate // nil at first
	// handover is the highest number of a certified handover that it has seen, with or without its roster.
	handover uint64
	// Many answers share a few recent certificates, so these are remembered, each
	// in the slot of its number: those opened, and the roots of the mark's log.
	opened [16]opened
	roots  [16]cosign.Checkpoint
}

// New returns a client, having read the store. It makes no request.
func New(config Config) (*Client, error) {
	if config.Roster == nil || len(config.Servers) == 0 {
		return nil, errors.New("a client needs a roster and at least one server")
	}
	config.MaxAge = cmp.Or(config.MaxAge, DefaultMaxAge)
	config.Parallel = max(config.Parallel, 1)
	config.Hedge = cmp.Or(config.Hedge, 250*time.Millisecond)
	config.HTTP = withoutRedirects(*cmp.Or(config.HTTP, defaultHTTP))
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	c := &Client{config: config, logins: map[string]*url.Userinfo{}, terms: []term{{roster: config.Roster}}}
	c.hedging = make(chan struct{}, 1+maxHedges/len(config.Servers))
	for _, server := range config.Servers {
		if err := c.addServer(server); err != nil {
			return nil, err
		}
	}
	if err := c.restore(); err != nil {
		return nil, err
	}
	if err := c.checkPolicyFits(); err != nil {
		return nil, err
	}
	return c, nil
}

// An Entry is a statement that has been verified.
type Entry struct {
	cosign.Leaf        // the statement, and the checkpoint of the log that ends with it
	Bytes       []byte // of the statement
	// Certificate is the statement's own, or that of a later one which includes it, as
	// while a follower is catching up. Under a policy it meets the policy.
	Certificate *cosign.Certificate
	Payload     []byte // only from a [Follower]
	Server      string // where it came from

	// AsOf is a time at which the log is known to have held nothing after this
	// statement, or zero. Freshness is judged by this alone. It is the time of a certificate
	// of this statement or, for a handover or from a [Follower], of an earlier one, and never that of a later one.
	AsOf time.Time

	before cosign.Frontier
}

// Time returns a time by which the statement had been made.
func (e *Entry) Time() time.Time { return time.UnixMilli(e.Certificate.Time) }

// Changes returns the encoded changes of an entry that came from a [Follower].
func (e *Entry) Changes() []byte { return e.Statement.ChangesIn(e.Payload) }

// Apply returns the snapshot that the entry's changes make of the one before,
// if that is the snapshot which its statement names.
func (e *Entry) Apply(before *snapshot.Snapshot) (*snapshot.Snapshot, error) {
	after, err := before.Apply(e.Changes())
	if err != nil {
		return nil, fmt.Errorf("statement %d: %w", e.Number, err)
	}
	if after.Root() != e.Statement.Snapshot {
		return nil, fmt.Errorf("statement %d: its changes do not make the snapshot that it names", e.Number)
	}
	return after, nil
}

var (
	// ErrStale reports a head that is too old: the log has stopped, no server is
	// up to date, or this machine's clock is wrong.
	ErrStale = errors.New("stale head")
	// ErrBehind reports a head below the mark.
	ErrBehind = errors.New("behind what this client has seen")
)

// Head returns the newest statement of the first server that is up to date, or
// else the newest that any has. It jumps there from the mark with a consistency proof.
func (c *Client) Head(ctx context.Context) (*Entry, error) {
	floor, err := c.floor()
	if err != nil {
		return nil, err
	}
	return race(ctx, c, c.forHead(), func(s server) (*Entry, error) {
		head, _, err := s.head("/head")
		if err != nil {
			return nil, err
		}
		return head, s.acceptNewest(head, floor)
	})
}

// Lookup returns the records of exactly this name in the snapshot of a fresh head.
// For a name that is not in the log's zone, it returns an [*OutsideError]. If no server shows the zone's
// SOA record, an absent name takes the whole snapshot, and fails if that has over 16 MiB.
func (c *Client) Lookup(ctx context.Context, name snapshot.Name) (*Answer, error) {
	answer, err := c.lookup(ctx, name)
	if err == nil && len(answer.Records) == 0 {
		err = c.checkInZone(ctx, name, answer.Head)
	}
	if err != nil {
		return nil, err
	}
	return answer, nil
}

// lookup returns what the snapshot holds, wherever the name lies.
func (c *Client) lookup(ctx context.Context, name snapshot.Name) (*Answer, error) {
	if !name.Valid() {
		return nil, errNotCanonical
	}
	floor, err := c.floor()
	if err != nil {
		return nil, err
	}
	path := "/lookup/" + inPath(name)
	return race(ctx, c, c.forHead(), func(s server) (*Answer, error) {
		head, proof, err := s.head(path)
		if err != nil {
			return nil, err
		}
		records, err := snapshot.CheckLookup(head.Statement.Snapshot, name, proof)
		if err != nil {
			return nil, err
		}
		return &Answer{name, records, proof, head}, s.acceptNewest(head, floor)
	})
}

// A floor is the lowest head that one call may return: the mark as the call began, or what it has accepted
// since. What other calls accept meanwhile does not count, for they could keep it behind a cache's head for ever.
type floor struct{ number uint64 } // guarded by the client's mutex

// floor begins at the mark, here or in the store.
func (c *Client) floor() (*floor, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.refresh(); err != nil || c.mark == nil {
		return new(floor), err
	}
	return &floor{c.mark.Number}, nil
}

// acceptHead moves the mark to a head that is fresh, and not below the call's floor.
func (s server) acceptHead(head *Entry, f *floor) error {
	if err := s.checkAge(head.Number, head.Time(), s.config.Now()); err != nil {
		return err
	}
	s.mu.Lock()
	reached := f.number
	s.mu.Unlock()
	if head.Number < reached {
		if known, ok := s.remembered(head.Number); ok && known != head.Checkpoint && head.Certificate.Roster() == s.Roster() {
			return s.forked(head.Number, s.Mark(), head.Certificate)
		}
		return behind(head.Number, reached)
	}
	if err := s.accept(head); err != nil {
		return err
	}
	// Another server may have taken the call further meanwhile, and a policy may have changed the certificate.
	s.mu.Lock()
	f.number = max(f.number, head.Number)
	reached, mark := f.number, s.mark.Number
	s.mu.Unlock()
	if head.Number < reached {
		return behind(head.Number, reached)
	}
	if head.AsOf.IsZero() && head.Number < mark {
		return behind(head.Number, mark)
	}
	return s.CheckFresh(head)
}

func behind(at, seen uint64) error {
	return fmt.Errorf("%w: it is at %d, after %d", ErrBehind, at, seen)
}

// acceptNewest is acceptHead for a race in which other servers may have a later head.
func (s server) acceptNewest(head *Entry, f *floor) error {
	if err := s.acceptHead(head, f); err != nil {
		return err
	}
	return s.checkLag(head.Number, head.AsOf)
}

// lagging is the age from which a statement suggests that there are later ones.
// It allows for the authority's clock and for this one, each 5 s off.
const lagging = 2 * cosign.Freshness

// checkLag returns a [laggingResult] for a head that other servers may have passed.
func (c *Client) checkLag(number uint64, stamped time.Time) error {
	if c.config.Now().Sub(stamped) > lagging {
		return laggingResult(number)
	}
	return nil
}

// CheckFresh returns [ErrStale] unless e is known to have been the newest statement
// within [Config.MaxAge].
func (c *Client) CheckFresh(e *Entry) error { return c.checkFreshAt(e, c.config.Now()) }

func (c *Client) checkFreshAt(e *Entry, now time.Time) error {
	if e.AsOf.IsZero() {
		return fmt.Errorf("%w: nothing shows that statement %d is still the newest", ErrStale, e.Number)
	}
	return c.checkAge(e.Number, e.AsOf, now)
}

func (c *Client) checkAge(number uint64, stamped, now time.Time) error {
	switch age := now.Sub(stamped); {
	case age > c.config.MaxAge && c.Roster().IsClosed(now):
		return fmt.Errorf("%w: the registry closed its log at %s", ErrStale, c.Roster().ClosesAt().Format(time.RFC3339))
	case age > c.config.MaxAge:
		return fmt.Errorf("%w: statement %d is %v old, and the limit is %v", ErrStale, number, age.Round(time.Millisecond), c.config.MaxAge)
	case age < -max(c.config.MaxAge, 2*cosign.Freshness):
		return fmt.Errorf("%w: statement %d is %v in the future, so check this machine's clock", ErrStale, number, -age.Round(time.Second))
	}
	return nil
}
