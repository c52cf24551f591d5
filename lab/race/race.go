// Package race has Halden and a Knot secondary follow one Knot that signs a registry's zone. It times both
// through the first load, a stream of updates and a re-signing, and checks that they serve the same records.
package race

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"halden.example/halden/lab/report"
	"halden.example/halden/lab/runner"
)

// Options describe a race.
type Options struct {
	Delegations int           `json:"delegations"`
	NSEC3       bool          `json:"nsec3"` // with opt-out, in place of NSEC
	Rate        float64       `json:"updates_per_s"`
	Duration    time.Duration `json:"-"` // of the updates
	Witnesses   int           `json:"witnesses"`
	Replicas    int           `json:"replicas"`
	Skip        []string      `json:"-"`            // the names of phases to leave out
	BelieveIXFR bool          `json:"believe_ixfr"` // as the secondary does; the default checks each version

	Patience time.Duration                    `json:"-"` // for any one step
	Halden   string                           `json:"-"` // the program; by default it is built
	Profile  bool                             `json:"-"` // have the nodes serve /debug/pprof/
	Out      string                           `json:"-"`
	Say      func(format string, args ...any) `json:"-"`
}

// ErrLost means that Halden stopped, fell behind for good, or served other records than Knot.
var ErrLost = errors.New("the race was lost")

type race struct {
	Options
	*field
	work    string // the folder of all that is deleted afterwards
	sockets string // the same for Knot's control sockets, whose paths must be short
	result  *Result

	primary, secondary, resolver *watch
	statements                   *gaps
}

// Run plays a race. With [ErrLost] it also returns what was measured until then.
func Run(parent context.Context, o Options) (*Result, error) {
	if o.Delegations < 1 || o.Witnesses < 1 || !(o.Rate*o.Duration.Seconds() >= 1) || o.Rate <= 0 {
		return nil, errors.New("a race needs at least one delegation, one witness and one update")
	}
	if o.Replicas < 1 || o.Replicas > 3 {
		return nil, errors.New("a race has 1 to 3 replicas")
	}
	for _, name := range o.Skip {
		if name != "updates" && name != "re-signing" {
			return nil, fmt.Errorf("only updates and re-signing can be left out, not %q", name)
		}
	}
	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	r := &race{Options: o, result: &Result{Options: o, Machine: report.ThisMachine()}}
	out, err := filepath.Abs(o.Out)
	if err == nil {
		err = os.MkdirAll(out, 0o755)
	}
	if err == nil {
		r.work, err = os.MkdirTemp(out, "work")
	}
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(r.work)
	if r.sockets, err = os.MkdirTemp("", "race"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(r.sockets)
	r.field = newField(out, stop)
	defer r.field.stop()
	if r.Halden == "" {
		r.Halden = filepath.Join(r.work, "halden")
		if err := runner.Build(ctx, r.Halden); err != nil {
			return nil, err
		}
	}
	if err = r.play(ctx); ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return r.result, err
}

func (r *race) play(ctx context.Context) error {
	r.Say("Knot signs %d delegations", r.Delegations)
	if err := r.startPrimary(); err != nil {
		return err
	}
	r.primary, r.secondary = watchSerial(ctx, "the primary", r.at.primary), watchSerial(ctx, "the Knot secondary", r.at.secondary)
	r.resolver = watchSerial(ctx, "halden resolver", r.at.resolver)
	if _, err := r.primary.reach(ctx, 1, r.Patience); err != nil {
		return err
	}
	for _, phase := range []struct {
		name string
		play func(context.Context) ([]step, error)
	}{{"first load", r.load}, {"updates", r.stream}, {"re-signing", r.resign}} {
		if slices.Contains(r.Skip, phase.name) {
			continue
		}
		r.Say("%s", phase.name)
		before := r.costs()
		steps, err := phase.play(ctx)
		if err != nil {
			return err
		}
		p := Phase{Name: phase.name}
		if err := r.time(ctx, steps, &p); err != nil {
			return err
		}
		p.LongestGap, p.Costs = report.Of(r.statements.longest()), since(r.costs(), before)
		r.result.Phases = append(r.result.Phases, p)
		r.Say("Knot took %.1f s, and Halden %.1f", float64(p.Knot.P99)/1000, float64(p.Halden.P99)/1000)
		if r.result.Records, err = r.compare(ctx); err != nil {
			return err
		}
	}
	return nil
}

// A step is something that was asked of the primary, and a serial that has it.
type step struct {
	asked  time.Time
	serial uint32
}

func (r *race) load(ctx context.Context) ([]step, error) {
	serial, err := askSerial(ctx, r.at.primary)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	if err := r.startSecondary(); err != nil {
		return nil, err
	}
	url, err := r.startHalden()
	r.statements = watchGaps(ctx, url)
	return []step{{began, serial}}, err
}

// stream sends each update when it is due, whether or not earlier ones have been answered.
func (r *race) stream(ctx context.Context) ([]step, error) {
	steps := make([]step, int(r.Rate*r.Duration.Seconds()))
	failures := make([]error, len(steps))
	var all sync.WaitGroup
	start := time.Now()
	for i := 0; i < len(steps) && ctx.Err() == nil; i++ {
		time.Sleep(time.Until(start.Add(time.Duration(float64(i) / r.Rate * float64(time.Second)))))
		update := anUpdate(i, r.Delegations)
		all.Go(func() { steps[i], failures[i] = r.update(ctx, update) })
	}
	all.Wait()
	for _, err := range failures {
		if err != nil {
			return nil, err
		}
	}
	return steps, nil
}

// resign has every signature replaced, and takes a name down meanwhile. The wait is for both.
func (r *race) resign(ctx context.Context) ([]step, error) {
	began := time.Now()
	before, err := askSerial(ctx, r.at.primary)
	if err == nil {
		err = r.signAnew(ctx)
	}
	if err == nil {
		_, err = r.update(ctx, aTakedown())
	}
	if err == nil {
		_, err = r.primary.reach(ctx, before+2, r.Patience)
	}
	return []step{{began, before + 2}}, err
}

// time waits until both sides have every step, and says how long they took.
func (r *race) time(ctx context.Context, steps []step, p *Phase) error {
	var knot, halden, behind []report.Millis
	versions := map[uint32]bool{}
	for _, s := range steps {
		k, err := r.secondary.reach(ctx, s.serial, r.Patience)
		if err != nil {
			return err
		}
		h, err := r.resolver.reach(ctx, s.serial, r.Patience)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrLost, err)
		}
		knot, halden = append(knot, report.Of(k.Sub(s.asked))), append(halden, report.Of(h.Sub(s.asked)))
		if !versions[s.serial] {
			versions[s.serial], behind = true, append(behind, report.Of(h.Sub(k)))
		}
	}
	p.Versions, p.Knot, p.Halden, p.Behind = len(versions), report.PercentilesOf(knot), report.PercentilesOf(halden), report.PercentilesOf(behind)
	return nil
}
