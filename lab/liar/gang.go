package liar

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/strategy"
)

// Keys are a witness's secret keys.
type Keys struct {
	Signer    core.Signer
	Transport ed25519.PrivateKey
	File      string // from which an accomplice in another process can read them
}

// A Gang is what colluding witnesses know together. In the simulator they share
// one. Real processes each have their own, and keep them alike through a [logbook].
type Gang struct {
	logbook *logbook // nil in the simulator

	keys    map[core.Peer]*Keys
	leader  core.Peer // the replica that last sent a proposal
	stamps  []cosign.Stamp
	pieces  map[wire.Round]map[int]cosign.Signature // by roster index, for the rounds of stamps
	samples map[*strategy.Kind]sample               // the newest from honest nodes
	values  map[meaning]*[2]reflect.Value           // the newest and the oldest in those
	address map[core.Peer]string
	located []core.Peer             // the keys of address, in the order learnt
	posts   map[core.Peer]time.Time // when each witness was last sent a piece
	relays  []core.Peer             // the keys of posts, in the order learnt
	best    map[strategy.Role]trial // the request that has drawn the most from each role
}

type sample struct {
	message wire.Message
	at      time.Time
}

// A meaning groups the fields whose values can stand for each other: those of one
// named type, such as a digest, or else of one name.
type meaning struct {
	typ  reflect.Type
	name string
}

func meaningOf(f *strategy.Field) meaning {
	if f.Type.PkgPath() != "" && f.Type.Kind() == reflect.Struct {
		return meaning{typ: f.Type}
	}
	return meaning{f.Type, f.Name}
}

// NewGang returns a gang that knows nothing yet.
func NewGang() *Gang {
	return &Gang{
		keys: map[core.Peer]*Keys{}, pieces: map[wire.Round]map[int]cosign.Signature{},
		samples: map[*strategy.Kind]sample{}, values: map[meaning]*[2]reflect.Value{},
		address: map[core.Peer]string{}, posts: map[core.Peer]time.Time{}, best: map[strategy.Role]trial{},
	}
}

// A note is one thing that a liar has learnt. It has one of the last five fields.
type note struct {
	At   time.Time
	Peer core.Peer

	Message wire.Message `json:"-"`          // came from Peer
	Address string       `json:",omitempty"` // is where Peer listens
	Relay   bool         `json:",omitempty"` // Peer was sent a piece
	KeyFile string       `json:",omitempty"` // holds Peer's keys
	Trial   *trial       `json:",omitempty"`
}

const (
	// A gang keeps a new sample of each kind this often, and every new stamp.
	sampleEvery = 200 * time.Millisecond
	// A relay is sent pieces every second, so one that is not has lost its post.
	postLasts = 2500 * time.Millisecond
)

// tell shares n, if it is news.
func (g *Gang) tell(n note) {
	if !g.isNews(n) {
		return
	}
	if g.logbook != nil {
		if g.logbook.read(g); !g.isNews(n) {
			return
		}
		g.logbook.write(n)
	}
	g.learn(n)
}

func (g *Gang) isNews(n note) bool {
	switch {
	case n.Message != nil:
		if p, ok := n.Message.(*wire.Proposal); ok && (g.pieces[wire.RoundOf(&p.Stamp)] == nil || n.Peer.IsReplica() && n.Peer != g.leader) {
			return true
		}
		return n.At.Sub(g.samples[strategy.KindOf(n.Message)].at) >= sampleEvery
	case n.Address != "":
		return g.address[n.Peer] == ""
	case n.Relay:
		return n.At.Sub(g.posts[n.Peer]) >= postLasts/4
	case n.Trial != nil:
		return n.Trial.beats(g.best[n.Trial.To])
	}
	return true
}

func (g *Gang) learn(n note) {
	switch {
	case n.Message != nil:
		g.study(n)
	case n.Address != "":
		g.locate(n.Peer, n.Address)
	case n.Relay:
		if _, known := g.posts[n.Peer]; !known {
			g.relays = append(g.relays, n.Peer)
		}
		g.posts[n.Peer] = n.At
	case n.Trial != nil:
		g.best[n.Trial.To] = *n.Trial
	case n.KeyFile != "" && g.keys[n.Peer] == nil:
		g.keys[n.Peer] = &Keys{File: n.KeyFile}
	}
}

func (g *Gang) locate(p core.Peer, address string) {
	if g.address[p] == "" {
		g.address[p], g.located = address, append(g.located, p)
	}
}

// study keeps a message, and the values in it.
func (g *Gang) study(n note) {
	kind := strategy.KindOf(n.Message)
	g.samples[kind] = sample{n.Message, n.At}
	for _, f := range kind.Fields {
		f.Each(n.Message, func(v reflect.Value) bool {
			if contact, ok := v.Addr().Interface().(*wire.Contact); ok {
				g.locate(core.Peer(contact.Name), contact.Address)
			}
			if v.IsZero() {
				return true
			}
			if known := g.values[meaningOf(f)]; known != nil {
				known[0] = v
			} else {
				g.values[meaningOf(f)] = &[2]reflect.Value{v, v}
			}
			return true
		})
	}
	p, ok := n.Message.(*wire.Proposal)
	if !ok {
		return
	}
	if n.Peer.IsReplica() {
		g.leader = n.Peer
	}
	if round := wire.RoundOf(&p.Stamp); g.pieces[round] == nil {
		g.stamps, g.pieces[round] = append(g.stamps, p.Stamp), map[int]cosign.Signature{}
	}
	if len(g.stamps) > 2*cosign.Window {
		delete(g.pieces, wire.RoundOf(&g.stamps[0]))
		g.stamps = g.stamps[1:]
	}
}

// seen implements [strategy.Facts.Seen].
func (g *Gang) seen(f *strategy.Field, oldest bool) (reflect.Value, bool) {
	if f.Type == reflect.TypeFor[wire.Round]() && len(g.stamps) > 0 {
		stamp := &g.stamps[len(g.stamps)-1]
		if oldest {
			stamp = &g.stamps[0]
		}
		return reflect.ValueOf(wire.RoundOf(stamp)), true
	}
	known := g.values[meaningOf(f)]
	switch {
	case known == nil:
		return reflect.Value{}, false
	case oldest:
		return known[1], true
	}
	return known[0], true
}

func (g *Gang) stampOf(round wire.Round) *cosign.Stamp {
	if i := slices.IndexFunc(g.stamps, func(s cosign.Stamp) bool { return wire.RoundOf(&s) == round }); i >= 0 {
		return &g.stamps[i]
	}
	return nil
}

func (g *Gang) isRelay(p core.Peer, now time.Time) bool { return now.Sub(g.posts[p]) < postLasts }

// keysOf returns an accomplice's keys, or nil.
func (g *Gang) keysOf(p core.Peer) *Keys {
	k := g.keys[p]
	if k != nil && k.Signer == nil {
		read, err := ReadKeys(k.File)
		if err != nil {
			return nil
		}
		*k = read
	}
	return k
}
