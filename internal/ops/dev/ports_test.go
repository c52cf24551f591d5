package dev

import (
	"slices"
	"testing"

	"halden.example/halden/internal/ops/config"
)

func newPlan(witnesses int) *config.Plan {
	return &config.Plan{Replicas: make([]config.Site, replicas), Witnesses: make([]config.Site, witnesses)}
}

// placed returns a plan's addresses, at the moment at which its nodes are about to bind them.
func placed(t *testing.T, pp *portPicker, plan *config.Plan) (addresses []string) {
	t.Helper()
	t.Cleanup(pp.unclaim)
	defer pp.release()
	if err := pp.place(plan, ""); err != nil {
		t.Fatal(err)
	}
	for _, site := range slices.Concat(plan.Replicas, plan.Witnesses) {
		addresses = append(addresses, site.Listen, site.HTTP)
	}
	return addresses
}

func TestNoNetworkIsGivenThePortsOfOneThatIsStarting(t *testing.T) {
	starting := placed(t, new(portPicker), newPlan(200))
	for range 500 {
		var other portPicker
		for _, address := range placed(t, &other, newPlan(1)) {
			if slices.Contains(starting, address) {
				t.Fatalf("both have %s", address)
			}
		}
		other.unclaim()
	}
}

func TestOnlyReplicasKeepPortsInAnotherNetworksBlock(t *testing.T) {
	plan := newPlan(1)
	placed(t, new(portPicker), plan)
	replica, witness := plan.Replicas[1], plan.Witnesses[0]
	placed(t, new(portPicker), plan)
	if plan.Replicas[1].Listen != replica.Listen || plan.Witnesses[0].Listen == witness.Listen {
		t.Errorf("a replica went from %v to %v, and a witness from %v to %v", replica, plan.Replicas[1], witness, plan.Witnesses[0])
	}
}
