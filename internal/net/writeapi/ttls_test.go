package writeapi

import (
	"fmt"
	"strings"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

var ballast = "\nreplace b.test. 60 TXT" + strings.Repeat(" "+strings.Repeat("x", 250), 80)

// F5504
func TestAnAddWithoutATTLTakesThatOfItsRRsetInALargeChange(t *testing.T) {
	p := newPoster(t)
	p.post(200, "", "first", "add a.test. 172800 NS x.")
	number := p.post(200, "", "large", "add a.test. NS y."+ballast)
	p.wantTTLs("[172800 172800]")

	p.post(200, "", "lower", "replace a.test. 300 NS z.")
	if again := p.post(200, "", "large", "add a.test. NS y."+ballast); again != number {
		t.Errorf("the change is in statement %d, and its repeat gets %d", number, again)
	}
	p.post(409, "", "large", "add a.test. NS other."+ballast)
	p.wantTTLs("[300]")
}

func TestARefusalHoldsForACopyThatWouldGetAnotherTTL(t *testing.T) {
	p := newPoster(t)
	p.post(200, "", "first", "add a.test. 172800 NS x.\nadd c.test. 60 CNAME x.")
	clashing := "add a.test. NS y.\nadd c.test. 60 TXT beside" + ballast
	p.post(422, "", "large", clashing)
	p.post(200, "", "mend", "replace a.test. 300 NS z.\nremove c.test.")
	p.post(422, "", "large", clashing)
	p.wantTTLs("[300]")
}

func TestAChangeMayBecomeLargeByItsTTLs(t *testing.T) {
	p := newPoster(t)
	p.post(200, "", "first", "add a.test. 172800 NS x.")
	var text strings.Builder
	for i := 0; len(snapshot.AppendEdits(nil, testnet.Must(zone.ParseOpenEdits(strings.NewReader(text.String()))))) < intake.Large-200; i++ {
		fmt.Fprintf(&text, "add a.test. NS n%d.some-long-name.example.\n", i)
	}
	p.post(200, "", "growing", text.String())
}
