// Package cosign holds everything that it takes to verify a Halden log, and
// does no I/O.
//
// A [Roster] names an authority, its witnesses, and how many of them must sign.
// It is the one file that a verifier trusts. The authority appends each
// [Statement] to an RFC 6962 log, and puts the log's new [Checkpoint] and the
// time in a [Stamp]. Each witness that accepts the stamp signs its message:
//
//	halden-cosignature/v1
//	roster <base64 roster id>
//	time <Unix milliseconds>
//	<origin>
//	<number>
//	<base64 root of the log>
//
// These BLS signatures add up to an [Aggregate]. Once that has the roster's
// threshold of signers, the authority publishes it in a [Certificate], which is
// a c2sp.org/signed-note. Most programs need two calls:
//
//	roster, err := cosign.ParseRoster(rosterFile)
//	certificate, err := roster.OpenCertificate(certificateFile)
//
// A verifier that wants more than the threshold, such as its own witness, then
// holds the certificate against a [Policy].
//
// Functions named Parse or Peek check form only, except for [ParseRoster] and
// [Roster.ParseSuccessor]. Those named Check, Open, Vet or Verify check the
// truth. Every format is written out in docs/spec.md.
package cosign

import (
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// A Hash is a SHA-256 hash. It prints as base64.
type Hash = tlog.Hash

const (
	// Window is how far past the newest certificate a witness will sign.
	Window = 8

	// Freshness is how far a stamp may be from a witness's own clock.
	Freshness = 5 * time.Second
)
