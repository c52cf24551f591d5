package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// A sayer gives what a witness says of its history after so many seconds, or nil while it is down.
// If it names neither limits nor their absence, the hello comes alone.
type sayer func(second uint64) *wire.Archive

const logLength = 10000

func whole(uint64) *wire.Archive   { return &wire.Archive{KeepsAll: true} }
func limited(uint64) *wire.Archive { return &wire.Archive{Limited: true} }
func earlier(uint64) *wire.Archive { return new(wire.Archive) }
func down(uint64) *wire.Archive    { return nil }

// empty has no statement yet, and so no hole.
func empty(uint64) *wire.Archive { return &wire.Archive{KeepsAll: true, FirstHole: noHead} }

const noHead = 1 << 60

func lacks(missing uint64) sayer {
	return func(uint64) *wire.Archive {
		return &wire.Archive{KeepsAll: true, Missing: missing, FirstHole: min(missing, 1)}
	}
}

// fetches has all but left after so many seconds.
func fetches(seconds, left uint64) sayer {
	return func(second uint64) *wire.Archive { return lacks(left + seconds - min(second, seconds))(second) }
}

// between is s, but for the seconds from first to last.
func between(first, last uint64, then, s sayer) sayer {
	return func(second uint64) *wire.Archive {
		if first <= second && second <= last {
			return then(second)
		}
		return s(second)
	}
}

// lost is s, but only its hellos arrive.
func lost(s sayer) sayer {
	return func(second uint64) *wire.Archive { return &wire.Archive{Boot: s(second).Boot} }
}

// lossy is s, but of each five archives the first four are lost.
func lossy(s sayer) sayer {
	return func(second uint64) *wire.Archive {
		if second%5 < 4 {
			return lost(s)(second)
		}
		return s(second)
	}
}

func restarted(s sayer) sayer {
	return func(second uint64) *wire.Archive {
		a := s(second)
		a.Boot++
		return a
	}
}

// restarts lacks 7 for good. It restarts every four minutes, and then fills so many new holes.
func restarts(holes uint64) sayer {
	return func(second uint64) *wire.Archive {
		a := lacks(7)(second)
		if a.Boot = second / 240; a.Boot > 0 {
			a.Missing += holes - min(holes, second%240)
		}
		return a
	}
}

// recounts is like restarts. For ten seconds it names holes that it has filled.
func recounts(second uint64) *wire.Archive {
	a := restarts(0)(second)
	if a.Boot > 0 {
		a.Missing += 200 * (10 - min(10, second%240))
	}
	return a
}

func lacksRecent(uint64) *wire.Archive {
	return &wire.Archive{KeepsAll: true, Missing: 5000, FirstHole: logLength / 2}
}

func freshHole(second uint64) *wire.Archive {
	return &wire.Archive{KeepsAll: true, Missing: 1, FirstHole: logLength + second - 3}
}

func TestHowLongAHandoverWaitsForHistory(t *testing.T) {
	honest, endless, away := fetches(2000, 0), fetches(1<<40, 0), between(100, 1500, down, fetches(2000, 0))
	all := func(s sayer) []sayer { return []sayer{s, s, s, s} }
	one := func(s sayer) []sayer { return []sayer{s, limited, limited, limited} }
	for name, c := range map[string]wait{
		"nobody stays":                    {all(whole), nil, all(honest), 2000},
		"nobody leaves":                   {nil, all(limited), all(honest), 0},
		"half stay":                       {all(whole)[:2], all(whole)[:2], all(honest)[:2], 0},
		"half stay, with fresh holes":     {all(whole)[:2], all(freshHole)[:2], all(honest)[:2], 0},
		"half stay, of an earlier build":  {all(earlier)[:2], all(earlier)[:2], all(honest)[:2], 0},
		"one stays, who may lie":          {all(whole)[:3], all(whole)[:1], all(honest)[:3], 2000},
		"those that stay are fetching":    {all(whole)[:2], all(honest)[:2], all(honest)[:2], 2000},
		"those that leave have limits":    {all(limited), nil, all(honest), 0},
		"the newcomers have limits":       {all(whole), nil, all(limited), 0},
		"the newcomers do not say":        {all(whole), nil, all(earlier), 0},
		"one newcomer keeps everything":   {all(whole), nil, []sayer{honest, limited, limited, limited}, 2000},
		"and is down for five minutes":    {all(whole), nil, []sayer{between(500, 800, down, honest), limited, limited, limited}, 2000},
		"or never comes":                  {all(whole), nil, []sayer{down, limited, limited, limited}, 600},
		"a liar says that it has all":     {all(whole), nil, []sayer{whole, honest, honest, honest}, 2000},
		"a liar never ends":               {all(whole), nil, []sayer{endless, honest, honest, honest}, 2000},
		"beside one honest keeper":        {all(whole), nil, []sayer{endless, honest, limited, limited}, 2000},
		"beside none":                     {all(whole), nil, []sayer{endless, limited, limited, limited}, 2*600 + logLength},
		"nobody gets further":             {all(whole), nil, all(fetches(1000, 7)), 1600},
		"the newcomers are all cut off":   {all(whole), nil, all(away), 2000},
		"all lack some, and one leaves":   {all(lacks(7))[:1], all(lacks(7))[:3], all(honest)[:1], 0},
		"all lack some, and all leave":    {all(lacks(7)), nil, all(fetches(2000, 7)), 2000},
		"the roster in office is failing": {[]sayer{down, whole, whole, whole}, nil, all(honest), 600},
		"one in office reboots":           {[]sayer{between(100, 400, down, whole), whole, whole, whole}, nil, all(honest), 2000},

		"a newcomer's first archive is lost":     {all(whole), nil, one(between(0, 0, lost(honest), honest)), 2000},
		"most of its archives are lost":          {all(whole), nil, one(lossy(honest)), 2000},
		"all are, for a minute":                  {all(whole), nil, one(between(100, 160, lost(honest), honest)), 2000},
		"all are, for good":                      {all(whole), nil, one(between(0, 100, honest, lost(honest))), 700},
		"the last is from before its jump":       {all(whole), nil, one(between(0, 0, empty, between(1, 9, lost(honest), honest))), 2000},
		"or from when it had limits":             {all(whole), nil, []sayer{between(0, 50, limited, restarted(lossy(honest))), between(0, 50, honest, limited), limited, limited}, 2000},
		"those of a stayer with limits are lost": {all(whole)[:1], []sayer{lossy(limited), limited, limited}, all(honest)[:1], 2000},
		"or of one that is fetching":             {all(whole)[:1], []sayer{lossy(honest), limited, limited}, all(honest)[:1], 2000},
		"a restart is no progress":               {all(whole), nil, one(restarts(0)), 600},
		"nor is making up for it":                {all(whole), nil, one(restarts(20)), 600},
		"nor is counting its holes again":        {all(whole), nil, one(recounts), 600},
		"one that leaves lacks more, but later":  {[]sayer{lacksRecent, limited, limited, limited}, nil, one(honest), 2000},
		"or counts its holes again":              {[]sayer{between(100, 130, restarted(lacks(5000)), whole), limited, limited, limited}, nil, one(honest), 2000},
		"and is down again at once":              {[]sayer{between(100, 101, restarted(lacks(5000)), between(102, 300, down, whole)), limited, limited, limited}, nil, one(honest), 2000},
		"one begins anew, and gets on":           {all(whole), nil, one(between(0, 1000, honest, restarted(fetches(4000, 0)))), 4000},
	} {
		t.Run(name, c.run)
	}
}

// Nothing tells this from an honest witness that has it all, beside a liar that never ends.
func TestBugALiarDoesNotEndTheWaitForTheOnlyHonestKeeper(t *testing.T) {
	if knownbug.Open(t, "F911") {
		return
	}
	wait{[]sayer{whole, whole, whole, whole}, nil, []sayer{whole, fetches(2000, 0), limited, limited}, 2000}.run(t)
}

type wait struct {
	leave, stay, join []sayer
	seconds           uint64 // give or take five
}

func (c wait) run(t *testing.T) {
	keys := testnet.New(8, 6)
	listings := keys.Roster.Listings()
	rosterOf := func(l []cosign.Listing) *cosign.Roster {
		return testnet.Must(cosign.ParseRoster(cosign.FormatRoster(testnet.Origin, 1, keys.Authority.Verifier(), (3*len(l)+3)/4, l)))
	}
	says := map[core.Peer]sayer{}
	var present, next []cosign.Listing
	for i, s := range slices.Concat(c.leave, c.stay, c.join) {
		if says[core.Peer(listings[i].Name)] = s; i < len(c.leave)+len(c.stay) {
			present = append(present, listings[i])
		}
		if i >= len(c.leave) {
			next = append(next, listings[i])
		}
	}
	n := newNetwork(4, "somewhere")
	for i := range n.Roster.Witnesses {
		n.Kill(core.Witness(n.Roster, i))
	}
	s, to := NewServer(n.servers[0].env, n.servers[0].pacer, rosterOf(present)), rosterOf(next)
	s.SetRoster(s.roster, to)
	for second := uint64(0); ; second++ {
		s.SetHead(logLength+second, time.Second)
		for p, say := range says {
			if a := say(second); a != nil {
				hello := &wire.Hello{Contact: wire.Contact{Name: string(p), Address: fmt.Sprint(p, ":1")}, Boot: a.Boot, Serial: second + 1, Able: true, Head: s.head}
				if a.FirstHole == noHead {
					a.FirstHole, hello.Head = 0, 0
				}
				if a.Serial = hello.Serial; a.Limited || a.KeepsAll {
					s.Receive(p, a)
				}
				s.Receive(p, hello)
			}
		}
		s.WatchFetching(to)
		if over := len(s.Fetching(to)) == 0; over && second+5 < c.seconds || !over && second > c.seconds+5 {
			t.Fatalf("after %d s it waits for %q; want a wait of %d s", second, s.Fetching(to), c.seconds)
		} else if over {
			return
		}
		n.Run(time.Second)
	}
}

// Their next hellos may be 25 s away.
func TestWitnessesThatSaidHelloBeforeTheFirstStatementHaveTheHistory(t *testing.T) {
	n := newNetwork(4, "somewhere")
	s := n.servers[0]
	next := testnet.Must(cosign.PeekRoster(cosign.FormatRoster(testnet.Origin, 2, n.Roster.Authority, 3, n.Roster.Listings()[1:])))
	s.SetRoster(n.Roster, next)
	if s.SetHead(3, time.Second); len(s.Fetching(next)) > 0 {
		t.Errorf("it waits for %q", s.Fetching(next))
	}
}

// Unasked, they would take two minutes to show that their silence is no loss.
func TestALeaderThatHasJustStartedAsksThoseThatStay(t *testing.T) {
	n := newNetwork(4, "somewhere")
	s := n.servers[0]
	next := testnet.Must(cosign.PeekRoster(cosign.FormatRoster(testnet.Origin, 2, n.Roster.Authority, 3, n.Roster.Listings()[1:])))
	s.SetRoster(n.Roster, next)
	s.Lead(true)
	for _, e := range s.entries {
		e.quiet = 0
	}
	if len(s.Fetching(next)) == 0 {
		t.Fatal("it has no doubt")
	}
	for range quietHellos + 1 {
		s.WatchFetching(next)
		n.Run(time.Second)
	}
	if len(s.Fetching(next)) > 0 {
		t.Errorf("it waits for %q", s.Fetching(next))
	}
}

func TestAWitnessInOfficeSpeaksOfItsHistoryOnlyWhileItLacksSome(t *testing.T) {
	n := newNetwork(4, "somewhere")
	says, sent := wire.Archive{KeepsAll: true, Missing: 90, FirstHole: 1}, 0
	n.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, ok := m.(*wire.Archive); ok {
			sent++
		}
		return m, 20 * time.Millisecond
	}
	n.Kill("w0")
	n.Start("w0", nil, func(env core.Env) core.Machine {
		c := NewClient(env, Config{Roster: n.Roster, Replicas: replicas, Address: "w0:1", TransportKey: n.TransportKeys[0], Archive: func() wire.Archive { return says }})
		c.SetStatus(true, 100)
		return machine{c}
	})
	e := n.servers[0].Find("w0")
	n.Run(time.Second)
	says.Boot, says.Serial = e.boot, e.serial
	if a, _ := e.history(); a != says {
		t.Errorf("the replica has %+v", e.archive)
	}
	says.Missing, says.FirstHole = 1, 99
	if n.Run(time.Minute); e.archive.Missing > 0 {
		t.Errorf("with only a fresh hole, the replica has %+v", e.archive)
	}
	sent = 0
	if n.Run(time.Minute); sent > 0 {
		t.Errorf("it has sent %d more", sent)
	}
}

func TestAWitnessThatIsNotHeardMayHaveLostItsKeys(t *testing.T) {
	n := newNetwork(4, "somewhere")
	s := n.servers[0]
	e := s.Find("w0")
	hello := func(able bool) {
		s.Receive("w0", &wire.Hello{Contact: e.Contact, Boot: e.boot + 1, Serial: 1, Able: able, NextKey: []byte("next")})
	}
	n.Kill("w0")
	if hello(false); !s.MayBeKeyless("w0", []byte("next")) {
		t.Error("it counts on one that cannot sign, and has not said why")
	}
	if hello(true); s.MayBeKeyless("w0", []byte("next")) {
		t.Error("it doubts one that can")
	}
	if !s.MayBeKeyless("w0", []byte("other")) {
		t.Error("it counts on one that does not have the next key")
	}
	if n.Run(forgottenAfter); !s.MayBeKeyless("w0", []byte("next")) {
		t.Error("it counts on one that is gone")
	}
}
