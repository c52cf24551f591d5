// Package compare holds what a zone's ordinary DNS servers say against the log. Until resolvers take the zone
// from the log, a registry could hijack a name on those servers alone.
//
// Either side may lead by up to [Checker.Lag]. So a served RRset is right if the log has it at any time within that of the
// answer. The later versions come from following the log. The earlier ones cannot be had, since servers prove only the head:
// so a name that was edited around then is asked for again, once the log has been followed for that long.
// A false delegation needs no second question if no edit was of its type, or if the earlier versions are
// known after all: from a monitor, or from the proofs that a Checker keeps when it is used again.
//
// Begin at [Checker.Check].
package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// DefaultLag leaves room for a zone transfer of some million names, on the way to either side.
const DefaultLag = 30 * time.Second

// A Checker is safe for concurrent use.
type Checker struct {
	Maker   *proof.Maker     // with the client
	Servers []netip.AddrPort // if empty, every address of the zone's own servers
	Lag     time.Duration
	// Past, which may be nil, returns a name's records in a recent statement if it knows them. It is a monitor's.
	Past func(name snapshot.Name, number uint64) (_ []snapshot.Record, known bool)
	// MayFetchZone lets it fetch the whole zone, if nothing less shows whether a wildcard applies to a name.
	MayFetchZone bool

	earlier earlierProofs

	// For tests.
	otherPort uint16
	resolve   func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

func (c *Checker) port() uint16 { return cmp.Or(c.otherPort, 53) }

// A Result is what one check has found.
type Result struct {
	Differing []monitor.Event // one for each name, with its proof as the File
	Agreeing  []snapshot.Name // those that some server has answered for, and none wrongly
	// Unanswered are those that no server has answered for. A registry can take a name down that way.
	Unanswered []snapshot.Name
	// Undecided are those to which the log cannot show whether a wildcard applies. No answer is wrong in both cases.
	Undecided []snapshot.Name
	// Uncompared says why some names could not be compared, though the DNS may answer for them.
	Uncompared []error
	Servers    int
	// Problems are the servers that have not answered, and the names that could not be compared.
	Problems []error
}

// atOnce names are asked for. At a round trip of 40 ms, a server then gets 200 queries a second.
const atOnce = 8

// A check is one call of [Checker.Check].
type check struct {
	*Checker
	servers []*server

	mu     sync.Mutex
	proofs map[snapshot.Name]*client.Proof
	open   []*suspect // that wait for the whole zone
	Result
}

// A suspect is a name for which a server has given something else than the log.
type suspect struct {
	name      snapshot.Name
	proof     *client.Proof
	answers   []*answer // those that differ
	undecided bool      // some answer could not be compared
	open      []*answer // those that are right if a wildcard applies, or right if it does not
}

// Check takes up to three times c.Lag longer if anything differs. It fails if the log cannot be read.
func (c *Checker) Check(ctx context.Context, names []snapshot.Name) (*Result, error) {
	apex, err := c.findApex(ctx, names)
	if err != nil {
		return nil, err
	}
	k := &check{Checker: c, proofs: map[snapshot.Name]*client.Proof{}}
	names = slices.DeleteFunc(slices.Clone(names), func(name snapshot.Name) bool {
		if !name.Within(apex) {
			k.Problems = append(k.Problems, &client.OutsideError{Name: name, Zone: apex})
		}
		return !name.Within(apex)
	})
	k.servers, err = c.findServers(ctx, apex)
	if err != nil {
		return nil, err
	}
	suspects, err := k.askAll(ctx, names)
	if err == nil && len(suspects) > 0 {
		err = k.judge(ctx, suspects)
	}
	if err == nil && len(k.open) > 0 {
		err = k.decideByWholeZone(ctx)
	}
	c.earlier.keep(k.proofs, c.Lag)
	k.Result.Servers = len(k.servers)
	for _, s := range k.servers {
		if s.unanswered > 0 {
			k.Problems = append(k.Problems, fmt.Errorf("%s has not answered for %d of the names: %w", s.name, s.unanswered, s.problem))
		}
	}
	return &k.Result, cmp.Or(err, ctx.Err())
}

func (c *Checker) prove(ctx context.Context, name snapshot.Name) (*client.Proof, error) {
	return c.Maker.Client.Prove(ctx, name, func(p *snapshot.Partial) error { return light.Check(p, name) })
}

// findApex takes the first name that can be proved, since every proof shows the apex.
func (c *Checker) findApex(ctx context.Context, names []snapshot.Name) (snapshot.Name, error) {
	var err error
	for _, name := range names {
		var p *client.Proof
		p, err = c.prove(ctx, name)
		if err == nil {
			return light.Apex(p.Partial)
		}
		general := c.beyondName(ctx, err)
		if general != nil {
			return "", general
		}
	}
	return "", err
}

// beyondName returns nil if a failure to prove a name leaves the others to be compared, as when its proof is too large.
func (c *Checker) beyondName(ctx context.Context, failure error) error {
	if failure == nil || isFork(failure) {
		return failure
	}
	_, err := c.Maker.Client.Head(ctx)
	if err == nil || isFork(err) {
		return err
	}
	return failure
}

func isFork(err error) bool {
	_, forked := errors.AsType[*client.ForkError](err)
	return forked
}

// askAll returns the suspects in the order of the names.
func (k *check) askAll(ctx context.Context, names []snapshot.Name) ([]*suspect, error) {
	suspects := make([]*suspect, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i, name := range names {
		group.Go(func() error {
			p, err := k.prove(ctx, name)
			general := k.beyondName(ctx, err)
			if general != nil {
				return fmt.Errorf("looking up %v in the log: %w", name, general)
			}
			s := &suspect{name: name, proof: p}
			answered := false
			if err == nil {
				answered, err = k.ask(ctx, s)
			}
			if len(s.answers) > 0 {
				suspects[i] = s
			}
			k.note(s, answered, err)
			return nil
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(suspects, func(s *suspect) bool { return s == nil }), err
}

// note adds what is known of a name before the suspects are judged.
func (k *check) note(s *suspect, answered bool, problem error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.proofs[s.name] = s.proof
	switch {
	case k.MayFetchZone && answered && len(s.answers) == 0 && errors.Is(problem, light.ErrWildcard):
		k.open = append(k.open, s)
	case problem != nil:
		s.undecided = true
		problem = fmt.Errorf("%v cannot be compared: %w", s.name, problem)
		k.Problems = append(k.Problems, problem)
		if !errors.Is(problem, light.ErrWildcard) {
			k.Uncompared = append(k.Uncompared, problem)
		} else if len(s.answers) == 0 {
			k.Undecided = append(k.Undecided, s.name)
		}
	case len(s.answers) > 0:
	case answered:
		k.Agreeing = append(k.Agreeing, s.name)
	default:
		k.Unanswered = append(k.Unanswered, s.name)
	}
}

// ask fills in the answers that differ.
func (k *check) ask(ctx context.Context, s *suspect) (answered bool, problem error) {
	questions, err := questionsAbout(s.name, s.proof.Partial)
	if err != nil {
		return false, err
	}
	said := make([]replies, len(k.servers))
	var asking sync.WaitGroup
	for i, server := range k.servers {
		asking.Go(func() { said[i] = server.askAll(ctx, questions) })
	}
	asking.Wait()
	for _, r := range said {
		answered = answered || r.whole
		problem = cmp.Or(r.unreadable, problem)
		for _, a := range r.answers {
			a.found, err = a.differences(s.proof.Partial)
			if err != nil && (problem == nil || errors.Is(problem, light.ErrWildcard)) {
				problem = err
			}
			if errors.Is(err, light.ErrWildcard) {
				s.open = append(s.open, a)
			}
			if len(a.found) > 0 && !(a.authoritative && k.hostsChild(ctx, a.server, a.question, s.proof.Partial)) {
				s.answers = append(s.answers, a)
			}
		}
	}
	return answered, problem
}

// questionsAbout returns two for a delegated name: the first brings the referral with its glue. For any other name
// they are for the types that it has, and those with which it could be taken.
func questionsAbout(name snapshot.Name, p *snapshot.Partial) (questions []rrset, _ error) {
	own, err := loggedReply(p, name, dns.TypeA)
	records, _ := p.Lookup(name)
	switch {
	case errors.Is(err, light.ErrWildcard) && len(records) == 0:
		records = nearestWildcard(p, name)
	case errors.Is(err, light.ErrWildcard):
	case err != nil:
		return nil, err
	case isReferral(own):
		return []rrset{{name, dns.TypeA}, {own.End.Name, dns.TypeDS}}, nil
	}
	types := []uint16{dns.TypeA, dns.TypeAAAA, dns.TypeNS, dns.TypeMX, dns.TypeTXT}
	if own == nil || name != own.Apex {
		types = append(types, dns.TypeDS)
	}
	for _, r := range records {
		if !zone.IsSignersOwn(r.Type) && !slices.Contains(types, r.Type) {
			types = append(types, r.Type)
		}
	}
	for _, rrtype := range types {
		questions = append(questions, rrset{name, rrtype})
	}
	return questions, nil
}

// judge reports the suspects whose differences neither side's lead explains.
func (k *check) judge(ctx context.Context, suspects []*suspect) error {
	t := &timeline{client: k.Maker.Client, past: k.Past, tracks: map[snapshot.Name]*track{}, from: time.Now()}
	head := suspects[0].proof.Head
	for _, s := range suspects {
		for _, name := range slices.AppendSeq(s.restsOn(), s.proof.Names()) {
			t.track(name, s.proof)
		}
		if s.proof.Head.Number < head.Number {
			head = s.proof.Head
		}
		for _, a := range s.answers {
			t.from = slices.MinFunc([]time.Time{t.from, a.Time, head.Time()}, time.Time.Compare)
		}
	}
	t.from = t.from.Add(-k.Lag)
	for _, s := range suspects {
		p := k.earlier.before(s.name, t.from)
		if p == nil {
			continue
		}
		for name := range p.Names() {
			t.track(name, p)
		}
		if p.Head.Number < head.Number {
			head = p.Head
		}
	}
	err := t.begin(ctx, head)
	if err != nil {
		return err
	}
	suspects, err = k.dismiss(ctx, t, suspects)
	if err != nil {
		return err
	}
	var again []snapshot.Name
	for _, s := range suspects {
		edited := func(name snapshot.Name) bool { return t.tracks[name] != nil && len(t.tracks[name].edited) > 0 }
		if slices.ContainsFunc(s.restsOn(), edited) && !slices.ContainsFunc(s.answers, t.refutes) {
			again = append(again, s.name)
		} else {
			k.report(ctx, s, t.stalled)
		}
	}
	suspects, err = k.askAll(ctx, again)
	if err == nil {
		suspects, err = k.dismiss(ctx, t, suspects)
	}
	for _, s := range suspects {
		k.report(ctx, s, t.stalled)
	}
	return err
}

// restsOn returns the names whose edits could change the log's answers.
func (s *suspect) restsOn() []snapshot.Name {
	apex, _ := light.Apex(s.proof.Partial)
	var names []snapshot.Name
	withThoseAbove := func(name snapshot.Name) {
		names = append(names, name)
		for ; len(name) > len(apex) && name != name.Parent(); name = name.Parent() {
			names = append(names, name, zone.WildcardAt(name.Parent()))
		}
	}
	withThoseAbove(s.name)
	for _, a := range s.answers {
		for _, d := range a.found {
			if d.direct {
				names = append(names, d.owner)
			} else {
				withThoseAbove(d.owner)
			}
		}
	}
	return names
}

// dismiss follows the log for k.Lag, and returns the suspects with the differences that are left.
func (k *check) dismiss(ctx context.Context, t *timeline, suspects []*suspect) ([]*suspect, error) {
	until := time.Now()
	for _, s := range suspects { // this machine's clock may be behind the log's
		until = slices.MaxFunc([]time.Time{until, s.proof.Head.Time()}, time.Time.Compare)
	}
	err := t.readPast(ctx, until.Add(k.Lag), func() bool {
		for _, s := range suspects {
			for _, a := range s.answers {
				a.found = slices.DeleteFunc(a.found, func(d difference) bool { return t.explains(d, a.Time.Add(-k.Lag)) })
			}
			s.answers = slices.DeleteFunc(s.answers, func(a *answer) bool { return len(a.found) == 0 })
			if len(s.answers) == 0 && !s.undecided {
				k.Agreeing = append(k.Agreeing, s.name)
			}
		}
		suspects = slices.DeleteFunc(suspects, func(s *suspect) bool { return len(s.answers) == 0 })
		return len(suspects) == 0
	})
	if err != nil {
		return nil, err
	}
	return suspects, nil
}

// report saves the answers with the log's word from before them, and from now.
func (k *check) report(ctx context.Context, s *suspect, stalled bool) {
	event := describe(s.name, s.proof.Partial, s.proof.Head.Number, s.answers)
	if stalled {
		event.Text += "\nThe log has stalled, or its servers have, so it may only be late."
	}
	file := proof.File{Names: []snapshot.Name{shownOf(s.name, s.proof.Partial)}}
	for _, a := range s.answers {
		file.Answers = append(file.Answers, a.Answer)
	}
	err := k.Maker.AddRecords(ctx, &file, s.proof.Head, s.proof.Bytes)
	later, noLater := k.prove(ctx, s.name)
	if noLater == nil && later.Head.Number > s.proof.Head.Number {
		err = errors.Join(err, k.Maker.AddRecords(ctx, &file, later.Head, later.Bytes))
	} else if isFork(noLater) {
		err = errors.Join(err, noLater)
	}
	if err != nil {
		k.Problems = append(k.Problems, fmt.Errorf("the proof for %v is not whole: %w", s.name, err))
	}
	event.File = string(file.Bytes())
	k.Differing = append(k.Differing, event)
}

// shownOf returns the name, or the delegation above it if a proof ends there.
func shownOf(name snapshot.Name, p *snapshot.Partial) snapshot.Name {
	for {
		_, shown := p.Lookup(name)
		if shown || name == name.Parent() {
			return name
		}
		name = name.Parent()
	}
}
