package zone

import (
	"errors"
	"fmt"
	"strings"
	"unicode"

	"halden.example/halden/snapshot"
)

// ParseName reads a name as a person types it. That is [snapshot.ParseName], but
// what a zone file would not take for a name's bytes is refused.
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
	return snapshot.ParseName(text)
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
