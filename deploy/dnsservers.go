package deploy

import (
	_ "embed"
	"strconv"
	"strings"
)

// The shipped files are for the root zone.
var (
	//go:embed unbound/halden.conf
	unboundFile string
	//go:embed unbound/halden-stub.conf
	stubUnboundFile string
	//go:embed bind/halden.conf
	bindFile string
	//go:embed unbound/halden-light.conf
	lightUnboundFile string
	//go:embed bind/halden-light.conf
	lightBINDFile string
	//go:embed kresd/halden-light.lua
	lightKresdFile string
)

// Unbound returns the configuration with which Unbound takes the zone at apex from "halden resolver".
func Unbound(apex string) []byte { return forZone(unboundFile, apex) }

// StubUnbound is like [Unbound], for a zone that Unbound would misread in a copy of its own.
func StubUnbound(apex string) []byte { return forZone(stubUnboundFile, apex) }

// BIND is like [Unbound].
func BIND(apex string) []byte { return bindForZone(bindFile, apex) }

// LightUnbound is like [Unbound], for "halden resolver --light".
func LightUnbound(apex string) []byte { return forZone(lightUnboundFile, apex) }

// LightBIND is like [LightUnbound].
func LightBIND(apex string) []byte { return bindForZone(lightBINDFile, apex) }

// LightKresd is like [LightUnbound], for Knot Resolver.
func LightKresd(apex string) []byte {
	return []byte(strings.ReplaceAll(lightKresdFile, `"."`, strconv.Quote(apex))) // which is ASCII, so Lua reads it as Go does
}

func bindForZone(file, apex string) []byte {
	if apex == "." {
		return []byte(file)
	}
	// Other names may still be forwarded. BIND allows this form for any zone but the root.
	const off = "    forward only; forwarders { };"
	return forZone(strings.Replace(file, "    };\n"+off, "    "+off+"\n    };", 1), apex)
}

// forZone puts another zone in the root's place. Its name is as in a zone file, with any quote escaped.
func forZone(file, apex string) []byte {
	return []byte(strings.NewReplacer(`"."`, `"`+apex+`"`, `_halden."`, `_halden.`+strings.TrimPrefix(apex, ".")+`"`).Replace(file))
}
