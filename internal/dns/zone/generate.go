package zone

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"halden.example/halden/snapshot"
)

var (
	generateRange = regexp.MustCompile(`^(\d+)-(\d+)(?:/(\d+))?$`)
	// generateMark matches an escape, $$, or $ with all that may be meant as its modifiers.
	generateMark      = regexp.MustCompile(`\\.|\$\$|\$(?:\{[^}]*\}?)?`)
	generateModifiers = regexp.MustCompile(`^\$(?:\{([+-]?\d+)(?:,(\d+)(?:,([doxXnN]))?)?\})?$`)
)

// generate carries out $GENERATE START-STOP[/STEP] OWNER [TTL] [CLASS] TYPE DATA.
func (p *parser) generate(span, owner string, words []string) error {
	parts := generateRange.FindStringSubmatch(span)
	if parts == nil {
		return errors.New("the range of $GENERATE is not START-STOP or START-STOP/STEP")
	}
	start, err1 := strconv.ParseInt(parts[1], 10, 32)
	stop, err2 := strconv.ParseInt(parts[2], 10, 32)
	step, err3 := strconv.ParseInt(cmp.Or(parts[3], "1"), 10, 32)
	if cmp.Or(err1, err2, err3) != nil || stop < start || step < 1 || (stop-start)/step >= snapshot.MaxEdits {
		return fmt.Errorf("the range of $GENERATE must rise, stay below 2^31, and have at most %d numbers", snapshot.MaxEdits)
	}
	r, words, err := p.head(words)
	if err != nil {
		return err
	}
	if len(words) != 1 {
		return errors.New("the data of $GENERATE must be one word: put quotes around it")
	}
	data := unquote(words[0])
	if indexUnescaped(data, `"`) >= 0 {
		return errors.New("a quote is in the middle of the data of $GENERATE: escape it")
	} else if data != words[0] {
		data = strings.ReplaceAll(data, `\"`, `"`)
	}
	for n := start; n <= stop && err == nil; n += step {
		err = p.generateOne(n, owner, r, data)
	}
	return err
}

func (p *parser) generateOne(n int64, owner string, r snapshot.Record, data string) (err error) {
	if owner, err = substitute(owner, n); err != nil {
		return err
	}
	if owner, err = p.name(owner); err != nil {
		return err
	}
	if data, err = substitute(data, n); err != nil {
		return err
	}
	words, err := splitWords(data)
	if err != nil {
		return err
	}
	if r.Data, err = p.data(r.Type, words); err != nil {
		return err
	}
	return p.add(snapshot.Name(folded([]byte(owner))), r)
}

// substitute puts n for each $ and ${OFFSET,WIDTH,BASE}.
func substitute(pattern string, n int64) (text string, err error) {
	shifted := false
	text = generateMark.ReplaceAllStringFunc(pattern, func(mark string) string {
		if mark == "$$" {
			return "$"
		} else if mark[0] == '\\' {
			return mark
		} else if mark == "$" && shifted {
			err = errors.New("a $ follows one with an offset, which some versions of BIND would give it too: write ${0}, or that offset")
			return ""
		}
		if parts := generateModifiers.FindStringSubmatch(mark); parts != nil {
			offset, err1 := strconv.ParseInt(cmp.Or(parts[1], "0"), 10, 32)
			width, err2 := strconv.ParseUint(cmp.Or(parts[2], "0"), 10, 7)
			if cmp.Or(err1, err2) == nil && n+offset <= math.MaxInt32 {
				shifted = offset != 0
				return formatCounter(int32(n+offset), int(width), cmp.Or(parts[3], "d"))
			}
		}
		err = fmt.Errorf("%.40s is not ${OFFSET,WIDTH,BASE}, or its number is too large", mark)
		return ""
	})
	return text, err
}

func formatCounter(n int32, width int, base string) string {
	switch base {
	case "d":
		return fmt.Sprintf("%0*d", width, n)
	case "N":
		return strings.ToUpper(formatCounter(n, width, "n"))
	case "n": // a label for each hexadecimal digit, the lowest first; the width counts the dots
		var text []byte
		for rest := uint32(n); len(text) == 0 || rest != 0 || len(text) < width; {
			if len(text)%2 == 1 {
				text = append(text, '.')
			} else {
				text, rest = strconv.AppendUint(text, uint64(rest&15), 16), rest>>4
			}
		}
		return string(text)
	}
	return fmt.Sprintf("%0*"+base, width, uint32(n))
}
