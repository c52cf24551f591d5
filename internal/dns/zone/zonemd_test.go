package zone

import (
	"crypto/sha512"
	"fmt"
	"strings"
	"testing"

	"halden.example/halden/snapshot"
)

func TestADigestOfAnUnknownAlgorithmMustHaveTheSerial(t *testing.T) {
	load := func(digests ...string) *snapshot.Snapshot {
		text := "$TTL 60\n. SOA a. b. 2 1 1 1 1\n. NS a.\n"
		for _, d := range digests {
			text += ". ZONEMD " + d + "\n"
		}
		return must(Load(strings.NewReader(text), "file"))
	}
	const some = " abababababababababababab"
	matching := fmt.Sprintf("2 1 1 %x", Digest(load(), "\x00", sha512.New384()))
	for _, c := range []struct {
		digests  []string
		verifies bool
	}{
		{[]string{"2 1 240" + some}, true},
		{[]string{"2 1 240" + some, "2 240 240" + some}, true},
		{[]string{"1 1 240" + some}, false},
		{[]string{"1 240 240" + some}, false},
		{[]string{"1 1 240" + some, "2 1 241" + some}, false},
		{[]string{"2 1 240" + some, "2 1 240" + some + "cd"}, false},
		{[]string{"1 1 240" + some, matching}, true},
	} {
		if err := Verify(load(c.digests...), nil); (err == nil) != c.verifies {
			t.Errorf("%q: %v", c.digests, err)
		}
	}
}
