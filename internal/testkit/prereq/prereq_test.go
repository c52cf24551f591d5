package prereq

import (
	"flag"
	"testing"
)

type verdict struct {
	testing.TB
	said string
}

func (v *verdict) Fatalf(string, ...any) { v.said += "fail" }
func (v *verdict) Skipf(string, ...any)  { v.said += "skip" }

func TestWhatIsMissingFailsOnlyInCI(t *testing.T) {
	for ci, want := range map[string]string{"true": "fail", "": "skip"} {
		t.Setenv("CI", ci)
		v := &verdict{TB: t}
		if Missing(v, "no data"); v.said != want {
			t.Errorf("with CI=%s: %q, want %q", ci, v.said, want)
		}
	}
}

func TestLongTestsRunOnlyIfWanted(t *testing.T) {
	t.Setenv("CI", "")
	chosen := flag.Lookup("test.run").Value
	defer chosen.Set(chosen.String())
	for _, c := range []struct {
		variable, run string
		seeds         int
	}{{"", "", 2}, {"1", "", 90}, {"", "Storm", 90}} {
		t.Setenv("HALDEN_LONG", c.variable)
		chosen.Set(c.run)
		ran := false
		t.Run("", func(t *testing.T) { Long(t); ran = true })
		if ran != (c.seeds == 90) || Seeds(2, 90) != c.seeds {
			t.Errorf("%+v: it ran: %v, with %d seeds", c, ran, Seeds(2, 90))
		}
	}
}
