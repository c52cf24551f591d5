package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"halden.example/review/format"
)

// The promises, and those that the specification and the guides make beside them.
const (
	Threshold     = "1 threshold"
	OneStatement  = "2 one statement a number"
	Durable       = "3 durable"
	InOrder       = "4 in order"
	OnTime        = "5 on time"
	NothingHidden = "6 nothing hidden"
	LastHop       = "7 to the last hop"
	Consent       = "8 consent"
	Confirmed     = "confirmed only once published"
	Progress      = "later changes go on"
	Current       = "a current answer, or 503"
	Full          = "full certificates"
	Policies      = "policies"
	Zones         = "the primary's zone"
	TLS           = "TLS"
	Caching       = "caching"
	Coverage      = "coverage" // the run's own: see [Result.Need]
)

// A Violation is one broken promise.
type Violation struct{ Promise, Detail string }

// A Result says what was broken, and how much was looked at.
type Result struct {
	Violations []Violation
	Counts     map[string]int
	Waits      []int64 // of the covered ticks, in order of length
}

// Print writes the result for people.
func (r *Result) Print(w io.Writer) {
	for _, what := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(w, "%9d %s\n", r.Counts[what], what)
	}
	if n := len(r.Waits); n > 0 {
		fmt.Fprintf(w, "waits of covered ticks: p50 %s, p99 %s, max %s\n", wait(r.Waits[(n-1)/2]), wait(r.Waits[(99*n+99)/100-1]), wait(r.Waits[n-1]))
	}
	const shown = 8 // of promise 5, which one stall breaks at every tick
	times := map[string]int{}
	for _, v := range r.Violations {
		if times[v.Promise]++; times[v.Promise] <= shown || v.Promise != OnTime {
			fmt.Fprintf(w, "VIOLATION of promise %s: %s\n", v.Promise, v.Detail)
		}
	}
	fmt.Fprintln(w, len(r.Violations), "violations", times)
}

// Need notes a violation unless a check was made whose name begins so, or as many as follow a colon. Hyphens
// stand for spaces. A run that was meant to have two handovers, say, must not pass with one: "handovers:2".
func (r *Result) Need(need string) {
	name, times, _ := strings.Cut(need, ":")
	least, _ := strconv.Atoi(times)
	for what, count := range r.Counts {
		if strings.HasPrefix(strings.NewReplacer(" ", "-", ":", "").Replace(what), name) && count >= least {
			return
		}
	}
	r.Violations = append(r.Violations, Violation{Coverage, "the record lacks " + need})
}

type checker struct {
	*Story
	Result
	faultsOf  map[string][]Fault
	documents map[string][]byte

	log          []*published // by number; the first stands for the empty log
	certificates map[string]*format.Certificate
	positions    map[string]int // of the witnesses, by name
	places       map[[16]byte]place
	releases     map[uint64][]Release
	signedZone   bool  // the zone is a hidden primary's
	lastFollowed int64 // when the recorder last asked for a statement
}

// Check holds a story against every promise. An error means that it could not.
func Check(s *Story) (*Result, error) {
	c := &checker{
		Story: s, Result: Result{Counts: map[string]int{}}, faultsOf: map[string][]Fault{}, documents: map[string][]byte{},
		certificates: map[string]*format.Certificate{}, places: map[[16]byte]place{}, releases: map[uint64][]Release{},
	}
	for _, f := range s.Faults {
		for _, node := range f.Victims {
			c.faultsOf[node] = append(c.faultsOf[node], f)
		}
	}
	for _, d := range s.Documents {
		c.documents[d.ID] = d.Data
	}
	for _, r := range s.Releases {
		c.releases[r.Number] = append(c.releases[r.Number], r)
	}
	if err := c.replay(); err != nil {
		return nil, err
	}
	c.positions = map[string]int{}
	for w, name := range c.Run.Witnesses {
		c.positions[name] = w
	}
	c.checkReads()
	c.checkExchanges()
	c.checkFulls()
	c.checkServing()
	c.checkCurrent()
	c.checkRedirections()
	c.checkDerived()
	c.checkHeaders()
	c.checkTLS()
	c.checkClients()
	c.checkPrimary()
	c.checkLastHop()
	c.checkReleases()
	c.checkChanges()
	c.checkTicks()
	c.checkEvidence()
	return &c.Result, nil
}

// require counts one check of a kind, and notes a violation unless it is ok.
func (c *checker) require(kind string, ok bool, promise, detail string, args ...any) bool {
	if c.Counts[kind]++; !ok {
		c.violate(promise, detail, args...)
	}
	return ok
}

// most keeps the highest of some figures.
func (c *checker) most(kind string, n int) { c.Counts[kind] = max(c.Counts[kind], n) }

func (c *checker) violate(promise, detail string, args ...any) {
	c.Violations = append(c.Violations, Violation{promise, fmt.Sprintf(detail, args...)})
}

func clock(ms int64) string { return time.UnixMilli(ms).UTC().Format("15:04:05.000") }

func wait(ms int64) string {
	if ms == never {
		return "never"
	}
	return fmt.Sprint(ms, " ms")
}
