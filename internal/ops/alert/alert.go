// Package alert gets a monitor's alerts to their owner, at least once.
//
// An alert is on the disk before the monitor moves its place past the statement, and stays in the [Outbox] until each [Channel]
// has taken it. Its id comes from its content, so one that is raised again after a crash is known, here and by its receiver.
//
// Begin at outbox.go.
package alert

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"time"
	"unicode"

	"halden.example/halden/internal/dns/monitor"
)

// A Kind is what an alert is about. docs/owners.md explains each.
type Kind string

const (
	Change     Kind = "change"
	Unexpected Kind = "unexpected"
	Served     Kind = "dns"
	Uncovered  Kind = "uncovered"
	Evidence   Kind = "evidence"
	Failing    Kind = "failing"
	Recovered  Kind = "recovered"
	Test       Kind = "test"
)

// Kinds are all of them.
var Kinds = []Kind{Change, Unexpected, Served, Uncovered, Evidence, Failing, Recovered, Test}

// An Alert is what is saved and posted, as JSON.
type Alert struct {
	ID      string          `json:"id"`
	Kind    Kind            `json:"kind"`
	Raised  time.Time       `json:"raised"`
	Summary string          `json:"summary"` // one line
	Plain   string          `json:"plain"`   // for people
	Text    string          `json:"text"`    // the same, for a chat service that would read markup in it
	Events  []monitor.Event `json:"events,omitempty"`
	Proof   string          `json:"proof,omitempty"` // for "halden verify", unless it is over maxPostedProof
}

const (
	// maxText bounds what people are given to read. The events are whole.
	maxText        = 16 << 10
	maxPostedProof = 256 << 10
	// maxBrief is within what chat services and pagers take, in the longer of the two spellings.
	maxBrief = 1500
)

// New returns an alert whose first line sums it up. Two with the same kind and identity are one alert.
func New(kind Kind, identity, text string) *Alert {
	text = strings.Map(printable, text)
	if len(text) > maxText {
		text = strings.ToValidUTF8(text[:maxText], "") + "\n[cut short: the alert's JSON has all of it]"
	}
	hash := sha256.Sum256([]byte(identity))
	a := &Alert{ID: fmt.Sprintf("%s-%x", kind, hash[:10]), Kind: kind, Raised: time.Now().UTC()}
	a.setText(text)
	return a
}

func (a *Alert) setText(text string) {
	a.Summary, _, _ = strings.Cut(text, "\n")
	a.Plain = text + "\n"
	a.Text = "```\n" + withoutMarkup.Replace(text) + "\n```"
}

// brief returns the bare news, for a receiver that has refused the whole. A hijacker chooses how large that is.
func (a *Alert) brief() *Alert {
	text := strings.TrimSuffix(a.Plain, "\n")
	for len(withoutMarkup.Replace(text)) > maxBrief {
		text = strings.ToValidUTF8(text[:len(text)*9/10], "")
	}
	b := &Alert{ID: a.ID, Kind: a.Kind, Raised: a.Raised}
	b.setText(text + "\n[cut short: the monitor has all of it in alerts/" + a.ID + ".json]")
	return b
}

// printable keeps a server's words from steering a terminal.
func printable(r rune) rune {
	if r != '\n' && !unicode.IsGraphic(r) {
		return '?'
	}
	return r
}

// withoutMarkup spells what could end a block of code, make a link or call a whole channel, as a zone file may spell any byte.
var withoutMarkup = strings.NewReplacer(`\\`, `\\`, `\@`, `\064`, "@", `\064`, "`", `\096`, "<", `\060`, ">", `\062`, "&", `\038`)
