package dev

import (
	"net"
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
		{"witness", ""}, {"authority", ""}, {"witness", "Too few witnesses are left: 2 of the 4"},
		{"authority", "Too few witnesses are left: 2 of the 4"}, {"authority", "Too few replicas are left: 0 of the 3"},
	} {
		ended = append(ended, Exit{Member: config.Member{Role: step.role}})
		if got, _, _ := strings.Cut(n.Shortage(ended), ", and"); got != step.want {
			t.Errorf("after %d exits: %q, want %q", len(ended), got, step.want)
		}
	}
}

func TestANodeThatWasRestartedByHandCounts(t *testing.T) {
	n := Network{Network: &config.Network{Replicas: make([]config.Member, 2), Witnesses: make([]config.Member, 4), Roster: new(cosign.Roster)}}
	n.Roster.Threshold = 3
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	for _, role := range []string{"witness", "authority"} {
		dead := Exit{Member: config.Member{Role: role}}
		restarted := dead
		restarted.HTTP = port.Addr().String()
		if got := n.Shortage([]Exit{restarted, dead}); got != "" {
			t.Errorf("with one %s back: %s", role, got)
		}
		if n.Shortage([]Exit{dead, dead}) == "" {
			t.Errorf("with no %s back, it says nothing", role)
		}
	}
}
