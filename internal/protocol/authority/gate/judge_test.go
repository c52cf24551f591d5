package gate_test

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/testkit/testzone"
)

func TestAJudgeRemembersTheLastHoursRemovals(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	var judge gate.Judge
	for _, step := range []struct {
		delegations int
		after       time.Duration
		policy      gate.Policy
		refusal     string
	}{
		{200, 0, gate.Policy{}, ""},
		{100, time.Second, gate.Policy{}, "removes 100 of the 200"},
		{185, time.Second, gate.Policy{}, ""},
		{170, time.Second, gate.Policy{}, "average of the last hour"},
		{170, 5 * time.Hour, gate.Policy{}, ""},
		{50, time.Second, gate.Policy{Off: true}, ""},
		{48, time.Second, gate.Policy{}, ""},
	} {
		now = now.Add(step.after)
		version := testzone.New(step.delegations)
		var err error
		judge, err = judge.Next(step.policy, version, now)
		isTaken := judge.Zone().Root() == version.Root()
		if isTaken != (step.refusal == "") || err != nil && !strings.Contains(err.Error(), step.refusal) {
			t.Errorf("%d delegations: want %q, have %v", step.delegations, step.refusal, err)
		}
	}
}
