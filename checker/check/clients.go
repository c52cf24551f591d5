package check

import (
	"fmt"
	"slices"

	"halden.example/review/format"
)

// This file checks what Halden's own clients printed: halden follow and halden monitor.

// A Client is one run of a command, with the policy that it was given.
type Client struct {
	Name, Command string
	Argument      string // the name that a monitor watches
	Deceived      bool   // one of its servers lies
	Started       int64  `json:"at_ms"`
	Policy        format.Policy
	Lines         []Line
}

// A Line is one that a client printed with --json, and when.
type Line struct {
	At             int64 `json:"at_ms"`
	Kind           string
	Number         uint64
	Root, Snapshot []byte
}

func (c *checker) checkClients() {
	for _, e := range c.Exchanges {
		if kindOf(e) == "lie" {
			c.Counts["lies that clients were told: "+argumentOf(e)]++
		}
	}
	for _, client := range c.Clients {
		// The log may have gone on for a moment after the recording's last statement.
		client.Lines = slices.DeleteFunc(slices.Clone(client.Lines), func(l Line) bool { return l.At > c.lastFollowed-deadline })
		if client.Command == "monitor" {
			c.checkMonitor(client)
		} else {
			c.checkFollower(client)
		}
	}
}

// checkFollower requires a follower to print the log from statement 1 without
// gaps, nothing before its policy is met, and everything soon after.
func (c *checker) checkFollower(client Client) {
	vouched, usurped := c.vouched(client.Policy), c.usurped(client.Policy)
	for i, l := range client.Lines {
		n := uint64(i + 1)
		if !c.require("statements that followers printed", l.Number == n, InOrder, "the follower %s printed statement %d in the place of %d", client.Name, l.Number, n) ||
			!c.require("statements that followers printed, held against the log", n <= c.head() && hashOf(l.Root) == c.log[n].frontier.Root() && hashOf(l.Snapshot) == c.log[n].snapshot.Root(),
				OneStatement, "the follower %s printed a statement %d that is not the log's", client.Name, n) {
			return
		}
		if client.Policy != nil {
			c.require("statements held against a follower's policy", vouched[n] <= l.At, Policies, "the follower %s printed statement %d at %s, before any certificate met its policy", client.Name, n, clock(l.At))
		}
		if vouched[n]-c.log[n].seen > deadline {
			c.Counts["statements that a policy held up: "+client.Name]++
		}
	}
	if usurped != never {
		c.require("followers that had to refuse a handover", uint64(len(client.Lines)) < usurped, Policies, "the follower %s took the handover in statement %d, which gave its witness a key that it had not approved", client.Name, usurped)
	}
	// What comes just before a refused handover may be vouched for only by what comes after it.
	for n := uint64(1); n <= c.head() && n+window < usurped && vouched[n] != never; n++ {
		due := c.calmAfter(max(vouched[n], c.log[n].seen, client.Started))
		if due < c.lastFollowed-deadline && !c.require("statements that a follower had to reach", n <= uint64(len(client.Lines)) && client.Lines[n-1].At <= due,
			Policies, "the follower %s had not printed statement %d at %s, though it could have from %s", client.Name, n, clock(due), clock(vouched[n])) {
			return
		}
	}
}

// calmAfter returns the end of the first 15 s, from some time on, in which no replica has a fault.
func (c *checker) calmAfter(at int64) int64 {
	for c.replicasFaulty(at, at+calm) && at < c.lastFollowed {
		at += second
	}
	return at + calm
}

// checkMonitor requires a monitor to report each statement that changed its name's records, once it has printed them.
func (c *checker) checkMonitor(client Client) {
	first := slices.IndexFunc(client.Lines, func(l Line) bool { return l.Kind == "records" })
	if first < 0 {
		c.violate(NothingHidden, "the monitor %s printed no records", client.Name)
		return
	}
	// A pass of a monitor waits 10 s for a server that stalls. A change may just miss one, and be in the next.
	var stalls int64
	if client.Deceived {
		stalls = 2 * 10 * second
	}
	reported := map[uint64]int64{}
	for _, l := range client.Lines {
		if l.Kind == "change" {
			reported[l.Number] = l.At
		}
	}
	for n := client.Lines[first].Number + 1; n <= c.head() && c.log[n].seen != never; n++ {
		before, _ := c.log[n-1].snapshot.Lookup(format.WireName(client.Argument))
		after, _ := c.log[n].snapshot.Lookup(format.WireName(client.Argument))
		if due := c.calmAfter(c.log[n].seen) + stalls; !format.Equal(before, after) && due < c.lastFollowed-deadline {
			c.require("changes that a monitor had to report", reported[n] != 0 && reported[n] <= due, NothingHidden, "the monitor %s had not reported the change in statement %d at %s", client.Name, n, clock(due))
		}
	}
}

// checkRetired requires that no honest witness signs anything after the handover that drops it.
func (c *checker) checkRetired() {
	for n := uint64(1); n <= c.head(); n++ {
		if c.log[n].roster == c.log[n-1].roster {
			continue
		}
		for w, name := range c.Run.Witnesses {
			if node := fmt.Sprint("w", w); slices.Contains(c.log[n-1].roster.Names, name) && !slices.Contains(c.log[n].roster.Names, name) && !c.liar(node, 0, never) {
				late := slices.ContainsFunc(c.Releases, func(r Release) bool { return r.Number > n && r.has(w) })
				c.require("audit logs of witnesses that have left", !late, Consent, "%s signed after the handover in statement %d, which dropped it", node, n)
			}
		}
	}
}
