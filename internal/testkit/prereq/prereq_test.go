package prereq

import "testing"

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
