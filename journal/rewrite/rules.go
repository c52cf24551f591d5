package main

import (
	"log"
	"os"
	"regexp"
	"strings"
	"unicode"
)

// A rule replaces one word in the files that its scope matches. words.txt explains the kinds.
type rule struct {
	kind     string
	scope    *regexp.Regexp
	old, new string
	inProse  *regexp.Regexp
	used     bool
}

type rules []*rule

func readRules(name string) (all rules) {
	for line := range strings.Lines(string(must(os.ReadFile(name)))) {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0] == "#" {
			continue
		}
		for _, pair := range fields[2:] {
			old, replacement, ok := strings.Cut(pair, "=")
			if !ok {
				log.Fatalf("%s: %q is not old=new", name, pair)
			}
			prose := regexp.MustCompile(`(?i)(\ban? )?\b(` + spaced(old) + `)\b(\.go|[.\]]?\w?)`)
			all = append(all, &rule{kind: fields[0], scope: regexp.MustCompile(fields[1]), old: old, new: replacement, inProse: prose})
		}
	}
	return all
}

var camelWord = regexp.MustCompile(`[A-Z]?[a-z0-9]+|[A-Z]+|_`)

func spaced(name string) string {
	return strings.ToLower(strings.Join(camelWord.FindAllString(name, -1), " "))
}

// like gives a word the case of another's first letter.
func like(model, word string) string {
	if unicode.IsUpper(rune(model[0])) {
		return strings.ToUpper(word[:1]) + word[1:]
	}
	return strings.ToLower(word[:1]) + word[1:]
}

// newName returns the name that the first fitting rule gives. With exactOnly, only the rules "exact" count.
func (all rules) newName(file, name string, isFunc, exactOnly bool) string {
	for _, r := range all {
		if !r.scope.MatchString(file) {
			continue
		}
		if (r.kind == "exact" || r.kind == "func" && isFunc) && name == r.old {
			r.used = true
			return r.new
		}
		if exactOnly || r.kind != "word" && r.kind != "name" {
			continue
		}
		for _, at := range camelWord.FindAllStringIndex(name, -1) {
			before, rest := name[:at[0]], name[at[0]:]
			after, found := strings.CutPrefix(rest, like(rest, r.old))
			if found && (after == "" || !unicode.IsLower(rune(after[0]))) {
				r.used = true
				return before + like(rest, r.new) + after
			}
		}
	}
	return name
}

// newProse replaces words in a comment, with their articles. It leaves those that are part of a name or a path.
func (all rules) newProse(file, text string) string {
	for _, r := range all {
		if r.kind != "word" && r.kind != "prose" || !r.scope.MatchString(file) {
			continue
		}
		var edits []edit
		for _, m := range r.inProse.FindAllStringSubmatchIndex(text, -1) {
			follows := text[m[6]:m[7]]
			if len(follows) > 1 || follows == "]" || m[4] > 0 && strings.ContainsRune("./[`_", rune(text[m[4]-1])) {
				continue
			}
			r.used = true
			word := withArticle(text[m[0]:m[4]], like(text[m[4]:], spaced(r.new)))
			edits = append(edits, edit{m[0], m[5], word})
		}
		text = string(apply([]byte(text), edits))
	}
	return text
}

var article = regexp.MustCompile(`\b([Aa])n? $`)

// withArticle joins a word to what comes before it, and chooses between "a" and "an".
func withArticle(before, word string) string {
	if strings.ContainsRune("aeiou", unicode.ToLower(rune(word[0]))) {
		return article.ReplaceAllString(before, "${1}n ") + word
	}
	return article.ReplaceAllString(before, "${1} ") + word
}
