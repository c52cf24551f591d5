package deploy

import (
	_ "embed"
	"strings"
)

// The shipped files are for the root zone.
var (
	//go:embed unbound/halden.conf
	unboundFile string
	//go:embed bind/halden.conf
	bindFile string
)

// Unbound returns the configuration with which Unbound takes the zone at apex from "halden resolver".
func Unbound(apex string) []byte { return forZone(unboundFile, apex) }

// BIND is like [Unbound].
func BIND(apex string) []byte {
	if apex == "." {
		return []byte(bindFile)
	}
	// Other names may still be forwarded. BIND allows this form for any zone but the root.
	return forZone(strings.Replace(bindFile, "    };\n    forwarders { };", "        forwarders { };\n    };", 1), apex)
}

// forZone puts another zone in the root's place. Its name is as in a zone file, with any quote escaped.
func forZone(file, apex string) []byte {
	return []byte(strings.NewReplacer(`"."`, `"`+apex+`"`, `_halden."`, `_halden.`+strings.TrimPrefix(apex, ".")+`"`).Replace(file))
}
