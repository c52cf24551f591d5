package blinder

import (
	"encoding/json"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
)

// AcceptFile, in the data folder, has an [Acceptance] as JSON. The blinder removes it once the log shows that version.
const AcceptFile = "accept"

// An Acceptance is the operator's order to publish a version whatever the policy says, and even below the log's serial.
type Acceptance struct {
	Serial  uint32 `json:"serial"`
	OrLater bool   `json:"or_later,omitempty"`
	given   bool
}

func readAcceptance(folder disk.FS) (a Acceptance) {
	data, _ := disk.ReadFile(folder, AcceptFile)
	a.given = json.Unmarshal(data, &a) == nil
	return a
}

func (a Acceptance) covers(serial uint32) bool {
	return a.given && (serial == a.Serial || a.OrLater && zone.Newer(serial, a.Serial))
}
