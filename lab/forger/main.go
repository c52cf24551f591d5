// Forger attacks a network of halden dev with keys from its folder, for the checks in checker/promises/checks/forgeries.sh.
//
//	forger cache DIR ADDRESS URL     serves the first head that it gets from URL for ever, signed anew by all but witness 0
//	forger thief DIR WAY             has the authority's key, and escrows at the witnesses until it is killed
//
// The ways of a thief are:
//
//	ballot      claims a ballot that cannot be outbid
//	outbid      claims a higher ballot again and again
//	unreadable  escrows orders that cannot be read
//	token       escrows orders with no proposal, and one token, whose secret is "forged-secret"
//
// It prints "done" once a threshold of the witnesses have taken that.
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
)

// loot is what the forger has taken from the network's folder.
type loot struct {
	dir       string
	roster    *cosign.Roster
	authority *cosign.AuthorityKey
}

func (l loot) witnessFile(i int, name string) string {
	return filepath.Join(l.dir, fmt.Sprint("witness-", i), name)
}

func main() {
	args := os.Args[1:]
	switch {
	case len(args) == 4 && args[0] == "cache":
		log.Fatal(serveCache(take(args[1]), args[2], args[3]))
	case len(args) == 3 && args[0] == "thief":
		log.Fatal(steal(take(args[1]), args[2]))
	}
	log.Fatal("usage: forger cache DIR ADDRESS URL, or forger thief DIR WAY")
}

func take(dir string) loot {
	return loot{dir, must(config.ReadRoster(filepath.Join(dir, "roster"))), must(config.ReadAuthorityKey(filepath.Join(dir, "authority.key")))}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
