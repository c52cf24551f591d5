package snapshot

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/idna"
)

// unicodeNames maps names as a browser does (UTS 46), but allows underscores and wildcards.
var unicodeNames = idna.New(idna.MapForLookup(), idna.BidiRule(), idna.StrictDomainName(false))

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII })
}

// toASCII spells a name that has Unicode as a registry does.
func toASCII(text string) (string, error) {
	if !utf8.ValidString(text) {
		return "", fmt.Errorf("the name %.255q is not in UTF-8: save the text as that", text)
	}
	// With Go 1.26 the library has the tables of Unicode 15.0, which make "ss" of a capital sharp s. That is another domain.
	// Every other character they either map as those of Unicode 17 do, or refuse.
	current := strings.ReplaceAll(text, "ẞ", "ß")
	ascii, err := unicodeNames.ToASCII(current)
	// The mapping makes such marks of other characters too, as of a no-break space.
	if strings.ContainsAny(ascii, `"\ ();@`) || strings.ContainsFunc(ascii, unicode.IsControl) {
		return "", fmt.Errorf("the name %.255q has Unicode and a quote, a space, an escape or the like: write it in ASCII", text)
	}
	if err != nil {
		return "", fmt.Errorf("the name %.255q has no form in ASCII (%w): write it as its registry does, with xn--", text, err)
	}
	return ascii, nil
}
