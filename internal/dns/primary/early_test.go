package primary

import (
	"fmt"
	"strings"
	"testing"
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
