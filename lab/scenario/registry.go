package scenario

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// The shape of a registry's zone: a few providers serve most names.
const (
	providers    = 2000
	providerZipf = 1.2
	signedShare  = 0.6
)

// registry makes a zone that delegates count names. They are real ones, as far as
// the data folder has enough; their servers and keys are made up.
func registry(m maker, count int, data string) (*snapshot.Snapshot, string, error) {
	names, err := realNames(data)
	if err != nil {
		return nil, "", fmt.Errorf("changes.delegations: %w", err)
	}
	source := fmt.Sprintf("a registry's zone of %d names, %d of them real", count, min(count, len(names)))
	m.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for len(names) < count {
		names = append(names, fmt.Sprintf("%s%d.test", m.label(), len(names)))
	}

	example := child("example", apex)
	servers := make([][][]byte, providers)
	for i := range servers {
		provider := child(fmt.Sprint("provider", i+1), example)
		for n := range 3 - i%2 {
			servers[i] = append(servers[i], []byte(child(fmt.Sprint("ns", n+1), provider)))
		}
	}
	provider, edits, z := zipf(m.Rand, servers, providerZipf), m.top(child("a", child("root", example))), snapshot.Empty()
	for wave := range slices.Chunk(names[:count], 1<<17) { // edits take far more memory than the zone does
		for _, text := range wave {
			name, err := snapshot.ParseName(text + ".")
			if err != nil {
				return nil, "", fmt.Errorf("changes.delegations: %w", err)
			}
			edits = append(append(edits, replace(name, dns.TypeNS, provider()...)), m.perhapsDS(name)...)
		}
		if z, err = zone.Apply(z, edits); err != nil {
			return nil, "", err
		}
		edits = edits[:0]
	}
	return z, source, nil
}

// realNames reads the data folder's list of domains. Without a folder there are none.
func realNames(data string) ([]string, error) {
	if data == "" {
		return nil, nil
	}
	f, err := os.Open(filepath.Join(data, "names", "domains.txt.gz"))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	list, err := gzip.NewReader(f)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(list)
	return strings.Fields(string(text)), err
}
