package config

import (
	"fmt"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// F2643
func TestARemovalPercentOfZeroAllowsNoShare(t *testing.T) {
	whole := testzone.New(1000)
	cut := whole
	for i := range 90 {
		cut = testzone.Edit(cut, fmt.Sprintf("remove d%d.test.", i))
	}
	for setting, refused := range map[string]bool{"": false, "removal_percent = 0": true, "removal_percent = 9": false} {
		c := testnet.Must(parseReplica(common+"token = \"token\"\n[policy]\n"+setting, "/halden"))
		if err := c.Policy.Check(whole, snapshot.AppendChange(nil, snapshot.Change{Edits: snapshot.Diff(whole, cut)})); (err != nil) != refused {
			t.Errorf("with %q: %v", setting, err)
		}
	}
}
