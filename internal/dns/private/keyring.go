package private

import (
	"errors"
	"fmt"
	"time"
)

// Notice is how long the log must announce a key before readers use it. In that time owners fetch their new passes,
// or raise the alarm. Otherwise a registry could switch keys for one statement, and give passes only to its victim.
const Notice = 7 * 24 * time.Hour

// ErrUnannounced means that the log uses a key that it has not announced for a week.
var ErrUnannounced = errors.New("the private log uses a key for passes that it has not announced for a week")

// ErrOtherZone means that the log has a second apex. Under that, a name can have a second entry.
var ErrOtherZone = errors.New("the private log shows another zone than before")

// A Keyring is a reader's memory of the log's zone and keys. Keep it across restarts, as JSON, and save it at least
// hourly. The zero value trusts the first head that it is shown.
type Keyring struct {
	Zone string `json:"zone,omitempty"` // that of the first head
	Key  Key    `json:"key,omitzero"`   // the last that was admitted
	// Next is the other key of the last head. Its date is the log's, or the last
	// time at which this reader saw a head without the key, if that is later.
	Next DatedKey  `json:"next,omitzero"`
	Seen time.Time `json:"seen,omitzero"` // the time of the newest head
}

// Admit takes the head of a statement and the time of its certificate. It returns the reader's new memory, which is
// to be kept even with an error, and [ErrOtherZone] or [ErrUnannounced] unless the reader may use h.Key in that statement.
//
// The registry's date for an announcement is believed only for the time in which this reader did not look.
func (k Keyring) Admit(h Head, certified time.Time) (Keyring, error) {
	if k.Key == (Key{}) {
		k.Zone, k.Key = h.Zone.String(), h.Key.Key
	}
	if h.Zone.String() != k.Zone {
		return k, fmt.Errorf("%w: %v in place of %s", ErrOtherZone, h.Zone, k.Zone)
	}
	var err error
	other := h.Next
	if h.Key.Key != k.Key {
		due := k.dated(h.Key).Announced.Add(Notice)
		if certified.Before(due) {
			other = h.Key
			err = fmt.Errorf("%w: key %s cannot follow %s before %s", ErrUnannounced, h.Key.Key.ID(), k.Key.ID(), due.UTC().Format(time.RFC3339))
		} else {
			k.Key = h.Key.Key
		}
	}
	// Statements that are read out of order must not undo what a newer one has shown.
	if !certified.Before(k.Seen) {
		k.Next, k.Seen = k.dated(other), certified
	}
	return k, err
}

// dated returns a key with the earliest date of announcement that agrees with all that the reader has seen.
func (k Keyring) dated(key DatedKey) DatedKey {
	switch {
	case key.IsZero():
		return DatedKey{}
	case key.Key == k.Next.Key:
		return k.Next
	case key.Announced.Before(k.Seen):
		key.Announced = k.Seen
	}
	return key
}
