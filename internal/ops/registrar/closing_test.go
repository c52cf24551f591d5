package registrar

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/testkit/testnet"
)

// F5019: five of seven approved a closing, which needs six signatures, and it never came.
func TestAClosingIsRefusedUnlessItCouldTakeOffice(t *testing.T) {
	var v View
	v.InOffice = testnet.New(7, 5).Roster
	next := testnet.Must(succession.DraftClosing(v.InOffice, time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC)))
	v.Ailments.All = []directory.Ailment{{Witness: "w0"}}
	err := v.CheckClosing(next)
	if err != nil {
		t.Errorf("with six healthy: %v", err)
	}
	v.Ailments.All = append(v.Ailments.All, directory.Ailment{Witness: "w1"})
	err = v.CheckClosing(next)
	if err == nil || !strings.Contains(err.Error(), "only 5 of the 7") {
		t.Errorf("with five healthy: %v", err)
	}
}
