package deploy

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/client"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/prereq"
)

// follow reads so many statements from the first on, however slowly they come.
func (n *network) follow(url string, statements int) {
	n.t.Helper()
	follower := must(client.New(client.Config{Roster: must(config.ReadRoster(n.roster())), Servers: []string{url}})).FollowFrom(1)
	for range statements {
		ctx, cancel := context.WithTimeout(n.t.Context(), waitLimit)
		_, err := follower.Next(ctx)
		if cancel(); err != nil {
			n.t.Fatal(err)
		}
	}
}

// A ledger keeps 600 statements whatever its limits, so this takes a quick log.
func TestAWitnessThatKeepsLittle(t *testing.T) {
	prereq.Long(t)
	need(t)
	n := startNetwork(t, "--interval", "10ms")
	witness := n.nodes[len(n.nodes)-1]
	file := witness.Argv[len(witness.Argv)-1]
	syscall.Kill(witness.Pid, syscall.SIGKILL)
	awaitText(t, "has ended", n.log)
	write(t, file, fmt.Sprintf("%s\n[keep]\ngb = 0.0001\narchive = %q\n", must(os.ReadFile(file)), n.urls("authority")[0]))
	t.Setenv(config.PruneRecentVariable, "1")
	pruning := start(t, witness.Argv...)
	n.follow(n.urls("authority")[0], 700)
	eventually(t, func() error {
		if _, err := os.Stat(filepath.Join(filepath.Dir(file), "data", "ledger.history.0")); err == nil {
			return fmt.Errorf("nothing has been deleted:\n%s", fetch(witness.URL+"/status"))
		}
		return nil
	})
	pruning.stop(syscall.SIGKILL)
	start(t, witness.Argv...)
	awaitText(t, "number 1\n", func() string { return fetch(witness.URL + "/statement/1") })

	n.follow(witness.URL, 700)
	status, _ := output("halden", "status", "--server", witness.URL)
	doctor, _ := output("halden", "doctor", "--config", file)
	if t.Log(status, doctor); strings.Contains(status, "from statement 1,") || !strings.Contains(doctor, "the log will stop at") {
		t.Error("status or doctor does not know of the limit")
	}
}
