package monitor

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/snapshot"
)

const shop = snapshot.Name("\x04shop\x02co\x04test\x00")

// historyOfShop replays the log for a reader that has kept the passes of some names under a second key.
func historyOfShop(t *testing.T, r *testprivate.Registry, second *private.Secret, kept ...snapshot.Name) (said map[uint64]string, _ *Entries) {
	r.SetOracle(testprivate.Handler(r.Keys[0], second))
	passes := r.Reader(nil)
	testnet.Must(0, passes.Fetch(t.Context(), second.Key(), kept))
	said = map[uint64]string{}
	h := History{Client: r.Client(), Name: shop, Replay: true, Report: func(e Event) error { said[e.Number] = e.String(); return nil }}
	h.Entries = testnet.Must(FindEntries(t.Context(), h.Client, passes, shop))
	if _, _, err := h.List(t.Context()); err != nil {
		t.Fatal(err)
	}
	return said, h.Entries
}

// F4050. The reader has the pass of co.test under the second key, as one that has watched a neighbour does.
func TestAHistoryClaimsNoKeyOfWhichItLacksAPass(t *testing.T) {
	t.Parallel()
	r, second := testprivate.NewRegistry(t, testprivate.Zone("shop.co NS ns.example."), 0), testprivate.Secret(2)
	hijack := r.Show(testprivate.Blind(t, testprivate.Zone("shop.co NS ns.thief."), second))
	r.Publish()
	said, entries := historyOfShop(t, r, second, shop.Parent())
	if !slices.Equal(entries.Keys(), []string{r.Head.Key.Key.ID()}) {
		t.Errorf("it claims to list the entries under %v", entries.Keys())
	}
	if !strings.Contains(said[hijack], fmt.Sprintf("key %s for passes is put in use, and for want of passes only some", second.Key().ID())) {
		t.Errorf("of the hijack it says:\n%s", said[hijack])
	}
}

// F4051. The entries under the second key have another delegation, and only the key in use changes.
func TestAHistoryShowsASwitchBetweenKeysThatItCanRead(t *testing.T) {
	t.Parallel()
	r, second := testprivate.NewRegistry(t, testprivate.Zone("shop.co NS ns.example."), 0), testprivate.Secret(2)
	logApex, other := private.LogApex(r.Head.Zone), testprivate.Zone("shop.co NS ns.thief.")
	both := testnet.Must(edited(r.Log.Ledger.Head().Snapshot, snapshot.Diff(snapshot.Empty(), testprivate.Blind(t, other, second))))
	use := func(key *private.Secret) uint64 {
		return r.Show(testnet.Must(edited(both, []snapshot.Edit{{Op: snapshot.Replace, Name: logApex, Records: testprivate.Head(r.Clear, key).Records()}})))
	}
	use(r.Keys[0])
	switches := map[uint64]*private.Secret{}
	for _, key := range []*private.Secret{second, r.Keys[0]} {
		switches[use(key)] = key
	}
	said, _ := historyOfShop(t, r, second, shop.Parent(), shop)
	for number, key := range switches {
		if !strings.HasSuffix(strings.TrimSpace(said[number]), fmt.Sprintf("key %s for passes is put in use", key.Key().ID())) {
			t.Errorf("of the switch in statement %d it says %q", number, said[number])
		}
	}
}
