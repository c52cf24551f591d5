package registrar

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
)

func TestAnImpostorIsNotChosen(t *testing.T) {
	lines := testnet.New(2, 2).Roster.Listings()
	genuine, impostor := Applicant{Name: "a", Running: true, Line: lines[0].String()}, Applicant{Name: "a", Running: true, Line: lines[1].String()}
	with := func(a Applicant, edit func(*Applicant)) Applicant {
		edit(&a)
		return a
	}
	newKeys := func(a *Applicant) { a.Kind = NewKeys }
	for _, c := range []struct {
		all  []Applicant
		want string
	}{
		{nil, "has not applied"},
		{[]Applicant{genuine}, "w0"},
		{[]Applicant{impostor, genuine}, "several lines"},
		{[]Applicant{impostor, with(genuine, func(a *Applicant) { a.Vouched = true })}, "w0"},
		{[]Applicant{with(impostor, func(a *Applicant) { a.Endorsed = true }), with(genuine, func(a *Applicant) { a.Vouched = true })}, "w0"},
		{[]Applicant{with(impostor, func(a *Applicant) { a.isDenied = true })}, "vouches for another"},
		{[]Applicant{with(impostor, newKeys)}, "an impostor's"},
		{[]Applicant{with(impostor, newKeys), with(genuine, func(a *Applicant) { a.Kind, a.Endorsed = NewKeys, true })}, "w0"},
		{[]Applicant{impostor, with(genuine, func(a *Applicant) { a.replaces = []string{impostor.Line} })}, "w0"}, // F5020
		{[]Applicant{with(genuine, func(a *Applicant) { a.Running = false })}, "does not run"},
	} {
		l, err := Choose(c.all, "a")
		if got := fmt.Sprint(l.Name, err); !strings.Contains(got, c.want) {
			t.Errorf("want %q, have %q, of %+v", c.want, got, c.all)
		}
	}
}

func TestOnlyTheFitAreAdmittedUnnamed(t *testing.T) {
	names := Fit([]Applicant{
		{Name: "fit", Vouched: true, Running: true},
		{Name: "unvouched", Running: true},
		{Name: "stopped", Vouched: true},
		{Name: "ill", Vouched: true, Running: true, Trouble: "its disk refuses writes"},
		{Name: "dropped", Vouched: true, Running: true, Kind: Former},
	})
	if !slices.Equal(names, []string{"fit"}) {
		t.Error(names)
	}
}
