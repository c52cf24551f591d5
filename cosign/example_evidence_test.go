package cosign_test

import (
	"fmt"
	"log"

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

// A certificate, as any server has it at /checkpoint, is checked with the roster alone.
func ExampleRoster_OpenCertificate() {
	rosterFile, checkpoint, _ := exampleFiles()
	roster, err := cosign.ParseRoster(rosterFile)
	if err != nil {
		log.Fatal(err)
	}
	certificate, err := roster.OpenCertificate(checkpoint)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("statement", certificate.Number, "is signed by", roster.Names(certificate.Aggregate.Signers))
	// Output: statement 7 is signed by [w0 w1 w2]
}

// Two certificates that disagree make a file of evidence, which names who signed both.
func ExampleRoster_CheckEvidence() {
	rosterFile, mine, theirs := exampleFiles()
	roster := testnet.Must(cosign.ParseRoster(rosterFile))
	file := cosign.NewTwoCertificates(testnet.Must(roster.OpenCertificate(mine)), testnet.Must(roster.OpenCertificate(theirs))).Bytes()

	// Whoever is sent the file need not trust the sender.
	evidence, err := cosign.ParseEvidence(file)
	if err != nil {
		log.Fatal(err)
	}
	if err := roster.CheckEvidence(evidence); err != nil {
		log.Fatal(err)
	}
	both, err := roster.DoubleSigners(evidence)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(evidence.Kind, "at statement", evidence.Number, "signed by", roster.Names(both))
	// Output: two-certificates at statement 7 signed by [w0 w1 w2]
}
