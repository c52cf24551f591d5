package monitor

import (
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// F3603: it keeps its view, and reports just what a monitor would that had begun with the new list.
func TestAnEditedListTakesNoNewView(t *testing.T) {
	reports := 0
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 1))
		drawList := func() []snapshot.Name {
			names := []snapshot.Name{testnet.Must(snapshot.ParseName(drawName(r))), testnet.Must(snapshot.ParseName(drawName(r)))}
			return slices.Compact(names)
		}
		var got, want []string
		into := func(changes *[]string) func(Event) {
			return func(e Event) {
				if e.Kind == Change {
					e.For = "" // any of several is right
					*changes = append(*changes, e.String())
				}
			}
		}
		m := Monitor{Names: drawList(), Forget: true, Report: into(&got)}
		m.view = newView(testnet.Must(snapshot.Empty().Apply(testlog.Changes("add . SOA a. b. 1 1 1 1 1"))), m.Names)
		for range 80 {
			if r.IntN(3) == 0 {
				view := m.view
				testnet.Must(0, m.SetList(NewList(drawList(), nil)))
				if m.view != view {
					t.Fatal("the view is gone")
				}
				testnet.Must(0, m.start(t.Context()))
			}
			owners := []string{drawName(r)}
			for name := range m.view.Names() {
				owners = append(owners, name.String())
			}
			next := testnet.Must(m.view.Apply(testlog.Changes(drawEdit(r, plainZoneOf(m.view.Snapshot), owners))))
			if next.Check() != nil {
				continue
			}
			fresh := Monitor{Names: m.Names, Report: into(&want), view: newView(m.view.Snapshot, m.Names)}
			for _, one := range []*Monitor{&m, &fresh} {
				one.advance(t.Context(), &client.Entry{Certificate: new(cosign.Certificate)}, next)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("seed %d, watching %v: it reports %q in place of %q", seed, m.Names, got, want)
			}
			reports, got, want = reports+len(got), nil, nil
		}
	}
	if reports < 500 {
		t.Errorf("only %d reports", reports)
	}
}
