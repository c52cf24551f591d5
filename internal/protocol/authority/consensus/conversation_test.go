package consensus

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/script"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
)

// The conversations begin with the replicas a, b and c, of which a leads. A message
// takes 10 ms, and an entry is one letter. Heartbeats, and repeats of a line within one
// command, are left out. An "expect" fails the test even under -update.
func TestConversations(t *testing.T) {
	script.Play(t, func(t *testing.T, out io.Writer) func([]string) {
		c := &conversation{
			World: testworld.New(1), t: t, out: io.Discard, wanted: []core.Peer{"@a", "@b", "@c"}, said: map[string]bool{},
			running: map[core.Peer]*member{}, disks: map[core.Peer]*disk.Memory{}, backups: map[core.Peer]*disk.Memory{}, shown: map[core.Peer]string{},
		}
		c.Path = c.path
		for _, p := range c.wanted {
			c.start(p)
		}
		c.Run(2 * time.Second)
		c.running["@a"].EndDoubt()
		c.obey([]string{"run", "1s"})
		c.out = out
		return c.obey
	})
}

type conversation struct {
	*testworld.World
	t     *testing.T
	out   io.Writer
	began time.Time       // the present command
	said  map[string]bool // during it
	shown map[core.Peer]string

	wanted, cut    []core.Peer
	running        map[core.Peer]*member
	disks, backups map[core.Peer]*disk.Memory
	starts         uint64
}

func (c *conversation) obey(words []string) {
	c.began, c.said = c.Now(), map[string]bool{}
	var named []core.Peer
	for _, w := range words[1:] {
		named = append(named, core.Replica(w))
	}
	switch words[0] {
	case "run":
		c.RunUntil(testnet.Must(time.ParseDuration(words[1])), func() bool { c.showChanges(); return false })
	case "propose":
		if !c.running[named[0]].Propose([]byte(words[2]), false) {
			c.say("%s does not take it", words[1])
		}
		c.Wake(named[0])
	case "cut":
		c.cut = named
	case "heal":
		c.cut = nil
	case "kill":
		c.Kill(named[0])
		delete(c.running, named[0])
		delete(c.shown, named[0])
	case "start":
		c.start(named[0])
	case "wipe":
		delete(c.disks, named[0])
	case "back-up":
		c.backups[named[0]] = c.disks[named[0]].Clone()
	case "restore":
		c.disks[named[0]] = c.backups[named[0]]
	case "want":
		c.wanted = named
		for _, m := range c.running {
			m.peers = named
		}
	case "expect":
		want, have := strings.Join(words[2:], " "), c.describe(c.running[named[0]])
		if !slices.Contains(strings.Split(have, ", "), want) {
			c.t.Errorf("%s: want %q, have %q", words[1], want, have)
		}
	default:
		c.t.Fatalf("unknown command %q", words[0])
	}
}

func (c *conversation) start(p core.Peer) {
	if c.starts++; c.disks[p] == nil {
		c.disks[p] = new(disk.Memory)
	}
	c.Start(p, nil, func(env core.Env) core.Machine {
		env.Rand = rand.New(rand.NewPCG(c.starts, 0)) // so that no replica's timers depend on another's
		m := &member{fetcher: fetch.New(env, fetch.Config{}), peers: c.wanted}
		m.Node = testnet.Must(New(env, Config{FS: c.disks[p], LogSize: 16 << 10, App: m, Courier: m.fetcher}))
		c.running[p] = m
		return m
	})
}

func (c *conversation) say(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !c.said[text] {
		c.said[text] = true
		fmt.Fprintf(c.out, "    %4d ms  %s\n", c.Now().Sub(c.began).Milliseconds(), text)
	}
}

func (c *conversation) path(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
	if slices.Contains(c.cut, from) || slices.Contains(c.cut, to) || c.running[to] == nil {
		return nil, 0
	}
	if text := describeMessage(raftIn(m)); text != "" {
		c.say("%s -> %s: %s", from[1:], to[1:], text)
	}
	return m, 10 * time.Millisecond
}

func describeMessage(m *raftpb.Message) string {
	answer := map[bool]string{false: "yes", true: "no"}[m.GetReject()]
	switch m.GetType() {
	case raftpb.MsgPreVote:
		return fmt.Sprintf("would you vote for me in term %d? My log ends at %d", m.GetTerm(), m.GetIndex())
	case raftpb.MsgVote:
		return fmt.Sprintf("vote for me in term %d. My log ends at %d", m.GetTerm(), m.GetIndex())
	case raftpb.MsgPreVoteResp:
		return map[bool]string{false: "I would", true: "I would not"}[m.GetReject()]
	case raftpb.MsgVoteResp:
		return fmt.Sprintf("%s, in term %d", answer, m.GetTerm())
	case raftpb.MsgTimeoutNow:
		return "take over"
	case raftpb.MsgSnap:
		return fmt.Sprintf("fetch my state as of %d", m.GetSnapshot().GetMetadata().GetIndex())
	case raftpb.MsgAppResp:
		if m.GetReject() {
			return fmt.Sprintf("I lack your entry %d", m.GetIndex())
		}
		return fmt.Sprintf("I have up to %d", m.GetIndex())
	case raftpb.MsgApp:
		var entries []string
		for _, e := range m.GetEntries() {
			text := string(e.GetData())
			if change, ok := parseChange(e); ok {
				verbs := map[raftpb.ConfChangeType]string{raftpb.ConfChangeAddLearnerNode: "learns", raftpb.ConfChangeAddNode: "votes", raftpb.ConfChangeRemoveNode: "goes"}
				text = fmt.Sprintf("%s %s", change.GetContext()[1:], verbs[change.GetType()])
			}
			entries = append(entries, fmt.Sprintf("%d(%s)", e.GetIndex(), text))
		}
		if entries != nil {
			return "append " + strings.Join(entries, " ")
		}
	}
	return ""
}

// describe lists what is true of a replica, in the words that "expect" takes.
func (c *conversation) describe(m *member) string {
	facts := []string{"has no leader"}
	if m.role == raft.StateLeader {
		facts[0] = "leads"
	} else if m.Leader() != "" {
		facts[0] = "follows " + string(m.Leader()[1:])
	}
	facts = append(facts, fmt.Sprintf("applied [%s]", m.state))
	if m.role == raft.StateLeader {
		var voters []string
		for _, member := range m.Members() {
			if member.Voter {
				voters = append(voters, string(member.Peer[1:]))
			}
		}
		slices.Sort(voters)
		facts = append(facts, "voters "+strings.Join(voters, " "), map[bool]string{true: "secured", false: "not secured"}[m.Secured() == m.Applied()])
	}
	if m.restarted {
		facts = append(facts, "will not vote")
	}
	if m.Doubt() {
		facts = append(facts, "in doubt")
	}
	return strings.Join(facts, ", ")
}

func (c *conversation) showChanges() {
	for _, p := range slices.Sorted(maps.Keys(c.running)) {
		if now := c.describe(c.running[p]); now != c.shown[p] {
			c.shown[p] = now
			fmt.Fprintf(c.out, "    %4d ms  * %s %s\n", c.Now().Sub(c.began).Milliseconds(), p[1:], now)
		}
	}
}
