package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/snapshot"
)

// Two witnesses are paused, so the changes stay queued until their leader has been killed.
func TestEveryReleasesSubmitOutlastsAFailOverBehindTheFront(t *testing.T) {
	old := buildEarlier(t, lastRelease)
	need(t, "nginx")
	n := setUp(t, "abc", 3, "ann", "bob", "cat", "dan")
	front := "http://" + startFront(t, n.servers...)
	n.halden("submit", "--server", front, "--token-file", "token", "add first. 60 TXT x")
	signal := func(s syscall.Signal) {
		n.check(n.hosts["cat"].cmd.Process.Signal(s))
		n.check(n.hosts["dan"].cmd.Process.Signal(s))
	}

	signal(syscall.SIGSTOP)
	senders := map[string]*process{}
	for release, program := range map[string]string{"old": old, "new": "halden"} {
		for size, count := range map[string]int{"small": 1, "batch": 200} {
			key := release + "-" + size
			var edits strings.Builder
			for i := range count {
				fmt.Fprintf(&edits, "add n%d.%s. 60 TXT %0100d\n", i, key, i)
			}
			senders[key] = start(t, program, "submit", "--server", front, "--token-file", n.path("token"), "--serial", "keep",
				"--timeout", waitLimit.String(), "--key", key, "--file", write(t, n.path(key), edits.String()))
		}
	}
	awaitText(t, "queued already", senders["old-batch"].log)
	n.leaderAmong("abc").stop(syscall.SIGKILL)
	signal(syscall.SIGCONT)

	for key, sender := range senders {
		if err := sender.cmd.Wait(); err != nil {
			t.Fatalf("%s: %v\n%s", key, err, sender.log())
		}
	}
	// A copy that was still queued would be published before this.
	n.halden("submit", "--server", front, "--token-file", "token", "--key", "last", "add last. 60 TXT x")
	numbers := map[[16]byte][]uint64{}
	for follower := n.client().FollowFrom(1); numbers[snapshot.ChangeID("last")] == nil; {
		e := must(follower.Next(t.Context()))
		for _, id := range must(snapshot.ChangeIDs(e.Changes())) {
			numbers[id] = append(numbers[id], e.Number)
		}
	}
	for key, sender := range senders {
		published := numbers[snapshot.ChangeID(key)]
		if len(published) != 1 || !strings.HasSuffix(sender.log(), fmt.Sprint("is published in statement ", published[0])) {
			t.Errorf("%s is in the statements %v, and its sender says:\n%s", key, published, sender.log())
		}
	}
}
