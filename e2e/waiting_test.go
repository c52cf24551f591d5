package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// awaitLeader returns the leader once every replica names it.
func (n *byHand) awaitLeader(replicas []string) (leader string) {
	eventually(n.t, func() error {
		named := map[string]bool{}
		for _, name := range replicas {
			s := n.hosts[name].replicaStatus()
			if !s.Serving {
				return fmt.Errorf("%s does not serve: %+v", name, s)
			}
			named[string(s.Leader)] = true
			if s.Leading {
				leader = name
			}
		}
		if len(named) != 1 || named[""] {
			return errors.New("the replicas name no one leader")
		}
		return nil
	})
	return leader
}

// F3304. A long interval keeps the changes waiting, as a batch would. Each leader of the last
// release is upgraded in its turn, and then all replicas stop before anything is published.
func TestChangesWithA202OutlastAnUpgradeNodeByNode(t *testing.T) {
	n := layOut(t, buildEarlier(t, lastRelease), "abc", 2, "ann", "bob", "cat")
	replicas := []string{"a", "b", "c"}
	const slowly = "interval = \"1h\"\n"
	for _, name := range replicas {
		write(t, n.hosts[name].config(), slowly+adapt(t, n.hosts[name].config()))
	}
	for name := range n.hosts {
		n.start(name)
	}
	n.awaitLog("a", 1)
	values := []string{"first", "second", "third"}
	for _, value := range values {
		n.leaveWaiting("token", value, "replace waiting. 60 TXT "+value+"\n")
	}

	for old := slices.Clone(replicas); len(old) > 0; {
		next := max(0, slices.Index(old, n.awaitLeader(replicas)))
		n.restartAs("", old[next])
		old = slices.Delete(old, next, next+1)
	}
	n.awaitLeader(replicas)
	n.use("")
	n.stop(replicas...)
	for _, name := range replicas {
		write(t, n.hosts[name].config(), adapt(t, n.hosts[name].config(), slowly, ""))
		n.start(name)
	}

	n.halden("submit", n.server(), "--token-file", "token", "--wait", "add later. TXT x")
	log := n.awaitLog("a", n.head())
	for _, value := range values {
		_, after, found := strings.Cut(log, value)
		if !found || strings.Contains(after, value) {
			t.Fatalf("the %s change is not published once, and in its turn:\n%s", value, log)
		}
		log = after
	}
}
