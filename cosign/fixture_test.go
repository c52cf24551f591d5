package cosign_test

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

// exampleFiles returns a roster, and two certificates of different logs at number 7.
func exampleFiles() (roster, mine, theirs []byte) {
	n := testnet.New(4, 3)
	certify := func(root cosign.Hash) []byte {
		return n.Certify(cosign.Checkpoint{Origin: testnet.Origin, Number: 7, Root: root}, 1_800_000_000_000).Bytes()
	}
	return n.Roster.Bytes(), certify(cosign.Hash{1}), certify(cosign.Hash{2})
}
