package oracle

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/bls"
	"halden.example/halden/internal/dns/private"
)

var secret = private.NewSecret([32]byte{1})

func ask(o *Oracle, from, key string, body []byte) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, private.OraclePath+key, bytes.NewReader(body))
	r.RemoteAddr = from
	o.ServeHTTP(w, r)
	return w
}

func newOracle(t *testing.T, perSecond int, listed ...string) *Oracle {
	limits, err := NewLimits(perSecond, listed)
	if err != nil {
		t.Fatal(err)
	}
	return New(Options{func() []*private.Secret { return []*private.Secret{secret} }, limits})
}

func TestOnlyAPointOfTheSubgroupIsMultiplied(t *testing.T) {
	o, good := newOracle(t, 100), secret.Pass("\x00")
	outside := private.Point{0x80}
	for {
		outside[47]++
		if _, bad := bls.Default.Add([]private.Point{outside}); bad < 0 {
			break // it is on the curve, of which the subgroup is a tiny part
		}
	}
	identity := private.Point{0xc0}
	for why, body := range map[string][]byte{
		"nothing": nil, "too short": good[:47], "too long": append(good[:], 0), "no point": bytes.Repeat([]byte{0xff}, 48),
		"the identity": identity[:], "outside the subgroup": outside[:],
	} {
		if w := ask(o, "192.0.2.1:1", secret.Key().ID(), body); w.Code != http.StatusBadRequest {
			t.Errorf("%s: status %d", why, w.Code)
		}
	}
	if w := ask(o, "192.0.2.1:1", "other", good[:]); w.Code != http.StatusNotFound {
		t.Errorf("another key: status %d", w.Code)
	}
	scalar := bls.KeyGen([32]byte{1})
	answer := ask(o, "192.0.2.1:1", secret.Key().ID(), good[:]).Body.Bytes()
	for _, library := range bls.Available() {
		if product, ok := library.Multiply(&scalar, good); !ok || !bytes.Equal(product[:], answer) {
			t.Errorf("%s gives another product", library.Name())
		}
		if _, ok := library.Multiply(&scalar, outside); ok {
			t.Errorf("%s multiplies a point outside the subgroup", library.Name())
		}
	}
}

func TestEachNetworkHasItsOwnRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOracle(t, 1, "198.51.100.0/24=2", "198.51.100.7/32=0")
		drain := func(address string) (passes int) {
			for o.options.Limits.take(netip.MustParseAddr(address)) {
				passes++
			}
			return passes
		}
		for _, c := range []struct {
			address string
			passes  int
		}{{"192.0.2.1", 60}, {"192.0.2.200", 0}, {"::ffff:192.0.2.3", 0}, {"198.51.100.7", 0}, {"198.51.100.1", 120}} {
			if got := drain(c.address); got != c.passes {
				t.Errorf("%s got %d passes, not %d", c.address, got, c.passes)
			}
		}
		point := secret.Pass("\x00")
		if w := ask(o, "192.0.2.9:1", secret.Key().ID(), point[:]); w.Code != http.StatusTooManyRequests {
			t.Errorf("past its rate: status %d", w.Code)
		}
		time.Sleep(time.Minute)
		if first, second := drain("2001:db8:1:1::1"), drain("2001:db8:1:2::1"); first != 60 || second != 0 {
			t.Errorf("two addresses of one /48 got %d and %d passes", first, second)
		}
	})
}

func TestStrangersTogetherLeaveRoomForListedNetworks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, total, given := newOracle(t, 20, "198.51.100.0/24=1").options.Limits, strangersPerCore*runtime.GOMAXPROCS(0), 0
		for i := range 2 * total {
			if limits.take(netip.MustParseAddr(fmt.Sprintf("10.%d.%d.1", i>>8&255, i&255))) {
				given++
			}
		}
		if given != total || !limits.take(netip.MustParseAddr("198.51.100.1")) {
			t.Errorf("strangers got %d passes of %d, or the listed network none", given, total)
		}
	})
}
