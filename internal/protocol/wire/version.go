package wire

import "errors"

// Version is the newest version of the protocol that this release speaks, and Oldest the
// oldest: that of the oldest release from which a running network can upgrade. README.md has the rules for raising them.
const (
	Version = 9
	Oldest  = 7
)

// MaxExtension bounds the fields that a later release may add to the end of a message.
// [Decode] passes over them.
const MaxExtension = 128

// ErrUnknown is the error for a kind of message that this release lacks. A later one may
// have added it, so the message is dropped and its sender is not blamed.
var ErrUnknown = errors.New("a message of unknown kind")

// MaxReleaseName is enough for the name that Go gives to a build of an untagged commit.
const MaxReleaseName = 48

// A Release is what a node says that it runs.
type Release struct {
	Name    string `json:"name"`    // for people; it decides nothing
	Version int    `json:"version"` // the newest that the node speaks
}

// ReleaseCalled returns the release of this program, given its name.
func ReleaseCalled(name string) Release {
	return Release{name[:min(len(name), MaxReleaseName)], Version}
}

func (r *Release) code(c *Codec) {
	c.String(&r.Name, MaxReleaseName)
	Number(c, &r.Version)
}
