package deploy

import (
	"bytes"
	"embed"
	"fmt"
	"slices"
	"text/template"
)

//go:embed resolvers
var resolverFolder embed.FS

var resolverTemplates = template.Must(template.ParseFS(resolverFolder, "resolvers/*"))

// A Resolver is what a DNS server's files say.
type Resolver struct {
	Zones      []Zone // without any, the files change nothing
	AnyAddress string // one at which the guard answers for every zone
}

// A Zone is one that the DNS server takes from Halden. Names are as in a zone file, with any quote escaped.
type Zone struct {
	Name       string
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

// HasDeepZone reports whether any of the zones is [Zone.Deep].
func (r Resolver) HasDeepZone() bool {
	return slices.ContainsFunc(r.Zones, func(z Zone) bool { return z.Deep })
}

// HasUncachedZone reports whether any of the zones is [Zone.Uncached].
func (r Resolver) HasUncachedZone() bool {
	return slices.ContainsFunc(r.Zones, func(z Zone) bool { return z.Uncached })
}

// Files returns the files for all four DNS servers, by their names in the folder "resolvers".
func (r Resolver) Files() (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, t := range resolverTemplates.Templates() {
		var file bytes.Buffer
		if err := t.Execute(&file, r); err != nil {
			return nil, err
		}
		files[t.Name()] = file.Bytes()
	}
	return files, nil
}
