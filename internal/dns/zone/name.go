package zone

import (
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/net/idna"

	"halden.example/halden/snapshot"
)

// unicodeNames maps names as a browser does, but allows underscores and wildcards.
var unicodeNames = idna.New(idna.MapForLookup(), idna.BidiRule(), idna.StrictDomainName(false))

// ParseName reads a name as a person types it. That is [snapshot.ParseName], except
// that "рф" means "xn--p1ai.". Other bytes above 127 are written as escapes.
func ParseName(text string) (snapshot.Name, error) {
	if !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII }) {
		return snapshot.ParseName(text)
	}
	ascii, err := unicodeNames.ToASCII(text)
	if err != nil {
		return "", fmt.Errorf("the name %q has no form in ASCII: %w", text, err)
	}
	return snapshot.ParseName(ascii)
}
