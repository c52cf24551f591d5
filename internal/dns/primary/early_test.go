package primary

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/snapshot"
)

func TestALongIXFRIsCheckedBesideItsTransferByOneAXFR(t *testing.T) {
	var names []string
	for i := range longSteps {
		names = append(names, fmt.Sprint("n", i))
		if i%1000 == 0 {
			names = append(names, "|")
		}
	}
	many := strings.Join(names, " ")
	for name, c := range map[string]struct {
		ixfr, axfr, want string
		leads            bool
		wholes           int64
	}{
		"true steps":     {"2 1 2 " + many + " 2", "2 a " + many + " 2", "2 a " + many, true, 1},
		"false steps":    {"2 1 2 " + many + " 2", "2 b 2", "2 b", true, 2},
		"short steps":    {"2 1 2 b 2", "", "2 a b", true, 0},
		"a whole zone":   {"2 " + many + " 2", "", "2 " + many, true, 0},
		"at a standby's": {"2 1 2 " + many + " 2", "", "2 a " + many, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			address, wholes := serve(t, key, c.axfr, c.ixfr)
			a := newAuthority("1 a")
			f := a.followerAsGiven(Config{Address: address}, nil)
			f.copy, f.Leads = a.head(), leads(c.leads)
			version, err := f.fetchChecked(t.Context(), false)
			if err != nil || version.Root() != zoneOf(strings.ReplaceAll(c.want, "|", "")).Root() {
				t.Fatalf("it is another version, or none: %v", err)
			}
			if wholes.Load() != c.wholes || c.wholes > 0 && f.needsCheck(version) {
				t.Errorf("it took %d AXFRs, or is still unchecked", wholes.Load())
			}
		})
	}
}

// A narrow server has room for one transfer, and all its IXFRs are long.
type narrow struct {
	*livePrimary
	busy *atomic.Bool
}

func (n narrow) transfer(ctx context.Context, base *snapshot.Snapshot, until *uint32) (*snapshot.Snapshot, bool, error) {
	n.busy.Store(true)
	defer n.busy.Store(false)
	ctx.Value(longStepsKey{}).(func())()
	sleep(ctx, time.Second)
	return n.livePrimary.transfer(ctx, base, until)
}

func (n narrow) sum(ctx context.Context) (uint32, sum, error) {
	if n.busy.Load() {
		return 0, sum{}, errors.New("quota reached")
	}
	return n.livePrimary.sum(ctx)
}

// F5320
func TestAnAXFRThatIsRefusedBesideTheIXFRIsAskedForAfterIt(t *testing.T) {
	live(t, "1 a", func(t *testing.T, p *livePrimary) {
		f := p.followerAsGiven(Config{}, narrow{p, new(atomic.Bool)})
		f.copy = p.head()
		p.load("2 b")
		version, err := f.fetchChecked(t.Context(), true)
		if err != nil || version.Root() != zoneOf("2 b").Root() || f.needsCheck(version) {
			t.Errorf("it is another version, or unchecked, or none: %v", err)
		}
	})
}
