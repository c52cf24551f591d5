package dev

import (
	"strings"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
)

func TestAShortageIsToldOnceTooFewAreLeft(t *testing.T) {
	n := Network{Network: &config.Network{Replicas: make([]config.Member, 3), Witnesses: make([]config.Member, 4), Roster: new(cosign.Roster)}}
	n.Roster.Threshold = 3
	var ended []Exit
	for _, step := range []struct{ role, want string }{
		{"witness", ""}, {"authority", ""}, {"witness", "Too few witnesses are left: 2 of the 4"}, {"authority", ""}, {"authority", "Too few replicas are left: 0 of the 3"},
	} {
		ended = append(ended, Exit{Member: config.Member{Role: step.role}})
		if got, _, _ := strings.Cut(n.Shortage(ended), " that were"); got != step.want {
			t.Errorf("after %d exits: %q, want %q", len(ended), got, step.want)
		}
	}
}
