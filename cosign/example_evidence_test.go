package cosign_test

import (
	"fmt"
	"log"

	"halden.example/halden/cosign"
)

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
	roster, err := cosign.ParseRoster(rosterFile)
	if err != nil {
		log.Fatal(err)
	}
	a, err := roster.OpenCertificate(mine)
	if err != nil {
		log.Fatal(err)
	}
	b, err := roster.OpenCertificate(theirs)
	if err != nil {
		log.Fatal(err)
	}
	file := cosign.NewTwoCertificates(a, b).Bytes()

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
