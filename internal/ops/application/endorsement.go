package application

import (
	"fmt"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
)

// MaxEndorsements is how often a witness can change its keys between two reviews, and still be no stranger to standing consent.
const MaxEndorsements = 4

// An Endorsement is one key's word that a line of the same name is its operator's too, in one log.
// The old key gives it at a change of keys, and so does a key of another log when the operator joins a further one.
type Endorsement struct {
	By        string `json:"by" toml:"by"` // the signer's line
	Of        string `json:"of" toml:"of"`
	Signature Base64 `json:"signature" toml:"signature"` // by the signer's BLS key
}

func endorsementMessage(origin, line string) []byte {
	return fmt.Appendf(nil, "halden-endorsement/v1\norigin %s\n%s\n", origin, line)
}

// Endorse signs a line for the log named origin.
func Endorse(key *config.WitnessKey, origin string, line cosign.Listing) Endorsement {
	signature := key.Signing.Sign(endorsementMessage(origin, line.String()))
	return Endorsement{key.Listing().String(), line.String(), signature[:]}
}

// Endorsements are unverified, as a server has given them.
type Endorsements []Endorsement

// Endorsers returns the lines that have endorsed a line: the last one first, then the one that has endorsed that, and so on.
// It verifies at most [MaxEndorsements] signatures, however many false ones there are.
func (all Endorsements) Endorsers(origin string, line cosign.Listing) (chain []cosign.Listing) {
	for range MaxEndorsements {
		text := line.String()
		i := slices.IndexFunc(all, func(e Endorsement) bool { return e.Of == text })
		if i < 0 {
			break
		}
		by, err := cosign.ParseListing(all[i].By)
		if err != nil || by.Name != line.Name || !signedBy(by, endorsementMessage(origin, text), all[i].Signature) {
			break
		}
		chain, line = append(chain, by), by
	}
	return chain
}

// Lead reports whether a chain of endorsements leads from one line to another.
func (all Endorsements) Lead(origin string, from, to cosign.Listing) bool {
	return slices.ContainsFunc(all.Endorsers(origin, to), func(l cosign.Listing) bool { return l.String() == from.String() })
}

func signedBy(l cosign.Listing, message, signature []byte) bool {
	return len(signature) == len(cosign.Signature{}) && l.Key.Verify(message, cosign.Signature(signature)) == nil
}
