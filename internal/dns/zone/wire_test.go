package zone

import (
	"bytes"
	"strings"
	"testing"

	"github.com/miekg/dns"
)

func FuzzNamesAreReadAsTheLibraryReadsThem(f *testing.F) {
	long := strings.Repeat("\x3f"+strings.Repeat("x", 63), 3)
	for _, message := range []string{
		"", "\x00", "\x01A\x00", "\x01a", "\x02a", "\xc0", "\xc0\x00", "\x01a\xc0\x00", "\x01a\xc0\x05?\x01.\x00", "\xc0\x02\xc0\x04\x00", "\xff\xff",
		"\x40" + strings.Repeat("x", 64) + "\x00", "\x80\x02\x00",
		long + "\x3d" + strings.Repeat("x", 61) + "\x00", long + "\x3e" + strings.Repeat("x", 62) + "\x00",
	} {
		f.Add([]byte(message))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		got, end, err := appendName([]byte("before"), message, 0)
		text, wantEnd, wantErr := dns.UnpackDomainName(message, 0)
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("got %v, and the library %v", err, wantErr)
		} else if err != nil {
			return
		}
		want := make([]byte, 256)
		want = append([]byte("before"), want[:must(dns.PackDomainName(text, want, 0, nil, false))]...)
		if !bytes.Equal(got, want) || end != wantEnd {
			t.Fatalf("got %q up to %d, and the library %q up to %d", got, end, want, wantEnd)
		}
	})
}
