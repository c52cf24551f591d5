package compare

import (
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testzone"
)

func TestBugAnEmptyEditExcusesAShortLieToASingleCheck(t *testing.T) {
	if knownbug.Open(t, "F5462", "the lie passes") {
		return
	}
	w := newWorld(t, honest, func(w *world, q dns.Question) *dns.Msg {
		if w.queries.Load() < 2 {
			return from(testzone.Edit(honest, "replace bank.test. NS ns.thief."))(w, q)
		}
		return from(honest)(w, q)
	})
	w.log.Publish("replace bank.test. NS ns.bank.test.", "add bank.test. NS ns.example.")
	result, _ := w.check(t, "bank.test")
	if len(result.Differing) == 0 {
		t.Error("the lie passes")
	}
}
