package deploy

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
)

// A Resolver is what a DNS server's files say.
type Resolver struct {
	Zones      []Zone // without any, the files change nothing
	AnyAddress string // one at which the guard answers for every zone
}

// A Zone is one that the DNS server takes from Halden. Names are as in a zone file, with any quote escaped.
type Zone struct {
	Name       string
	Light      bool     // nobody on this machine has checked its chain of denials
	Uncached   bool     // some denials of its names come with a TTL of 0, and must keep that
	Deep       bool     // another zone may lie between it and the root, and sign NSEC3 records that stand for its names
	Anchors    []Anchor // may be empty
	Stub       string   // if not empty, the address at which the DNS server is to ask about the zone
	SignerPort int      // if not 0, the port at which "halden resolver" signs the zone, in place of a guard
}

// An Anchor is the data of a DS record.
type Anchor struct {
	KeyTag     uint16 `toml:"key_tag"`
	Algorithm  uint8  `toml:"algorithm"`
	DigestType uint8  `toml:"digest_type"`
	Digest     string `toml:"digest"`
}

func (a Anchor) String() string {
	return fmt.Sprintf("%d %d %d %s", a.KeyTag, a.Algorithm, a.DigestType, a.Digest)
}

// Files returns the files for all four DNS servers, by their names.
//
// They are not written with text/template. It can call any method by name, so the linker would keep them all,
// and a light resolver would take 3 MiB more. See journal/answering-an-isp.md.
func (r Resolver) Files() map[string][]byte {
	const header = ` Written by "halden setup resolver" and halden-anchors, which replace any edit. See docs/resolver.md.` + "\n"
	return map[string][]byte{
		"unbound.conf":      []byte("#" + header + r.unbound()),
		"unbound-last.conf": []byte("#" + header + r.unboundLast()),
		"bind.conf":         []byte("//" + header + r.bind()),
		"kresd.lua":         []byte("--" + header + r.kresd()),
		"pdns.conf":         []byte("#" + header + r.powerDNS()),
		"pdns.lua":          []byte("--" + header + r.powerDNSAnchors()),
	}
}

const unboundServer = `
server:
    # An alias whose target is gone gets NXDOMAIN. That must not deny the names below the alias.
    harden-below-nxdomain: no

    # With these, Unbound tries a halden that was down within 14 s. Without, that can take a quarter of an hour.
    infra-keep-probing: yes
    infra-cache-max-rtt: 14000
`

const unboundZone = `
server:
    # A limit on questions to others is not meant for those that halden answers.
    ratelimit-for-domain: "%s" 0
`

const unboundSigner = `    do-not-query-localhost: no
    # Otherwise a local signature would count for an hour after its five minutes.
    val-sig-skew-min: 0

# halden signs this zone's answers with a key of its own.
stub-zone:
    name: "%s"
    stub-addr: 127.0.0.1@%d
`

const unboundStub = `
# The guard answers at any address. This keeps the zone from a forwarder, and from depending on its parent's servers.
stub-zone:
    name: "%s"
    stub-addr: %s
`

func (r Resolver) unbound() string {
	if len(r.Zones) == 0 {
		return ""
	}
	text := unboundServer
	for _, zone := range r.Zones {
		text += fmt.Sprintf(unboundZone, zone.Name)
		for _, anchor := range zone.Anchors {
			text += fmt.Sprintf("    trust-anchor: \"%s DS %s\"\n", zone.Name, anchor)
		}
		if zone.SignerPort != 0 {
			text += fmt.Sprintf(unboundSigner, zone.Name, zone.SignerPort)
		} else if zone.Stub != "" {
			text += fmt.Sprintf(unboundStub, zone.Name, zone.Stub)
		}
	}
	return text
}

const unboundAsks = `
# Of two settings, the later one counts.
server:
    # Otherwise Unbound answers for one name from the denial of another, which any zone above may have signed.
    aggressive-nsec: no
`

const unboundUncached = `    # Unbound would keep a denial that has a TTL of 0, and deny new names from it.
    cache-min-ttl: 0
`

const unboundUnexpired = `    # A denial that has a TTL of 0 replaces nothing in the cache, so a removed name would be served for ever.
    serve-expired: no
`

const unboundWholeNames = `    # A false denial of co.tld. would end the search for bank.co.tld., and a light resolver cannot tell that it is false.
    qname-minimisation: no
`

func (r Resolver) unboundLast() string {
	if len(r.Zones) == 0 {
		return ""
	}
	text := unboundAsks
	if slices.ContainsFunc(r.Zones, func(z Zone) bool { return z.Uncached }) {
		text += unboundUncached
	}
	if slices.ContainsFunc(r.Zones, func(z Zone) bool { return z.Uncached || z.Deep }) {
		text += unboundUnexpired
	}
	if slices.ContainsFunc(r.Zones, func(z Zone) bool { return z.Light }) {
		text += unboundWholeNames
	}
	return text
}

const bindStub = `
// The guard answers at any address. This keeps the zone from a forwarder, and from depending on its parent's servers.
zone "%s" {
    type static-stub;
    server-addresses { %s; };
    forwarders { };
};
`

func (r Resolver) bind() string {
	text := "// If you have views, include this in each that resolves.\n"
	for _, zone := range r.Zones {
		if len(zone.Anchors) > 0 {
			text += "\ntrust-anchors {\n"
			for _, a := range zone.Anchors {
				text += fmt.Sprintf("    \"%s\" static-ds %d %d %d \"%s\";\n", zone.Name, a.KeyTag, a.Algorithm, a.DigestType, a.Digest)
			}
			text += "};\n"
		}
		if zone.Stub != "" {
			text += fmt.Sprintf(bindStub, zone.Name, zone.Stub)
		}
	}
	return text
}

// GuardedUnit is a drop-in for the unit of any DNS server behind a guard.
//
//go:embed resolvers/guarded.conf
var GuardedUnit string

//go:embed resolvers/kresd.lua
var kresdModules string

func (r Resolver) kresd() string {
	if len(r.Zones) == 0 {
		return ""
	}
	var apexes, settings string
	for _, zone := range r.Zones {
		if len(zone.Anchors) > 0 {
			apexes += fmt.Sprintf(" todname(%q),", zone.Name)
		}
		if zone.Uncached || zone.Deep {
			settings += "cache.min_ttl(0) -- or a denial that has a TTL of 0 would answer for other names\n"
		}
		for _, anchor := range zone.Anchors {
			settings += fmt.Sprintf("trust_anchors.add(%q)\n", zone.Name+" DS "+anchor.String())
		}
	}
	modules := strings.NewReplacer("$APEXES", apexes, "$ANY_ADDRESS", r.AnyAddress).Replace(kresdModules)
	return "\n" + modules + "\n" + settings
}

const powerDNSValidates = `
# By default PowerDNS validates only for a client that asks it to.
dnssec=validate
# An NSEC3 record can stand for any name below its zone, and no guard can read its hash.
aggressive-nsec-cache-size=0
# The denial of one name must not answer for those below it, such as the guard's own.
nothing-below-nxdomain=no
`

const powerDNSDeep = `
# Otherwise the root's denial of one name would deny its whole top-level domain, or the guard's own names.
root-nx-trust=no
`

func (r Resolver) powerDNS() (text string) {
	if len(r.Zones) > 0 {
		text += powerDNSValidates
	}
	if slices.ContainsFunc(r.Zones, func(z Zone) bool { return z.Deep || z.Name == "." }) {
		text += powerDNSDeep
	}
	return text
}

func (r Resolver) powerDNSAnchors() (text string) {
	for _, zone := range r.Zones {
		for _, anchor := range zone.Anchors {
			text += fmt.Sprintf("addTA(%q, \"%s\")\n", zone.Name, anchor)
		}
	}
	return text
}
