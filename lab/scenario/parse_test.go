package scenario

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

const sharedData = "../../../shared/data"

// with returns a scenario of 100 witnesses for 100 s that has some more fields.
func with(fields string) []byte {
	return []byte(`{"witnesses": 100, "duration_s": 100, ` + fields + `}`)
}

func mustParse(t *testing.T, fields string) *Scenario {
	t.Helper()
	s, err := Parse(with(fields))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestErrorsNameTheField(t *testing.T) {
	fault := func(fields string) string {
		return `"faults": [{"do": "kill", "who": {"pick": "leader"}}, {` + fields + `}]`
	}
	const five = `"who": {"pick": "random", "count": 5}, `
	for fields, want := range map[string]string{
		`"witnessess": 1`:                          "witnessess: unknown field",
		`"Seed": 1`:                                "Seed: unknown field",
		`"threshold": 50`:                          "threshold: want 51 to 100",
		`"threshold": 70.5`:                        "threshold: want a whole number",
		`"interval_ms": 0`:                         "interval_ms:",
		`"network": {"loss": 1}`:                   "network.loss: unknown field",
		`"network": {"loss_percent": 101}`:         "network.loss_percent:",
		`"network": {"continents": {"Europe": 1}}`: "network.continents:",
		`"network": {"nat_percent": 101}`:          "network.nat_percent:",
		`"changes": {"rates": [{"at_s": 2}, {}]}`:  "changes.rates[1].at_s: want 2",
		`"network": []`:                            "network: want an object",
		`"changes": {"bursts": [{"at_s": 1}]}`:     "changes.bursts[0].delegations:",
		`"readers": {"followers": "many"}`:         "readers.followers: want a whole number",
		"\n\n}":                                    "line 3:",

		fault(five + `"do": "explode"`):                                  "faults[1].do:",
		fault(five + `"do": "slow_disk"`):                                "faults[1].delay_ms: missing",
		fault(five + `"do": "kill", "age_s": 3`):                         "faults[1].age_s: an option of rollback",
		fault(five + `"do": "kill", "until_s": 3`):                       "faults[1].until_s:",
		fault(five + `"do": "kill", "every_s": 0`):                       "faults[1].every_s:",
		fault(five + `"do": "lie", "how": "fork"`):                       "faults[1].how:",
		fault(`"do": "kill", "who": {"pick": "random"}`):                 "faults[1].who.count: missing",
		fault(`"do": "kill", "who": {"pick": "continent"}`):              "faults[1].who.name:",
		fault(`"do": "kill", "who": {"pick": "authorities", "size": 1}`): "faults[1].who.size: unknown field",
	} {
		if _, err := Parse(with(fields)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%s: got %v, want %s…", fields, err, want)
		}
	}
}

func TestOwnScenariosAreThePublicOnes(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(sharedData, "../scenarios/*.json"))
	if len(paths) == 0 {
		prereq.Missing(t, "the public scenarios are not in ../shared")
	}
	var names []string
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	harder, _ := fs.Glob(os.DirFS("../scenarios"), "harder/*.json")
	for _, name := range append(names, harder...) {
		public, err1 := Load(filepath.Join(sharedData, "../scenarios", name))
		own, err2 := Load(filepath.Join("../scenarios", name))
		if err1 != nil || err2 != nil {
			t.Fatal(err1, err2)
		}
		if own.dir = public.dir; !reflect.DeepEqual(own, public) {
			t.Errorf("%s differs from the public one", own.Name)
		}
	}
}

func FuzzParse(f *testing.F) {
	paths, _ := filepath.Glob("../scenarios/*.json")
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		if _, err := Parse(data); err != nil {
			f.Fatal(path, err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err != nil {
			return
		}
		written, _ := json.Marshal(s)
		if _, err := Parse(written); err != nil {
			t.Fatalf("%s: %v", written, err)
		}
		if w, err := NewWorld(s, ""); err == nil && len(w.SiteOf) != s.Nodes() {
			t.Fatalf("%d of %d nodes were placed", len(w.SiteOf), s.Nodes())
		}
	})
}

func FuzzParseMatrix(f *testing.F) {
	f.Add([]byte("site,a,b\na,0,1.5\nb,2,0\n"), []byte("site,country,continent\na,X,EU\n"))
	f.Fuzz(func(t *testing.T, table, sites []byte) {
		rows, err1 := csv.NewReader(bytes.NewReader(table)).ReadAll()
		places, err2 := csv.NewReader(bytes.NewReader(sites)).ReadAll()
		if err1 != nil || err2 != nil {
			return
		}
		if m, err := parseMatrix(rows, places); err == nil && len(m.rtt[0]) != len(m.sites) {
			t.Fatal("the matrix is not square")
		}
	})
}
