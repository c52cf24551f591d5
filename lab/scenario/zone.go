package scenario

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/lab/signer"
	"halden.example/halden/snapshot"
)

const apex snapshot.Name = "\x00"

const (
	rootDelegations = 1438
	ttl             = 172800
)

// FirstZone returns the zone from which the changes start, and says where it came
// from: a registry's with the scenario's number of delegations, else the scenario's
// own file, else the newest in data/root-zone, else, if data is empty, one made up
// to be like the root.
func (s *Scenario) FirstZone(data string) (*snapshot.Snapshot, string, error) {
	if err := checkFirstZone(int64(s.Changes.Delegations) * leastBytes[s.Changes.Signed]); err != nil {
		return nil, "", err
	}
	z, source, err := s.ZoneOfAnySize(data)
	if err != nil {
		return nil, "", err
	}
	return z, source, checkFirstZone(int64(len(zone.FirstChanges(z))))
}

// ZoneOfAnySize is [Scenario.FirstZone] for a log that will state a limit to fit it.
func (s *Scenario) ZoneOfAnySize(data string) (*snapshot.Snapshot, string, error) {
	z, source, err := s.plainZone(data)
	if err == nil && s.Signed() {
		z, source = signer.Sign(s.Changes.Signed, s.Seed, z), fmt.Sprint(source, ", signed with ", s.Changes.Signed)
	}
	return z, source, err
}

func (s *Scenario) plainZone(data string) (z *snapshot.Snapshot, source string, err error) {
	var paths []string
	switch name := cmp.Or(s.Changes.Zone, s.Zone); {
	case s.Changes.Delegations > 0:
		return registry(maker{Rand: s.rand(zoneStream)}, s.Changes.Delegations, data)
	case name != "":
		paths = []string{filepath.Join(data, name), filepath.Join(data, "root-zone", name), filepath.Join(s.dir, name), name}
		paths = slices.DeleteFunc(paths, func(path string) bool { _, err := os.Stat(path); return err != nil })
		if len(paths) == 0 {
			return nil, "", fmt.Errorf("changes.zone: no file %s under --data, beside the scenario or here", name)
		}
	case data != "":
		// Their names hold their serial numbers, which are dates.
		if paths, _ = filepath.Glob(filepath.Join(data, "root-zone", "*.zone")); len(paths) == 0 {
			return nil, "", fmt.Errorf("--data: no root-zone/*.zone in %s", data)
		}
		slices.Reverse(paths)
	default:
		z, err = rootLike(maker{Rand: s.rand(zoneStream)})
		return z, "the built-in root-like zone", err
	}
	z, err = zone.LoadFile(paths[0])
	return z, filepath.Base(paths[0]), err
}

// rootLike makes a zone with the root's numbers of delegations, names and bytes.
// Its keys and signatures are noise.
func rootLike(m maker) (*snapshot.Snapshot, error) {
	var edits []snapshot.Edit
	names := map[snapshot.Name]bool{}
	for len(names) < rootDelegations {
		if name := child(m.label(), apex); !names[name] {
			names[name] = true
			edits = append(edits, m.delegation(name)...)
		}
	}
	server := child("a", child("root-servers", child("net", apex)))
	return zone.Apply(snapshot.Empty(), append(edits, m.top(server)...))
}

// top makes the records of a root zone's apex, and of its one server.
func (m maker) top(server snapshot.Name) []snapshot.Edit {
	soa := slices.Concat([]byte(server), []byte(child("hostmaster", server)))
	for _, v := range []uint32{1, 1800, 900, 604800, 86400} {
		soa = binary.BigEndian.AppendUint32(soa, v)
	}
	return append(m.glue(server), replace(apex, dns.TypeSOA, soa), replace(apex, dns.TypeNS, []byte(server)))
}

// A maker makes up records of realistic sizes.
type maker struct {
	*rand.Rand
	signed bool // a signer will add true links and signatures, so none are made up
}

func (m maker) noise(prefix []byte, n int) []byte {
	for range n {
		prefix = append(prefix, byte(m.Uint32()))
	}
	return prefix
}

func (m maker) label() string {
	letters := make([]byte, 2+m.IntN(8))
	for i := range letters {
		letters[i] = 'a' + byte(m.IntN(26))
	}
	return string(letters)
}

func child(label string, parent snapshot.Name) snapshot.Name {
	return snapshot.Name(string(rune(len(label)))+label) + parent
}

func replace(name snapshot.Name, kind uint16, data ...[]byte) snapshot.Edit {
	e := snapshot.Edit{Op: snapshot.Replace, Name: name, Type: kind}
	for _, d := range data {
		e.Records = append(e.Records, snapshot.Record{Type: kind, TTL: ttl, Data: d})
	}
	return e
}

// servers are the names that a made-up delegation's servers may have.
func servers(name snapshot.Name) (all []snapshot.Name) {
	for _, label := range []string{"a", "b", "c", "d", "e"} {
		all = append(all, child(label, child("nic", name)))
	}
	return all
}

func (m maker) delegation(name snapshot.Name) []snapshot.Edit {
	if m.signed {
		return append(m.newServers(name), m.perhapsDS(name)...)
	}
	// The types are NS, DS, RRSIG and NSEC.
	nsec := append([]byte(child(m.label(), apex)), 0, 6, 0x20, 0, 0, 0, 0, 0x13)
	return slices.Concat(m.newServers(name), m.newKey(name),
		[]snapshot.Edit{replace(name, dns.TypeNSEC, nsec), m.signature(name, dns.TypeNSEC)})
}

func (m maker) newServers(name snapshot.Name) (edits []snapshot.Edit) {
	var targets [][]byte
	for _, server := range servers(name)[:3+m.IntN(3)] {
		targets = append(targets, []byte(server))
		edits = append(edits, m.glue(server)...)
	}
	return append(edits, replace(name, dns.TypeNS, targets...))
}

func (m maker) glue(server snapshot.Name) []snapshot.Edit {
	return []snapshot.Edit{
		replace(server, dns.TypeA, m.noise([]byte{198, 18}, 2)),
		replace(server, dns.TypeAAAA, m.noise([]byte{0x20, 0x01, 0x0d, 0xb8}, 12)),
	}
}

func (m maker) newKey(name snapshot.Name) []snapshot.Edit {
	if m.signed {
		return []snapshot.Edit{m.ds(name, dns.ECDSAP256SHA256)}
	}
	return []snapshot.Edit{m.ds(name, dns.RSASHA256), m.signature(name, dns.TypeDS)}
}

// perhapsDS gives a registry's share of the names a DS record.
func (m maker) perhapsDS(name snapshot.Name) []snapshot.Edit {
	if m.Float64() >= signedShare {
		return nil
	}
	return []snapshot.Edit{m.ds(name, dns.ECDSAP256SHA256)}
}

func (m maker) ds(name snapshot.Name, algorithm byte) snapshot.Edit {
	return replace(name, dns.TypeDS, m.noise(append(m.noise(nil, 2), algorithm, dns.SHA256), 32))
}

// signature makes an RRSIG as long as one by the root's 2,048-bit RSA key.
func (m maker) signature(name snapshot.Name, covers uint16) snapshot.Edit {
	data := append(binary.BigEndian.AppendUint16(nil, covers), dns.RSASHA256, 1)
	for _, v := range []uint32{ttl, 1_790_000_000, 1_788_000_000} {
		data = binary.BigEndian.AppendUint32(data, v)
	}
	e := replace(name, dns.TypeRRSIG, m.noise(append(m.noise(data, 2), apex...), 256))
	e.Covers = covers
	return e
}
