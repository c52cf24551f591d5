package monitor

import "testing"

// F2516
func TestTypographicMarksMakeNoName(t *testing.T) {
	for text, taken := range map[string]bool{
		"“a.tld”": false, "b.tld、c.tld": false, "my\u2011shop.tld": false, "my–shop.tld": false, "my−shop.tld": false, "•a.tld": false,
		"bücher.tld": true, "col·legi.tld": true, "例え。tld": true, "xn--myshop-eg0c.tld": true,
	} {
		if name, err := ParseName(text); (err == nil) != taken {
			t.Errorf("%q: %v, %v", text, name, err)
		}
	}
}
