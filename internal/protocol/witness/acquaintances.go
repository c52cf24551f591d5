package witness

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	acquaintancesFile   = "acquaintances"
	acquaintancesFormat = "halden-acquaintances/v1"

	// replicasSilent is how long a starting witness waits for the replicas to give
	// it addresses before it turns to those that it remembers.
	replicasSilent = 1500 * time.Millisecond
	// refreshAfter keeps the file's rewriting out of the rush after a restart.
	refreshAfter = time.Minute
)

// acquaintances are peers of an earlier sample, with their addresses.
//
// Addresses come from the replicas, so with the whole authority gone a witness
// that restarts can draw no sample. It has nothing to sign then, but it has
// promised to serve what it signed, and may do so only once it has caught up. For
// that, and never for signing, the word of its acquaintances is enough.
type acquaintances struct {
	list     []acquaintance
	answered []core.Peer
	saved    bool // in this run
}

type acquaintance struct{ name, address string }

func (a *acquaintances) Code(c *wire.Codec) {
	wire.List(c, &a.list, firstSample, func(p *acquaintance) {
		c.String(&p.name, wire.MaxName)
		c.String(&p.address, wire.MaxName)
	})
}

// readAcquaintances returns none if the file is missing or damaged.
func readAcquaintances(fsys disk.FS) (a acquaintances) {
	data, err := disk.ReadFile(fsys, acquaintancesFile)
	if err == nil {
		data, err = disk.Unseal(acquaintancesFormat, data)
	}
	if err != nil || wire.Unmarshal(data, &a) != nil {
		return acquaintances{}
	}
	return a
}

func (a *acquaintances) has(p core.Peer) bool {
	return slices.ContainsFunc(a.list, func(q acquaintance) bool { return q.name == string(p) })
}

func (a *acquaintances) count(p core.Peer) {
	if a.has(p) && !slices.Contains(a.answered, p) {
		a.answered = append(a.answered, p)
	}
}

func (a *acquaintances) suffice() bool { return len(a.list) > 0 && 3*len(a.answered) >= 2*len(a.list) }

// An addressNoter is the directory's [core.Net]. It overhears the sample's addresses.
type addressNoter struct {
	core.Net
	w *Witness
}

func (n addressNoter) Locate(p core.Peer, address string) {
	if s := n.w.sample; s != nil && s.member(p) != nil {
		s.member(p).address = address
	}
	n.Net.Locate(p, address)
}

// keepInTouch asks the acquaintances if it must, and replaces them when it can.
func (w *Witness) keepInTouch() {
	a, s := &w.acquaintances, w.sample
	switch {
	case s == nil || a.saved:
	case s.complete && (len(a.list) == 0 || w.sinceStart() > refreshAfter):
		*a = acquaintances{saved: true}
		for _, m := range s.members {
			if m.answered && m.address != "" && len(a.list) < firstSample {
				a.list = append(a.list, acquaintance{string(m.peer), m.address})
			}
		}
		data, fsys := disk.Seal(acquaintancesFormat, wire.Marshal(a)), w.config.FS
		fsys.Background(func() { disk.WriteFile(fsys, acquaintancesFile, data) }) // if it fails, the old ones stay
	case !s.complete && !a.suffice() && w.sinceStart() > replicasSilent &&
		!slices.ContainsFunc(s.members, func(m sampled) bool { return m.address != "" }):
		for _, q := range a.list {
			if p := core.Peer(q.name); !slices.Contains(a.answered, p) {
				w.env.Net.Locate(p, q.address)
				w.askPending(s.nonce, p)
			}
		}
	}
}

// known reports whether p can be sent to.
func (w *Witness) known(p core.Peer) bool {
	return w.directory.Known(p) || slices.Contains(w.acquaintances.answered, p)
}
