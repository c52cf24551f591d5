package zone

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/idna"

	"halden.example/halden/snapshot"
)

// unicodeNames maps names as a browser does, but allows underscores and wildcards.
var unicodeNames = idna.New(idna.MapForLookup(), idna.BidiRule(), idna.StrictDomainName(false))

// ParseName reads a name as a person types it. That is [snapshot.ParseName], except
// that "рф" means "xn--p1ai.". Other bytes above 127 are written as escapes.
// What a zone file would not take for a name's bytes is refused.
func ParseName(text string) (snapshot.Name, error) {
	if text == "@" {
		return "", errors.New("@ stands for no name here: write the zone's name, or \\@ for that character")
	}
	if i := indexUnescaped(text, `"();`); i >= 0 {
		return "", fmt.Errorf("the name %.255s has %c: leave that out, or write \\%[2]c", text, text[i])
	}
	if strings.ContainsFunc(text, unicode.IsControl) {
		return "", fmt.Errorf(`the name %.255q has a control character, such as a carriage return: leave that out, or write \DDD`, text)
	}
	if !utf8.ValidString(text) {
		return "", fmt.Errorf("the name %.255q is not in UTF-8: save the text as that", text)
	}
	if isASCII(text) {
		return snapshot.ParseName(text)
	}
	// The mapping makes those of other characters too, such as a no-break space.
	if mapped, _ := unicodeNames.ToUnicode(text); strings.ContainsAny(text+mapped, `"\ `) {
		return "", fmt.Errorf("the name %s has Unicode and a quote, a space or an escape: write it in ASCII", text)
	}
	ascii, err := unicodeNames.ToASCII(text)
	if err != nil {
		return "", fmt.Errorf("the name %q has no form in ASCII: %w", text, err)
	}
	return ParseName(ascii) // the mapping may have made an @ or a ;
}

func indexUnescaped(text, chars string) int {
	for i := 0; i < len(text); i++ {
		if text[i] == '\\' {
			i++
		} else if strings.IndexByte(chars, text[i]) >= 0 {
			return i
		}
	}
	return -1
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII })
}
