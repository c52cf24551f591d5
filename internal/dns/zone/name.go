package zone

import (
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/miekg/dns"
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

// nameWords says which words of a record's data are names, counting from 0.
var nameWords = map[uint16][]int{
	dns.TypeNS: {0}, dns.TypeCNAME: {0}, dns.TypeDNAME: {0}, dns.TypePTR: {0}, dns.TypeNSEC: {0}, dns.TypeNSAPPTR: {0},
	dns.TypeMD: {0}, dns.TypeMF: {0}, dns.TypeMB: {0}, dns.TypeMG: {0}, dns.TypeMR: {0},
	dns.TypeSOA: {0, 1}, dns.TypeMINFO: {0, 1}, dns.TypeRP: {0, 1}, dns.TypeTALINK: {0, 1}, dns.TypePX: {1, 2},
	dns.TypeMX: {1}, dns.TypeAFSDB: {1}, dns.TypeRT: {1}, dns.TypeKX: {1}, dns.TypeLP: {1}, dns.TypeSVCB: {1}, dns.TypeHTTPS: {1},
	dns.TypeSRV: {3}, dns.TypeIPSECKEY: {3}, dns.TypeAMTRELAY: {3}, dns.TypeNAPTR: {5}, dns.TypeSIG: {7}, dns.TypeRRSIG: {7},
}

// respellNames gives the names in a record's data the meaning that [ParseName] gives them.
func respellNames(rrtype uint16, data []string) error {
	words := nameWords[rrtype]
	for i := 3; rrtype == dns.TypeHIP && i < len(data); i++ {
		words = append(words, i) // its servers are any number
	}
	for _, i := range words {
		if i < len(data) && !isASCII(data[i]) {
			name, err := ParseName(data[i])
			if err != nil {
				return err
			}
			data[i] = name.String()
		}
	}
	return nil
}
