package sample

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	peerCacheFile   = "acquaintances"
	peerCacheFormat = "halden-acquaintances/v1"

	maxCached = 32

	// replicasSilent is how long a starting witness waits for the replicas to give
	// it addresses before it turns to those that it remembers.
	replicasSilent = 1500 * time.Millisecond
	// RefreshAfter delays the file's rewriting, so that it does not compete with catching up.
	RefreshAfter = time.Minute
)

// A peerCache is up to 32 peers of an earlier sample, with their addresses, kept on disk.
//
// Addresses come from the replicas, so with the whole authority gone a witness
// that restarts can draw no sample. It has nothing to sign then, but it has
// promised to serve what it signed, and may do so only once it has caught up. For
// that, and never for signing, answers from two thirds of these peers are enough.
type peerCache struct {
	list     []cachedPeer // as read from disk, or as last saved
	answered []core.Peer  // those of list that have answered since the start
	from     *Sample      // of which list was made; nil if it was read from disk
}

type cachedPeer struct{ name, address string }

func (pc *peerCache) Code(c *wire.Codec) {
	wire.List(c, &pc.list, maxCached, func(p *cachedPeer) {
		c.String(&p.name, wire.MaxName)
		c.String(&p.address, wire.MaxName)
	})
}

// readPeerCache returns none if the file is missing or damaged.
func readPeerCache(fsys disk.FS) (pc peerCache) {
	data, err := disk.ReadFile(fsys, peerCacheFile)
	if err == nil {
		data, err = disk.Unseal(peerCacheFormat, data)
	}
	if err != nil || wire.Unmarshal(data, &pc) != nil {
		return peerCache{}
	}
	return pc
}

// CachedPeers returns those that a folder remembers.
func CachedPeers(fsys disk.FS) (peers []core.Peer) {
	for _, p := range readPeerCache(fsys).list {
		peers = append(peers, core.Peer(p.name))
	}
	return peers
}

func (pc *peerCache) has(p core.Peer) bool {
	return slices.ContainsFunc(pc.list, func(q cachedPeer) bool { return q.name == string(p) })
}

func (pc *peerCache) count(p core.Peer) {
	if pc.has(p) && !slices.Contains(pc.answered, p) {
		pc.answered = append(pc.answered, p)
	}
}

// suffice counts only the answers of those whom the roster lists. One that has retired knows of nothing since.
func (pc *peerCache) suffice(roster *cosign.Roster) bool {
	listed := 0
	for _, p := range pc.answered {
		if _, ok := roster.Index(string(p)); ok {
			listed++
		}
	}
	return len(pc.list) > 0 && 3*listed >= 2*len(pc.list)
}

// Overhear returns a network for the directory, on which the sampler learns the sample's addresses.
func (k *Sampler) Overhear(net core.Net) core.Net { return addressNoter{net, k} }

type addressNoter struct {
	core.Net
	sampler *Sampler
}

func (n addressNoter) Locate(p core.Peer, address string) {
	if m := n.sampler.present.Member(p); m != nil {
		m.address = address
	}
	n.Net.Locate(p, address)
}

// TendCache asks the cached peers while no replica answers, and replaces them once the
// sample of each roster is complete.
func (k *Sampler) TendCache() {
	pc, s := &k.peerCache, k.present
	switch {
	case s == nil || pc.from == s:
	case s.complete && (len(pc.list) == 0 || k.sinceStart() > RefreshAfter):
		k.savePeers()
	case !s.complete && !pc.suffice(k.roster) && k.sinceStart() > replicasSilent &&
		!slices.ContainsFunc(s.members, func(m Member) bool { return m.address != "" }):
		for _, q := range pc.list {
			if p := core.Peer(q.name); !slices.Contains(pc.answered, p) {
				k.env.Net.Locate(p, q.address)
				k.config.Ask(s.nonce, p)
			}
		}
	}
}

// savePeers does nothing until it has the address of a peer that has answered.
func (k *Sampler) savePeers() {
	next := peerCache{from: k.present}
	for _, m := range k.present.members {
		if address := cmp.Or(k.directory.AddressOf(m.Peer), m.address); m.Answered && address != "" && len(next.list) < maxCached {
			next.list = append(next.list, cachedPeer{string(m.Peer), address})
		}
	}
	if len(next.list) == 0 {
		return
	}
	k.peerCache = next
	data, fsys := disk.Seal(peerCacheFormat, wire.Marshal(&next)), k.config.FS
	fsys.Background(func() { disk.WriteFile(fsys, peerCacheFile, data) }) // if it fails, the old ones stay
}

// CacheHasAnswered reports whether enough of the cached peers have answered for the witness to serve.
func (k *Sampler) CacheHasAnswered() bool { return k.peerCache.suffice(k.roster) }

// Known reports whether p can be sent to.
func (k *Sampler) Known(p core.Peer) bool {
	return k.directory.Known(p) || slices.Contains(k.peerCache.answered, p)
}
