package e2e

import (
	"os"
	"strings"
)

// The last release gave a DNS server a copy or a stub zone, by the files in testdata/earlier. Those must keep answering until setup
// is run again. The tests that use them need no guard, and so no namespace, and they are also those of zone transfers.

// earlierFile returns one of those files, which are for the root, as setup wrote it for a zone.
func earlierFile(name, apex string) string {
	file := string(must(os.ReadFile("testdata/earlier/" + name)))
	if apex == "." {
		return file
	}
	const off = "    forward only; forwarders { };" // BIND takes it within any zone but the root
	file = strings.Replace(file, "    };\n"+off, "    "+off+"\n    };", 1)
	return strings.NewReplacer(`"."`, `"`+apex+`"`, `_halden."`, `_halden.`+apex+`"`).Replace(file)
}

// notGuarded is what /readyz says of a resolver with such a file.
const notGuarded = "nothing shows that the resolver is guarded"

// ready returns what /readyz says besides that, or "serving" if that is all.
func (h *hop) ready() string {
	said := h.get("/readyz")
	if !strings.Contains(said, notGuarded) {
		return said
	}
	if _, more, found := strings.Cut(said, "\nbesides, "); found {
		return more
	}
	return "serving, but without a guard"
}
