package writeapi

import (
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/knownbug"
)

func TestBugAnAddWithoutATTLIsRefusedInALargeChange(t *testing.T) {
	if knownbug.Open(t, "F5504", "got 422 .*TTL") {
		return
	}
	p := newPoster(t)
	p.post(200, "", "first", "add a.test. 172800 NS x.")
	bulk := "\nadd b.test. TXT" + strings.Repeat(" "+strings.Repeat("x", 250), 80)
	p.post(200, "", "large", "add a.test. NS y."+bulk)
}
