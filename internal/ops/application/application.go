// Package application is how a witness tells the authority who runs it: to join the roster, and afterwards
// so that the registry knows whom to write to.
//
// A running witness sends its signed [Application] again and again. So the replicas' [Book] needs no agreement
// and no backup, and an application also shows that its witness runs. Nothing here decides who is in the roster.
//
// Begin with application.go. form.go is the operator's file, book.go what a replica keeps, and desk.go how it gets that.
package application

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
)

const (
	// MaxText bounds the bytes of each text in an application.
	MaxText = 200
	// maxBytes bounds a whole one, as JSON.
	maxBytes = 8 << 10

	// A witness renews its application every RenewWaiting while it is not listed or has trouble, and otherwise every RenewListed.
	RenewWaiting, RenewListed = time.Minute, 10 * time.Minute
)

// An Operator says who runs a witness. Nobody checks it.
type Operator struct {
	Contact      string `json:"contact" toml:"contact"`
	Organisation string `json:"organisation" toml:"organisation"`
	Hoster       string `json:"hoster" toml:"hoster"`
}

// Or returns o, with the texts of other where its own are empty.
func (o Operator) Or(other Operator) Operator {
	return Operator{cmp.Or(o.Contact, other.Contact), cmp.Or(o.Organisation, other.Organisation), cmp.Or(o.Hoster, other.Hoster)}
}

// Check returns an error unless each text is there, and is one short line that cannot steer a terminal.
func (o Operator) Check() error {
	for _, field := range [][2]string{{"contact", o.Contact}, {"organisation", o.Organisation}, {"hoster", o.Hoster}} {
		if strings.TrimSpace(field[1]) == "" {
			return fmt.Errorf("an application needs --%s", field[0])
		}
		if !isPlain(field[1]) {
			return fmt.Errorf("the %s must be one line of printable text, of at most %d bytes", field[0], MaxText)
		}
	}
	return nil
}

func isPlain(text string) bool {
	return len(text) <= MaxText && utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) })
}

// An Application is a witness's signed word about itself.
type Application struct {
	Line string `json:"line"` // for the roster
	Operator
	Endorsements Endorsements `json:"endorsements,omitempty"`

	Time    int64  `json:"time"`              // in Unix milliseconds; a later application replaces an earlier one
	Running bool   `json:"running,omitempty"` // the running witness has sent it, and not a command
	Trouble string `json:"trouble,omitempty"` // what the witness itself finds wrong

	// Proof is by the line's BLS key, of the line. Anyone could copy that key and its proof of possession from another's line.
	Proof     Base64 `json:"proof"`
	Signature Base64 `json:"signature"` // by the line's transport key, of all the rest
}

// Base64 is bytes that are text in TOML, as they are in JSON.
type Base64 []byte

// MarshalText implements [encoding.TextMarshaler].
func (b Base64) MarshalText() ([]byte, error) { return base64.StdEncoding.AppendEncode(nil, b), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (b *Base64) UnmarshalText(text []byte) (err error) {
	*b, err = base64.StdEncoding.AppendDecode(nil, text)
	return err
}

func proofMessage(origin, line string) []byte {
	return fmt.Appendf(nil, "halden-applicant/v1\norigin %s\n%s\n", origin, line)
}

func (a Application) message(origin string) []byte {
	a.Signature = nil
	fields, _ := json.Marshal(a) // it has nothing that could fail
	return fmt.Appendf(nil, "halden-application/v1\norigin %s\n%s\n", origin, fields)
}

// SignedBy returns a with the line and the signatures of a witness of the log named origin.
func (a Application) SignedBy(key *config.WitnessKey, origin string) Application {
	a.Line = key.Listing().String()
	proof := key.Signing.Sign(proofMessage(origin, a.Line))
	a.Proof = proof[:]
	a.Signature = ed25519.Sign(key.Transport, a.message(origin))
	return a
}

// open checks all but the BLS key, and returns the line.
func (a Application) open(origin string) (cosign.Listing, error) {
	l, err := cosign.ParseListing(a.Line)
	if err != nil {
		return l, err
	}
	if !cosign.ClosingTime(l.Name).IsZero() {
		return l, errors.New("no witness can have that name")
	}
	if err := a.Operator.Check(); err != nil {
		return l, err
	}
	if !isPlain(a.Trouble) || len(a.Endorsements) > MaxEndorsements || len(a.message(origin)) > maxBytes {
		return l, errors.New("the application is too large, or has text that is not printable")
	}
	if !ed25519.Verify(l.TransportKey, a.message(origin), a.Signature) {
		return l, fmt.Errorf("the application is not signed by its line's key, or is for another log than %s", origin)
	}
	return l, nil
}

// checkKey takes about 2 ms.
func (a Application) checkKey(l cosign.Listing, origin string) error {
	if !signedBy(l, proofMessage(origin, a.Line), a.Proof) {
		return errors.New("the applicant does not have the signing key in its line")
	}
	return l.Check()
}
