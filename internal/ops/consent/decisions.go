package consent

import (
	"errors"
	"fmt"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
)

// DefaultWait spans a weekend, and lets the roster change every week.
const DefaultWait = 72 * time.Hour

// Decisions are what a witness's operator has decided about rosters. The zero value gives no consent.
//
// Their file is beside the configuration. The witness cannot write there, and a lost data folder changes nothing in it.
type Decisions struct {
	// Reviewed is the roster from which standing consent is measured, or nil if there is no consent.
	Reviewed *Roster       `toml:"reviewed,omitempty"`
	Wait     time.Duration `toml:"wait,omitzero"`     // for which the witness tells of a proposal before it approves
	Servers  []string      `toml:"servers,omitempty"` // the authority's URLs, to which approvals go

	Objected   bool   `toml:"objected,omitempty"`    // since the review
	TurnedDown string `toml:"turned_down,omitempty"` // the id of the last roster that an objection named; no review ends that

	// ByHand is the last roster that the operator has approved by hand, or nil. Delivered says that the authority has confirmed that.
	ByHand    *Roster `toml:"by_hand,omitempty"`
	Delivered bool    `toml:"delivered,omitempty"`
}

// A Roster names one.
type Roster struct {
	Generation uint64 `toml:"generation"`
	ID         string `toml:"id"`
}

// Name returns the name of r.
func Name(r *cosign.Roster) *Roster { return &Roster{r.Generation, r.ID().String()} }

// Is reports whether n, which may be nil, names r.
func (n *Roster) Is(r *cosign.Roster) bool { return n != nil && r != nil && *n == *Name(r) }

// Read reads the decisions of a witness's operator, who may have made none.
func Read(c *config.Witness) (Decisions, error) {
	var d Decisions
	if err := config.ReadOptional(c.ConsentFile(), &d); err != nil {
		return Decisions{}, err
	}
	if d.Reviewed != nil && (d.Wait <= 0 || len(d.Servers) == 0) {
		return Decisions{}, fmt.Errorf("%s gives consent without a wait or a server: delete it, and give consent again", c.ConsentFile())
	}
	return d, nil
}

// Write replaces the file.
func (d Decisions) Write(c *config.Witness) error { return config.WriteTOML(c.ConsentFile(), d) }

// Review moves the baseline to a roster that has taken office, and ends any suspension. An approval
// by hand of the proposed roster, which may be nil, still stands.
func (d *Decisions) Review(inOffice, proposed *cosign.Roster) {
	d.Reviewed, d.Objected = Name(inOffice), false
	if !d.ByHand.Is(proposed) {
		d.ByHand, d.Delivered = nil, false
	}
}

// ErrNone means that the operator has given no standing consent.
var ErrNone = errors.New("you have given no standing consent")

// InForce returns the reviewed roster if consent is in force for a proposal of next, which may be nil. Otherwise it says why not.
// tookOffice returns the roster of a generation from the witness's own log, or nil.
func (d Decisions) InForce(next *cosign.Roster, hasEvidence bool, tookOffice func(generation uint64) *cosign.Roster) (*cosign.Roster, error) {
	switch {
	case d.Reviewed == nil:
		return nil, ErrNone
	case hasEvidence:
		return nil, errors.New("there is proof that the authority's key has cheated")
	case d.Objected:
		return nil, errors.New("you have objected since your review")
	case d.ByHand != nil && !d.ByHand.Is(next) && !d.ByHand.Is(tookOffice(d.ByHand.Generation)):
		// Each handover voids all other approvals. So routine ones would let a thief of the key keep out the roster that replaces it.
		return nil, errors.New("you have approved another roster by hand, and that has not taken office")
	}
	reviewed := tookOffice(d.Reviewed.Generation)
	if !d.Reviewed.Is(reviewed) {
		return nil, errors.New("this witness's log does not have the roster that you reviewed")
	}
	return reviewed, nil
}
